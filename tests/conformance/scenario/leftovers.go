package scenario

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file has disks that a recovery leaves behind, and that come back to a cluster whose history they do not share.

// growFromOne founds a cluster on one node, keeps an image of its volume, and recovers it onto five.
func growFromOne(r *run) {
	plain(1)(r)
	r.load.OpenAccounts()
	if r.lab.Try("add") == nil {
		r.found.Add(check.Histories, "a cluster of one took a second node")
	}
	r.command("stop", 1)
	r.kept = r.lab.Node(1).DataDir + ".own"
	r.lab.Node(1).SetDiskAside() // The original keeps its inodes, so nothing on it shows its age.
	r.recover(func() {}, "--add", 4)
	r.awaitVoters("five voters in every range", 2, func(voters []int) bool { return len(voters) == 5 })
}

// founderForgets puts the founder back on the disk by which it is the only voter. Under the new name it must not
// start. Under the old one it is the old cluster, and must answer no request that names the new history.
func founderForgets(r *run) {
	witness := r.load.Witness(2)
	r.kill(1)
	defer r.load.History.ChangeHistory()()
	r.wantStrangerKeptOut(1, witness, func() { r.question(witness, 10*time.Second, 1) })
}

// twin is a lab of its own, at other addresses, whose dead nodes have copies of every disk as of one instant.
// It has to be brought down.
func (r *run) twin() *run {
	twin := newRun(&lab.Lab{Binary: r.lab.Binary, Dir: filepath.Join(r.lab.Dir, "rehearsal")}, r.Int63(), nil)
	twin.load = load.New(twin.lab, r.Int63(), 0)
	lab.Must(os.Mkdir(twin.lab.Dir, 0o755))
	err := lab.Catch(func() {
		twin.lab.Run("up", "--nodes", len(r.lab.Nodes()), "--memory-mib", 256)
		twin.powerOff(twin.everyNode()...)
		twin.lab.Rename(r.lab.Name())
		var running []int
		for _, node := range r.lab.Nodes() {
			if node.Alive() {
				running = append(running, node.ID)
			}
		}
		r.signal(syscall.SIGSTOP, running...)
		defer r.signal(syscall.SIGCONT, running...)
		r.sleep(100, 100)
		// All at once, since clients' deadlines run meanwhile.
		var copying errgroup.Group
		for _, node := range r.everyNode() {
			node := node
			copying.Go(func() error { return lab.Catch(func() { twin.lab.Node(node).ReplaceDisk(liveCopy(r, node)) }) })
		}
		lab.Must(copying.Wait())
	})
	if err != nil {
		lab.Fail("%v; lab down: %v", err, twin.lab.Try("down"))
	}
	return twin
}

// rehearse recovers copies of the disks, which then take other transfers. The rehearsal's disk of node 5 is kept.
func (r *run) rehearse() {
	witness := r.load.Witness(1)
	twin := r.twin()
	defer twin.lab.Run("down")
	twin.recover(func() {})
	if op := twin.load.AwaitAnswer(1, witness); op.Result != history.Answered {
		r.found.Add(check.Durable, "the rehearsal lacks a commit: %v", op)
	}
	for i := 0; i < 100; i++ {
		twin.post("/v1/transfers", payment(fmt.Sprint("rehearsed", i), load.Mint, load.Merchant, 1, ""))
	}
	twin.kill(twin.everyNode()...)
	r.found = append(r.found, twin.found...)
	r.kept, r.oldName = twin.lab.Node(5).DataDir, twin.lab.Name()
}

// rehearsalReturns leaves a disk of a rehearsal in the real cluster, which goes on beside the rehearsal.
func rehearsalReturns(r *run) {
	r.rehearse()
	witness := r.load.Witness(1)
	r.kill(r.everyNode()...)
	r.wantStrangerKeptOut(5, witness, func() { r.start(1, 2, 3, 4) })
}

// allOnCopies moves every node to a copy of its files, as a rehearsal without `recover` would. Nothing shows that
// the copies are the latest, so they must not serve. Recovered, they have every commit.
func allOnCopies(r *run) {
	witness := r.load.Witness(1)
	r.kill(r.everyNode()...)
	for _, node := range r.everyNode() {
		r.replaceDisk(node, liveCopy(r, node))
	}
	r.start(r.everyNode()...)
	r.outage("every node on a copy of its files")
	r.recover(func() {})
	r.wantServed(witness, r.everyNode()...)
}

// tornRecovery has one cell's survivors miss a payment into the other cell. Recovered from them, a twin of the cluster
// has half of that payment. It must never open, and its backup has to end before that payment, and have the true books of its cut.
func tornRecovery(r *run) {
	r.nearIf(startsAt(banker))
	r.load.Pay(1, banker, spender, 5)
	r.sleep(2000, 2000)
	r.kill(survivors...)
	torn := r.load.Payment(spender, load.Merchant, 5)
	r.load.Deliver(1, torn)
	at := r.load.AwaitAnswer(1, torn.Identity()).Receipt.Timestamp
	r.sleep(1000, 1000)
	twin := r.twin()
	defer twin.lab.Run("down")
	r.start(survivors...)

	if err := twin.lab.Try("recover", "--lost", side(doomed...)); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		r.found.Add(check.Histories, "a transfer is torn, and the recovery gave: %v", err)
	}
	for _, upset := range []func(*run){func(*run) {}, restartAll, rebooting(restartAll)} {
		upset(twin)
		r.note("verify: %v", twin.lab.Tool(lab.WaitTimeout, new(any), "recover verify"))
		for _, node := range []int{1, survivors[0], farCell[0]} {
			for _, op := range []history.Op{twin.load.Read(node, spender, load.Merchant), twin.load.Send(node, torn),
				twin.load.Send(node, twin.load.Payment(load.Mint, load.Merchant, 1))} {
				if op.Settled() {
					r.found.Add(check.Histories, "a torn cluster answered %v", op)
				}
			}
		}
	}
	var verdict struct {
		Cut int64 `json:"cut,string"`
	}
	var saved backup
	lab.Must(twin.lab.Tool(toolTimeout, &saved, "backup", "--to", r.backups()))
	r.note("verify: %v", twin.lab.Tool(lab.WaitTimeout, &verdict, "recover verify"))
	if saved.Timestamp >= at {
		r.found.Add(check.Backups, "a torn cluster gave a backup as of %d, and the torn transfer is of %d", saved.Timestamp, at)
	}
	if verdict.Cut <= 0 || verdict.Cut > saved.Timestamp {
		r.found.Add(check.Backups, "a torn cluster gave a backup as of %d, and its cut is %d", saved.Timestamp, verdict.Cut)
	}
	r.wantRestored(backup{Timestamp: verdict.Cut}, "a torn cluster has the true books up to its cut", "--at", verdict.Cut)

	// Beyond the cut it may lack whole transactions, but no part of one.
	target := r.newTarget()
	defer target.Run("down")
	err := target.Tool(toolTimeout, new(any), "restore", "--from", r.backups())
	for _, verb := range []string{"audit", "range verify --transactions"} {
		if err == nil {
			err = target.Tool(toolTimeout, new(any), verb)
		}
	}
	if err != nil {
		r.found.Add(check.Backups, "all of a torn cluster's backup has to be whole, but: %v", err)
	} else if found := target.Node(1).HTTP.Get(fmt.Sprintf("/v1/accounts/%d/transfers/%s", spender, torn.Identity().ID)); found.Status != http.StatusNotFound {
		r.found.Add(check.Backups, "a torn cluster's backup has to lack the torn transfer, but its look-up gave: %v", found)
	}
}

// restartAll is killAll for a cluster that may lead no range.
func restartAll(r *run) {
	r.kill(r.everyNode()...)
	r.start(r.everyNode()...)
}
