package keys

import (
	"errors"
	"fmt"
	"math/rand"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
	"tallydb/conformance/wallet"
)

const (
	shelves = 12
	slots   = 8 // on each shelf
)

type Keys struct {
	Log history.Log[Op]

	lab     *lab.Lab
	load    *load.Load
	wallets *wallet.Wallets
	serial  atomic.Uint64
	moments history.Log[int64] // of commits
}

func New(cluster *lab.Lab, l *load.Load, wallets *wallet.Wallets) *Keys {
	return &Keys{lab: cluster, load: l, wallets: wallets}
}

func (k *Keys) Start() {
	for _, node := range k.load.Gateways() {
		node := node
		for i := 0; i < 3; i++ {
			k.load.Repeat(10*time.Millisecond, func(r *rand.Rand) { actor{k, node, r}.transact() })
		}
		k.load.Repeat(15*time.Millisecond, func(r *rand.Rand) { actor{k, node, r}.look() })
	}
}

// Burst sends a node fresh reads and transactions without waiting, as the load's does.
func (k *Keys) Burst(node int) {
	for i := 0; i < 12; i++ {
		act := []func(actor){actor.transact, actor.look}[i%2]
		k.load.Go(func(r *rand.Rand) { act(actor{k, k.lab.Node(node), r}) })
	}
}

// Heat reads keys as fast as it can, without keeping the answers, so that placement splits them.
func (k *Keys) Heat(duration time.Duration) {
	var read Read
	for i := 0; i < shelves*slots; i++ {
		read.Keys = append(read.Keys, key(i/slots, i%slots))
	}
	end := time.Now().Add(duration)
	for i := 0; i < 20; i++ {
		node := k.lab.Node(1 + i%len(k.lab.Nodes()))
		k.load.Go(func(*rand.Rand) {
			for time.Now().Before(end) && !k.load.Stopped() {
				pace := time.After(20 * time.Millisecond)
				api.Call(node.GRPC, node.HTTP.Admin(), "Keys.Get", read)
				<-pace
			}
		})
	}
}

func key(shelf, slot int) []byte { return []byte(fmt.Sprintf("%c/%d", 'a'+shelf, slot)) }

type actor struct {
	*Keys
	node lab.Node
	*rand.Rand
}

func (a actor) send(op Op) Op {
	method, body := "Keys.Commit", any(op.Commit)
	if op.Read != nil && op.Read.Keys != nil {
		method, body = "Keys.Get", op.Read
	} else if op.Read != nil {
		method, body = "Keys.Scan", op.Read
	}
	op.Attempt = a.load.History.Try(a.node.ID, &op.Answer, func() api.Reply {
		return api.Call(a.node.GRPC, a.node.HTTP.Admin(), method, body)
	})
	op.OfOldHistory = op.Result == history.Aborted && op.Commit != nil && a.load.History.Predates(op.Commit.Snapshot)
	if op.Result == history.TooOld || op.Result == history.Aborted {
		op.Latest = a.load.Clock(a.node.ID).Latest
	}
	return op
}

func (a actor) read(r Read) Op      { return a.Log.Add(a.send(Op{Read: &r})) }
func (a actor) commit(c *Commit) Op { return a.Log.Add(a.send(Op{Commit: c})) }

func (a actor) anyKey() []byte { return key(a.Intn(shelves), a.Intn(slots)) }

// someRead gets a few keys, or scans a shelf or two, perhaps only in part.
func (a actor) someRead(shelf int, at int64) Read {
	if a.Intn(2) == 0 {
		return Read{Keys: [][]byte{key(shelf, a.Intn(slots)), a.anyKey()}, At: at}
	}
	return Read{Range: &Span{key(shelf, 0), key(shelf+1+a.Intn(5)/4, 0)}, Limit: []int{2, 100, 100}[a.Intn(3)], At: at}
}

func (a actor) newValue() []byte { return []byte(fmt.Sprint("k", a.serial.Add(1))) }

// prepare reads a snapshot, and chooses writes. Most are to keys that others may scan, but have not got.
func (a actor) prepare() *Commit {
	c, shelf := &Commit{}, a.Intn(shelves)
	for i := a.Intn(5); i > 0 && i < 4; i -= 2 {
		op := a.read(a.someRead(shelf, c.Snapshot))
		if op.Result != history.Answered {
			return nil
		}
		c.Snapshot, c.Reads = op.Answer.Timestamp, append(c.Reads, op.Read.Keys...)
		if op.Answer.Scanned != nil {
			c.Scans = append(c.Scans, *op.Answer.Scanned)
		}
	}
	if c.Snapshot == 0 && a.Intn(4) > 0 { // Blind writes never lose, and would crowd out the rest.
		return a.prepare()
	}
	c.Writes = []Item{{key(shelf, a.Intn(slots)), a.newValue()}}
	if other := a.anyKey(); string(other) != string(c.Writes[0].Key) && a.Intn(2) == 0 {
		c.Writes = append(c.Writes, Item{Key: other})
	}
	return c
}

// transact tries a few times. A third of transactions pay, and keep the transfer's id as they retry.
func (a actor) transact() {
	payment, pays := a.wallets.Payment(a.Rand), a.Intn(3) == 0
	for try := 0; try < 3; try++ {
		c := a.prepare()
		if c == nil {
			return
		}
		if pays {
			c.Transfer = &api.Transfer{ID: payment.ID, Legs: payment.Legs}
		} else {
			c.ID = string(a.newValue())
		}
		op := a.deliver(c)
		if op.Answer.Committed() {
			a.moments.Add(op.Answer.Timestamp)
			a.repeat(c)
		}
		if op.Result != history.Aborted {
			return
		}
	}
}

// deliver sends a commit again for as long as it may have had an effect.
func (a actor) deliver(c *Commit) Op {
	op := a.commit(c)
	for doubt := op.InDoubt(); doubt && !op.Settled() && !a.load.Stopped(); op = a.commit(c) {
		time.Sleep(100 * time.Millisecond)
		a.node = a.lab.Node(1 + a.Intn(len(a.lab.Nodes())))
	}
	return op
}

// repeat now and then sends a commit again, as it was or with other writes.
func (a actor) repeat(c *Commit) {
	switch a.Intn(10) {
	case 0:
		a.commit(c)
	case 1:
		a.deliver(&Commit{ID: c.ID, Transfer: c.Transfer, Writes: []Item{{a.anyKey(), a.newValue()}}})
	}
}

// look reads the present, or any moment of the past, which may have been collected.
func (a actor) look() {
	at := int64(0)
	if moments := a.moments.Ops(); len(moments) > 0 && a.Intn(3) > 0 {
		at = moments[len(moments)-1-a.Intn(1+a.Intn(len(moments)))] + a.Int63n(3) - 1
	}
	r := a.someRead(a.Intn(shelves), at)
	if a.Intn(4) == 0 {
		r = Read{Range: &Span{}, Limit: 30, At: at}
	}
	for op := a.read(r); op.Answer.Rest != nil; op = a.read(r) {
		r.Range, r.At = op.Answer.Rest, op.Answer.Timestamp
	}
}

// Finish settles the commits in doubt, tells the wallets of every payment, and reads all the keys.
func (k *Keys) Finish(retention time.Duration) {
	var again []*Commit
	for i, f := range findFates(k.Log.Ops(), nil) {
		if f.doubted && !f.Settled() || f.Answer.Committed() && i%20 == 0 {
			again = append(again, f.Commit)
		}
	}
	load.Each(k.lab, again, func(node int, c *Commit) history.Attempt { return actor{k, k.lab.Node(node), nil}.commit(c).Attempt })
	for _, f := range findFates(k.Log.Ops(), nil) {
		if t := f.Commit.Transfer; t != nil && f.Answer.Status != "duplicate" {
			op := wallet.Op{Attempt: f.Attempt, Receipt: &wallet.Receipt{Receipt: f.Answer.Receipt}}
			if op.Write = (&wallet.Write{Verb: wallet.Pay, Account: t.Legs[0].Account, ID: t.ID, Legs: t.Legs}); op.Result != history.Answered {
				op.Result = history.Refused
			}
			k.wallets.Log.Add(op)
		}
	}
	load.Each(k.lab, k.lab.Nodes(), func(_ int, node lab.Node) history.Attempt {
		return actor{k, node, nil}.read(Read{Range: &Span{}, Limit: 1000}).Attempt
	})
	if moments := k.moments.Ops(); len(moments) > 0 && retention < lab.WaitTimeout/2 {
		lab.Await("the first versions to be collected", func() error {
			if op := (actor{k, k.lab.Node(1), nil}).read(Read{Range: &Span{}, Limit: 1000, At: moments[0]}); op.Result != history.TooOld {
				return errors.New(op.String())
			}
			return nil
		})
	}
}

// ReadRestored wants a restored cluster to have the keys as they were at its backup's timestamp, and
// to remember the commits until then.
func (k *Keys) ReadRestored(cluster *lab.Lab, at int64) {
	var again []*Commit
	for _, f := range findFates(k.Log.Ops(), nil) {
		if f.Answer.Committed() && f.Answer.Timestamp <= at {
			again = append(again, f.Commit)
		}
	}
	load.Each(cluster, again, func(node int, c *Commit) history.Attempt {
		return actor{k, cluster.Node(node), nil}.commit(c).Attempt
	})
	load.Each(cluster, cluster.Nodes(), func(_ int, node lab.Node) history.Attempt {
		op := actor{k, node, nil}.send(Op{Read: &Read{Range: &Span{}, Limit: 1000}})
		op.Read.At, op.Answer.Timestamp = at, at // Its present has to be that moment.
		return k.Log.Add(op).Attempt
	})
}
