package scenario

import (
	"errors"
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// This file follows the runbook's "Go on from the survivors", after nodes 1 to 3 have lost their disks. That may lose
// the commits which only they held. So the scenarios see to it that there are none, and the whole history has to hold.

var (
	doomed, survivors = []int{1, 2, 3}, []int{4, 5}
	nearCell, farCell = []int{1, 2, 3, 4, 5}, []int{6, 7, 8, 9, 10}
)

// Accounts that the load leaves alone. They begin in one range, which scenarios split at splitPoint.
const (
	banker     = remote
	splitPoint = remote + 200
	spender    = remote + 300
	payee      = remote + 400
)

func twoCells(r *run) {
	r.command("up", "--nodes", 10, "--memory-mib", 512)
	r.place(func(api.Range) []int { return farCell }) // while there are few to move
	r.spreadRanges()
	r.load.Open([]api.Account{{ID: banker, AllowNegative: true}, {ID: spender}, {ID: payee}})
	r.splitAt(banker)
}

// place moves each range to the cell that is wanted for it. Placement then leaves them there for a minute.
func (r *run) place(wanted func(api.Range) []int) {
	lab.Await("the ranges to be in their cells", func() (err error) {
		for _, held := range r.ranges(farCell[0]) {
			cell := wanted(held)
			for _, from := range without(held.Replicas, cell...) {
				order := body{"range": held.ID, "from": from, "to": cell[(from-1)%len(cell)]}
				err = fmt.Errorf("move %v: %v", order, r.lab.Node(farCell[0]).HTTP.Post("/v1/admin/move", order))
				r.note("%v", err)
			}
		}
		return err
	})
}

// nearIf puts some ranges in the near cell, and the rest in the far one. The first node of each cell leads.
func (r *run) nearIf(near func(api.Range) bool) {
	wanted := func(held api.Range) []int {
		if near(held) {
			return nearCell
		}
		return farCell
	}
	r.place(wanted)
	for _, held := range r.ranges(farCell[0]) {
		r.admin("lease", func() body { return body{"range": held.ID, "to": wanted(held)[0]} })
	}
}

func startsAt(account uint64) func(api.Range) bool {
	return func(held api.Range) bool { return held.Start != nil && *held.Start == account }
}

// goOnFromSurvivors wants the doomed nodes dead.
func (r *run) goOnFromSurvivors() {
	for _, node := range doomed {
		r.replaceDisk(node, "")
	}
	r.revive(survivors...)
	r.start(doomed...)
	for _, node := range doomed {
		lab.Await(fmt.Sprint("node ", node, " to copy something"), func() error {
			if count, _ := r.lab.Node(node).Metric("", "replicas"); count == 0 {
				return errors.New("it has no replica")
			}
			return nil
		})
	}
	r.command("stop", doomed[0])
	r.note("start %d with --trust-disk", doomed[0])
	r.lab.StartWith(doomed[0], "--trust-disk")
}

// survivorsInStep loses the three disks one after another, so that every commit's majority had both survivors.
func survivorsInStep(r *run) {
	r.kill(doomed[:2]...)
	r.load.AwaitProgress(survivors[0])
	r.sleep(2000, 3000)
	witness := r.load.Witness(doomed[2])
	r.kill(doomed[2])
	r.goOnFromSurvivors()
	r.question(witness, 5*time.Second, r.everyNode()...)
	r.lab.AwaitReady()
	r.terminate(doomed[0]) // which takes the flag away
}

// awaitVerdict waits for the runbook's checks to pass. Until they do, it has applications kept away.
// No scenario here misses a merge or loses a commit, so the runbook gives the cluster no reason to refuse.
func (r *run) awaitVerdict() {
	lab.Await("the runbook's checks", func() (err error) {
		for _, verb := range []string{"status", "range verify", "audit"} {
			if err == nil {
				err = r.lab.Tool(lab.WaitTimeout, new(any), verb)
			}
		}
		return err
	})
}

// survivorsMissSplit has the survivors miss a split, and perhaps the move of its right half to the far cell.
// An account in that half then tries to spend all its money through every node.
func survivorsMissSplit(moved bool) fault {
	return func(r *run) {
		r.nearIf(startsAt(banker))
		r.load.Pay(1, banker, spender, 5)
		r.sleep(2000, 2000) // The survivors have that commit.
		r.kill(survivors...)
		r.admin("split", func() body { return body{"account": splitPoint} })
		if moved {
			r.place(func(held api.Range) []int {
				if startsAt(banker)(held) {
					return nearCell
				}
				return farCell
			})
		}
		r.sleep(1500, 1500)
		r.kill(doomed...)
		var returns []func()
		for i, node := range nearCell { // Their clients' requests would teach them the newer routes.
			returns = append(returns, r.load.Divert(node, farCell[i]))
		}
		refusal := lab.Catch(func() {
			r.goOnFromSurvivors()
			r.awaitVerdict()
		})
		for _, undo := range returns {
			undo()
		}
		paid := r.spendEverywhere(nil) // A refusal is no excuse for paying twice.
		lab.Must(refusal)
		killOne(r, farCell[1]) // which then has to find every range afresh
		for _, node := range r.everyNode() {
			r.load.AwaitBalances(node, []uint64{banker, spender})
		}
		r.spendEverywhere(paid)
	}
}

// spendEverywhere adds to the nodes through which the spender has paid.
func (r *run) spendEverywhere(paid []int) []int {
	for _, node := range append([]int{farCell[0]}, without(r.everyNode(), farCell[0])...) {
		if r.load.Send(node, r.load.Payment(spender, payee, 5)).Receipt.Committed() {
			paid = append(paid, node)
		}
		r.load.Read(node, spender, payee)
	}
	if len(paid) > 1 {
		r.found.Add(check.Decisions, "an account with 5 paid 5 through each of nodes %v", paid)
		lab.Must(errLost)
	}
	return paid
}

// directoryGoesBack has every account in the far cell, which has no fault. The directory's survivors miss the id of a new range.
func directoryGoesBack(r *run) {
	r.nearIf(func(held api.Range) bool { return held.Kind == "directory" })
	r.admin("lease", func() body { return body{"range": r.ranges(1)[0].ID, "to": survivors[1]} })
	r.sleep(1000, 1000)
	r.kill(survivors...)
	r.splitAt(splitPoint)
	r.kill(doomed...)
	r.goOnFromSurvivors()
	r.awaitVerdict()
	for i := 0; i < 3; i++ {
		split(r)
		r.lab.AwaitReady()
	}
}

// mergeIntoDeadNeighbour orders a merge into a range that has no majority. It has to be given up, so that the other range serves.
func mergeIntoDeadNeighbour(r *run) {
	r.admin("split", func() body { return body{"account": splitPoint} })
	r.load.Pay(1, banker, spender, 5)
	r.nearIf(startsAt(banker))
	right := r.rangeOf(splitPoint).ID
	r.kill(doomed...)
	refused := r.tryMerge(right, "--timeout", "8s")
	r.note("merge %d: %v", right, refused)
	if refused == nil {
		r.found.Add(check.NoGuessing, "a range with no majority absorbed its neighbour")
	}
	r.load.Pay(farCell[0], spender, payee, 5)
	r.start(doomed...)
}
