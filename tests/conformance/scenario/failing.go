package scenario

import (
	"errors"
	"fmt"
	"os"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// This file has faults that strike a majority's disks at once, so that no peer can make up for them. Each
// leaves every node all that it has acknowledged, so nothing may be lost, and no store set aside.

// supervise restarts nodes as systemd would, until all are ready, and wants a commit to be still there.
func (r *run) supervise(witness api.Identity, start func(node int) error) {
	lab.Await("every node to be ready", func() (err error) {
		if r.checkStores(); r.found.Has(check.Durable) {
			lab.Must(errLost)
		}
		for _, node := range r.everyNode() {
			if !r.lab.Node(node).Alive() {
				r.note("start %d: %v", node, start(node))
				r.burst(node)
			}
			if reply := r.lab.Node(node).HTTP.Get("/readyz"); !reply.OK() {
				err = errors.New(reply.String())
			}
		}
		return err
	})
	r.question(witness, 2*time.Second, r.everyNode()...)
}

func (r *run) tryStart(node int) error { return r.lab.Try("start", node) }

func (r *run) failingDisks() (disks []lab.FailingDisk, start func(node int) error) {
	for _, node := range r.everyNode() {
		disks = append(disks, r.lab.FailingDisk(node))
	}
	return disks, func(node int) error { return disks[node-1].Start() }
}

// failedReadAtStart kills every node, and fails one read of each log as it starts: early, and then further in.
func failedReadAtStart(r *run) {
	disks, start := r.failingDisks()
	for _, nth := range []int{60, 1, 5, 20} {
		witness := r.load.Witness(1)
		r.kill(r.everyNode()...)
		for _, disk := range disks {
			disk.FailRead(nth + r.Intn(nth))
		}
		r.supervise(witness, start)
		for i, disk := range disks {
			if !disk.Struck() {
				r.found.Add(check.Exercised, "no read of node %d failed", i+1)
			}
		}
	}
}

// failedSync fails a sync of every node's log. They restart on the same page cache and commit more, and then their machines reboot.
func failedSync(r *run) {
	disks, start := r.failingDisks()
	witness := r.load.Witness(1)
	r.kill(r.everyNode()...)
	r.supervise(witness, start)
	for i, disk := range disks {
		witness = r.load.Witness(1)
		disk.FailSync()
		r.lab.Node(i + 1).AwaitExit()
		r.supervise(witness, start)
	}
	witness = r.load.Witness(1)
	r.kill(r.everyNode()...)
	for i, disk := range disks {
		r.note("reboot %d: %d bytes were only in the page cache", i+1, disk.Reboot())
	}
	r.supervise(witness, r.tryStart)
}

// firstBatch is an offset in the header of a log file's first batch.
const firstBatch = 0

func flipFirstBatch(file *os.File, _ int64, _ byte) error {
	contents, err := os.ReadFile(file.Name())
	if err != nil {
		return err
	}
	return flip(file, firstBatch, contents[firstBatch])
}

// repairFromSecondCopies has three nodes commit alone and die. Each then has the same harm to what it needs
// in order to open its store, but keeps its second copies.
func repairFromSecondCopies(r *run) {
	for _, injury := range []struct {
		spoil harm
		files part
	}{{flipFirstBatch, logs}, {flip, logs}, {cutShort, logs}, {flip, manifest}, {behead, manifest}} {
		hurt := []int{1, 2, 3}
		for _, node := range hurt {
			r.awaitFiles(node, tables)
		}
		r.command("partition", "1,2,3", "4,5")
		witness := r.load.Witness(1)
		r.kill(hurt...)
		for _, node := range hurt {
			r.damageFirstCopies(node, injury.spoil, injury.files, true)
		}
		r.command("heal")
		r.supervise(witness, r.tryStart)
		lab.Await(fmt.Sprint("the replicas to agree after damage to ", injury.files), func() error {
			return r.compareReplicas(r.anyAddress())
		})
	}
}
