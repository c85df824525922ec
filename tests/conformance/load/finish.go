package load

import (
	"errors"
	"fmt"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// Finish completes the history once the cluster is well again. It sends again whatever is still in
// doubt, then looks up every transfer ever sent, and reads every statement and balance.
func (l *Load) Finish() {
	doubtful, identities := l.survey()
	each(l, doubtful, func(c client, transfer api.Transfer) {
		c.insist(func() history.Op { return c.transfer(transfer) })
	})
	each(l, identities, func(c client, identity api.Identity) {
		c.insist(func() history.Op { return c.lookup(identity) })
	})
	var ids []uint64
	for _, account := range l.accounts() {
		ids = append(ids, account.ID)
	}
	each(l, ids, func(c client, id uint64) {
		page := c.insist(func() history.Op { return c.page(id, 1000, nil) })
		for page.Page.Next != "" {
			page = c.insist(func() history.Op { return c.page(id, 1000, &page) })
		}
	})
	for i := uint64(0); i <= l.opened.Load()+1; i++ {
		ids = append(ids, l.Base+newcomers+i)
	}
	for _, node := range l.lab.Nodes() {
		c := client{l, node.ID}
		c.insist(func() history.Op { return c.balances(ids, 0, 0) })
		c.insist(func() history.Op { return c.audit(0) })
	}
}

// survey lists the transfers that have no outcome yet and may get one, and every name that any transfer was sent under.
func (l *Load) survey() (doubtful []api.Transfer, identities []api.Identity) {
	ops := l.History.Ops()
	answered := map[api.Identity]bool{}
	for _, op := range ops {
		if op.Kind == history.Transfer {
			for _, name := range (api.Transfer{ID: op.Identity.ID, Legs: op.Legs}).Names() {
				answered[name] = answered[name] || op.Result == history.Answered
			}
		}
	}
	for _, op := range ops {
		if op.Kind == history.Transfer && op.MayHaveActed() && !answered[*op.Identity] {
			doubtful = append(doubtful, api.Transfer{ID: op.Identity.ID, Legs: op.Legs})
		}
	}
	for identity := range answered {
		identities = append(identities, identity)
	}
	return doubtful, identities
}

// insist repeats a request until it is answered.
func (c client) insist(request func() history.Op) (op history.Op) {
	lab.Await("an answer", func() error {
		if op = request(); !op.Settled() {
			return errors.New(op.String())
		}
		return nil
	})
	return op
}

// each shares items among clients of all the nodes.
func each[T any](l *Load, items []T, do func(client, T)) {
	const workers = 64
	results := make(chan error)
	for w := 0; w < workers; w++ {
		go func(w int) {
			results <- lab.Catch(func() {
				for i := w; i < len(items); i += workers {
					do(client{l, 1 + w%len(l.lab.Nodes())}, items[i])
				}
			})
		}(w)
	}
	var failure error
	for w := 0; w < workers; w++ {
		if err := <-results; err != nil {
			failure = err
		}
	}
	lab.Must(failure)
}

// ReadRestored reads a restored cluster's books at its backup's timestamp, and its statements.
func (l *Load) ReadRestored(cluster *lab.Lab, at int64) {
	restored := &Load{History: l.History, lab: cluster}
	each(restored, l.accounts(), func(c client, account api.Account) {
		c.insist(func() history.Op { return c.balances([]uint64{account.ID}, at, 0) })
		page := c.insist(func() history.Op { // Its head has to be where the backup ends.
			op := history.Op{Kind: history.Statement, Account: &account, Limit: 1000, Before: at + 1, Page: new(api.Page)}
			return c.do(op, fmt.Sprintf("/v1/accounts/%d/entries?limit=1000", account.ID), nil, op.Page)
		})
		for page.Page.Next != "" {
			page = c.insist(func() history.Op { return c.page(account.ID, 1000, &page) })
		}
	})
	c := client{restored, 1}
	c.insist(func() history.Op { return c.audit(at) })
}
