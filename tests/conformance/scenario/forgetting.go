package scenario

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tallydb/conformance/lab"
)

// An amnesia is prepared while its node runs. The result is called once the node is dead, and makes it forget.
type amnesia func(r *run, node int) (strike func())

func remembered(*run, int) func() { return func() {} }

func emptied(r *run, node int) func() { return func() { r.replaceDisk(node, "") } }

func copiedBack(r *run, node int) func() {
	copied := frozenCopy(r, node)
	return func() { r.replaceDisk(node, copied) }
}

func movedBack(r *run, node int) func() {
	own := setAside(r, node)
	return func() { r.replaceDisk(node, own) }
}

// initialised is a new disk on which a provisioning script runs `init`.
func initialised(r *run, node int) func() {
	return func() {
		r.replaceDisk(node, "")
		r.wantInitRefused(node)
	}
}

func rolledBack(r *run, node int) func() { return rolledBackAnd(r, node, func() {}) }

// rolledBackAnd has more saved at the instant of the volume's snapshot.
func rolledBackAnd(r *run, node int, save func()) func() {
	r.signal(syscall.SIGSTOP, node)
	defer r.signal(syscall.SIGCONT, node)
	r.sleep(100, 100)
	save()
	snapshot := r.lab.Node(node).SnapshotVolume()
	return func() {
		r.note("roll back the volume of %d", node)
		r.spoiled = append(r.spoiled, node)
		snapshot.RollBack()
	}
}

func lostPart(part string) amnesia {
	return func(r *run, node int) func() {
		r.awaitFiles(node, tables)
		return func() {
			r.note("remove %s of %d", part, node)
			r.spoiled = append(r.spoiled, node)
			lab.Must(os.RemoveAll(filepath.Join(r.lab.Node(node).DataDir, part)))
		}
	}
}

// forget has nodes 1 to 3 commit alone and die. Two of them forget, or all three, and come back to two that never
// knew. The cluster may refuse until node 3 is back on its own disk, and must then have every commit.
func forget(amnesias ...amnesia) fault {
	return func(r *run) {
		var strikes []func()
		for i, prepare := range amnesias {
			strikes = append(strikes, prepare(r, i+1))
		}
		forgetful, own := r.everyNode()[:len(strikes)], r.lab.Node(3).DataDir+".latest"
		r.sleep(3000, 3000) // Nodes 4 and 5 hear from what is about to be forgotten.
		r.command("partition", "1,2,3", "4,5")
		witness := r.load.Witness(3)
		r.kill(1, 2, 3)
		if contains(forgetful, 3) {
			lab.Must(os.Rename(r.lab.Node(3).DataDir, own))
		}
		for _, strike := range strikes {
			strike()
		}
		r.command("heal")
		r.revive(forgetful...)
		r.question(witness, 15*time.Second, append(forgetful, 4, 5)...)
		if contains(forgetful, 3) {
			r.restartAnyway(3, own)
		} else {
			r.start(3)
		}
		r.revive(forgetful...)
	}
}

// restartAnyway is restartOn for a node that may rightly have stopped by itself.
func (r *run) restartAnyway(node int, copied string) {
	r.note("kill %d: %v", node, r.lab.Try("kill", node))
	r.replaceDisk(node, copied)
	r.start(node)
}

// replacedProcessWakes replaces a frozen node under its id. The replacement helps to commit, and crashes.
// The old process then wakes beside the two nodes that lack those commits.
func replacedProcessWakes(r *run) {
	undivert := r.load.Divert(1, 2)
	r.sleep(3000, 3000)
	r.command("pause", 1)
	replacement, crash := r.lab.Replace(1)
	defer crash()
	replacement.AwaitReady()
	r.sleep(2000, 2000)
	r.command("partition", "1,2,3", "4,5")
	witness := r.load.Witness(2)
	crash()
	r.command("partition", "2,3", "1,4,5")
	r.command("resume", 1)
	undivert()
	r.question(witness, 15*time.Second, 1, 4, 5)
	r.command("heal")
	r.question(witness, 3*time.Second, 1, 4, 5)
	r.restartAnyway(1, replacement.DataDir)
}
