package scenario

import (
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

const (
	benchAccounts = 100_000
	benchRate     = 15_000 // transfers a second, with 70,000 reads
	toolTimeout   = 5 * time.Minute
)

type benchReport struct {
	Committed, Failed, Reads int
	Verified                 *bool
}

func (b benchReport) String() string {
	return fmt.Sprintf("bench: %d committed, %d failed, %d reads", b.Committed, b.Failed, b.Reads)
}

func (r *run) bench(rate, seconds int, flags ...any) (report benchReport, err error) {
	flags = append(flags, "--accounts", benchAccounts, "--rate", rate, "--seconds", seconds, "--quiet")
	err = r.lab.Tool(toolTimeout, &report, "bench", flags...)
	return report, err
}

// stock opens the accounts of `tallydb bench`, which audits then have to count.
func (r *run) stock() {
	_, err := r.bench(100, 1)
	lab.Must(err)
	r.load.CountStrangers()
}

// startBench runs `tallydb bench` again and again for as long as the load lasts. Its verdict is the
// database's own, but is the only one here on the Rust client's routing.
func (r *run) startBench() {
	r.stock()
	r.load.Go(func(*rand.Rand) {
		for !r.load.Stopped() {
			report, err := r.bench(benchRate, 25)
			fmt.Printf("  %v\n", report)
			if err != nil || report.Verified == nil || !*report.Verified {
				r.features.complaints.Add(fmt.Sprint("bench was not verified: ", err))
			}
		}
	})
}

type backup struct {
	history.Attempt
	Timestamp int64 `json:"timestamp,string"`
}

// backupMoments has each backup as a strong read.
func (r *run) backupMoments() (moments []check.Moment) {
	for _, b := range r.taken {
		moments = append(moments, check.Read(b.Attempt, 0, b.Timestamp, true, b))
	}
	return moments
}

func (r *run) archive() string { return filepath.Join(r.lab.Dir, "archive") }

// backUpDuring takes a backup while a fault strikes. All but the first are incremental.
func backUpDuring(inner fault) fault {
	return func(r *run) {
		flags := []any{"--to", r.archive()}
		if len(r.taken) > 0 {
			flags = append(flags, "--incremental")
		}
		r.note("backup %v", flags)
		taken, done, delay := backup{}, make(chan error, 1), time.Duration(r.Intn(300))*time.Millisecond
		go func() {
			time.Sleep(delay)
			taken.Call = r.load.History.Now()
			err := r.lab.Tool(toolTimeout, &taken, "backup", flags...)
			taken.Return = r.load.History.Now()
			done <- err
		}()
		r.sleep(0, 600)
		inner(r)
		if err := <-done; err != nil {
			r.found.Add(check.Backups, "it did not ride out the fault: %v", err)
		} else {
			r.taken = append(r.taken, taken)
		}
	}
}

// restoreBackups restores the last backup and an earlier one into clusters of other sizes, each of which
// loses a node meanwhile and is then killed whole. Their answers join the history, and have to fit it.
func (r *run) restoreBackups() {
	backups := r.taken
	if len(backups) == 0 {
		return
	}
	r.restore(backups[r.Intn(len(backups))], 3)
	r.restore(backups[len(backups)-1], 7)
	fmt.Printf("  %d backups, 2 restored\n", len(backups))
}

// sibling makes room for a second cluster, inside this one's directory.
func (r *run) sibling(name string) *run {
	dir := filepath.Join(r.lab.Dir, name)
	lab.Must(os.Mkdir(dir, 0o755))
	return newRun(&lab.Lab{Binary: r.lab.Binary, Dir: dir}, r.Int63(), r.load)
}

func (r *run) restore(b backup, size int) {
	target := r.sibling(fmt.Sprint("restored-", size))
	defer target.lab.Run("down")
	target.lab.Up(size)
	restore := func() error {
		return target.lab.Tool(toolTimeout, new(any), "restore", "--from", r.archive(), "--at", b.Timestamp)
	}
	victim, done := target.rangeOf(0).Leader, make(chan error, 1)
	go func() { done <- restore() }()
	r.sleep(100, 1500)
	target.kill(victim)
	target.start(victim)
	if interrupted := <-done; interrupted != nil {
		fmt.Printf("  a restore was run again after: %.300v\n", interrupted)
		target.lab.AwaitReady()
		lab.Must(restore())
	}
	killAll(target)
	target.lab.AwaitReady()
	r.load.ReadRestored(target.lab, b.Timestamp)
	r.others.readRestored(target.lab, b.Timestamp)
	if r.lab.Tool(toolTimeout, new(any), "restore", "--from", r.archive()) == nil {
		r.found.Add(check.Backups, "a restore went into a cluster that was not empty")
	}
}
