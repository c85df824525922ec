package scenario

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// following has `backup --follow` run through a fault. It must then catch up by itself, and is killed at some moment.
func following(inner fault) fault {
	return func(r *run) {
		var (
			layers     history.Log[backup]
			complaints strings.Builder
		)
		follower := exec.Command(r.lab.Binary, "backup", "--dir", r.lab.Dir, "--json", "--to", r.archive(), "--follow", "--every", "1s")
		follower.Stderr = &complaints
		output, err := follower.StdoutPipe()
		lab.Must(err)
		layer, ended := backup{Attempt: history.Attempt{Call: r.load.History.Now()}}, make(chan error, 1)
		lab.Must(follower.Start())
		go func() {
			for lines := json.NewDecoder(output); lines.Decode(&layer) == nil; {
				layer.Return = r.load.History.Now()
				layers.Add(layer)
			}
			ended <- follower.Wait()
		}()
		isBehind := false
		defer func() {
			_ = follower.Process.Kill() // It may have ended.
			if err := <-ended; isBehind {
				r.found.Add(check.Backups, "the follower did not catch up (%v): %.2000s", err, &complaints)
			}
			r.taken = append(r.taken, layers.Ops()...)
		}()
		if isBehind = !r.catchesUp(&layers); !isBehind {
			inner(r)
			isBehind = !r.catchesUp(&layers)
			r.sleep(0, 1500)
		}
	}
}

// catchesUp waits for a layer that has a new commit.
func (r *run) catchesUp(layers *history.Log[backup]) bool {
	wanted := r.load.AwaitAnswer(r.anyNode(), r.load.Witness(r.anyNode())).Receipt.Timestamp
	for end := time.Now().Add(lab.WaitTimeout); time.Now().Before(end); r.sleep(100, 100) {
		if all := layers.Ops(); len(all) > 0 && all[len(all)-1].Timestamp >= wanted {
			return true
		}
	}
	return false
}

// backUpInFits kills a backup later and later, until one has time to finish what the others have left.
func backUpInFits(r *run) {
	flags := []any{"--to", r.archive()}
	if len(r.taken) > 0 && r.Intn(2) == 0 {
		flags = append(flags, "--incremental")
	}
	var taken struct {
		backup
		Resumed int `json:"resumed_items"`
	}
	taken.Call = r.load.History.Now()
	runs := inFits(r.lab, &taken, "backup", flags...)
	taken.Return = r.load.History.Now()
	r.taken = append(r.taken, taken.backup)
	fmt.Printf("  a backup took %d runs, and the last took over %d items\n", runs, taken.Resumed)
}

// inFits runs a command until it succeeds, and kills it a little later each time.
func inFits(cluster *lab.Lab, answer any, verb string, args ...any) (runs int) {
	for life := 50 * time.Millisecond; ; life += life / 4 {
		runs++
		if err := cluster.Tool(life, answer, verb, args...); err == nil || life > lab.WaitTimeout {
			lab.Must(err)
			return runs
		}
	}
}
