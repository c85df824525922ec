// Package names checks that a name has one account, for good.
//
// Clients race to open each name, with different ids, currencies and limits, and to give one id several names.
// Others look the names up, and list them by prefix.
package names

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
	prefix       = "user/"
	firstID      = 500_000
	triesPerName = 4
)

// An Account is one that is asked for or shown. It has no ID if the cluster is to pick one.
type Account struct {
	ID          uint64 `json:"id,string,omitempty"`
	Name        string `json:"name"`
	Currency    string `json:"currency,omitempty"`
	CreditLimit int64  `json:"credit_limit,string"`
}

// An Op is one attempt to open an account, to find one, or to read every page of a list.
type Op struct {
	history.Attempt
	Open       *Account `json:",omitempty"`
	Find, List string   `json:",omitempty"`
	Final      bool     `json:",omitempty"` // whether it is the list of all, once nothing changes
	Restored   int64    `json:",omitempty"` // the moment that the cluster was restored to, if it is not the first one

	Got       []Account `json:",omitempty"`
	Created   bool      `json:",omitempty"` // if not, the timestamp is a read's, and may still be in the future
	Timestamp int64     `json:",omitempty"` // at which the opened account exists
}

func (op Op) String() string { return fmt.Sprintf("%.700s", history.JSON(op)) }

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) {
	switch {
	case op.Open != nil:
		return "open a name", string(op.Result)
	case op.Find != "":
		return "find a name", string(op.Result)
	}
	return "list names", string(op.Result)
}

type Names struct {
	Log history.Log[Op]

	lab   *lab.Lab
	load  *load.Load
	tries atomic.Int64
}

func New(cluster *lab.Lab, l *load.Load) *Names { return &Names{lab: cluster, load: l} }

// nth is a name of which ten others are longer by a digit.
func nth(n int64) string { return fmt.Sprint(prefix, "é", n) }

func (n *Names) Start() {
	for _, node := range n.load.Gateways() {
		node := node
		for i := 0; i < 2; i++ {
			n.load.Repeat(30*time.Millisecond, func(r *rand.Rand) { n.act(r, node) })
		}
	}
}

// Burst sends a node requests without waiting.
func (n *Names) Burst(node int) {
	for i := 0; i < 10; i++ {
		n.load.Go(func(r *rand.Rand) { n.act(r, n.lab.Node(node)) })
	}
}

func (n *Names) act(r *rand.Rand, node lab.Node) {
	switch latest := n.tries.Load() / triesPerName; r.Intn(4) {
	case 0:
		n.find(node, nth(latest+1-r.Int63n(4)))
	case 1:
		n.list(node, Op{List: nth(latest / 10)}, 1+r.Intn(8))
	default:
		number := n.tries.Add(1) / triesPerName
		account := Account{Name: nth(number), Currency: []string{"USD", "USD", "EUR"}[r.Intn(3)], CreditLimit: 7 * r.Int63n(2)}
		if r.Intn(2) == 0 {
			account.ID = firstID + uint64(number/3)
		}
		n.open(node, account)
	}
}

func (n *Names) try(node lab.Node, what load.Call, answer any) history.Attempt {
	return n.load.Try(node, node.HTTP.Admin(), what.AnyWay(), what, answer)
}

func (n *Names) open(node lab.Node, account Account) Op {
	fields := map[string]any{"name": account.Name, "currency": account.Currency, "credit_limit": account.CreditLimit}
	if account.ID != 0 {
		fields["id"] = account.ID
	}
	var opened struct {
		Account
		api.Receipt
	}
	attempt := n.try(node, load.Post("/v1/accounts", fields, "OpenAccount", "open_account", fields), &opened)
	return n.Log.Add(Op{Attempt: attempt, Open: &account, Got: []Account{opened.Account}, Created: opened.Status == "created", Timestamp: opened.Timestamp})
}

func (n *Names) find(node lab.Node, name string) {
	op := Op{Find: name, Got: make([]Account, 1)}
	op.Attempt = n.try(node, load.Get("/v1/accounts", "FindAccount", "find_account", map[string]any{"name": name}), &op.Got[0])
	n.Log.Add(op)
}

func (n *Names) list(node lab.Node, op Op, limit int) Op {
	began, fields := n.load.History.Now(), map[string]any{"prefix": op.List, "limit": limit}
	for {
		var page struct {
			Accounts []Account
			Next     string
		}
		op.Attempt = n.try(node, load.Get("/v1/accounts", "ListAccounts", "list_accounts", fields), &page)
		op.Call, op.Got, fields["cursor"] = began, append(op.Got, page.Accounts...), page.Next
		if op.Result != history.Answered || page.Next == "" {
			return n.Log.Add(op)
		}
	}
}

// Finish settles the openings that are in doubt, lists every name, and tells the load's audits of those accounts.
func (n *Names) Finish() {
	var doubtful []Account
	for _, op := range n.Log.Ops() {
		if op.Open != nil && op.InDoubt() {
			doubtful = append(doubtful, *op.Open)
		}
	}
	load.Each(n.lab, doubtful, func(node int, account Account) history.Attempt { return n.open(n.lab.Node(node), account).Attempt })
	n.listAll(n.lab, Op{List: prefix, Final: true})
	for _, op := range n.Log.Ops() {
		if op.Open != nil && op.Result == history.Answered {
			if !op.Created {
				op.Return = n.load.History.Now()
			}
			n.load.History.Add(history.Op{Kind: history.Open, Node: op.Node, Call: op.Call, Return: op.Return, Result: op.Result,
				Account: &api.Account{ID: op.Got[0].ID, Currency: op.Open.Currency}, Receipt: &api.Receipt{Timestamp: op.Timestamp}})
		}
	}
}

// ReadRestored lists the names of a restored cluster.
func (n *Names) ReadRestored(cluster *lab.Lab, at int64) {
	n.listAll(cluster, Op{List: prefix, Restored: at})
}

func (n *Names) listAll(cluster *lab.Lab, op Op) {
	load.Each(cluster, []Op{op}, func(node int, op Op) history.Attempt { return n.list(cluster.Node(node), op, 300).Attempt })
}
