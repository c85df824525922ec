// Package load is the clients, and records all that they do.
//
// There are two kinds of traffic. Small groups of poor accounts deal among themselves, so that
// declines and races are common and Porcupine can follow them. A market of many accounts sends
// batches, 30% of them to one merchant. Both are spread over every range.
//
// Each client keeps to one node. Were they to wander, all would soon be stuck at a paused node,
// and nobody would commit the transfers that it must not miss when it wakes.
package load

import (
	"fmt"
	"math/rand"
	"sync"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// The accounts lie in Bands bands of BandWidth ids. Each group has one account in each band.
const (
	Bands     = len(check.Group{})
	BandWidth = 1000

	groupCount = 12
	marketSize = 200
	Mint       = 500 // the market's source of money
	Merchant   = 2500
	euros      = 3500
	newcomers  = 1_000_000 // from here up, accounts are opened under load
)

type Load struct {
	History *history.Recorder
	Groups  []check.Group

	// Base is added to every account id, to keep clear of the accounts of `tallydb bench`.
	Base uint64

	lab     *lab.Lab
	market  []uint64
	crowd   []uint64 // nil until a scenario asks for one
	seed    atomic.Int64
	serial  atomic.Uint64
	opened  atomic.Uint64 // the number of newcomers
	stopped atomic.Bool
	running sync.WaitGroup

	payoutsMu sync.Mutex
	payouts   []api.Transfer // some of those that Payouts has sent

	lyingUntil sync.Map // from a node's id to the moment at which its clock last stopped lying
	diverted   sync.Map // from a node's id to that of the one which its clients use instead
}

func New(cluster *lab.Lab, seed int64, base uint64) *Load {
	l := &Load{History: history.NewRecorder(), Base: base, lab: cluster}
	l.seed.Store(seed << 20)
	l.Groups = make([]check.Group, groupCount)
	for g := range l.Groups {
		for member := range l.Groups[g] {
			l.Groups[g][member] = base + uint64((g+member)%Bands*BandWidth+40*g)
		}
	}
	for i := 0; i < marketSize; i++ {
		l.market = append(l.market, base+uint64(i%Bands*BandWidth+600+i))
	}
	return l
}

func (l *Load) accounts() []api.Account {
	all := []api.Account{{ID: l.Base + Mint, AllowNegative: true}, {ID: l.Base + Merchant}, {ID: l.Base + euros, Currency: "EUR"}}
	for _, group := range l.Groups {
		for member, id := range group {
			all = append(all, api.Account{ID: id, AllowNegative: member == 0})
		}
	}
	for _, ids := range [][]uint64{l.market, l.crowd} {
		for _, id := range ids {
			all = append(all, api.Account{ID: id})
		}
	}
	return all
}

// Start opens the accounts, and sets the clients going.
func (l *Load) Start() {
	l.OpenAccounts()
	for _, node := range l.Gateways() {
		for _, group := range l.Groups {
			group := group
			l.repeat(node.ID, 30*time.Millisecond, func(a *actor) { a.inGroup(group) })
		}
		l.repeat(node.ID, 30*time.Millisecond, func(a *actor) { a.trade(1 + a.Intn(40)) })
		l.repeat(node.ID, 30*time.Millisecond, (*actor).watchMarket)
		l.repeat(node.ID, 20*time.Millisecond, func(a *actor) { a.clock() })
		l.repeat(node.ID, 500*time.Millisecond, func(a *actor) { a.audit(a.someMoment()) })
		l.repeat(node.ID, 500*time.Millisecond, (*actor).welcome)
	}
}

func (l *Load) spawn(node int, act func(*actor)) {
	a := &actor{client: client{l, node}, Rand: rand.New(rand.NewSource(l.seed.Add(1)))}
	l.running.Add(1)
	go func() {
		defer l.running.Done()
		act(a)
	}()
}

func (l *Load) repeat(node int, meanGap time.Duration, act func(*actor)) {
	l.spawn(node, func(a *actor) {
		for !l.stopped.Load() {
			act(a)
			time.Sleep(time.Duration(a.Int63n(2 * int64(meanGap))))
		}
	})
}

// Burst sends fresh reads and writes to a node without waiting. At a paused node they queue behind
// commits that it has not heard of.
func (l *Load) Burst(node int) {
	for _, group := range l.Groups {
		group := group
		l.spawn(node, func(a *actor) { a.balances(group[:], 0, 0) })
		l.spawn(node, func(a *actor) { a.account(group[a.Intn(len(group))]) })
		l.spawn(node, func(a *actor) { a.page(group[a.Intn(len(group))], 3, nil) })
		l.spawn(node, func(a *actor) { a.deliver(a.groupTransfer(group)) })
	}
}

// Surge adds up to 20,000 transfers a second to the market for a while, without waiting.
func (l *Load) Surge(duration time.Duration) {
	end := time.Now().Add(duration)
	for i := 0; i < 20; i++ {
		l.spawn(1+i%len(l.lab.Nodes()), func(a *actor) {
			for time.Now().Before(end) {
				pace := time.After(200 * time.Millisecond)
				a.trade(200)
				<-pace
			}
		})
	}
}

// Flood sends a node 400,000 transfers at once, without waiting.
func (l *Load) Flood(node int) {
	for i := 0; i < 40; i++ {
		l.spawn(node, func(a *actor) { a.trade(10_000) })
	}
}

func (l *Load) acrossBands() api.Transfer {
	transfer := api.Transfer{ID: l.newID(), Legs: []api.Leg{{Account: l.Base + Mint, Amount: -int64(Bands)}}}
	for _, id := range l.market[:Bands] {
		transfer.Legs = append(transfer.Legs, api.Leg{Account: id, Amount: 1})
	}
	return transfer
}

// AwaitProgress commits, through a node, a transfer that touches every band.
func (l *Load) AwaitProgress(node int) { l.Witness(node) }

// Stop waits for the requests under way.
func (l *Load) Stop() {
	l.stopped.Store(true)
	l.running.Wait()
}

func (l *Load) newID() string { return fmt.Sprint("t", l.serial.Add(1)) }
