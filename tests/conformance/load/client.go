package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// A client makes single attempts at one node, and records each.
type client struct {
	*Load
	node int
}

func (c client) send(op *history.Op, path string, body any) (reply api.Reply) {
	op.Node, op.Call = c.node, c.History.Now()
	if other, diverted := c.diverted.Load(c.node); diverted {
		op.Node = other.(int)
	}
	address := c.lab.Node(op.Node).HTTP
	if body == nil {
		reply = address.Get(path)
	} else {
		reply = address.Post(path, body)
	}
	op.Return = c.History.Now()
	return reply
}

// classify sets the operation's result, and decodes the answer if there is one.
func (c client) classify(op *history.Op, reply api.Reply, answer any) {
	var err error
	switch {
	case reply.NeverSent():
		op.Result = history.Refused
	case reply.TimedOut():
		op.Result = history.Overdue
	case reply.Err != nil:
		op.Result, op.Detail = history.Unknown, reply.String()
	case reply.OK() || reply.Status == http.StatusUnprocessableEntity && op.Kind == history.Transfer:
		op.Result, err = history.Answered, json.Unmarshal(reply.Body, answer)
	default:
		var problem api.Problem
		problem, err = reply.Problem()
		op.Result, op.Detail = c.resultOf(op, problem), problem.Code
	}
	if err != nil || op.Result == history.Malformed {
		op.Result, op.Detail = history.Malformed, reply.String()
	}
}

func (c client) resultOf(op *history.Op, problem api.Problem) history.Result {
	switch {
	case problem.Status == http.StatusNotFound && op.Kind == history.Lookup:
		return history.Missing
	case problem.Status == http.StatusConflict && op.Kind == history.Transfer:
		return history.Conflict
	case problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusServiceUnavailable:
		return history.Refused
	case problem.Status == http.StatusGone:
		return c.History.OfChangedHistory(op.Call)
	case problem.Status == http.StatusGatewayTimeout:
		return history.Unknown
	}
	return history.Malformed
}

func (c client) do(op history.Op, path string, body, answer any) history.Op {
	c.classify(&op, c.send(&op, path, body), answer)
	return c.History.Add(op)
}

func (c client) open(account api.Account) history.Op {
	op := history.Op{Kind: history.Open, Account: &account, Receipt: new(api.Receipt)}
	return c.do(op, "/v1/accounts", account, op.Receipt)
}

func attemptAt(transfer api.Transfer) history.Op {
	identity := transfer.Identity()
	return history.Op{Kind: history.Transfer, Identity: &identity, Legs: transfer.Legs, Receipt: new(api.Receipt)}
}

func (c client) transfer(transfer api.Transfer) history.Op {
	op := attemptAt(transfer)
	reply := c.send(&op, "/v1/transfers", transfer)
	c.classify(&op, reply, op.Receipt)
	if op.Result == history.Answered && op.Receipt.Committed() != reply.OK() {
		op.Result, op.Detail = history.Malformed, reply.String()
	}
	return c.History.Add(op)
}

// batch records one attempt for each of the transfers.
func (c client) batch(transfers []api.Transfer) {
	whole := history.Op{Kind: history.Transfer}
	var answer struct{ Results []json.RawMessage }
	c.classify(&whole, c.send(&whole, "/v1/transfers/batch", map[string]any{"transfers": transfers}), &answer)
	if whole.Result == history.Answered && len(answer.Results) != len(transfers) {
		whole.Result, whole.Detail = history.Malformed, "the wrong number of results"
	}
	for i, transfer := range transfers {
		op := attemptAt(transfer)
		op.Node, op.Call, op.Return, op.Result, op.Detail = whole.Node, whole.Call, whole.Return, whole.Result, whole.Detail
		if whole.Result == history.Answered && json.Unmarshal(answer.Results[i], op.Receipt) != nil {
			var problem api.Problem
			op.Result, op.Detail = history.Malformed, string(answer.Results[i])
			if json.Unmarshal(answer.Results[i], &problem) == nil && problem.Documented() {
				op.Result, op.Detail = c.resultOf(&op, problem), problem.Code
			}
		}
		c.History.Add(op)
	}
}

func (c client) lookup(identity api.Identity) history.Op {
	var record api.Record
	op := history.Op{Kind: history.Lookup, Identity: &identity, Receipt: &record.Receipt}
	c.classify(&op, c.send(&op, identity.Path(), nil), &record)
	op.Legs = record.Legs
	return c.History.Add(op)
}

// balances is a strong read, unless it names a timestamp or a staleness.
func (c client) balances(accounts []uint64, at int64, staleness time.Duration) history.Op {
	op := history.Op{Kind: history.Balances, Accounts: accounts, At: at, Staleness: staleness, Snapshot: new(api.Snapshot)}
	body := map[string]any{"accounts": accounts}
	if at != 0 {
		body["at"] = fmt.Sprint(at)
	} else if staleness != 0 {
		body["max_staleness_ms"] = staleness.Milliseconds()
	}
	return c.do(op, "/v1/balances", body, op.Snapshot)
}

// account reads one account that is known to exist, and records it as a snapshot.
func (c client) account(id uint64) history.Op {
	var answer struct {
		ID                 uint64 `json:",string"`
		Balance, Timestamp int64  `json:",string"`
	}
	op := history.Op{Kind: history.Balances, Accounts: []uint64{id}}
	c.classify(&op, c.send(&op, fmt.Sprint("/v1/accounts/", id), nil), &answer)
	op.Snapshot = &api.Snapshot{Timestamp: answer.Timestamp, Balances: []api.Balance{{Account: answer.ID, Balance: &answer.Balance}}}
	return c.History.Add(op)
}

// page reads the head of a statement, or the page after a previous one.
func (c client) page(account uint64, limit int, previous *history.Op) history.Op {
	op := history.Op{Kind: history.Statement, Account: &api.Account{ID: account}, Limit: limit, Page: new(api.Page)}
	path := fmt.Sprintf("/v1/accounts/%d/entries?limit=%d", account, limit)
	if previous != nil {
		op.Before = previous.Before
		if entries := previous.Page.Entries; len(entries) > 0 {
			op.Before = entries[len(entries)-1].Timestamp
		}
		path += "&cursor=" + url.QueryEscape(previous.Page.Next)
	}
	return c.do(op, path, nil, op.Page)
}

func (c client) audit(at int64) history.Op {
	op := history.Op{Kind: history.Audit, At: at, Audit: new(api.Audit)}
	body := map[string]any{}
	if at != 0 {
		body["at"] = fmt.Sprint(at)
	}
	return c.do(op, "/v1/audits", body, op.Audit)
}

// clock reads the node's interval. One that the lab has ordered to be wrong is left out, and is zero.
func (c client) clock() history.Op {
	op := history.Op{Kind: history.Clock, Interval: new(api.Interval)}
	c.classify(&op, c.send(&op, "/v1/clock", nil), op.Interval)
	if c.clockLiedSince(c.node, op.Call) {
		return history.Op{Kind: history.Clock, Interval: new(api.Interval)}
	}
	return c.History.Add(op)
}

func (c client) ranges() history.Op {
	var answer struct{ Ranges []api.Range }
	op := history.Op{Kind: history.Ranges}
	c.classify(&op, c.send(&op, "/v1/ranges", nil), &answer)
	op.Ranges = answer.Ranges
	return c.History.Add(op)
}
