package payments

import (
	"fmt"
	"math/rand"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

const (
	circleCount = 3
	circleSize  = 5
)

// A circle has accounts in every band, of which the first may go negative.
type circle struct {
	members  [circleSize]uint64
	requests history.Log[*Request] // as sent
	paid     history.Log[Write]    // transfers and captures that are known to have committed
	moments  history.Log[int64]
}

type Payments struct {
	Log history.Log[Op]

	lab        *lab.Lab
	load       *load.Load
	token      string
	circles    []*circle
	serial     atomic.Uint64
	references atomic.Int64 // how many have been made up
}

func New(cluster *lab.Lab, l *load.Load) *Payments {
	p := &Payments{lab: cluster, load: l}
	for n := 0; n < circleCount; n++ {
		c := &circle{}
		for i := range c.members {
			c.members[i] = l.Base + uint64((n+i)%load.Bands*load.BandWidth+100*n+61+i)
		}
		p.circles = append(p.circles, c)
	}
	return p
}

func (p *Payments) Accounts() (all []api.Account) {
	for _, c := range p.circles {
		for i, id := range c.members {
			all = append(all, api.Account{ID: id, AllowNegative: i == 0})
		}
	}
	return all
}

func (p *Payments) Start() {
	p.token = p.lab.Token("app")
	p.load.Open(p.Accounts())
	for _, node := range p.load.Gateways() {
		for _, c := range p.circles {
			node, c := node, c
			p.load.Repeat(60*time.Millisecond, func(r *rand.Rand) { p.actor(r, node, c).spend() })
			p.load.Repeat(300*time.Millisecond, func(r *rand.Rand) { p.actor(r, node, c).closePeriod() })
			p.load.Repeat(40*time.Millisecond, func(r *rand.Rand) { p.actor(r, node, c).look() })
		}
	}
}

// Burst sends a node fresh reads and writes without waiting, as the load's does.
func (p *Payments) Burst(node int) {
	for i := 0; i < 8*circleCount; i++ {
		c, act := p.circles[i%circleCount], []func(actor){actor.spend, actor.look}[i%2]
		p.load.Go(func(r *rand.Rand) { act(p.actor(r, p.lab.Node(node), c)) })
	}
}

func (p *Payments) newID() string { return fmt.Sprint("p", p.serial.Add(1)) }

// Finish sends again whatever is in doubt, and then reads everything that was ever written.
func (p *Payments) Finish() {
	ops := p.Log.Ops()
	fates, seen := findFates(ops, nil), map[*Request]bool{}
	var doubtful []*Request
	for _, op := range ops {
		for i, outcome := range op.Outcomes {
			if r := op.Request; outcome.attempt().InDoubt() && fates[r.Writes[i].key()] == nil && !seen[r] {
				seen[r], doubtful = true, append(doubtful, r)
			}
		}
	}
	p.sendAll(p.lab, 0, doubtful)
	p.readAll(p.lab, 0)
}

func (p *Payments) sendAll(cluster *lab.Lab, restored int64, requests []*Request) {
	load.Each(cluster, requests, func(node int, r *Request) history.Attempt {
		return client{p, cluster.Node(node), restored}.send(r).settled()
	})
}

func (p *Payments) readAll(cluster *lab.Lab, restored int64) {
	wanted := map[Read]bool{}
	for _, account := range p.Accounts() {
		wanted[Read{Subject: OfAccount, Account: account.ID, At: restored}] = true
		wanted[Read{Subject: OfStatement, Account: account.ID, Limit: 1000, Details: true}] = true
		wanted[Read{Subject: OfStatement, Account: account.ID, Limit: 1000, Details: true, Oldest: true}] = true
	}
	for _, op := range p.Log.Ops() {
		if op.Request == nil || op.Request.Doom != "" {
			continue
		}
		for _, w := range op.Request.Writes {
			wanted[Read{Subject: OfTransfer, Account: w.Payer, ID: w.ID}] = true
			if w.Verb == Hold {
				wanted[Read{Subject: OfHold, Account: w.Payer, ID: w.ID, At: restored}] = true
			}
			if w.Reference != "" {
				wanted[Read{Subject: OfReference, ID: w.Reference}] = true
			}
		}
	}
	var reads []Read
	for r := range wanted {
		reads = append(reads, r)
	}
	load.Each(cluster, reads, func(node int, r Read) history.Attempt {
		return client{p, cluster.Node(node), restored}.read(r).Attempt
	})
}

// Repeat sends every decided request again, and each member of an atomic batch alone.
// It also probes what each commit has used up. In a restored cluster, it stops at the restored moment.
func (p *Payments) Repeat(cluster *lab.Lab, restored int64) {
	var requests []*Request
	fates := findFates(p.Log.Ops(), nil)
	decided := func(w Write) bool {
		return fates[w.key()] != nil && (restored == 0 || fates[w.key()].Timestamp <= restored)
	}
	mint := p.circles[0].members
	for _, f := range fates {
		if !decided(f.Write) {
			continue
		}
		whole := f.place == 0
		for _, w := range f.request.Writes {
			whole = whole && decided(w)
		}
		if whole {
			requests = append(requests, f.request)
		}
		if f.request.Mode == Atomic {
			requests = append(requests, single(f.Write))
		}
		if f.declined() {
			continue
		}
		if f.Reference != "" {
			probe := p.transfer(legs(mint[0], mint[1], 1))
			probe.Reference = f.Reference
			requests = append(requests, &Request{Writes: []Write{probe}, Doom: "reference_taken"})
		}
		if f.Reverses != nil && fates[key{Identity: *f.Reverses}] != nil {
			if original := fates[key{Identity: *f.Reverses}]; original.Verb == Pay {
				probe := p.transfer(negated(original.Legs))
				probe.Reverses = f.Reverses
				requests = append(requests, &Request{Writes: []Write{probe}, Doom: "exceeds_original"})
			}
		}
	}
	p.sendAll(cluster, restored, requests)
}

// ReadRestored wants a restored cluster to have all that was decided up to a moment, and nothing later.
func (p *Payments) ReadRestored(cluster *lab.Lab, at int64) {
	p.readAll(cluster, at)
	p.Repeat(cluster, at)
}

func (p *Payments) transfer(legs []api.Leg) Write {
	legs = api.Canonical(legs)
	return Write{Verb: Pay, Identity: api.Identity{Payer: legs[0].Account, ID: p.newID()}, Legs: legs}
}

func legs(from, to uint64, amount int64) []api.Leg {
	return []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}
}

func negated(legs []api.Leg) (against []api.Leg) {
	for _, leg := range legs {
		against = append(against, api.Leg{Account: leg.Account, Amount: -leg.Amount})
	}
	return against
}
