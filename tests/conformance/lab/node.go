package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"tallydb/conformance/api"
)

// Alive says whether any thread of the process is left. A zombie has only its first. On a busy machine
// a dead node's id soon names another process, which began at another moment.
func (n Node) Alive() bool {
	state, threads, started := stat(n.PID)
	return state != "" && started == n.Started && !(state == "Z" && threads == 1)
}

// stat reads some of what proc(5) says of a process. The state is "" if there is none.
func stat(pid int) (state string, threads int, started uint64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:])) // from the third on
	if len(fields) < 20 {
		return "", 0, 0
	}
	_, err := fmt.Sscan(fields[17]+" "+fields[19], &threads, &started)
	Must(err)
	return fields[0], threads, started
}

func (n Node) mustBeAlive() {
	if !n.Alive() {
		Fail("node %d died by itself", n.ID)
	}
}

func (n Node) Signal(signal syscall.Signal) {
	n.mustBeAlive()
	Must(syscall.Kill(n.PID, signal))
}

func (n Node) AwaitReady() { n.awaitReadiness("be ready", api.Reply.OK) }

// AwaitRejoined is AwaitReady for a node that may be decommissioned. It is then never ready, and has to say why.
func (n Node) AwaitRejoined() {
	n.awaitReadiness("be ready, or to hear that it is decommissioned", func(reply api.Reply) bool {
		return reply.OK() || bytes.Contains(reply.Body, []byte("decommissioned"))
	})
}

func (n Node) awaitReadiness(what string, wanted func(api.Reply) bool) {
	Await(fmt.Sprint("node ", n.ID, " to ", what), func() error {
		n.mustBeAlive()
		if reply := n.HTTP.Get("/readyz"); !wanted(reply) {
			return errors.New(reply.String())
		}
		return nil
	})
}

// Metric is a figure that a node gives, such as "leases".
func (n Node) Metric(token, name string) (count int, told bool) {
	_, rest, _ := strings.Cut(string(n.HTTP.GetAs(token, "/metrics").Body), "\ntallydb_"+name+" ")
	_, err := fmt.Sscan(rest, &count)
	return count, err == nil
}

func (n Node) AwaitExit() {
	Await(fmt.Sprint("node ", n.ID, " to end"), func() error {
		if n.Alive() {
			return errors.New("it is still running")
		}
		return nil
	})
}

// CopyDisk copies the data directory file by file, whether or not the node is writing to it.
func (n Node) CopyDisk() string {
	copied := n.DataDir + ".copy"
	Must(os.RemoveAll(copied))
	// A running node may delete a file under cp, which complains and carries on.
	output, _ := exec.Command("cp", "-a", n.DataDir, copied).CombinedOutput()
	if _, err := os.Stat(copied); err != nil {
		Fail("copying node %d's disk: %s", n.ID, output)
	}
	return copied
}

// SetDiskAside renames a dead node's data directory, and leaves a copy in its place.
func (n Node) SetDiskAside() string {
	copied, own := n.CopyDisk(), n.DataDir+".own"
	Must(os.Rename(n.DataDir, own))
	Must(os.Rename(copied, n.DataDir))
	return own
}

// Files lists what a pattern matches in the data directory.
func (n Node) Files(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.DataDir, pattern))
	Must(err)
	return paths
}

// ReplaceDisk gives a dead node a copy in place of its data, or with "", an empty directory.
func (n Node) ReplaceDisk(copied string) {
	Must(os.RemoveAll(n.DataDir))
	if copied == "" {
		Must(os.Mkdir(n.DataDir, 0o755))
	} else {
		Must(os.Rename(copied, n.DataDir))
	}
}

// RewindDisk makes a dead node's data equal to a copy, and leaves alone the directories and files
// that already are. So does rsync, or rolling back a volume.
func (n Node) RewindDisk(copied string) {
	Must(filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		now, err := os.ReadFile(path)
		if then, missing := os.ReadFile(copied + strings.TrimPrefix(path, n.DataDir)); missing != nil || !bytes.Equal(now, then) {
			return os.Remove(path)
		}
		return err
	}))
	Must(filepath.WalkDir(copied, func(path string, _ fs.DirEntry, err error) error {
		target := n.DataDir + strings.TrimPrefix(path, copied)
		if _, missing := os.Stat(target); err == nil && missing != nil {
			return exec.Command("cp", "-a", path, target).Run()
		}
		return err
	}))
}
