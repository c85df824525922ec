package scenario

import (
	"fmt"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/feed"
	"tallydb/conformance/lab"
)

// A closure is how far the feed of a range had reached before a fault, and the timestamp of its next commit.
type closure struct {
	fault              string
	through, committed int64
	wasAhead           bool // whether the true time had yet to reach `through` when that commit was sent
}

// followQuietRange reads the feed of a range that nobody writes, while every clock is fast. The cluster then
// meets a fault, and restarts on the true time. The range's next commit has to lie above what the feed had reached.
func followQuietRange(r *run) {
	const lie = 15 * time.Second
	idle := r.openIdle()
	r.lied = true
	defer r.load.ClocksLie(r.everyNode()...)()
	var closures []closure
	for _, upset := range []struct {
		name        string
		alive, dead func(voters []int)
	}{
		{name: "a restart"},
		{name: "a blackout", dead: func([]int) { r.dropTokens(r.everyNode()...) }},
		{name: "two empty disks", dead: func(voters []int) {
			r.replaceDisk(voters[0], "")
			r.replaceDisk(voters[1], "")
		}},
		{name: "a move", alive: func([]int) { r.admin("move", func() body { return r.moveOrder(idle[0]) }) }},
		{name: "every disk emptied in turn", alive: func([]int) { wipeInPairs(r) }},
	} {
		r.command("clock", skewFlag(lie))
		c := closure{fault: upset.name, through: r.awaitThrough(idle, lie-time.Second)}
		held := r.rangeOf(idle[0])
		voters := append([]int{held.Leader}, without(held.Replicas, held.Leader)...)
		if upset.alive != nil {
			upset.alive(voters)
		}
		if r.kill(r.everyNode()...); upset.dead != nil {
			upset.dead(voters)
		}
		r.command("clock")
		r.start(r.everyNode()...)
		c.wasAhead = time.Now().UnixNano() < c.through
		transfer := r.load.Payment(idle[0], idle[1], 5)
		r.load.Deliver(r.anyNode(), transfer)
		c.committed = r.load.AwaitAnswer(r.anyNode(), transfer.Identity()).Receipt.Timestamp
		closures = append(closures, c)
		r.lab.AwaitReady()
		r.load.AwaitProgress(r.anyNode())
	}
	r.found = append(r.found, judgeClosures(closures)...)
}

func wipeInPairs(r *run) {
	for nodes := r.everyNode(); len(nodes) > 0; {
		pair := nodes[:2-len(nodes)%2]
		destroyed(r, pair, nil)()
		r.lab.AwaitReady()
		nodes = nodes[len(pair):]
	}
}

// awaitThrough polls the feed of some accounts until it has reached so far beyond the true time.
func (r *run) awaitThrough(accounts []uint64, ahead time.Duration) int64 {
	var page feed.Page
	lab.Await("the feed to follow the clocks", func() error {
		reply := r.anyAddress().Get(fmt.Sprintf("/v1/changes?first_account=%d&last_account=%d", accounts[0], accounts[1]))
		if reply.Into(&page) != nil || page.Through < time.Now().Add(ahead).UnixNano() {
			return fmt.Errorf("%v", reply)
		}
		return nil
	})
	return page.Through
}

func judgeClosures(closures []closure) (found check.Violations) {
	wasTested := false
	for _, c := range closures {
		if wasTested = wasTested || c.wasAhead; c.committed <= c.through {
			found.Add(check.Feed, "after %s, a commit at %d lies behind the feed, which had reached %d", c.fault, c.committed, c.through)
		}
	}
	if !wasTested {
		found.Add(check.Exercised, "every restart outlasted the lie")
	}
	return found
}
