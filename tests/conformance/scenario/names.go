package scenario

import (
	"os"
	"reflect"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file tries to give one name two histories by way of `init`.

// wantInitRefused runs `init` on a dead node whose file names its cluster.
func (r *run) wantInitRefused(node int) {
	refusal := r.lab.Init(node)
	r.note("init %d: %v", node, refusal)
	if refusal == nil {
		r.found.Add(check.Histories, "init took node %d, whose file names a cluster", node)
	}
}

// initEverywhere gives every founder a new disk, on which a provisioning script runs `init`. No second history
// may begin under the old name, so nothing serves until the old disks are back.
func initEverywhere(r *run) {
	witness := r.load.Witness(1)
	r.powerOff(r.everyNode()...)
	for _, node := range r.lab.Nodes() {
		lab.Must(os.Rename(node.DataDir, node.DataDir+".own"))
		initialised(r, node.ID)()
	}
	r.start(r.everyNode()...)
	r.question(witness, 5*time.Second, r.everyNode()...)
	r.outage("every disk empty")
	r.powerOff(r.everyNode()...)
	for _, node := range r.lab.Nodes() {
		r.replaceDisk(node.ID, node.DataDir+".own")
	}
	r.start(r.everyNode()...)
	r.wantServed(witness, r.everyNode()...)
}

// refound empties every disk of a lab whose nodes are dead, and founds a new cluster as the runbook does.
func (r *run) refound() {
	for _, node := range r.lab.Nodes() {
		node.ReplaceDisk("")
	}
	r.lab.Rename(r.lab.Found(1))
	r.start(r.everyNode()...)
	r.lab.AwaitReady()
	r.spreadRanges()
}

// foundTwice founds a cluster that has other books, long logs and high terms, keeps one disk, and founds another with the same `--name`.
func foundTwice(r *run) {
	plain(5)(r)
	r.kill(r.everyNode()...)
	r.refound()
	first := load.New(r.lab, r.Int63(), 0)
	first.Start()
	time.Sleep(15 * time.Second)
	first.Stop()
	for _, held := range r.ranges(1) {
		for turn := 0; turn < 15; turn++ {
			r.admin("lease", func() body { return body{"range": held.ID, "to": 1 + turn%5} })
		}
	}
	r.kill(r.everyNode()...)
	r.kept, r.oldName = r.lab.Node(5).DataDir+".first", r.lab.Name()
	lab.Must(os.Rename(r.lab.Node(5).DataDir, r.kept))
	r.refound()
	if r.lab.Name() == r.oldName {
		r.found.Add(check.Histories, "init gave out the name %s twice", r.oldName)
	}
}

// oldNodeReturns has a node of the first cluster come up first after every process was killed. The others must serve without it.
func oldNodeReturns(r *run) {
	witness := r.load.Witness(1)
	r.kill(r.everyNode()...)
	r.wantStrangerKeptOut(5, witness, func() { r.start(1, 2, 3, 4) })
}

// wantStrangerKeptOut gives a dead node the disk that was kept from another cluster. Under this cluster's name it must not
// start, nor change the disk. Under its own, at the node's address, it must do no harm. In the end the node starts empty.
func (r *run) wantStrangerKeptOut(node int, witness api.Identity, meanwhile func()) {
	r.replaceDisk(node, r.kept)
	r.wantStartRefused(node)
	_, kill := r.lab.StartAs(node, r.oldName, r.lab.Node(node).DataDir)
	defer kill()
	r.sleep(2000, 2000)
	meanwhile()
	r.question(witness, 10*time.Second, r.everyNode()...)
	r.wantServed(witness, without(r.everyNode(), node)...)
	kill()
	r.replaceDisk(node, "")
	r.start(node)
}

// wantStartRefused starts a dead node on another cluster's disk.
func (r *run) wantStartRefused(node int) {
	before := contentsOf(r.lab.Node(node).DataDir)
	started, kill := r.lab.StartAs(node, r.lab.Name(), r.lab.Node(node).DataDir)
	defer kill()
	started.AwaitExit()
	if !reflect.DeepEqual(before, contentsOf(r.lab.Node(node).DataDir)) {
		r.found.Add(check.Histories, "node %d changed a disk that is of another cluster", node)
	}
}
