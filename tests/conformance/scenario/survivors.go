package scenario

import (
	"fmt"
	"os"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// This file recovers a cluster from its survivors, after nodes 1 to 3 have lost their disks. That may lose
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

// recover has the lab's disks, but for the lost ones, go on as a new cluster. Its clients then name the new history.
// `between` is called before they do.
func (r *run) recover(between func(), flags ...any) {
	named := r.load.History.ChangeHistory()
	r.oldName = r.lab.Name()
	r.command("recover", flags...)
	if r.lab.Name() == r.oldName {
		r.found.Add(check.Histories, "the recovered cluster kept the name %s", r.oldName)
	}
	between()
	r.lab.NameHistory("")
	r.lab.NameHistory(r.lab.Node(1).History())
	named()
}

// goOnFromSurvivors wants the doomed nodes dead.
func (r *run) goOnFromSurvivors() {
	r.spoiled = append(r.spoiled, doomed...)
	r.recover(func() {}, "--lost", side(doomed...))
}

// loseInStep loses the three disks one after another, so that every commit's majority had both survivors.
func (r *run) loseInStep() (witness api.Identity) {
	r.kill(doomed[:2]...)
	r.load.AwaitProgress(survivors[0])
	r.sleep(2000, 3000)
	witness = r.load.Witness(doomed[2])
	r.kill(doomed[2])
	return witness
}

func survivorsInStep(r *run) {
	witness := r.loseInStep()
	r.goOnFromSurvivors()
	r.question(witness, 5*time.Second, r.everyNode()...)
	r.awaitVerdict()
}

// lostDisksReturn has the three disks turn up after all, and start at their old addresses. Under the new name they must
// not. Under the old one they are a majority of the old cluster, and must answer no request that names the new history.
func lostDisksReturn(r *run) {
	witness := r.loseInStep()
	r.goOnFromSurvivors()
	r.lab.AwaitReady()
	r.kill(doomed...)
	var kills []func()
	for _, node := range doomed {
		dir := r.lab.Node(node).DataDir
		lab.Must(os.Rename(dir, dir+".recovered"))
		lab.Must(os.Rename(dir+".lost-1", dir))
		r.wantStartRefused(node)
	}
	named := r.load.History.ChangeHistory()
	for _, node := range doomed {
		_, kill := r.lab.StartAs(node, r.oldName, r.lab.Node(node).DataDir)
		defer kill()
		kills = append(kills, kill)
	}
	r.question(witness, 5*time.Second, r.everyNode()...)
	r.outage("three nodes of the old cluster beside two of the new")
	for i, node := range doomed {
		kills[i]()
		r.replaceDisk(node, r.lab.Node(node).DataDir+".recovered")
	}
	named()
	r.start(doomed...)
	r.wantServed(witness, r.everyNode()...)
}

// relabel recovers a cluster that has lost no more than a minority, from disks that were killed in mid-flight.
func relabel(lost int) fault {
	return func(r *run) {
		nodes := r.shuffled()
		witness := r.load.Witness(nodes[0])
		r.kill(nodes...)
		if lost == 0 {
			r.recover(func() {})
		} else {
			r.spoiled = append(r.spoiled, nodes[:lost]...)
			r.recover(func() {}, "--lost", side(nodes[:lost]...))
		}
		r.wantServed(witness, nodes...)
	}
}

// awaitVerdict waits for the operator's checks to pass.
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

// soundCellGoesOn loses three disks of the cell that has only idle accounts, while the other goes on committing for a while.
// None of those commits may be lost, though they lie above all that the survivors know of.
func soundCellGoesOn(r *run) {
	r.nearIf(startsAt(banker))
	r.load.Pay(1, banker, spender, 5)
	r.sleep(2000, 2000) // The survivors have that commit.
	r.kill(doomed...)
	r.sleep(5000, 5000)
	witness := r.load.Witness(farCell[0])
	r.goOnFromSurvivors()
	r.wantServed(witness, r.everyNode()...)
	r.spendEverywhere(nil)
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
