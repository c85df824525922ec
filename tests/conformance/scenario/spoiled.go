package scenario

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// This file has restores that must be refused, with nothing changed.

// restoreSpoiled spoils each file of a backup in two layers, in each way, and tries a cluster of the old name.
// The cluster that refused the spoiled ones must then take the sound backup, which it would not if one had changed it.
func restoreSpoiled(r *run) {
	r.settleKeys("below")
	base, err := r.backUp()
	lab.Must(err)
	killLeader(r)
	r.settleKeys("above")
	top, err := r.backUp("--incremental")
	lab.Must(err)

	r.wantOldNameRefused()
	target := r.newTarget()
	defer target.Run("down")
	files, tried := contentsOf(r.backups()), 0
	for _, path := range r.keysOf(base) { // The layer above has all the keys, so a restore has no use for these.
		delete(files, path)
	}
	for path, sound := range files {
		for how, spoiled := range r.spoilings(path, files) {
			lab.Must(os.Remove(path))
			if spoiled != nil {
				lab.Must(os.WriteFile(path, spoiled, 0o644))
			}
			if !r.wantRefused(target, r.backups(), fmt.Sprint(path, " was ", how)) {
				return
			}
			lab.Must(os.WriteFile(path, sound, 0o644))
			tried++
		}
	}
	fmt.Printf("  %d spoiled backups were refused\n", tried)
	if err := target.Tool(toolTimeout, new(any), "restore", "--from", r.backups()); err != nil {
		r.found.Add(check.Backups, "after refusals, the sound backup was not restored: %v", err)
		return
	}
	r.load.ReadRestored(target, top.Timestamp)
}

// settleKeys gives the next layer a file of users' keys.
func (r *run) settleKeys(id string) {
	lab.Await("a commit of a key", func() error {
		request := body{"id": id, "writes": []body{{"key": []byte(id), "value": []byte(id)}}}
		return api.Call(r.lab.Node(r.anyNode()).GRPC, "", "Keys.Commit", request).Into(new(any))
	})
}

// keysOf lists a backup's files of users' keys.
func (r *run) keysOf(b backup) (paths []string) {
	var manifest struct {
		Backup struct{ Rows []struct{ Name string } }
	}
	text, err := os.ReadFile(filepath.Join(r.backups(), fmt.Sprint(b.Timestamp), "manifest.json"))
	lab.Must(err)
	lab.Must(json.Unmarshal(text, &manifest))
	for _, part := range manifest.Backup.Rows {
		paths = append(paths, filepath.Join(r.backups(), part.Name))
	}
	return paths
}

// spoilings are other contents for a file, or nil for none.
func (r *run) spoilings(path string, files map[string][]byte) map[string][]byte {
	sound := files[path]
	all := map[string][]byte{"deleted": nil, "emptied": {}, "cut in half": sound[:len(sound)/2]}
	for i := 0; i < 4; i++ {
		flipped, at := append([]byte(nil), sound...), r.Intn(len(sound))
		flipped[at] ^= 1
		all[fmt.Sprintf("changed at byte %d from %q to %q", at, sound[at], flipped[at])] = flipped
	}
	for other, contents := range files {
		if filepath.Ext(other) == filepath.Ext(path) && string(contents) != string(sound) {
			all["replaced by "+other] = contents
			break
		}
	}
	return all
}

// wantRefused wants exit code 3, and a cluster that is still open and empty.
func (r *run) wantRefused(target *lab.Lab, from, why string) bool {
	err := target.Tool(toolTimeout, new(any), "restore", "--from", from)
	r.note("restore when %s: %v", why, err)
	if err == nil || !strings.Contains(err.Error(), "exit status 3") {
		r.found.Add(check.Backups, "%s, and restore gave: %v", why, err)
		return false
	}
	var audit api.Audit
	lab.Await("an audit after a refused restore", func() error { return target.Node(1).HTTP.Post("/v1/audits", "{}").Into(&audit) })
	if audit.Accounts > 0 {
		r.found.Add(check.Backups, "%s, and the refused restore left %+v", why, audit)
	}
	return audit.Accounts == 0
}

// wantOldNameRefused has an empty cluster restore a backup of itself, and then the run's backups under its name.
// Those are renamed, since no other cluster can have that name.
func (r *run) wantOldNameRefused() {
	namesake := &lab.Lab{Binary: r.lab.Binary, Dir: filepath.Join(r.lab.Dir, "restored-1")}
	lab.Must(os.Mkdir(namesake.Dir, 0o755))
	defer namesake.Run("down")
	namesake.Run("up", "--nodes", 1, "--memory-mib", 256)
	own := filepath.Join(namesake.Dir, "backups")
	lab.Must(namesake.Tool(toolTimeout, new(any), "backup", "--to", own))
	r.wantRefused(namesake, own, "the cluster has the old name")

	renameBackups(r.backups(), r.lab.Name(), namesake.Name())
	r.wantRefused(namesake, r.backups(), "the backups have the cluster's name")
	// They are restored in the end, which shows that renaming does not spoil them.
	renameBackups(r.backups(), namesake.Name(), r.lab.Name())
}

// renameBackups makes each backup in dir say that it is of another cluster, with a checksum to match.
func renameBackups(dir, from, to string) {
	for path, text := range contentsOf(dir) {
		if filepath.Base(path) != "manifest.json" {
			continue
		}
		var envelope struct {
			Format int
			Backup json.RawMessage
		}
		lab.Must(json.Unmarshal(text, &envelope))
		renamed := strings.ReplaceAll(string(envelope.Backup), from, to)
		sum := sha256.Sum256([]byte(fmt.Sprintf("%d%s", envelope.Format, renamed)))
		text = []byte(fmt.Sprintf(`{"format":%d,"sha256":"%x","backup":%s}`, envelope.Format, sum, renamed))
		lab.Must(os.WriteFile(path, text, 0o644))
	}
}
