package load

import (
	"math/rand"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// An actor is a client with a mind of its own.
type actor struct {
	client
	*rand.Rand
	sent    []api.Transfer
	moments []int64 // timestamps of commits that it has seen
}

func (a *actor) elsewhere() client { return client{a.Load, 1 + a.Intn(len(a.lab.Nodes()))} }

func (a *actor) inGroup(group check.Group) {
	switch roll := a.Intn(100); {
	case roll < 40 || len(a.sent) == 0:
		a.deliver(a.groupTransfer(group))
	case roll < 43:
		a.race(a.groupTransfer(group))
	case roll < 47:
		a.transfer(a.sent[a.Intn(len(a.sent))])
	case roll < 52:
		names := a.sent[a.Intn(len(a.sent))].Names()
		a.lookup(names[a.Intn(len(names))])
	case roll < 55:
		a.reuse(a.sent[a.Intn(len(a.sent))].ID, group)
	case roll < 58:
		a.shareID(group)
	case roll < 69:
		a.account(group[a.Intn(len(group))])
	default:
		accounts := append([]uint64(nil), group[:]...)
		a.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
		a.read(accounts)
	}
}

func (a *actor) read(accounts []uint64) {
	switch roll := a.Intn(10); {
	case roll < 6:
		a.balances(accounts, a.someMoment(), 0)
	case roll < 8:
		a.balances(accounts, 0, time.Duration(1+a.Intn(600))*time.Millisecond)
	default:
		if first := a.page(accounts[0], 1+a.Intn(8), nil); first.Result == history.Answered && first.Page.Next != "" {
			a.page(accounts[0], 1+a.Intn(8), &first)
		}
	}
}

// someMoment is at or next to a commit, or just ahead of true time, or else zero, for now.
func (a *actor) someMoment() int64 {
	if a.Intn(3) > 0 {
		return 0
	}
	if len(a.moments) == 0 || a.Intn(4) == 0 {
		now := a.clock().Interval
		if time.Duration(now.Latest-now.Earliest) > time.Second {
			return now.Earliest // Past the limit on ε, the other end may be refused as too far ahead.
		}
		return now.Latest
	}
	return a.moments[a.Intn(len(a.moments))] + a.Int63n(3) - 1
}

// groupTransfer has two to four legs, of which one or more are debits.
func (a *actor) groupTransfer(group check.Group) api.Transfer {
	legs := make([]api.Leg, 2+a.Intn(len(group)-1))
	debits := 1 + a.Intn(len(legs)-1)
	for i, member := range a.Perm(len(group))[:len(legs)] {
		legs[i].Account = group[member]
	}
	for from := 0; from < debits; from++ {
		for to := debits; to < len(legs); to++ {
			amount := 1 + a.Int63n(50)
			if legs[to].Account == group[0] {
				amount *= 3 // keeps the others poor
			}
			legs[from].Amount -= amount
			legs[to].Amount += amount
		}
	}
	return api.Transfer{ID: a.newID(), Legs: api.Canonical(legs)}
}

// deliver sends a transfer again for as long as it may have had an effect. One that has only been
// refused is soon given up, and must then never be seen.
func (a *actor) deliver(transfer api.Transfer) {
	a.sent = append(a.sent, transfer)
	op := a.transfer(transfer)
	for doubt := false; !op.Settled() && !a.stopped.Load(); op = a.elsewhere().transfer(transfer) {
		time.Sleep(100 * time.Millisecond)
		if doubt = doubt || op.MayHaveActed(); !doubt && a.Intn(4) > 0 {
			return
		}
	}
	if op.Result == history.Answered {
		a.moments = append(a.moments, op.Receipt.Timestamp)
	}
}

// race sends one identity to two nodes at once, half the time with different legs.
func (a *actor) race(transfer api.Transfer) {
	rival := api.Transfer{ID: transfer.ID, Legs: append([]api.Leg(nil), transfer.Legs...)}
	extra := a.Int63n(2)
	rival.Legs[0].Amount -= extra
	rival.Legs[len(rival.Legs)-1].Amount += extra
	a.spawn(a.elsewhere().node, func(other *actor) { other.deliver(rival) })
	a.deliver(transfer)
}

// reuse sends any transfer of the group under an id that is in use. It clashes only if it debits an account that has the id.
func (a *actor) reuse(id string, group check.Group) {
	a.deliver(api.Transfer{ID: id, Legs: a.groupTransfer(group).Legs})
}

// shareID has three nodes take one id at once, each for a transfer of its own. Their payers often differ.
func (a *actor) shareID(group check.Group) {
	id := a.newID()
	for i := 0; i < 2; i++ {
		a.spawn(a.elsewhere().node, func(other *actor) { other.reuse(id, group) })
	}
	a.reuse(id, group)
}

// trade sends a batch, and never retries it.
func (a *actor) trade(size int) {
	transfers := make([]api.Transfer, size)
	for i := range transfers {
		pair := a.Perm(marketSize)
		from, to, amount := a.market[pair[0]], a.market[pair[1]], 1+a.Int63n(100)
		switch roll := a.Intn(100); {
		case roll < 30:
			to = a.Base + Merchant
		case roll < 50:
			from = a.Base + Mint
		case roll < 55:
			from, amount = a.Base+Merchant, 12*amount
		case roll < 58:
			to = a.Base + newcomers + a.opened.Load() + uint64(a.Intn(2))
		case roll < 59:
			to = a.Base + euros
		}
		transfers[i] = api.Transfer{ID: a.newID(), Legs: []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}}
	}
	a.batch(transfers)
}

func (a *actor) watchMarket() {
	accounts := []uint64{a.Base + Merchant, a.Base + Mint, a.Base + newcomers + a.opened.Load()}
	a.read(append(accounts, a.market[a.Intn(marketSize):]...))
}

// welcome opens an account, and reads it from just before, to pin down what audits must count.
func (a *actor) welcome() {
	id := a.Base + newcomers + a.opened.Add(1)
	if op := a.open(api.Account{ID: id}); op.Result == history.Answered {
		a.balances([]uint64{id}, op.Receipt.Timestamp-1, 0)
	}
}
