package lab

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Snapshot stands for one of a whole volume. It keeps each file's inode, by a hard link, as well as its contents.
// So after a rollback even the files that had been replaced have their old numbers and birth times.
type Snapshot struct{ dir, inodes, contents string }

// SnapshotVolume wants the node frozen or dead.
func (n Node) SnapshotVolume() Snapshot {
	s := Snapshot{n.DataDir, n.DataDir + ".inodes", n.CopyDisk()}
	Must(os.RemoveAll(s.inodes))
	Must(exec.Command("cp", "-al", s.dir, s.inodes).Run())
	return s
}

// RollBack wants the node dead.
func (s Snapshot) RollBack() {
	eachFile(s.dir, func(name string) { Must(os.Remove(s.dir + name)) })
	eachFile(s.inodes, func(name string) {
		contents, err := os.ReadFile(s.contents + name)
		Must(err)
		then, err := os.Stat(s.contents + name)
		Must(err)
		Must(os.WriteFile(s.inodes+name, contents, 0o644))
		Must(os.Chtimes(s.inodes+name, then.ModTime(), then.ModTime()))
		Must(os.MkdirAll(filepath.Dir(s.dir+name), 0o755))
		Must(os.Rename(s.inodes+name, s.dir+name))
	})
}

// SaveToken wants the node frozen or dead. The result wants it dead, and puts its boot token back as it was.
func (n Node) SaveToken() (forge func()) {
	token, err := os.ReadFile(n.BootToken)
	Must(err)
	return func() { Must(os.WriteFile(n.BootToken, token, 0o600)) }
}

func eachFile(dir string, visit func(name string)) {
	Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			visit(strings.TrimPrefix(path, dir))
		}
		return err
	}))
}
