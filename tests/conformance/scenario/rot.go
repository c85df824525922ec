package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file has damage that leaves a sound copy of everything somewhere, so that nothing may be lost.

const (
	quickAge = 2 * time.Second
	// evictionTime is how long replicas may take to drop what is archived: two flushes, with room to spare.
	evictionTime = 25 * time.Second
)

func markedAccount(node int) uint64 { return remote + 100*uint64(node) }
func mark(node int) string          { return fmt.Sprint("the history that rots on node ", node) }

// withMarkedHistory gives each of three nodes a range, with a record that can be found amid that range's pages.
func withMarkedHistory(r *run) {
	plain(5)(r)
	r.openStrangers(true, remote, markedAccount(1), markedAccount(2), markedAccount(3))
	for node := 1; node <= 3; node++ {
		r.splitAt(markedAccount(node))
		for i := 0; i < 20; i++ {
			note := strings.Repeat(".", 3000)
			if i == 10 {
				note = mark(node) + note
			}
			r.post("/v1/transfers", payment(fmt.Sprintf("m%02d", i), markedAccount(node), remote, 1, note))
		}
	}
	r.splitAt(markedAccount(9)) // which has the engines flush
	r.load.CountStrangers()
}

// damageEachElsewhere flips one bit on each of three nodes, so that every range has four sound replicas.
func damageEachElsewhere(r *run) {
	for node := 1; node <= 3; node++ {
		r.spoiled = append(r.spoiled, node)
		lab.Await("a table with the mark", func() error {
			for _, path := range r.lab.Node(node).Files(tables[0]) {
				contents, _ := os.ReadFile(path)
				if at := bytes.Index(contents, []byte(mark(node))); at >= 0 {
					file, err := os.OpenFile(path, os.O_WRONLY, 0)
					if err != nil {
						return err
					}
					defer file.Close()
					r.note("damage %s at %d", path, at)
					return flip(file, int64(at), contents[at])
				}
			}
			return errors.New("there is none")
		})
	}
	r.note("compare: %v", r.compareReplicas(r.lab.Node(4).HTTP))
	r.sleep(2000, 2000)
	r.repair(1, 2, 3)
	for node := 1; node <= 3; node++ {
		lab.Await("the marked transfer", func() error {
			reply := r.lab.Node(node).HTTP.Get(api.Identity{Payer: markedAccount(node), ID: "m10"}.Path())
			if !reply.OK() || !bytes.Contains(reply.Body, []byte(mark(node))) {
				return errors.New(reply.String())
			}
			return nil
		})
	}
}

func filesOf(archive string) []string {
	paths, _ := filepath.Glob(filepath.Join(archive, "*/history/*/*.parquet")) // The pattern is sound.
	return paths
}

// rot empties or zeroes each new file as soon as its upload is over. The result ends that, and gives the sound files.
func rot(archive string) (stop func() map[string][]byte) {
	seen, sound, over, done := map[string]bool{}, map[string][]byte{}, make(chan struct{}), make(chan struct{})
	for _, path := range filesOf(archive) {
		seen[path] = true
	}
	go func() {
		defer close(done)
		for {
			for _, path := range filesOf(archive) {
				_, id, _ := strings.Cut(filepath.Base(path), "-")
				if seen[path] {
					continue
				}
				if staged, _ := filepath.Glob(filepath.Join(archive, "*/staging/*"+id)); len(staged) > 0 {
					continue
				}
				if contents, err := os.ReadFile(path); err == nil && os.WriteFile(path, make([]byte, len(sound)%2*len(contents)), 0o644) == nil {
					seen[path], sound[path] = true, contents
				}
			}
			select {
			case <-over:
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	return func() map[string][]byte {
		close(over)
		<-done
		return sound
	}
}

// rotBeforeEviction damages files in the store while all five replicas have their history. Some must keep it.
func rotBeforeEviction(r *run) {
	stop := rot(filepath.Join(r.lab.Dir, "archive"))
	var witness api.Identity
	err := lab.Catch(func() {
		witness = r.load.Witness(1)
		time.Sleep(evictionTime + 2*quickAge)
	})
	sound := stop()
	lab.Must(err)
	if len(sound) == 0 {
		r.found.Add(check.Exercised, "no file was archived")
	}
	r.wantKept(witness, "its file was damaged before it left the nodes", r.everyNode()...)
	for path, contents := range sound {
		lab.Must(os.WriteFile(path, contents, 0o644))
	}
}

// wantKept has each node lead in turn, until one can answer for a transfer.
func (r *run) wantKept(witness api.Identity, why string, nodes ...int) {
	var op history.Op
	for _, node := range nodes {
		r.admin("lease", func() body {
			held, _ := r.lab.Node(node).HTTP.RangeOf(witness.Payer)
			return body{"range": held.ID, "to": node}
		})
		if op = r.load.Ask(node, witness); op.Result == history.Answered {
			return
		}
	}
	r.found.Add(check.Durable, "none of nodes %v has a transfer, though %s: %v", nodes, why, op)
}

func (r *run) unmounted() string { return filepath.Join(r.lab.Dir, "unmounted") }

// withOneUnmounted has node 1 lead every band, and archive to a directory of its own, as if a mount were missing.
func withOneUnmounted(r *run) {
	r.command("up", "--memory-mib", 512, "--archive-after", quickAge)
	r.command("stop", 1)
	r.command("up", "--", "--archive", r.unmounted())
	r.command("up", "--", "--log-format", "text") // Nodes that start later do not get the flag above.
	for band := 1; band < load.Bands; band++ {
		r.splitAt(uint64(band * load.BandWidth))
	}
	r.admin("split", func() body { return body{"account": sliverStart} })
	r.admin("split", func() body { return body{"account": sliverStart + 2} })
	for _, held := range r.ranges(1) {
		r.admin("lease", func() body { return body{"range": held.ID, "to": 1} })
	}
}

const sliverStart = 499 // of a small range that has the payer of every witness

// mergeThenLoseUnmounted merges a range whose files only node 1 has, and then loses node 1.
func mergeThenLoseUnmounted(r *run) {
	witness, shared := r.load.Witness(1), filepath.Join(r.lab.Dir, "archive")
	time.Sleep(evictionTime + 2*quickAge)
	if len(filesOf(r.unmounted())) == 0 {
		r.found.Add(check.Exercised, "node 1 archived nothing")
	}
	r.lease(sliverStart, 1)
	r.note("merge: %v", r.tryMerge(r.rangeOf(sliverStart).ID, "--timeout", "10s"))
	r.sleep(3000, 3000)
	r.kill(1)
	r.wantKept(witness, "only node 1 ever found its file", 2, 3, 4, 5)
	for _, path := range filesOf(r.unmounted()) { // As archive.md has the operator do.
		proper := shared + strings.TrimPrefix(path, r.unmounted())
		lab.Must(os.MkdirAll(filepath.Dir(proper), 0o755))
		lab.Must(os.Rename(path, proper))
	}
	r.start(1)
}
