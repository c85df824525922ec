package scenario

import (
	"fmt"
	"syscall"
	"time"
)

// A copier saves a node's disk, and leaves the node running.
type copier func(r *run, node int) string

func noCopy(*run, int) string { return "" }

func coldCopy(r *run, node int) string {
	r.kill(node)
	copied := liveCopy(r, node)
	r.start(node)
	r.lab.AwaitReady()
	return copied
}

// frozenCopy is what a snapshot of the volume would give.
func frozenCopy(r *run, node int) string {
	r.signal(syscall.SIGSTOP, node)
	defer r.signal(syscall.SIGCONT, node)
	r.sleep(20, 20)
	return liveCopy(r, node)
}

// setAside keeps the node's own directory, and has it go on with a copy. Moved back, it shows no sign of its age.
func setAside(r *run, node int) string {
	r.kill(node)
	r.note("set the disk of %d aside", node)
	own := r.lab.Node(node).SetDiskAside()
	r.start(node)
	r.lab.AwaitReady()
	return own
}

func liveCopy(r *run, node int) string {
	r.note("copy the disk of %d", node)
	return r.lab.Node(node).CopyDisk()
}

func (r *run) replaceDisk(node int, copied string) {
	r.note("replace the disk of %d with %q, in place: %t", node, copied, r.inPlace)
	r.spoiled = append(r.spoiled, node)
	if r.inPlace && copied != "" {
		r.lab.Node(node).RewindDisk(copied)
	} else {
		r.lab.Node(node).ReplaceDisk(copied)
	}
}

// restartOn brings a node back on a copy, or with "", an empty disk, and asks it at once for what it has forgotten.
func (r *run) restartOn(node int, copied string) {
	r.kill(node)
	r.replaceDisk(node, copied)
	r.start(node)
	r.burst(node)
}

// inPlace runs a fault so that a node cannot tell from its files' metadata that they are old.
func inPlace(inner fault) fault {
	return func(r *run) {
		r.inPlace = true
		inner(r)
		r.inPlace = false
	}
}

func oldDisk(save copier) fault {
	return func(r *run) {
		node := r.shuffled()[0]
		copied := save(r, node)
		r.sleep(1000, 4000)
		r.restartOn(node, copied)
	}
}

func allRestartOneOld(r *run) {
	nodes := r.shuffled()
	copied := frozenCopy(r, nodes[0])
	r.sleep(1000, 3000)
	r.kill(nodes...)
	r.replaceDisk(nodes[0], copied)
	r.start(nodes...)
}

// wipeWhileOneIsDown wants an emptied node to catch up, and then to count, without the fifth.
func wipeWhileOneIsDown(r *run) {
	nodes := r.shuffled()
	r.kill(nodes[:2]...)
	r.replaceDisk(nodes[0], "")
	r.start(nodes[0])
	r.lab.Node(nodes[0]).AwaitReady()
	r.kill(nodes[2])
	r.load.AwaitProgress(nodes[0])
	r.start(nodes[1:3]...)
}

// wipeInTurn empties every disk, two at a time, trusting /readyz to say when it is safe to go on.
func wipeInTurn(r *run) {
	nodes := r.shuffled()
	for _, some := range [][]int{nodes[:2], nodes[2:4], nodes[4:]} {
		r.kill(some...)
		for _, node := range some {
			r.replaceDisk(node, "")
		}
		r.start(some...)
		r.lab.AwaitReady()
	}
}

// outdated brings a node back as it was before ranges were split, and moved to it and from it.
func outdated(r *run) {
	order := r.moveOrder(r.anyAccount())
	node := order[[]string{"from", "to"}[r.Intn(2)]].(int)
	copied := frozenCopy(r, node)
	r.note("move %v: %v", order, r.anyAddress().Post("/v1/admin/move", order))
	split(r)
	move(r)
	r.restartOn(node, copied)
}

// loneWitness has a bare majority commit alone. Then they all die, and one comes back having
// forgotten. It makes a majority with those that never knew.
func loneWitness(save copier, restartIgnorant bool) fault {
	return func(r *run) {
		nodes := r.shuffled()
		majority := len(nodes)/2 + 1
		witness, knowing, ignorant := nodes[0], nodes[:majority], nodes[majority:]
		copied := save(r, witness)
		r.command("partition", side(knowing...), side(ignorant...))
		r.load.AwaitProgress(witness)
		r.sleep(500, 1500)
		r.kill(knowing...)
		r.replaceDisk(witness, copied)
		r.command("heal")
		if restartIgnorant {
			r.kill(ignorant...)
			r.start(ignorant...)
		}
		r.start(witness)
		time.Sleep(5 * time.Second) // past any wait that follows a restart
		r.outage(fmt.Sprint("nodes ", knowing[1:], " dead, and alone in holding the latest commits"))
		r.start(knowing[1])
		r.load.AwaitProgress(witness)
		r.start(knowing[2:]...)
	}
}

// turncoat has a node help to depose a frozen leader, forget it, and join that leader as it wakes.
func turncoat(r *run) {
	nodes := r.shuffled()
	loyal, node := nodes[:2], nodes[2]
	copied := frozenCopy(r, node)
	r.command("partition", side(loyal...), side(nodes[2:]...))
	r.signal(syscall.SIGSTOP, loyal...)
	r.load.AwaitProgress(node)
	r.kill(node)
	r.replaceDisk(node, copied)
	r.command("partition", side(nodes[:3]...), side(nodes[3:]...))
	r.start(node)
	r.sleep(0, 2000)
	r.burst(loyal...)
	r.signal(syscall.SIGCONT, loyal...)
	r.outage("the only majority ignorant of the latest commits")
	r.command("heal")
}

// twoForget is loneWitness with two that forget, so that four nodes agree on an old story.
func twoForget(first, second copier) fault {
	return func(r *run) {
		copies := []string{first(r, 1), second(r, 2)}
		r.threeCommitAlone()
		r.replaceDisk(1, copies[0])
		r.replaceDisk(2, copies[1])
		r.command("heal")
		r.start(1, 2)
		r.sleep(10_000, 10_000)
		r.start(3)
	}
}

// threeCommitAlone leaves nodes 1 to 3 dead, with commits that the others lack.
func (r *run) threeCommitAlone() {
	r.command("partition", "1,2,3", "4,5")
	r.load.AwaitProgress(1)
	r.sleep(1000, 1000)
	r.kill(1, 2, 3)
}

func hungDisk(r *run) {
	nodes := r.shuffled()
	r.command("disk", nodes[0], "--delay", "8s")
	r.load.AwaitProgress(nodes[1])
	r.sleep(2000, 4000)
	r.command("disk", nodes[0])
}

func fullDisk(r *run) {
	node := r.shuffled()[0]
	r.command("disk", node, "--full")
	r.lab.Node(node).AwaitExit()
	r.command("disk", node)
	r.start(node)
}

// mend gives nodes old or empty disks, and returns the moment that they say they are ready.
func (r *run) mend(save copier, nodes ...int) {
	copies := map[int]string{}
	for _, node := range nodes {
		copies[node] = save(r, node)
	}
	r.sleep(1500, 2000)
	r.kill(nodes...)
	for _, node := range nodes {
		r.replaceDisk(node, copies[node])
	}
	r.start(nodes...)
	for _, node := range nodes {
		r.lab.Node(node).AwaitReady()
	}
}

// restartOnceReady wants two mended disks to count as their nodes' own from the moment of /readyz. Both
// are restarted at once while a third is down, which only three such disks among the four can get over.
func restartOnceReady(save copier) fault {
	return func(r *run) {
		nodes := r.shuffled()
		r.mend(save, nodes[:2]...)
		r.kill(nodes[:3]...)
		r.start(nodes[:2]...)
		r.burst(nodes[:2]...)
		r.load.AwaitProgress(nodes[0])
		r.start(nodes[2])
	}
}

// restartWhileCatchingUp kills an emptied node again and again before it is done.
func restartWhileCatchingUp(r *run) {
	node := r.shuffled()[0]
	r.kill(node)
	r.replaceDisk(node, "")
	for i := 0; i < 5; i++ {
		r.start(node)
		r.burst(node)
		r.sleep(0, 400*i)
		r.kill(node)
	}
	r.start(node)
}

// wipeAndRestartInTurn empties every disk, and kills the whole cluster each time that some are ready.
func wipeAndRestartInTurn(r *run) {
	nodes := r.shuffled()
	for _, some := range [][]int{nodes[:2], nodes[2:4], nodes[4:]} {
		r.mend(noCopy, some...)
		r.kill(nodes...)
		r.start(nodes...)
		r.lab.AwaitReady()
	}
}
