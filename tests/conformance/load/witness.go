package load

import (
	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// This file lets a scenario ask for the very commit that its fault puts at risk.

// Witness commits, through a node, a transfer that touches every band, and says how to ask for it.
func (l *Load) Witness(node int) api.Identity {
	c, transfer := client{l, node}, l.acrossBands()
	c.insist(func() history.Op { return c.transfer(transfer) })
	return transfer.Identity()
}

// Ask looks a transfer up once.
func (l *Load) Ask(node int, identity api.Identity) history.Op {
	return client{l, node}.lookup(identity)
}

// AwaitAnswer looks a transfer up until it is found, or said not to exist.
func (l *Load) AwaitAnswer(node int, identity api.Identity) history.Op {
	return client{l, node}.insist(func() history.Op { return l.Ask(node, identity) })
}

// Payment makes up a transfer between two accounts.
func (l *Load) Payment(from, to uint64, amount int64) api.Transfer {
	return api.Transfer{ID: l.newID(), Legs: api.Canonical([]api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}})}
}

// Send sends a transfer once.
func (l *Load) Send(node int, transfer api.Transfer) history.Op {
	return client{l, node}.transfer(transfer)
}

// Pay sends a payment until it has an outcome.
func (l *Load) Pay(node int, from, to uint64, amount int64) {
	l.Deliver(node, l.Payment(from, to, amount))
}

// Deliver sends a transfer until it has an outcome.
func (l *Load) Deliver(node int, transfer api.Transfer) {
	client{l, node}.insist(func() history.Op { return l.Send(node, transfer) })
}

// Read reads balances once.
func (l *Load) Read(node int, accounts ...uint64) history.Op {
	return client{l, node}.balances(accounts, 0, 0)
}

// Ambush sends strong reads of some idle accounts and of the busiest, and writes, to a node whose own clients are diverted. It does not wait.
func (l *Load) Ambush(node int, accounts []uint64) {
	c := client{&Load{History: l.History, lab: l.lab}, node}
	for i := 0; i < 8; i++ {
		id := accounts[i%len(accounts)]
		l.spawn(node, func(*actor) { c.account(id) })
		l.spawn(node, func(*actor) { c.balances(accounts, 0, 0) })
		l.spawn(node, func(*actor) { c.page(id, 3, nil) })
	}
	for _, id := range append([]uint64{l.Base + Mint, l.Base + Merchant}, l.market[:4*Bands]...) {
		id := id
		l.spawn(node, func(*actor) { c.account(id) })
		l.spawn(node, func(*actor) { c.balances([]uint64{id, l.Base + Mint}, 0, 0) })
		l.spawn(node, func(*actor) { c.page(id, 3, nil) })
		l.spawn(node, func(*actor) { c.transfer(l.acrossBands()) })
	}
}

// OpenAccounts opens the accounts ahead of Start.
func (l *Load) OpenAccounts() { l.Open(l.accounts()) }

// Divert sends one node's clients to another, for a fault that outlasts their deadline, until the result is called.
func (l *Load) Divert(from, to int) (undo func()) {
	l.diverted.Store(from, to)
	return func() { l.diverted.Delete(from) }
}
