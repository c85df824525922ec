package scenario

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file has routine work that an operator may do in an unlucky order.

// secondProcess starts another process under the id of a node that is well. It has to stop, and do no harm.
func secondProcess(r *run) {
	node := r.shuffled()[0]
	second, kill := r.lab.Replace(node)
	defer kill()
	second.AwaitExit()
	r.load.AwaitProgress(node)
}

func (r *run) backups() string { return filepath.Join(r.lab.Dir, "backups") }

func (r *run) backUp(flags ...any) (taken backup, err error) {
	err = r.lab.Tool(toolTimeout, &taken, "backup", append(flags, "--to", r.backups())...)
	r.note("backup %v: %v", flags, err)
	return taken, err
}

// newTarget starts an empty cluster, which has to be brought down.
func (r *run) newTarget() *lab.Lab {
	dir, err := os.MkdirTemp(r.lab.Dir, "restored-3-")
	lab.Must(err)
	target := &lab.Lab{Binary: r.lab.Binary, Dir: dir}
	if err := lab.Catch(func() { target.Up(3) }); err != nil {
		lab.Fail("%v; lab down: %v", err, target.Try("down"))
	}
	return target
}

// wantRestored restores the newest backup into another cluster, whose answers join the history.
func (r *run) wantRestored(b backup, why string, flags ...any) {
	target := r.newTarget()
	defer target.Run("down")
	if err := target.Tool(toolTimeout, new(any), "restore", append(flags, "--from", r.backups())...); err != nil {
		r.found.Add(check.Backups, "%s, but: %v", why, err)
		return
	}
	r.load.ReadRestored(target, b.Timestamp)
}

// pruneAfterOverlap takes an incremental backup during a full one, and another after it. It then deletes
// the folders that are older than the full one, as backup.md allows.
func pruneAfterOverlap(r *run) {
	_, err := r.backUp()
	lab.Must(err)
	slow := exec.Command(r.lab.Binary, "backup", "--dir", r.lab.Dir, "--to", r.backups())
	progress, err := slow.StderrPipe()
	lab.Must(err)
	lab.Must(slow.Start())
	defer slow.Process.Kill()
	lines := bufio.NewScanner(progress)
	lines.Scan() // It has now picked its timestamp.
	lab.Must(slow.Process.Signal(syscall.SIGSTOP))
	r.sleep(500, 500)
	overlapping, refused := r.backUp("--incremental")
	lab.Must(slow.Process.Signal(syscall.SIGCONT))
	for lines.Scan() {
	}
	lab.Must(slow.Wait())

	var full int64 // the newest folder before the overlapping one
	folders := r.backupFolders()
	for _, timestamp := range folders {
		if timestamp > full && (refused != nil || timestamp < overlapping.Timestamp) {
			full = timestamp
		}
	}
	last, err := r.backUp("--incremental")
	lab.Must(err)
	for path, timestamp := range folders {
		if timestamp < full {
			lab.Must(os.RemoveAll(path))
		}
	}
	r.wantRestored(last, "only folders older than a full backup were deleted")
}

func (r *run) backupFolders() map[string]int64 {
	entries, err := os.ReadDir(r.backups())
	lab.Must(err)
	folders := map[string]int64{}
	for _, entry := range entries {
		if timestamp, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil {
			folders[filepath.Join(r.backups(), entry.Name())] = timestamp
		}
	}
	return folders
}

// resumeAfterPruning interrupts a restore in its top layer, deletes the folders that are older than a later full backup, and
// runs it again. That may be refused, if the cluster stays shut and the restore can go on once the folders are back.
func resumeAfterPruning(r *run) {
	var top backup
	for _, flags := range [][]any{nil, {"--incremental"}, {"--incremental"}, {"--incremental"}} {
		r.sleep(500, 500)
		var err error
		top, err = r.backUp(flags...)
		lab.Must(err)
	}
	older := r.backupFolders()
	_, err := r.backUp()
	lab.Must(err)

	target := r.newTarget()
	defer target.Run("down")
	flags := []any{"--from", r.backups(), "--at", top.Timestamp}
	for folder, timestamp := range older {
		if timestamp == top.Timestamp {
			r.interruptRestore(target, folder, top.Timestamp)
		}
	}
	for folder := range older {
		lab.Must(os.Rename(folder, filepath.Join(r.lab.Dir, filepath.Base(folder))))
	}
	refused := target.Tool(toolTimeout, new(any), "restore", flags...)
	r.note("restore without the older folders: %v", refused)
	if refused != nil && !serves(target) {
		for folder := range older {
			lab.Must(os.Rename(filepath.Join(r.lab.Dir, filepath.Base(folder)), folder))
		}
		lab.Must(target.Tool(toolTimeout, new(any), "restore", flags...))
	} else if refused != nil {
		r.found.Add(check.Backups, "a cluster serves, though its restore failed: %v", refused)
	}
	r.load.ReadRestored(target, top.Timestamp)
}

func serves(cluster *lab.Lab) bool {
	return cluster.Node(1).HTTP.Get(fmt.Sprint("/v1/accounts/", load.Merchant)).OK()
}

// interruptRestore holds a restore up in one layer, whose files become pipes once they have been checked, and kills it there.
func (r *run) interruptRestore(target *lab.Lab, folder string, at int64) {
	var manifest struct {
		Backup struct{ History []struct{ Name string } }
	}
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	lab.Must(err)
	lab.Must(json.Unmarshal(text, &manifest))
	restore := exec.Command(r.lab.Binary, "restore", "--dir", target.Dir, "--from", r.backups(), "--at", fmt.Sprint(at))
	progress, err := restore.StderrPipe()
	lab.Must(err)
	lab.Must(restore.Start())
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasPrefix(lines.Text(), "loading"); {
	}
	lab.Must(restore.Process.Signal(syscall.SIGSTOP))
	for _, part := range manifest.Backup.History {
		path := filepath.Join(r.backups(), part.Name)
		lab.Must(os.Rename(path, path+".own"))
		lab.Must(syscall.Mkfifo(path, 0o644))
		defer os.Rename(path+".own", path)
	}
	lab.Must(restore.Process.Signal(syscall.SIGCONT))
	r.sleep(8000, 8000)
	r.note("kill the restore: %v, %v", restore.Process.Kill(), restore.Wait())
	if serves(target) {
		r.found.Add(check.Exercised, "the restore was not interrupted")
	}
}

// selfContainedLayer asks for a self-contained backup on one that names the archive's files. It may be refused.
func selfContainedLayer(r *run) {
	archive := filepath.Join(r.lab.Dir, "archive")
	time.Sleep(2 * quickAge)
	if len(filesOf(archive)) == 0 {
		r.found.Add(check.Exercised, "no file was archived")
	}
	_, err := r.backUp("--archive", archive)
	lab.Must(err)
	if last, refused := r.backUp("--incremental", "--self-contained"); refused == nil {
		defer hide(archive)()
		r.wantRestored(last, "a self-contained backup needs no archive")
	}
}
