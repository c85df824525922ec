package scenario

import (
	"syscall"
	"time"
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
}

func (r *run) start(nodes ...int) {
	for _, id := range nodes {
		r.command("start", id)
	}
}

func killLeader(r *run) {
	leader := r.shuffled()[0]
	r.kill(leader)
	r.sleep(0, 2000)
	r.start(leader)
}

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

func terminate(r *run) {
	leader := r.shuffled()[0]
	r.signal(syscall.SIGTERM, leader)
	r.lab.Node(leader).AwaitExit()
	r.start(leader)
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
