// Package actions checks the action log and the treasurer's role, as docs/operators/security.md has them.
//
// An auditor follows the log from changing nodes, while others ask for credit with each role's token.
package actions

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

type Action struct {
	Timestamp int64  `json:"timestamp,string"`
	Caller    string `json:"caller"`
	Address   string `json:"address"`
	Action    string `json:"action"`
	Account   uint64 `json:"account,string"`
	Details   string `json:"details"`
	Status    string `json:"status"`
}

type Page struct {
	Actions []Action `json:"actions"`
	Through int64    `json:"through,string"`
	HasMore bool     `json:"has_more"`
	Cursor  string   `json:"cursor"`
}

// An Op is one attempt to read a page or, with a Deed, to do what needs a certain role.
type Op struct {
	history.Attempt
	Deed, Role string `json:",omitempty"`
	Allowed    bool   `json:",omitempty"`

	After    int64         `json:",omitempty"`
	From     history.Place // of the page that ended at After
	Account  uint64        `json:",omitempty"`
	Page     Page
	Final    bool  `json:",omitempty"` // whether it is part of the last reading, from the beginning
	Restored int64 `json:",omitempty"` // the moment that the cluster was restored to, if it is not the first one
}

func (op Op) String() string { return history.JSON(op) }

// follow makes it ask for the page after the last.
func (op *Op) follow(last Op) {
	op.After, op.From = last.Page.Through, history.Place{Cursor: last.Page.Cursor, Call: last.Call}
}

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) {
	if op.Deed == "" {
		return "action log", string(op.Result)
	}
	return "role: " + op.Role, string(op.Result)
}

type Actions struct {
	Log history.Log[Op]

	lab  *lab.Lab
	load *load.Load
}

func New(cluster *lab.Lab, l *load.Load) *Actions { return &Actions{lab: cluster, load: l} }

func (a *Actions) anyNode(r *rand.Rand) lab.Node { return a.lab.Node(1 + r.Intn(len(a.lab.Nodes()))) }

// Start has the log followed, whole and for one account. On a secure cluster, it has the roles tried too.
func (a *Actions) Start(account uint64) {
	for _, account := range []uint64{0, account} {
		next := Op{Account: account}
		a.load.Repeat(50*time.Millisecond, func(r *rand.Rand) {
			if op := a.read(a.anyNode(r), a.lab.Token("auditor"), next, 1+r.Intn(100)); op.Result == history.Answered {
				next.follow(op)
			}
		})
	}
	if a.lab.Token("app") == "" {
		return
	}
	for _, node := range a.load.Gateways() {
		node := node
		a.load.Repeat(100*time.Millisecond, func(r *rand.Rand) { a.ask(node, account, r) })
	}
}

func (a *Actions) read(node lab.Node, token string, op Op, limit int) Op {
	fields, path := a.load.History.Start(op.From, op.After), "/v1/actions?"
	fields["limit"] = limit
	if op.Account != 0 {
		fields["account"] = op.Account
	}
	for name, value := range fields {
		path += fmt.Sprint(name, "=", value, "&")
	}
	op.Attempt = a.load.History.Try(node.ID, &op.Page, func() api.Reply {
		if rand.Intn(2) == 0 {
			return api.Call(node.GRPC, token, "Actions.ListActions", fields)
		}
		return node.HTTP.GetAs(token, path[:len(path)-1])
	})
	return a.Log.Add(op)
}

// ask tries to grant credit in every way there is, or to read the log. A treasurer opens only what is open
// already. Whatever another role brought about would also be a stranger to the audits and the feed.
func (a *Actions) ask(node lab.Node, account uint64, r *rand.Rand) {
	op := Op{Role: []string{"app", "app", "auditor", "treasurer"}[r.Intn(4)]}
	token, opening := a.lab.Token(op.Role), api.Account{ID: a.load.Base + 777_777, AllowNegative: true}
	if op.Role == "treasurer" {
		opening.ID, op.Allowed = a.load.Groups[r.Intn(len(a.load.Groups))][0], true
	}
	type deed struct {
		name string
		do   func() api.Reply
	}
	limit := map[string]any{"id": fmt.Sprint("forbidden-", r.Int63()), "credit_limit": 1}
	deeds := []deed{
		{"open by HTTP", func() api.Reply { return node.HTTP.PostAs(token, "/v1/accounts", opening) }},
		{"open by gRPC", func() api.Reply { return api.Call(node.GRPC, token, "Ledger.OpenAccount", opening) }},
		{"open by stream", func() api.Reply { return api.Exchange(node.GRPC, token, "open_account", opening) }},
		{"open in a batch", func() api.Reply {
			return firstItem(node.HTTP.PostAs(token, "/v1/accounts/batch", map[string]any{"accounts": []any{opening}}))
		}},
		{"read the log", func() api.Reply {
			op.Allowed = op.Role == "auditor"
			return node.HTTP.GetAs(token, "/v1/actions?limit=1")
		}},
	}
	if op.Role != "treasurer" {
		deeds = append(deeds, deed{"set a limit by HTTP", func() api.Reply {
			return node.HTTP.PostAs(token, fmt.Sprintf("/v1/accounts/%d/credit_limit", account), limit)
		}}, deed{"set a limit by gRPC", func() api.Reply {
			limit["account"] = account
			return api.Call(node.GRPC, token, "Ledger.SetCreditLimit", limit)
		}})
	}
	chosen := deeds[r.Intn(len(deeds))]
	attempt := a.load.History.Try(node.ID, new(any), chosen.do)
	op.Attempt, op.Deed = attempt, chosen.name
	a.Log.Add(op)
}

// firstItem has a batch of one fail as its item did.
func firstItem(reply api.Reply) api.Reply {
	var batch struct{ Results []json.RawMessage }
	var problem api.Problem
	if reply.Into(&batch) == nil && len(batch.Results) == 1 && json.Unmarshal(batch.Results[0], &problem) == nil {
		return api.ProblemReply(problem)
	}
	return reply
}

// Finish reads the whole log. No action may be taken afterwards.
func (a *Actions) Finish() { a.readAll(a.lab, Op{Final: true}) }

// ReadRestored reads the whole log of a restored cluster.
func (a *Actions) ReadRestored(cluster *lab.Lab, at int64) { a.readAll(cluster, Op{Restored: at}) }

func (a *Actions) readAll(cluster *lab.Lab, next Op) {
	for more := true; more; {
		lab.Await("a page of the action log", func() error {
			op := a.read(cluster.Node(1), cluster.Token("auditor"), next, 1000)
			if op.Result != history.Answered {
				return fmt.Errorf("%v", op)
			}
			next.follow(op)
			more = op.Page.HasMore
			return nil
		})
	}
}
