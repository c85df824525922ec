package lab

import (
	"bytes"
	"context"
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

// Init runs `tallydb init` for a dead node, on its file as it is.
func (l *Lab) Init(node int) error {
	_, err := l.init(l.config(node))
	return err
}

func (l *Lab) init(config string) (printed []byte, err error) {
	var complaints strings.Builder
	command := exec.Command(l.Binary, "init", "--config", config, "--name", "payments")
	command.Stderr = &complaints
	if printed, err = command.Output(); err != nil {
		return nil, fmt.Errorf("init with %s: %w: %s", config, err, &complaints)
	}
	return printed, nil
}

var nameLine = regexp.MustCompile(`(?m)^cluster = "(.*)"\n`)

// Name is the cluster's, as the lab's files have it.
func (l *Lab) Name() string {
	config, err := os.ReadFile(l.config(1))
	Must(err)
	return string(nameLine.FindSubmatch(config)[1])
}

// Found runs `tallydb init` on a dead node's empty disk, with no name in its file, and returns the name that is printed.
func (l *Lab) Found(node int) string {
	config, err := os.ReadFile(l.config(node))
	Must(err)
	unnamed := filepath.Join(filepath.Dir(l.config(node)), "unnamed.toml")
	Must(os.WriteFile(unnamed, nameLine.ReplaceAll(config, nil), 0o600))
	printed, err := l.init(unnamed)
	Must(err)
	found := nameLine.FindSubmatch(printed)
	if found == nil {
		Fail("init printed no name: %q", printed)
	}
	return string(found[1])
}

// Rename puts another name in every file of a lab whose nodes are dead.
func (l *Lab) Rename(name string) {
	own, paths := l.Name(), []string{filepath.Join(l.Dir, "lab.json")}
	for _, node := range l.Nodes() {
		paths = append(paths, l.config(node.ID))
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		Must(err)
		Must(os.WriteFile(path, bytes.ReplaceAll(text, []byte(own), []byte(name)), 0o644))
	}
}

// StartAs starts a dead node outside the lab, with another cluster's name in its file. It has to be killed.
func (l *Lab) StartAs(id int, name, dataDir string) (started Node, kill func()) {
	return l.launch(l.Node(id), "--cluster", name, "--data-dir", dataDir)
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
	return l.launch(n, "--data-dir", n.DataDir,
		"--peer-listen", n.Peer, "--grpc-listen", n.GRPC, "--http-listen", string(n.HTTP), "--pg-listen", n.PG)
}

func (l *Lab) launch(n Node, flags ...string) (started Node, kill func()) {
	log, err := os.OpenFile(filepath.Join(l.Dir, "logs", fmt.Sprintf("node%d.new.log", n.ID)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	Must(err)
	defer log.Close()
	process := exec.Command(l.Binary, append([]string{"start", "--config", l.config(n.ID)}, flags...)...)
	process.Stderr = log
	Must(process.Start())
	n.PID = process.Process.Pid
	_, _, n.Started = stat(n.PID)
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
