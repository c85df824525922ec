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

// OpenAccounts opens the accounts ahead of Start.
func (l *Load) OpenAccounts() { l.Open(l.accounts()) }

// Divert sends one node's clients to another, for a fault that outlasts their deadline, until the result is called.
func (l *Load) Divert(from, to int) (undo func()) {
	l.diverted.Store(from, to)
	return func() { l.diverted.Delete(from) }
}
