package lab

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// This file has the faults of a node's machine, which a preloaded library makes. That takes a C compiler.

var (
	//go:embed shims/disk.c
	diskShim string
	//go:embed shims/clocks.c
	clocksShim string
)

// A shim is one node's library, and the file of 64-bit numbers by which it is steered.
type shim struct {
	lab             *Lab
	node            int
	library, shared string
}

func (l *Lab) newShim(node int, source string) shim {
	s := shim{l, node, filepath.Join(l.Dir, fmt.Sprintf("shim%d.so", node)), filepath.Join(l.Dir, fmt.Sprintf("shim%d.shared", node))}
	compiler := exec.Command("cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", s.library, "-ldl")
	compiler.Stdin = strings.NewReader(source)
	if output, err := compiler.CombinedOutput(); err != nil {
		Fail("cc: %v: %s", err, output)
	}
	Must(os.WriteFile(s.shared, make([]byte, 4096), 0o644))
	return s
}

// Start starts the dead node with the library.
func (s shim) Start() error {
	return s.lab.TryWith([]string{"LD_PRELOAD=" + s.library, "SHARED=" + s.shared}, "start", s.node)
}

func (s shim) contents() []byte {
	contents, err := os.ReadFile(s.shared)
	Must(err)
	return contents
}

func (s shim) get(index int) int64 { return int64(binary.LittleEndian.Uint64(s.contents()[8*index:])) }

func (s shim) set(index int, value int64) {
	overwrite(s.shared, int64(8*index), binary.LittleEndian.AppendUint64(nil, uint64(value)))
}

func overwrite(path string, at int64, contents []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	Must(err)
	defer file.Close()
	_, err = file.WriteAt(contents, at)
	Must(err)
}

// A FailingDisk fails one read or one sync of a node's log.
type FailingDisk struct{ shim }

const (
	readsLeft = iota
	writesLeft
	lostFrom
	lostTo
	lostPath
)

func (l *Lab) FailingDisk(node int) FailingDisk { return FailingDisk{l.newShim(node, diskShim)} }

// FailRead fails the nth read from now.
func (d FailingDisk) FailRead(nth int) { d.set(readsLeft, int64(nth)) }

// FailSync fails the sync of the next write, which then is only in the page cache.
func (d FailingDisk) FailSync() { d.set(writesLeft, 1) }

// Struck says whether the calls that were to fail have been made.
func (d FailingDisk) Struck() bool { return d.get(readsLeft) <= 0 && d.get(writesLeft) <= 0 }

// Reboot wants the node dead. It loses what a failed sync left in the page cache, and says how many bytes that was.
func (d FailingDisk) Reboot() int64 {
	from, to := d.get(lostFrom), d.get(lostTo)
	if from >= to {
		return 0
	}
	path, _, _ := bytes.Cut(d.contents()[8*lostPath:], []byte{0})
	overwrite(string(path), from, make([]byte, to-from))
	return to - from
}

// StoppingClocks are a node's own, which can be made to miss a pause.
type StoppingClocks struct{ shim }

func (l *Lab) StoppingClocks(node int) StoppingClocks {
	return StoppingClocks{l.newShim(node, clocksShim)}
}

// Lose wants the node frozen. Linux's suspend stops only the monotonic clocks, and a hypervisor's pause stops all.
func (c StoppingClocks) Lose(pause time.Duration, all bool) {
	c.set(0, c.get(0)+int64(pause))
	if all {
		c.set(1, c.get(1)+int64(pause))
	}
}
