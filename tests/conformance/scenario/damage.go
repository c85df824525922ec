package scenario

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// A part is some of a store's files.
type part []string

var (
	tables      = part{"store/engine/*.sst"}
	logs        = part{"store/log/*.segment"}
	manifest    = part{"store/engine/MANIFEST-*"}
	bookkeeping = part{"store/engine/CURRENT", "store/engine/SYNCED", "store/log/SEGMENTS", "store/seal"}
	// A start repairs the other files from these.
	secondCopies = part{"store/log/mirror/*", "store/engine/spare/*"}
)

// A harm spoils a file at an offset.
type harm func(file *os.File, at int64, old byte) error

func flip(file *os.File, at int64, old byte) error {
	_, err := file.WriteAt([]byte{old ^ 1}, at)
	return err
}

func cutShort(file *os.File, at int64, _ byte) error { return file.Truncate(at) }

// behead leaves too little of a manifest to name all that the engine keeps.
func behead(file *os.File, _ int64, _ byte) error { return file.Truncate(170) }

// damage spoils one byte of the part, or with `every`, one in each of its files. The node's second
// copies go too, so that only its peers can repair it.
func (r *run) damage(node int, spoil harm, files part, every bool) {
	r.spoiled = append(r.spoiled, node)
	for _, pattern := range secondCopies {
		for _, path := range r.lab.Node(node).Files(pattern) {
			os.Remove(path) // A running node may have deleted it.
		}
	}
	r.damageFirstCopies(node, spoil, files, every)
}

func (r *run) damageFirstCopies(node int, spoil harm, files part, every bool) {
	var paths []string
	for _, pattern := range files {
		paths = append(paths, r.lab.Node(node).Files(pattern)...)
	}
	r.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil { // A running node may have deleted it.
			continue
		}
		defer file.Close()
		contents, _ := os.ReadFile(path)
		if written := inUse(path, contents); len(written) > 0 {
			at := r.Intn(len(written))
			r.note("damage %s at %d of %d", path, at, len(written))
			lab.Must(spoil(file, int64(at), written[at]))
			if !every {
				return
			}
		}
	}
}

// inUse leaves out a file's padding, where damage would test nothing. A log's is not zeros, so this walks its batches.
// Each begins with its length in sectors, and its first sector has the same tag as the file's.
func inUse(path string, contents []byte) []byte {
	if filepath.Ext(path) != ".segment" {
		return bytes.TrimRight(contents, "\x00")
	}
	const sector, tagAt = 512, 504
	tag := func(at int) uint32 { return binary.LittleEndian.Uint32(contents[at+tagAt:]) }
	end := 0
	for end+sector <= len(contents) && tag(end) != 0 && tag(end) == tag(0) {
		length := sector * int(binary.LittleEndian.Uint32(contents[end:]))
		if length == 0 || end+length > len(contents) {
			return contents // It is damaged already.
		}
		end += length
	}
	return contents[:end]
}

// revive starts a node if it is dead, as systemd would. One that is damaged may stop again at any moment.
func (r *run) revive(nodes ...int) {
	for _, node := range nodes {
		if !r.lab.Node(node).Alive() {
			r.note("revive %d: %v", node, r.lab.Try("start", node))
			r.burst(node)
		}
	}
}

// repair restarts damaged nodes until they are ready, and have read all that they hold and agree with
// the rest. It says how many set their stores aside. Any other is then emptied, for its damage may lie
// where nothing has read yet, and would stop it in the middle of a later fault.
func (r *run) repair(nodes ...int) (noticed int) {
	lab.Await(fmt.Sprint("nodes ", nodes, " to be repaired"), func() error {
		r.revive(nodes...)
		for _, node := range nodes {
			if reply := r.lab.Node(node).HTTP.Get("/readyz"); !reply.OK() {
				return errors.New(reply.String())
			}
		}
		return r.compareReplicas(r.lab.Node(nodes[0]).HTTP)
	})
	for _, node := range nodes {
		aside := r.lab.Node(node).Files("damaged-*")
		for _, path := range aside {
			lab.Must(os.RemoveAll(path))
		}
		if len(aside) > 0 {
			noticed++
			continue
		}
		r.lab.Try("kill", node) // which fails if it has just stopped by itself
		r.replaceDisk(node, "")
		r.start(node)
		r.lab.AwaitReady()
	}
	fmt.Printf("  %d of %d damaged stores were set aside\n", noticed, len(nodes))
	return noticed
}

// awaitFiles waits until a node has something to damage.
func (r *run) awaitFiles(node int, files part) {
	lab.Await(fmt.Sprint("node ", node, " to write ", files), func() error {
		if len(r.lab.Node(node).Files(files[0])) == 0 {
			return errors.New("it has none")
		}
		return nil
	})
}

func damageDead(spoil harm, files part) fault {
	return func(r *run) {
		node := r.shuffled()[0]
		r.awaitFiles(node, files)
		r.kill(node)
		r.damage(node, spoil, files, false)
		r.repair(node)
	}
}

// timesMarked counts the replicas that a node has found damaged, and left to its peers to repair.
func (r *run) timesMarked(node int) int {
	log, err := os.ReadFile(filepath.Join(r.lab.Dir, "logs", fmt.Sprintf("node%d.log", node)))
	lab.Must(err)
	return bytes.Count(log, []byte("a replica is damaged"))
}

// damageLiving spoils every table under a leader, which must not answer from them. It is then restarted,
// so that it cannot go on from its cache, and has to notice: it sets its store aside, or has replicas replaced.
func damageLiving(r *run) {
	node := r.shuffled()[0]
	r.awaitFiles(node, tables)
	marked := r.timesMarked(node)
	r.damage(node, flip, tables, true)
	r.damage(node, cutShort, tables, false)
	r.burst(node)
	r.sleep(3000, 3000)
	r.lab.Try("kill", node) // which fails if it has stopped by itself
	if r.repair(node) == 0 && r.timesMarked(node) == marked {
		r.found.Add(check.Exercised, "node %d did not notice that all its tables were damaged", node)
	}
}

// twoDamaged is twoForget with damage on each disk. Were a log taken to end at the damage, four
// nodes would agree on an old story.
func twoDamaged(spoil harm, first, second part) fault {
	return func(r *run) {
		r.awaitFiles(1, first)
		r.threeCommitAlone()
		r.damage(1, spoil, first, true)
		r.damage(2, spoil, second, true)
		r.command("heal")
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); r.sleep(500, 500) {
			r.revive(1, 2)
		}
		r.start(3)
		r.repair(1, 2)
	}
}

// checkStores wants no node to have thrown away a store that nobody touched.
func (r *run) checkStores() {
	for _, node := range r.lab.Nodes() {
		if aside := node.Files("damaged-*"); len(aside) > 0 && !contains(r.spoiled, node.ID) {
			r.found.Add(check.Durable, "node %d set a sound store aside: %v", node.ID, aside)
		}
	}
}
