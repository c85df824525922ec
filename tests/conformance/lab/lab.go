// Package lab runs a cluster through `tallydb lab`, lab.json, signals and data directories.
//
// A step that cannot be carried out panics with a Failure, so that scenarios read as plain lists
// of steps. Catch turns that back into an error.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tallydb/conformance/api"
)

// WaitTimeout is how long anything may take that is only promised to happen in the end.
const WaitTimeout = 90 * time.Second

type Node struct {
	ID, Zone, PID  int
	Started        uint64 // in ticks since the machine booted
	DataDir        string `json:"data_dir"`
	BootToken      string `json:"boot_token"`
	HTTP           api.Node
	GRPC, Peer, PG string
}

type Lab struct {
	Binary, Dir string

	mu    sync.Mutex
	file  file
	named string // the history that clients name
}

// A file is lab.json.
type file struct {
	Nodes  []Node
	CA     string
	Tokens map[string]string // by role
	Root   string            `json:"root_token"`
}

type Failure struct{ error }

func Fail(format string, args ...any) { panic(Failure{fmt.Errorf(format, args...)}) }

func Must(err error) {
	if err != nil {
		panic(Failure{err})
	}
}

func Catch(steps func()) (err error) {
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case Failure:
			err = caught.error
		default:
			panic(caught)
		}
	}()
	steps()
	return nil
}

// Await repeats an attempt until it succeeds.
func Await(what string, attempt func() error) {
	deadline := time.Now().Add(WaitTimeout)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			Fail("waited %v for %s: %v", WaitTimeout, what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Try runs `tallydb lab VERB --dir D ARGS`, and reads lab.json afresh.
func (l *Lab) Try(verb string, args ...any) error { return l.TryWith(nil, verb, args...) }

// TryWith adds to the environment, which a node that it starts inherits.
func (l *Lab) TryWith(environment []string, verb string, args ...any) error {
	words := []string{"lab", verb, "--dir", l.Dir}
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, l.Binary, words...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if unread := l.read(verb == "up" || verb == "add" || verb == "recover"); err == nil {
		return unread
	}
	return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, output)
}

func (l *Lab) read(newAddresses bool) error {
	var file file
	text, err := os.ReadFile(filepath.Join(l.Dir, "lab.json"))
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil && newAddresses {
		err = file.introduce()
	}
	if err == nil {
		l.mu.Lock()
		l.file = file
		file.Nodes[0].HTTP.NameHistory(l.named)
		l.mu.Unlock()
	}
	return err
}

func (f file) introduce() error {
	var addresses []string
	for _, node := range f.Nodes {
		addresses = append(addresses, string(node.HTTP), node.GRPC, node.PG)
	}
	return api.Introduce(addresses, f.CA, f.Tokens["admin"])
}

// NameHistory has every later request name a history, or with "", none.
func (l *Lab) NameHistory(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.named = id
	l.file.Nodes[0].HTTP.NameHistory(id)
}

// History is the id that a node names when it answers a read.
func (n Node) History() (id string) {
	Await("a reply that names its history", func() error {
		reply := n.HTTP.Post("/v1/audits", "{}")
		if id = reply.Header.Get(api.HistoryHeader); !reply.OK() || id == "" {
			return errors.New(reply.String())
		}
		return nil
	})
	return id
}

// Token is the lab's own for a role, or "" if it is not secure.
func (l *Lab) Token(role string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.file.Tokens[role]
}

// Root is the token that a node knows without asking the directory, or "" if the lab is not secure.
func (l *Lab) Root() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.file.Root
}

// Tool runs `tallydb VERB --dir D --json ARGS`, and decodes its last line even if it fails.
func (l *Lab) Tool(timeout time.Duration, answer any, verb string, args ...any) error {
	words := append(strings.Fields(verb), "--dir", l.Dir, "--json")
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var complaints strings.Builder
	command := exec.CommandContext(ctx, l.Binary, words...)
	command.Stderr = &complaints
	output, err := command.Output()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if unread := json.Unmarshal([]byte(lines[len(lines)-1]), answer); err != nil || unread != nil {
		return fmt.Errorf("%s: %v: %s%s", strings.Join(words, " "), err, &complaints, output)
	}
	return nil
}

func (l *Lab) Run(verb string, args ...any) { Must(l.Try(verb, args...)) }

func (l *Lab) Up(nodes int, flags ...any) {
	l.Run("up", append([]any{"--nodes", nodes, "--memory-mib", 1024}, flags...)...)
}

func (l *Lab) Nodes() []Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.file.Nodes
}

func (l *Lab) Node(id int) Node { return l.Nodes()[id-1] }

func (l *Lab) AwaitReady() {
	for _, node := range l.Nodes() {
		node.AwaitReady()
	}
}
