package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"tallydb/conformance/api"
)

// This file is what an operator does to a node without `tallydb lab`.

func (l *Lab) config(node int) string {
	return filepath.Join(l.Dir, "config", fmt.Sprintf("node%d.toml", node))
}

// Init runs `tallydb init` for a dead node.
func (l *Lab) Init(node int) error {
	if output, err := exec.Command(l.Binary, "init", "--config", l.config(node)).CombinedOutput(); err != nil {
		return fmt.Errorf("init of node %d: %w: %s", node, err, output)
	}
	return nil
}

// StartWith starts a dead node with more flags, this once. `lab up` could do that only for a cluster that then serves.
func (l *Lab) StartWith(node int, flags ...string) {
	l.setFlags(flags)
	defer l.setFlags([]string{})
	l.Run("start", node)
}

func (l *Lab) setFlags(flags []string) {
	path, fields := filepath.Join(l.Dir, "lab.json"), map[string]json.RawMessage{}
	text, err := os.ReadFile(path)
	Must(err)
	Must(json.Unmarshal(text, &fields))
	fields["flags"], err = json.Marshal(flags)
	Must(err)
	text, err = json.Marshal(fields)
	Must(err)
	Must(os.WriteFile(path, text, 0o644))
}

// StartInVain starts a dead node with an HTTP port that is taken, so that it has to exit. It returns what the node logged.
func (l *Lab) StartInVain(id int) string {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	Must(err)
	defer taken.Close()
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, l.Binary, "start", "--config", l.config(id), "--http-listen", taken.Addr().String()).CombinedOutput()
	Must(ctx.Err())
	return fmt.Sprintf("%v: %s", err, output)
}

// Replace starts a second process under a node's id, on an empty data dir and other ports. It has to be killed.
func (l *Lab) Replace(id int) (replacement Node, kill func()) {
	n, ports := l.Node(id), freeAddresses(4)
	n.DataDir, n.Peer, n.GRPC, n.HTTP, n.PG = n.DataDir+".new", ports[0], ports[1], api.Node(ports[2]), ports[3]
	Must(api.Introduce(ports, "", ""))
	log, err := os.Create(filepath.Join(l.Dir, "logs", fmt.Sprintf("node%d.new.log", id)))
	Must(err)
	defer log.Close()
	process := exec.Command(l.Binary, "start", "--config", l.config(id), "--data-dir", n.DataDir,
		"--peer-listen", n.Peer, "--grpc-listen", n.GRPC, "--http-listen", string(n.HTTP), "--pg-listen", n.PG)
	process.Stderr = log
	Must(process.Start())
	n.PID = process.Process.Pid
	return n, func() { // Neither step can fail, but for a process that has ended.
		_ = process.Process.Kill()
		_ = process.Wait()
	}
}

func freeAddresses(count int) (addresses []string) {
	for len(addresses) < count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		Must(err)
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

// MessageFormat is the number that a routing client has to name, which is the first that `--version` gives.
func (l *Lab) MessageFormat() string {
	output, err := exec.Command(l.Binary, "--version").Output()
	Must(err)
	found := regexp.MustCompile(`format (\d+)`).FindSubmatch(output)
	if found == nil {
		Fail("no format in %q", output)
	}
	return string(found[1])
}

// ResidentMiB is how much memory the process has.
func (n Node) ResidentMiB() int {
	n.mustBeAlive()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	Must(err)
	_, rest, _ := strings.Cut(string(status), "VmRSS:")
	var kib int
	_, err = fmt.Sscan(rest, &kib)
	Must(err)
	return kib >> 10
}

// TakeNameOf founds a lab that is down again, with empty disks, under another's name.
func (l *Lab) TakeNameOf(other *Lab) {
	name := func(of *Lab) []byte {
		config, err := os.ReadFile(of.config(1))
		Must(err)
		return regexp.MustCompile(`lab-[0-9a-f]+`).Find(config)
	}
	own := name(l)
	rename := func(path string) {
		text, err := os.ReadFile(path)
		Must(err)
		Must(os.WriteFile(path, bytes.ReplaceAll(text, own, name(other)), 0o644))
	}
	rename(filepath.Join(l.Dir, "lab.json"))
	for _, node := range l.Nodes() {
		rename(l.config(node.ID))
		node.ReplaceDisk("")
		Must(l.Init(node.ID))
	}
}
