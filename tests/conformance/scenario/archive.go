package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/payments"
)

const (
	archiveAge    = 4 * time.Second
	flushInterval = 11 * time.Second // with room to spare
)

func (r *run) objectStore() string { return filepath.Join(r.lab.Dir, "objects") }

func withArchive(r *run) { plain(5, "--archive", r.objectStore(), "--archive-after", archiveAge)(r) }

// archiveFiles waits until the archive has some history.
func (r *run) archiveFiles() (paths []string) {
	lab.Await("history to be archived", func() (err error) {
		if paths, err = filepath.Glob(filepath.Join(r.objectStore(), "*/history/*/*.parquet")); len(paths) == 0 {
			return fmt.Errorf("there is no file: %v", err)
		}
		return nil
	})
	return paths
}

// A spoiler makes the archive useless, until the result is called.
type spoiler func(r *run) (mend func())

// unreachable puts a plain file in the directory's place, in one step, so that nothing can be read or written.
func unreachable(r *run) func() {
	r.archiveFiles()
	return hide(r.objectStore())
}

func hide(dir string) (undo func()) {
	other := dir + ".away"
	lab.Must(os.WriteFile(other, nil, 0o644))
	swap := func() {
		lab.Must(unix.Renameat2(unix.AT_FDCWD, other, unix.AT_FDCWD, dir, unix.RENAME_EXCHANGE))
	}
	swap()
	return swap
}

// rewritten replaces each file by what an edit makes of it, or for nil, removes it.
func rewritten(edit func(r *run, own, neighbour []byte) []byte) spoiler {
	return func(r *run) func() {
		put := func(path string, contents []byte) {
			if contents == nil {
				lab.Must(os.Remove(path))
				return
			}
			draft := filepath.Join(r.lab.Dir, "draft")
			lab.Must(os.WriteFile(draft, contents, 0o644))
			lab.Must(os.Rename(draft, path))
		}
		sound := map[string][]byte{}
		var previous []byte
		for _, path := range r.archiveFiles() {
			contents, err := os.ReadFile(path)
			lab.Must(err)
			put(path, edit(r, append([]byte(nil), contents...), previous))
			sound[path], previous = contents, contents
		}
		return func() {
			for path, contents := range sound {
				put(path, contents)
			}
		}
	}
}

var (
	bitFlipped = rewritten(func(r *run, own, _ []byte) []byte {
		own[r.Intn(len(own))] ^= 1 << r.Intn(8)
		return own
	})
	truncated = rewritten(func(r *run, own, _ []byte) []byte { return own[:r.Intn(len(own))] })
	deleted   = rewritten(func(*run, []byte, []byte) []byte { return nil })
	mixedUp   = rewritten(func(_ *run, _, neighbour []byte) []byte { return neighbour })
)

// during wants transfers to go on, and nodes to get over a fault, while the archive is useless.
func (spoil spoiler) during(inner fault) fault {
	return func(r *run) {
		r.awaitEviction()
		r.note("spoil the archive")
		defer r.note("mended the archive")
		defer spoil(r)()
		inner(r)
		r.lab.AwaitReady()
		r.load.AwaitProgress(r.anyNode())
		r.burst(r.everyNode()...)
		r.sleep(2000, 4000)
	}
}

// unmoved wants every file of the archive to be where it was, and as it was, some time after a fault.
func unmoved(inner fault) fault {
	return func(r *run) {
		files := map[string][]byte{}
		for _, path := range r.archiveFiles() {
			files[path], _ = os.ReadFile(path)
		}
		inner(r)
		time.Sleep(2 * archiveAge)
		for path, before := range files {
			if after, err := os.ReadFile(path); err != nil || !bytes.Equal(before, after) {
				r.found.Add(check.Archive, "%s has moved or changed: %v", path, err)
			}
		}
	}
}

// aged lets history reach the archive, and leave the disks, before a fault.
func aged(inner fault) fault {
	return func(r *run) {
		r.awaitEviction()
		time.Sleep(archiveAge)
		inner(r)
	}
}

// awaitEviction waits until the clients' reads go to the archive, which proves that history has left some
// disks. The first time, it also waits for the other replicas, which drop it after their next flush.
func (r *run) awaitEviction() {
	reads := func() (total int) {
		for _, node := range r.lab.Nodes() {
			count, _ := node.Metric(r.lab.Root(), "archive_reads_total")
			total += count
		}
		return total
	}
	before := reads()
	lab.Await("history to leave the disks", func() error {
		if reads() <= before {
			return errors.New("no read needs the archive")
		}
		return nil
	})
	if !r.evicted {
		r.evicted = true
		time.Sleep(flushInterval)
	}
}

// awaitArchived wants archiving to have caught up after the faults, so that the last reads go to the archive.
func (r *run) awaitArchived() {
	var end int64 // the load's last commit
	for _, commit := range check.Commits(r.load.History.Ops()) {
		if commit.Timestamp > end {
			end = commit.Timestamp
		}
	}
	lab.Await("archiving to catch up", func() error {
		for _, path := range r.archiveFiles() {
			var through int64
			if _, err := fmt.Sscanf(filepath.Base(path), "%d-", &through); err == nil && through >= end {
				return nil
			}
		}
		return fmt.Errorf("no file reaches %d", end)
	})
}

// checkArchiveWasMissed wants proof that history did leave the disks: some request was refused for lack of the archive.
func (r *run) checkArchiveWasMissed(ops []payments.Op) {
	missed := 0
	for _, op := range ops {
		if op.NeededArchive() {
			missed++
		}
	}
	fmt.Printf("  %d files in the archive; %d requests were refused for lack of it\n", len(r.archiveFiles()), missed)
	if missed == 0 {
		r.found.Add(check.Exercised, "no request needed the archive while it was useless")
	}
}
