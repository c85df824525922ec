package scenario

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/lab"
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

// wantRestored restores the newest backup into another cluster, whose answers join the history.
func (r *run) wantRestored(b backup, why string) {
	target := &lab.Lab{Binary: r.lab.Binary, Dir: filepath.Join(r.lab.Dir, "restored-3")}
	lab.Must(os.Mkdir(target.Dir, 0o755))
	defer target.Run("down")
	target.Up(3)
	if err := target.Tool(toolTimeout, new(any), "restore", "--from", r.backups()); err != nil {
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
