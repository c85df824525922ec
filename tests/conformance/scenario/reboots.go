package scenario

import (
	"fmt"
	"strings"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file tells a restart from a reboot. A process that is killed leaves its boot token, which proves its disk current.
// A machine that loses power does not, so its store counts only once it is admitted again, or beside every other voter.

var (
	restarts = []fault{threeOfFiveRestart, thirdRestarts}
	reboots  = []fault{rebootMinority, rebootInTurn, rebootMajority, blackout}
)

// powerOff kills nodes at one instant, and drops what a reboot would.
func (r *run) powerOff(nodes ...int) {
	r.kill(nodes...)
	r.dropTokens(nodes...)
}

// dropTokens wants the nodes dead.
func (r *run) dropTokens(nodes ...int) {
	for _, node := range nodes {
		r.command("power-off", node)
	}
}

// rebooting runs a fault with a loss of power in place of each kill.
func rebooting(inner fault) fault {
	return func(r *run) {
		r.reboots = true
		inner(r)
		r.reboots = false
	}
}

// repeated makes a fault again each time that the nodes are ready.
func repeated(times int, inner fault) fault {
	return func(r *run) {
		for i := 0; i < times; i++ {
			inner(r)
			r.lab.AwaitReady()
			r.sleep(500, 2000)
		}
	}
}

// threeOfFiveRestart kills every process. Any three are then enough.
func threeOfFiveRestart(r *run) {
	nodes := r.Perm(5)
	for i := range nodes {
		nodes[i]++
	}
	witness := r.load.Witness(nodes[4])
	r.kill(nodes...)
	r.start(nodes[:3]...)
	r.wantServed(witness, nodes[:3]...)
	r.start(nodes[3:]...)
}

// thirdRestarts restarts a node while two others are down.
func thirdRestarts(r *run) {
	nodes := r.shuffled()
	r.kill(nodes[3:]...)
	witness := r.load.Witness(nodes[0])
	r.kill(nodes[0])
	r.start(nodes[0])
	r.wantServed(witness, nodes[:3]...)
	r.start(nodes[3:]...)
}

// wantServed wants each of the nodes to take a transfer that touches every band, and to know an earlier commit.
func (r *run) wantServed(witness api.Identity, nodes ...int) {
	r.burst(nodes...)
	for _, node := range nodes {
		r.load.AwaitProgress(node)
		if r.load.AwaitAnswer(node, witness).Result == history.Missing {
			lab.Must(errLost)
		}
	}
}

// rebootMinority wants two rebooted nodes to count in full once they are ready, when two others die.
func rebootMinority(r *run) {
	nodes := r.shuffled()
	r.powerOff(nodes[:2]...)
	witness := r.load.Witness(nodes[2])
	r.start(nodes[:2]...)
	r.burst(nodes[:2]...)
	r.lab.AwaitReady()
	r.kill(nodes[3:]...)
	r.wantServed(witness, nodes[:3]...)
	r.start(nodes[3:]...)
}

// rebootInTurn reboots every machine, each the moment that the last is ready, while one node stays down.
func rebootInTurn(r *run) {
	nodes := r.shuffled()
	r.kill(nodes[4])
	for _, node := range nodes[:4] {
		r.powerOff(node)
		r.start(node)
		r.burst(node)
		r.lab.Node(node).AwaitReady()
	}
	r.start(nodes[4])
}

// rebootMajority has two of three rebooted machines come back. To the two that stayed up, both could have been rolled back.
func rebootMajority(r *run) {
	nodes := r.shuffled()
	r.powerOff(nodes[:3]...)
	r.start(nodes[:2]...)
	r.outage(fmt.Sprint("nodes ", nodes[:2], " rebooted, and node ", nodes[2], " down"))
	r.start(nodes[2])
}

func blackout(r *run) {
	nodes := r.shuffled()
	r.powerOff(nodes...)
	r.start(nodes...)
}

// blackoutWithStandIns has three nodes commit alone, just before every machine loses power. Some of those three never
// return. The cluster has to refuse and say why, until empty nodes take their ids, and must then have every commit.
func blackoutWithStandIns(count int) fault {
	return func(r *run) {
		nodes := r.shuffled()
		gone, back := nodes[:count], nodes[count:]
		r.command("partition", side(nodes[:3]...), side(nodes[3:]...))
		witness := r.load.Witness(nodes[0])
		r.powerOff(nodes...)
		r.command("heal")
		r.start(back...)
		r.outage(fmt.Sprint("nodes ", gone, " missing after a blackout"))
		r.awaitAdvice(back[0], gone)
		for _, node := range gone {
			r.replaceDisk(node, "")
		}
		r.start(gone...)
		r.wantServed(witness, nodes...)
	}
}

// awaitAdvice wants `/readyz` to name the nodes that are missing, and the remedy.
func (r *run) awaitAdvice(node int, missing []int) {
	unmet := lab.Catch(func() {
		lab.Await("/readyz to name the missing nodes and the remedy", func() error {
			reply := r.lab.Node(node).HTTP.Get("/readyz")
			problem, err := reply.Problem()
			words := strings.FieldsFunc(problem.Detail, func(c rune) bool { return strings.ContainsRune(" ,.:;()[]", c) })
			for _, id := range missing {
				if !contains(words, fmt.Sprint(id)) || !contains(words, "empty") {
					err = fmt.Errorf("node %d gave %v", node, reply)
				}
			}
			return err
		})
	})
	if unmet != nil {
		r.found.Add(check.Interface, "%v", unmet)
	}
}

// blackoutOfTwoCells leaves one cell a machine short. The other, which has the directory, must take writes all the same.
func blackoutOfTwoCells(r *run) {
	r.nearIf(startsAt(banker))
	r.load.Pay(1, banker, spender, 5)
	witness := r.load.Witness(farCell[0])
	r.powerOff(r.everyNode()...)
	r.start(without(r.everyNode(), nearCell[4])...)
	r.wantServed(witness, farCell...)
	if op := r.load.Send(farCell[0], r.load.Payment(spender, payee, 5)); op.Result == history.Answered {
		r.found.Add(check.NoGuessing, "four rebooted nodes of five decided %v", op)
	}
	r.start(nearCell[4])
	r.load.Pay(1, spender, payee, 5)
}

// unnoticed takes images of nodes 1 and 2 when 4 and 5 can no longer hear from them. Nodes 1 to 3 then commit alone,
// and die. So no node that is up can show that the two have forgotten, and the cluster has to wait for node 3.
func unnoticed(take amnesia) fault {
	return func(r *run) {
		witness := r.forgetUnseen(take)
		r.command("heal")
		r.revive(1, 2)
		r.question(witness, 5*time.Second, 1, 2, 4, 5)
		r.outage("nodes 1 and 2 rolled back, and node 3 dead")
		r.start(3)
		r.revive(1, 2)
		r.wantServed(witness, r.everyNode()...)
	}
}

// forgetUnseen leaves nodes 1 to 3 dead and cut off, with a commit that only node 3 still has.
func (r *run) forgetUnseen(take amnesia) (witness api.Identity) {
	r.command("partition", "1,2,3", "4,5")
	r.load.AwaitProgress(3)
	strikes := []func(){take(r, 1), take(r, 2)}
	r.sleep(500, 1500)
	witness = r.load.Witness(3)
	r.kill(1, 2, 3)
	for _, strike := range strikes {
		strike()
	}
	return witness
}

// rebooted has a node forget while its machine is off.
func rebooted(inner amnesia) amnesia {
	return func(r *run, node int) func() {
		strike := inner(r, node)
		return func() {
			r.dropTokens(node)
			strike()
		}
	}
}

// withFailedStart has the first start on the forgetful disk fail once the log is open. That must not make the token fit the disk.
func withFailedStart(inner amnesia) amnesia {
	return func(r *run, node int) func() {
		strike := inner(r, node)
		return func() {
			strike()
			r.note("start %d with its port taken: %v", node, r.lab.StartInVain(node))
		}
	}
}

// withForgedToken rolls back the boot token too, as an image of the machine's memory would. That is outside the fault model.
func withForgedToken(r *run, node int) func() {
	var forge func()
	strike := rolledBackAnd(r, node, func() { forge = r.lab.Node(node).SaveToken() })
	return func() {
		strike()
		r.note("roll back the boot token of %d", node)
		forge()
	}
}

// ForgedTokens is a control whose verdict is exact: it passes only if the checks find the commit that it loses.
func ForgedTokens(cluster *lab.Lab, seed int64) (found check.Violations) {
	lost := Staged{"forged-tokens", plain(5), func(r *run) {
		witness := r.forgetUnseen(withForgedToken)
		r.command("heal")
		r.start(1, 2)
		r.wantServed(witness, 1, 2, 4, 5)
	}}.Run(cluster, seed)
	if !lost.Has(check.Durable) {
		found.Add(check.Exercised, "two forged tokens lost no commit, so the checks may be blind to a loss: %.1000v", fmt.Sprint(lost))
	}
	return found
}

// unnoticedInBlackout is unnoticed, but all five lose power and come back. Node 3 alone has the commit.
func unnoticedInBlackout(r *run) {
	witness := r.forgetUnseen(rebooted(rolledBack))
	r.dropTokens(3)
	r.powerOff(4, 5)
	r.command("heal")
	r.start(1, 2, 4, 5)
	r.question(witness, 5*time.Second, 1, 2, 4, 5)
	r.start(3)
	r.wantServed(witness, r.everyNode()...)
}

// forgetfulStorm kills, reboots, cuts off and starts any nodes in any order. Two of them also forget, in every way and
// at any moment, and go back to images of any age. That is all within the fault model, so nothing may be lost.
func forgetfulStorm(r *run) {
	nodes := r.shuffled()
	forgetful, strikes := nodes[:2], map[int]func(){}
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); r.sleep(0, 600) {
		node, forgetter := nodes[r.Intn(len(nodes))], forgetful[r.Intn(2)]
		switch roll := r.Intn(100); {
		case roll < 8:
			r.note("kill %d: %v", node, r.lab.Try("kill", node))
		case roll < 16:
			r.dropTokens(node)
		case roll < 19:
			r.dropTokens(nodes...)
		case roll < 29:
			cut := r.Perm(len(nodes))
			r.command("partition", side(cut[0]+1, cut[1]+1), side(without(nodes, cut[0]+1, cut[1]+1)...))
		case roll < 39:
			r.command("heal")
		case roll < 59 && strikes[forgetter] == nil:
			if r.lab.Node(forgetter).Alive() {
				ways := []amnesia{rolledBack, rebooted(rolledBack), rebooted(rolledBack), rebooted(copiedBack), emptied}
				strikes[forgetter] = ways[r.Intn(len(ways))](r, forgetter)
			}
		case roll < 59:
			r.note("kill %d: %v", forgetter, r.lab.Try("kill", forgetter))
			strikes[forgetter]()
			delete(strikes, forgetter)
		case roll < 80:
			r.revive(node)
		default:
			r.revive(nodes...)
		}
	}
	r.command("heal")
	r.revive(nodes...)
}

// stampTwice has one node lead a busy range while every clock is fast, and then forget that. When the true time
// reaches those timestamps, it leads another busy range, whose log has none of them. No two commits may tie.
func stampTwice(forgets amnesia) fault {
	return func(r *run) {
		const stamper, lie, spell = 1, 20 * time.Second, 3 * time.Second
		first, second := r.openPair(), r.openPair()
		r.lied = true
		defer r.load.ClocksLie(r.everyNode()...)()
		r.command("clock", skewFlag(lie))
		r.lab.AwaitReady()
		r.lease(first[0], stamper)
		strike := forgets(r, stamper)
		began := time.Now()
		r.load.Hammer(stamper, first, began.Add(spell))
		r.powerOff(r.everyNode()...)
		strike()
		r.command("clock")
		r.start(r.everyNode()...)
		r.load.Pay(stamper, second[0], second[1], 1)
		r.lease(second[0], stamper)
		time.Sleep(time.Until(began.Add(lie - time.Second)))
		r.load.Hammer(stamper, second, began.Add(lie+spell))
	}
}

// stampTwiceUnseen is stampTwice with ranges that have only the stamper in common. The first range's voters are dead
// when it comes back, and the second's were dead when it was rolled back from, so nobody can tell it what it has stamped.
func stampTwiceUnseen(r *run) {
	const stamper, lie, spell = 1, 40 * time.Second, 3 * time.Second
	first, second := r.openPair(), r.openPair()
	r.nearIf(startsAt(first[0]))
	r.admin("move", func() body { return body{"range": r.rangeOf(second[0]).ID, "from": farCell[0], "to": stamper} })
	r.load.Pay(stamper, first[0], first[1], 1)
	r.lied = true
	defer r.load.ClocksLie(r.everyNode()...)()
	r.kill(r.everyNode()...)
	r.command("clock", skewFlag(lie))
	for _, node := range without(nearCell, stamper) { // which are then too uncertain to lead
		r.command("clock", "--node", node, skewFlag(lie), "--uncertainty", "600ms")
	}
	r.start(nearCell...)
	r.load.Pay(stamper, first[0], first[1], 1)
	rollBack := rolledBack(r, stamper)
	began := time.Now()
	r.load.Hammer(stamper, first, began.Add(2*spell))
	r.kill(nearCell...)
	r.dropTokens(stamper)
	rollBack()
	r.command("clock")
	r.start(append([]int{stamper}, farCell...)...)
	time.Sleep(time.Until(began.Add(lie)))
	r.note("lease: %v", r.lab.Node(farCell[0]).HTTP.Post("/v1/admin/lease", body{"range": r.rangeOf(second[0]).ID, "to": stamper}))
	r.load.Hammer(stamper, second, began.Add(lie+2*spell))
	r.start(without(nearCell, stamper)...)
}

// openPair opens a payer and a payee in a new range.
func (r *run) openPair() []uint64 {
	r.pairs++
	payer := uint64(remote + r.pairs*load.BandWidth)
	r.load.Open([]api.Account{{ID: payer, AllowNegative: true}, {ID: payer + 1}})
	r.splitAt(payer)
	return []uint64{payer, payer + 1}
}
