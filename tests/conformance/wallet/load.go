package wallet

import (
	"fmt"
	"math/rand"
	"sync"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

const (
	circleCount = 4
	guestCount  = 100 // in each circle
)

// A circle has an account in each band, of which the first may go negative. It also has one guest at
// a time, which it tries to empty and close while others pay it.
type circle struct {
	members [load.Bands]uint64
	guests  []uint64

	mu      sync.Mutex
	guest   int
	holds   []Write // as sent, so perhaps not placed yet
	moments []int64 // timestamps of outcomes, and expiries that are past
}

type Wallets struct {
	Log history.Log[Op]

	lab            *lab.Lab
	load           *load.Load
	token, auditor string
	treasurer      string // sets credit limits
	circles        []*circle
	shop           []api.Account // it, and then its customers; nil until a scenario asks
	programme      programme     // has no accounts until a scenario asks
	serial         atomic.Uint64
}

// New picks accounts from the end of each of the load's bands.
func New(cluster *lab.Lab, l *load.Load) *Wallets {
	w := &Wallets{lab: cluster, load: l}
	for n := 0; n < circleCount; n++ {
		c := &circle{}
		id := func(band, offset int) uint64 { return l.Base + uint64((n+band)%load.Bands*load.BandWidth+offset) }
		for i := range c.members {
			c.members[i] = id(i, 850+10*n)
		}
		for i := 0; i < guestCount; i++ {
			c.guests = append(c.guests, id(i, 900+i))
		}
		w.circles = append(w.circles, c)
	}
	return w
}

// Accounts lists all that the wallets use.
func (w *Wallets) Accounts() (all []api.Account) {
	for _, c := range w.circles {
		for i, id := range append(c.members[:], c.guests...) {
			all = append(all, api.Account{ID: id, AllowNegative: i == 0})
		}
	}
	return append(append(all, w.shop...), w.programme.accounts...)
}

func (w *Wallets) Start() {
	w.token, w.auditor, w.treasurer = w.lab.Token("app"), w.lab.Token("auditor"), w.lab.Token("treasurer")
	w.load.Open(w.Accounts())
	for i, node := range w.load.Gateways() {
		node := node
		for _, c := range w.circles {
			c := c
			w.load.Repeat(15*time.Millisecond, func(r *rand.Rand) { w.actor(r, node, c).spend() })
			w.load.Repeat(30*time.Millisecond, func(r *rand.Rand) { w.actor(r, node, c).look() })
		}
		w.load.Repeat(50*time.Millisecond, func(r *rand.Rand) { w.actor(r, node, w.anyCircle(r)).manage() })
		if i < 5 {
			w.load.Repeat(300*time.Millisecond, func(r *rand.Rand) { w.actor(r, node, w.anyCircle(r)).audit() })
		}
	}
}

// Burst sends a node fresh reads and writes without waiting, as the load's does.
func (w *Wallets) Burst(node int) {
	for i := 0; i < 8*circleCount; i++ {
		c, act := w.circles[i%circleCount], []func(actor){actor.spend, actor.look, actor.look}[i%3]
		w.load.Go(func(r *rand.Rand) { act(w.actor(r, w.lab.Node(node), c)) })
	}
}

// Payment makes up a transfer for another workload, which has to add its outcome to the log.
func (w *Wallets) Payment(r *rand.Rand) Write {
	return w.actor(r, lab.Node{}, w.anyCircle(r)).payment(Pay)
}

func (w *Wallets) anyCircle(r *rand.Rand) *circle { return w.circles[r.Intn(circleCount)] }

func (w *Wallets) newID() string { return fmt.Sprint("w", w.serial.Add(1)) }

func (w *Wallets) at(cluster *lab.Lab, node int) client {
	return client{Wallets: w, node: cluster.Node(node)}
}

// Finish sends again whatever is in doubt, and then reads everything that was ever written.
func (w *Wallets) Finish() {
	for _, endings := range []bool{false, true} { // Until its hold is settled, an ending cannot be.
		var doubtful []Write
		ops := w.Log.Ops()
		known := findFates(ops, nil)
		for _, op := range ops {
			if op.Write != nil && op.InDoubt() && known[op.Write.key()] == nil && endings == (op.Write.Verb == Capture || op.Write.Verb == Void) {
				doubtful = append(doubtful, *op.Write)
			}
		}
		load.Each(w.lab, doubtful, func(node int, write Write) history.Attempt { return w.at(w.lab, node).write(write).Attempt })
	}
	w.readAll(w.lab, w.Log.Ops(), 0)
}

// readAll reads every account, statement and hold, and the SQL tables, now or at a timestamp.
func (w *Wallets) readAll(cluster *lab.Lab, ops []Op, at int64) {
	var reads []Read
	for _, account := range w.Accounts() {
		reads = append(reads, Read{Subject: OfAccount, Account: account.ID, At: at}, Read{Subject: OfMetadata, Account: account.ID, At: at})
	}
	seen := map[key]bool{}
	for _, op := range ops {
		if write := op.Write; write != nil && write.key().space == Pay && !seen[write.key()] {
			seen[write.key()] = true
			if write.Verb == Hold {
				reads = append(reads, Read{Subject: OfHold, Account: write.Account, ID: write.ID, At: at})
			}
			if at == 0 {
				reads = append(reads, Read{Subject: OfTransfer, Account: write.Account, ID: write.ID})
			}
		}
	}
	load.Each(cluster, reads, func(node int, r Read) history.Attempt { return w.at(cluster, node).read(r).Attempt })
	load.Each(cluster, w.circles, func(node int, c *circle) history.Attempt {
		r := Read{Subject: OfBlock, Account: c.members[1], At: at, Accounts: append(c.members[:], c.guests...)}
		return w.at(cluster, node).ask(r, 0).Attempt
	})
	if at == 0 {
		for _, op := range ops {
			if op.Write != nil && op.Receipt.Timestamp > at {
				at = op.Receipt.Timestamp
			}
		}
	}
	// With no bounds, so that a statement with anything after that timestamp is wrong.
	load.Each(cluster, w.Accounts(), func(node int, account api.Account) history.Attempt {
		return w.at(cluster, node).pages(Read{Subject: OfPeriod, Account: account.ID, At: at}, "limit=1000").Attempt
	})
}

// ReadRestored wants a restored cluster to have the books as they were at its backup's timestamp and
// before it, nothing later, and the first answer to every write until then.
func (w *Wallets) ReadRestored(cluster *lab.Lab, at int64) {
	ops := w.Log.Ops()
	var writes []Write
	for _, f := range findFates(ops, nil) {
		if f.Timestamp <= at {
			writes = append(writes, f.Write)
		}
	}
	var reads []Read
	for _, op := range ops {
		if r := op.Read; r != nil && r.At != 0 && r.At <= at && (r.Subject == OfAccount || r.Subject == OfHold || r.Subject == OfMetadata) {
			reads = append(reads, *r)
		}
	}
	load.Each(cluster, writes, func(node int, write Write) history.Attempt { return w.at(cluster, node).write(write).Attempt })
	load.Each(cluster, reads, func(node int, r Read) history.Attempt { return w.at(cluster, node).read(r).Attempt })
	w.readAll(cluster, ops, at)
}
