package scenario

import (
	"syscall"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

func (r *run) signal(signal syscall.Signal, nodes ...int) {
	r.note("%v %v", signal, nodes)
	for _, id := range nodes {
		r.lab.Node(id).Signal(signal)
	}
}

func (r *run) kill(nodes ...int) {
	r.signal(syscall.SIGKILL, nodes...)
	for _, id := range nodes {
		r.lab.Node(id).AwaitExit()
	}
	if r.reboots {
		r.dropTokens(nodes...)
	}
}

func (r *run) start(nodes ...int) {
	for _, id := range nodes {
		r.command("start", id)
	}
}

func killLeader(r *run) { killOne(r, r.shuffled()[0]) }

func killMinority(r *run) {
	nodes := r.shuffled()
	r.kill(nodes[:2]...)
	r.load.AwaitProgress(nodes[2])
	r.sleep(500, 1500)
	r.start(nodes[:2]...)
}

func killMajority(r *run) {
	nodes := r.shuffled()[2:]
	r.kill(nodes...)
	r.outage("three of five nodes dead")
	r.start(nodes...)
}

func killAll(r *run) {
	nodes := r.shuffled()
	r.kill(nodes...)
	r.start(nodes...)
}

func terminate(r *run) { r.terminate(r.shuffled()[0]) }

func (r *run) terminate(node int) {
	r.signal(syscall.SIGTERM, node)
	r.lab.Node(node).AwaitExit()
	r.start(node)
}

func downAndUp(r *run) {
	r.command("down")
	r.command("up")
}

// pause freezes nodes past their leases, and fills their sockets just before they wake.
func (r *run) pause(nodes ...int) {
	r.signal(syscall.SIGSTOP, nodes...)
	r.sleep(3000, 4000)
	r.burst(nodes...)
	r.sleep(100, 100)
	r.signal(syscall.SIGCONT, nodes...)
}

func pauseLeader(r *run)   { r.pause(r.shuffled()[0]) }
func pauseMinority(r *run) { r.pause(r.shuffled()[:2]...) }
func pauseAll(r *run)      { r.pause(r.shuffled()...) }

// pauseSlowLeader wakes a leader whose clock is behind, and which is cut off from any news.
func pauseSlowLeader(r *run) {
	leader := r.shuffled()[0]
	r.setClock(leader, 250*time.Millisecond, -1)
	r.command("partition", leader)
	r.signal(syscall.SIGSTOP, leader)
	r.sleep(1000, 3000)
	r.burst(leader)
	r.signal(syscall.SIGCONT, leader)
	r.sleep(1000, 1000)
	r.command("heal")
	r.command("clock")
}

// rollingRestart restarts every node as the runbook's upgrade does. Every other one is drained beforehand.
func rollingRestart(r *run) {
	for i, node := range r.shuffled() {
		if i%2 == 1 {
			r.drain(node)
		}
		began := r.load.History.Now()
		r.terminate(node)
		r.lab.Node(node).AwaitReady()
		r.load.History.Add(history.Op{Kind: history.Restart, Node: node, Call: began, Return: r.load.History.Now()})
	}
}

// drain wants a node that says it is drained to have no lease, and to take none.
func (r *run) drain(node int) {
	r.note("drain %d", node)
	lab.Must(r.lab.Node(node).HTTP.Post("/v1/admin/drain", body{}).Into(new(any)))
	r.sleep(1000, 1500)
	for _, held := range r.ranges(r.anyNode()) {
		if held.Fresh && held.Leader == node {
			r.found.Add(check.Seamless, "node %d was drained, but leads range %d", node, held.ID)
		}
	}
}
