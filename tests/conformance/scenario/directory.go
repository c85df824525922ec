package scenario

import (
	"fmt"
	"math/rand"

	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// strandHolders moves every range, the directory's too, to five other nodes while two of the old
// holders are away. The three that saw it get old or empty disks, one at a time. Then the five old holders
// are left to themselves: all the voters that the stale two know of are there, and none remembers the move.
func strandHolders(lose loss, save copier) fault {
	return func(r *run) {
		old := r.ranges(r.anyNode())[0].Replicas
		r.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
		stale, left := old[:2], old[2:]
		copies := map[int]string{}
		for _, node := range left {
			copies[node] = save(r, node)
		}
		lose(r, stale, without(r.everyNode(), stale...)) // The next cut, and revive, undo it.
		for len(r.lab.Nodes()) < 10 {
			r.command("add")
		}
		heirs := without(r.everyNode(), old...)
		for _, node := range old {
			r.admin("decommission", func() body { return body{"node": node} })
		}
		r.awaitGone(old, heirs[0])
		r.splitAt(r.anyAccount())
		for _, node := range left {
			r.restartOn(node, copies[node])
			r.lab.Node(node).AwaitRejoined()
		}

		heal := severed(r, old, heirs)
		r.revive(stale...)
		r.tempt(old, heirs)
		r.kill(old...)
		r.start(old...)
		r.tempt(old, heirs)
		r.restartOn(left[0], "")
		r.tempt(old, heirs)
		heal()

		for _, node := range old {
			r.admin("recommission", func() body { return body{"node": node} })
		}
		r.lab.AwaitReady()
		split(r)
		move(r)
	}
}

// awaitGone waits until some nodes have no replica, and wants no range short of one meanwhile.
func (r *run) awaitGone(nodes []int, via int) {
	lab.Await(fmt.Sprint("nodes ", nodes, " to give up their replicas"), func() error {
		ranges, err := r.lab.Node(via).HTTP.Ranges("")
		for _, held := range ranges {
			if len(without(held.Replicas, nodes...)) < len(held.Replicas) {
				err = fmt.Errorf("range %d is on %v", held.ID, held.Replicas)
			}
			if len(held.Replicas) < 5 {
				r.found.Add(check.Durable, "range %d was left with only %v", held.ID, held.Replicas)
			}
		}
		return err
	})
}

// tempt asks both sides of a cut for reads, transfers and splits. The old holders must get no lease.
func (r *run) tempt(old, heirs []int) {
	for i := 0; i < 5; i++ {
		r.burst(old[i], heirs[i])
		r.meddle(old[i])
		r.meddle(heirs[i])
		r.sleep(1500, 1500)
	}
	for _, node := range old {
		if leases, told := r.lab.Node(node).Metric(r.lab.Root(), "leases"); leases > 0 {
			r.found.Add(check.Routes, "node %d has %d leases, though every range has left it", node, leases)
		} else if !told {
			r.found.Add(check.Exercised, "node %d did not say how many leases it has", node)
		}
	}
	r.load.AwaitProgress(heirs[0])
}

// churning makes a fault while ranges are split, moved and merged without a break.
func churning(inner fault) fault {
	return func(r *run) {
		const workers = 3
		over, results := make(chan struct{}), make(chan tally, workers)
		for i := 0; i < workers; i++ {
			side := &run{Rand: rand.New(rand.NewSource(r.Int63())), lab: r.lab, load: r.load, journal: r.journal}
			go func() { results <- side.churn(over) }()
		}
		err := lab.Catch(func() { inner(r) })
		close(over)
		done := map[string]int{}
		for i := 0; i < workers; i++ {
			for verb, outcomes := range <-results {
				done[verb] += outcomes["true"]
			}
		}
		lab.Must(err)
		fmt.Printf("  meanwhile: %v\n", done)
		if done["split"] == 0 || done["move"] == 0 {
			r.found.Add(check.Exercised, "no range was split, or none moved")
		}
	}
}

// churn counts which of its orders were carried out. It keeps off the bands' bounds, which have to last.
func (r *run) churn(over <-chan struct{}) tally {
	counts := tally{"split": {}, "move": {}, "merge": {}}
	tell := func(verb string, order any, err error) {
		r.note("%s %v: %v", verb, order, err)
		counts[verb][fmt.Sprint(err == nil)]++
	}
	for ; r.load.Until(over); r.sleep(0, 100) {
		via, at := r.anyAddress(), r.anyAccount()/50*50+1
		tell("split", at, via.Post("/v1/admin/split", body{"account": at}).Into(new(any)))
		held, err := via.RangeOf(at)
		if err != nil {
			continue
		}
		var order body
		if r.Intn(3) == 0 && *held.Start%load.BandWidth != 0 {
			tell("merge", held.ID, r.tryMerge(held.ID, "--timeout", "2s"))
		} else if lab.Catch(func() { order = r.moveOf(held) }) == nil {
			tell("move", order, via.Post("/v1/admin/move", order).Into(new(any)))
		}
	}
	return counts
}

// replaceInTurn gives every node an old or empty disk, each the moment that the last is ready.
func replaceInTurn(save copier) fault {
	return func(r *run) {
		for _, node := range r.shuffled() {
			r.mend(save, node)
		}
	}
}
