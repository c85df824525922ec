package scenario

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"sort"
	"sync/atomic"
	"time"

	"lukechampine.com/blake3"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// This file checks what is made from the text of the feed: an audit's digest, and an imported ledger.

// A digest is an audit's, of all history up to its timestamp.
type digest struct {
	Timestamp int64 `json:"timestamp,string"`
	Digest    string
}

// A line is one change, with those of its fields that an import has to keep.
type line struct {
	text                     []byte
	Timestamp                int64 `json:"timestamp,string"`
	Kind, ID, Account, Name  string
	Hold, Reference, Through string
	CreditLimit              string `json:"credit_limit"`
	EffectiveAt              int64  `json:"effective_at,string"`
	Legs                     []api.Leg
	Tags                     []string
	Reverses                 *api.Identity
}

func printed(cluster *lab.Lab, words ...string) (text []byte) {
	lab.Await("the whole "+words[0], func() (err error) {
		text, err = exec.Command(cluster.Binary, append(words, "--dir", cluster.Dir)...).Output()
		return err
	})
	return text
}

func printFeed(cluster *lab.Lab) []byte {
	return printed(cluster, "feed", "--once")
}

func parseFeed(text []byte) (lines []line) {
	for _, text := range bytes.Split(bytes.TrimSpace(text), []byte("\n")) {
		parsed := line{text: text}
		lab.Must(json.Unmarshal(text, &parsed))
		lines = append(lines, parsed)
	}
	return lines
}

// digested has an auditor ask for digests throughout a fault, and then works each out from the feed.
func digested(inner fault) fault {
	return func(r *run) {
		var digests history.Log[digest]
		ask := func(node int) error {
			var answer digest
			err := r.lab.Node(node).HTTP.Post("/v1/audits", body{"digest": true}).Into(&answer)
			if err == nil {
				digests.Add(answer)
			}
			return err
		}
		var over atomic.Bool
		ended := make(chan struct{})
		r.load.Go(func(random *rand.Rand) {
			defer close(ended)
			for ; !over.Load() && !r.load.Stopped(); time.Sleep(500 * time.Millisecond) {
				_ = ask(1 + random.Intn(len(r.lab.Nodes()))) // It may be refused.
			}
		})
		inner(r)
		over.Store(true)
		<-ended
		lab.Await("a digest", func() error { return ask(r.anyNode()) })
		fmt.Printf("  %d digests\n", len(digests.Ops()))
		r.found = append(r.found, judgeDigests(digests.Ops(), parseFeed(printFeed(r.lab)))...)
	}
}

// judgeDigests computes LtHash as docs/developers/digest.md has it.
func judgeDigests(digests []digest, lines []line) (found check.Violations) {
	digests = append([]digest(nil), digests...)
	sort.Slice(digests, func(i, j int) bool { return digests[i].Timestamp < digests[j].Timestamp })
	lanes, order := make([]byte, 2048), binary.LittleEndian
	for _, d := range digests {
		for ; len(lines) > 0 && lines[0].Timestamp <= d.Timestamp; lines = lines[1:] {
			hash := blake3.New(len(lanes), nil)
			hash.Write(lines[0].text)
			element := hash.Sum(nil)
			for i := 0; i < len(lanes); i += 2 {
				order.PutUint16(lanes[i:], order.Uint16(lanes[i:])+order.Uint16(element[i:]))
			}
		}
		if want := fmt.Sprintf("%x", blake3.Sum256(lanes)); d.Digest != want {
			found.Add(check.Digests, "%+v should be %s", d, want)
		}
	}
	return found
}

// importElsewhere moves the books into a new cluster. The command is killed again and again, and that cluster's nodes fail.
func importElsewhere(r *run) {
	text, path := printFeed(r.lab), filepath.Join(r.lab.Dir, "ledger.jsonl")
	lab.Must(os.WriteFile(path, printed(r.lab, "export"), 0o644))
	target := r.sibling("imported")
	defer target.lab.Run("down")
	target.lab.Up(5)
	done := make(chan error, 1)
	go func() {
		for _, life := range []time.Duration{1, 2, 4, 8} {
			_ = target.lab.Tool(life*time.Second, new(any), "import", path) // It is meant to be cut short.
		}
		done <- target.lab.Tool(toolTimeout, new(any), "import", path)
	}()
	for _, upset := range []fault{killLeader, killAll, killLeader} {
		r.sleep(2000, 6000)
		upset(target)
	}
	if err := <-done; err != nil {
		r.found.Add(check.Imports, "%v", err)
	} else {
		r.found = append(r.found, judgeImport(parseFeed(text), parseFeed(printFeed(target.lab)))...)
	}
}

// leftFrozen finds the holds that had a frozen account at their last line, which did not end them. An import voids those.
func leftFrozen(lines []line) map[string]bool {
	holds, frozen := map[string]bool{}, map[string]bool{}
	for _, l := range lines {
		switch {
		case l.Kind == "account_frozen" || l.Kind == "account_unfrozen":
			frozen[l.Account] = l.Kind == "account_frozen"
		case l.Kind == "void":
			delete(holds, l.ID)
		case l.Hold != "":
			delete(holds, l.Hold)
			for _, leg := range l.Legs {
				holds[l.Hold] = holds[l.Hold] || l.Kind == "hold_adjusted" && frozen[fmt.Sprint(leg.Account)]
			}
		}
	}
	return holds
}

// judgeImport wants each change once. An import may add adjustments, which set expiries, and leave out sweeps of nothing.
func judgeImport(old, imported []line) (found check.Violations) {
	excess, voidable := map[string]int{}, leftFrozen(old)
	for sign, lines := range map[int][]line{-1: old, 1: imported} {
		for _, l := range lines {
			if l.Kind == "void" && voidable[l.ID] {
				continue
			}
			if l.Kind == "transfer" && l.EffectiveAt == 0 {
				l.EffectiveAt = l.Timestamp
			}
			if l.Timestamp = 0; l.Kind != "hold_adjusted" && (len(l.Legs) == 0 || l.Legs[0].Amount != 0) {
				excess[history.JSON(l)] += sign
			}
		}
	}
	for change, count := range excess {
		if count != 0 {
			found.Add(check.Imports, "the new books have %+d of %s", count, change)
		}
	}
	fmt.Printf("  %d changes were imported\n", len(old))
	return found
}
