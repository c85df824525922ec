package load

import (
	"errors"
	"sync"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// This file is the traffic that only some scenarios add.

const (
	crowdSize  = 6
	crowdFirst = 800 // where in its band the crowd's first account lies
	crowdFunds = 20  // what each starts with, which is a few legs' worth
)

// A Wait is how long a write took to get an outcome, though it was sent again at once each time.
type Wait struct {
	Took     time.Duration
	Attempts int
	What     any
}

// Persist repeats a write until it is settled, or the load stops.
func (l *Load) Persist(what any, settled func() bool) Wait {
	began, attempts := time.Now(), 1
	for ; !settled() && !l.Stopped() && time.Since(began) < lab.WaitTimeout; attempts++ {
		time.Sleep(20 * time.Millisecond)
	}
	return Wait{time.Since(began), attempts, what}
}

// Crowd has clients pass a little money among a few accounts until `over` is closed. Each transfer
// debits several of them, so whether it fits depends on others that are under way, and they on it.
// The result waits for the clients, and gives every transfer's wait.
func (l *Load) Crowd(clients int, over <-chan struct{}) func() []Wait {
	l.openCrowd()
	var waits history.Log[Wait]
	var running sync.WaitGroup
	for i := 0; i < clients; i++ {
		running.Add(1)
		l.spawn(1+i%len(l.lab.Nodes()), func(a *actor) {
			defer running.Done()
			for a.Until(over) {
				transfer := a.crowdTransfer()
				waits.Add(a.Persist(transfer, func() bool { return a.transfer(transfer).Settled() }))
				if a.Intn(20) == 0 {
					a.balances(a.crowd, 0, 0)
				}
			}
		})
	}
	return func() []Wait {
		running.Wait()
		return waits.Ops()
	}
}

// Until says whether a client should go on.
func (l *Load) Until(over <-chan struct{}) bool {
	select {
	case <-over:
		return false
	default:
		return !l.Stopped()
	}
}

func (l *Load) openCrowd() {
	if l.crowd != nil {
		return
	}
	funding := api.Transfer{ID: l.newID(), Legs: []api.Leg{{Account: l.Base + Mint, Amount: -crowdSize * crowdFunds}}}
	for i := 0; i < crowdSize; i++ {
		id := l.Base + uint64(i%Bands*BandWidth+crowdFirst+i)
		l.crowd, funding.Legs = append(l.crowd, id), append(funding.Legs, api.Leg{Account: id, Amount: crowdFunds})
	}
	funding.Legs = api.Canonical(funding.Legs)
	l.Open(l.accounts())
	c := client{l, 1}
	c.insist(func() history.Op { return c.transfer(funding) })
}

// crowdTransfer mostly has two debits, but may debit every account but one.
func (a *actor) crowdTransfer() api.Transfer {
	order := a.Perm(crowdSize)
	debits := []int{1, 2, 2, 2, 2, 3, 3, crowdSize - 1}[a.Intn(8)]
	legs := make([]api.Leg, debits+1, crowdSize)
	if debits < crowdSize-1 && a.Intn(2) == 0 {
		legs = append(legs, api.Leg{})
	}
	for i := range legs {
		legs[i].Account = a.crowd[order[i]]
	}
	for from := 0; from < debits; from++ {
		for to := debits; to < len(legs); to++ {
			amount := 1 + a.Int63n(crowdFunds/2)
			legs[from].Amount -= amount
			legs[to].Amount += amount
		}
	}
	return api.Transfer{ID: a.newID(), Legs: api.Canonical(legs)}
}

// Swamp sends two nodes 240,000 transfers, mostly the first, without waiting. Half come a moment after the rest.
func (l *Load) Swamp(first, second int) {
	for i := 0; i < 48; i++ {
		node, delay := []int{first, first, first, second}[i%4], time.Duration(i/24)*1500*time.Millisecond
		l.spawn(node, func(a *actor) {
			time.Sleep(delay)
			a.trade(5000)
		})
	}
}

// Auditors audit through every gateway, back to back, until `over` is closed.
func (l *Load) Auditors(over <-chan struct{}) {
	for _, node := range l.Gateways() {
		l.spawn(node.ID, func(a *actor) {
			for a.Until(over) {
				if op := a.audit(a.someMoment()); op.Result == history.Answered && a.Intn(2) == 0 {
					a.elsewhere().audit(op.Audit.Timestamp)
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}

// AwaitCalm waits until each node in turn answers ten transfers and ten reads across every band, all at
// the first attempt and within a second.
func (l *Load) AwaitCalm(nodes ...int) {
	lab.Await("service to recover", func() error {
		for _, node := range nodes {
			c := client{l, node}
			for i := 0; i < 10; i++ {
				for _, op := range []history.Op{c.transfer(l.acrossBands()), c.balances(l.market[:Bands], 0, 0)} {
					if op.Result != history.Answered || op.Return-op.Call > time.Second {
						return errors.New(op.String())
					}
				}
			}
		}
		return nil
	})
}

// AwaitBalances reads some accounts through a node.
func (l *Load) AwaitBalances(node int, accounts []uint64) { l.AwaitBalancesAt(node, accounts, 0) }

// AwaitBalancesAt reads them at a timestamp, or with zero, now.
func (l *Load) AwaitBalancesAt(node int, accounts []uint64, at int64) *api.Snapshot {
	c := client{l, node}
	return c.insist(func() history.Op { return c.balances(accounts, at, 0) }).Snapshot
}

// Steady pays the merchant 1,000 times a second, however long the answers take, and returns those attempts.
func (l *Load) Steady(duration time.Duration) (attempts []history.Op) {
	const gap = 20 * time.Millisecond
	sent, began := map[api.Identity]bool{}, time.Now()
	var running sync.WaitGroup
	for i := 0; i < int(duration/gap); i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		batch := make([]api.Transfer, 20)
		for j := range batch {
			batch[j] = l.Payment(l.Base+Mint, l.Base+Merchant, 1)
			sent[batch[j].Identity()] = true
		}
		running.Add(1)
		l.spawn(1+i%len(l.lab.Nodes()), func(a *actor) {
			defer running.Done()
			a.batch(batch)
		})
	}
	running.Wait()
	for _, op := range l.History.Ops() {
		if op.Kind == history.Transfer && sent[*op.Identity] {
			attempts = append(attempts, op)
		}
	}
	return attempts
}

// Hammer pays from one account to another through a node, some 10,000 times a second, and returns at the end.
func (l *Load) Hammer(node int, pair []uint64, end time.Time) {
	var running sync.WaitGroup
	for i := 0; i < 10; i++ {
		running.Add(1)
		l.spawn(node, func(a *actor) {
			defer running.Done()
			for time.Now().Before(end) {
				pace, batch := time.After(40*time.Millisecond), make([]api.Transfer, 40)
				for j := range batch {
					batch[j] = l.Payment(pair[0], pair[1], 1)
				}
				a.batch(batch)
				<-pace
			}
		})
	}
	running.Wait()
}

// WatchRanges lists the ranges through every node that there is or will be, until Stop.
func (l *Load) WatchRanges() {
	for i := 0; i < 8; i++ {
		l.repeat(0, 200*time.Millisecond, func(a *actor) { a.elsewhere().ranges() })
	}
}
