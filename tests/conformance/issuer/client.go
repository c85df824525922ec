package issuer

import (
	"encoding/json"
	"fmt"
	"math/rand"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A client makes single attempts at one node, and records each.
type client struct {
	*Issuer
	node     lab.Node
	restored int64
}

type body = map[string]any

// given leaves out the fields that have their zero value.
func given(fields body) body {
	for name, value := range fields {
		switch fmt.Sprint(value) {
		case "", "0", "false", "[]", "<nil>":
			delete(fields, name)
		}
	}
	return fields
}

// spell shuffles the legs, and gives some accounts by name. Each copy of a request differs, and must mean the same.
func spell(legs []api.Leg) (spelled []any) {
	for _, leg := range api.Shuffled(legs) {
		if rand.Intn(3) == 0 {
			spelled = append(spelled, body{"name": nameOf(leg.Account), "amount": leg.Amount})
		} else {
			spelled = append(spelled, leg)
		}
	}
	return spelled
}

// fields has what a write says in the same way over HTTP and gRPC, and some more.
func (w Write) fields(more body) body {
	fields := body{"legs": spell(w.Legs), "tags": w.Tags, "force": w.Force, "up_to": w.UpTo, "over": w.Over, "sweep_to": w.SweepTo, "reverses": w.Reverses}
	switch w.Verb {
	case Hold, Adjust:
		fields["expires_in_ms"] = w.Value
	case Pay, Capture:
		if w.DatedAt != 0 {
			fields["effective_at"] = fmt.Sprint(w.DatedAt)
		} else {
			fields["effective_day"] = w.Day
		}
	case ClosePeriod:
		fields["through"] = w.Day
	}
	for name, value := range more {
		fields[name] = value
	}
	if given(fields); w.Partial {
		fields["final"] = false
	} else if w.Verb == Limit {
		fields["credit_limit"] = w.Value
	} else if w.Verb == Restrict {
		w.Limits.addTo(fields)
	}
	return fields
}

// methods has each verb's name in gRPC and in the streaming call.
var methods = map[Verb][2]string{
	Pay: {"CreateTransfer", "create_transfer"}, Hold: {"PlaceHold", "place_hold"}, Adjust: {"AdjustHold", "adjust_hold"},
	Capture: {"CaptureHold", "capture_hold"}, Void: {"VoidHold", "void_hold"}, Freeze: {"FreezeAccount"}, Unfreeze: {"UnfreezeAccount"},
	Limit: {"SetCreditLimit"}, Restrict: {"SetLimits", "set_limits"}, Close: {"CloseAccount", "close_account"}, ClosePeriod: {"ClosePeriod", "close_period"},
}

func (w Write) call() load.Call {
	path := map[Verb]string{Pay: "/v1/transfers", Hold: "/v1/holds", ClosePeriod: "/v1/periods/close"}[w.Verb]
	post, message := body{"id": w.ID}, body{"id": w.ID}
	switch {
	case w.Hold != "":
		path, message = fmt.Sprintf("/v1/accounts/%d/holds/%s/%s", w.Account, w.Hold, w.Verb), body{"payer": w.Account, "id": w.Hold}
		if w.Verb == Adjust {
			message["adjustment_id"] = w.ID
		} else if w.Legs != nil {
			message["capture_id"] = w.ID
		} else {
			post = nil
		}
	case path == "":
		path, message["account"] = fmt.Sprintf("/v1/accounts/%d/%s", w.Account, w.Verb), w.Account
	}
	return load.Post(path, w.fields(post), methods[w.Verb][0], methods[w.Verb][1], w.fields(message))
}

// A request is one write, or an ordered batch of transfers.
type request []*Write

func (r request) call() load.Call {
	if len(r) == 1 {
		return r[0].call()
	}
	var transfers []body
	for _, w := range r {
		transfers = append(transfers, w.fields(body{"id": w.ID}))
	}
	batch := body{"transfers": transfers, "mode": "ordered"}
	return load.Post("/v1/transfers/batch", batch, "CreateTransfers", "create_transfers", batch)
}

// send returns the attempt at the first write that is not settled, or else at the last.
func (c client) send(r request) (telling Op) {
	var answer struct {
		Receipt
		Results []json.RawMessage
	}
	what := r.call()
	via := what.AnyWay()
	attempt := c.load.Try(c.node, c.node.HTTP.Admin(), via, what, &answer)
	if attempt.Result == history.Answered && len(r) > 1 && len(answer.Results) != len(r) {
		attempt.Result, attempt.Detail = history.Malformed, "the wrong number of results"
	}
	for i, w := range r {
		op := Op{Attempt: attempt, Via: via, Restored: c.restored, Write: w, Receipt: &answer.Receipt}
		if attempt.Result == history.Answered && len(r) > 1 {
			op.Receipt = new(Receipt)
			if item := load.Unwrap(answer.Results[i]); json.Unmarshal(item, op.Receipt) != nil {
				op.Result, op.Detail = history.OfProblem(item), string(item)
			}
		}
		if c.Log.Add(op); i == 0 || telling.Settled() {
			telling = op
		}
	}
	return telling
}

func (r Read) call(cursor string) load.Call {
	fields := given(body{"at": fmt.Sprint(r.At), "effective_through": r.Through, "limit": r.Limit, "cursor": cursor})
	switch path := fmt.Sprint("/v1/accounts/", r.Account); r.Subject {
	case OfAccount:
		fields["id"] = r.Account
		return load.Get(path, "GetAccount", "get_account", fields, "id")
	case OfHold:
		fields["payer"], fields["id"] = r.Account, r.Text
		return load.Get(path+"/holds/"+r.Text, "GetHold", "get_hold", fields, "payer", "id")
	case OfStatement:
		fields["account"] = r.Account
		return load.Get(path+"/entries", "ListEntries", "list_entries", fields, "account")
	case OfPeriods:
		return load.Get("/v1/periods", "GetPeriods", "", fields)
	case OfPrefix:
		fields["prefix"] = r.Text
		return load.Post("/v1/audits", fields, "RunAudit", "", fields)
	case OfClasses:
		fields["prefix"], fields["group_by_depth"] = "issuer:", 1
		return load.Post("/v1/audits", fields, "RunAudit", "", fields)
	case OfTag:
		fields["tag"] = r.Text
		return load.Get("/v1/transfers", "ListTaggedTransfers", "list_tagged_transfers", fields)
	case OfFeed:
		return load.Get("/v1/changes", "", "", given(body{"cursor": cursor, "limit": r.Limit, "first_account": bank, "last_account": lastAccount}))
	}
	return load.Get("/v1/actions", "", "", given(body{"cursor": cursor, "limit": r.Limit}))
}

func (c client) read(r Read) Op {
	op := Op{Via: r.call("").AnyWay(), Restored: c.restored, Read: &r, View: new(View)}
	if r.Limit == 0 {
		op.Attempt = c.load.Try(c.node, c.node.HTTP.Admin(), op.Via, r.call(""), op.View)
		return c.Log.Add(op)
	}
	began, cursor := c.load.History.Now(), ""
	for pages := 1; ; pages++ {
		var page struct {
			Transfers, Entries, Changes, Actions []Item
			Next, Cursor                         string
		}
		op.Attempt = c.load.Try(c.node, c.node.HTTP.Admin(), op.Via, r.call(cursor), &page)
		for _, items := range [][]Item{page.Transfers, page.Entries, page.Changes, page.Actions} {
			op.View.Items = append(op.View.Items, items...)
		}
		if cursor = page.Next; len(page.Changes)+len(page.Actions) > 0 {
			cursor = page.Cursor
		}
		if op.Call, op.View.HasMore = began, cursor != ""; op.Result != history.Answered || cursor == "" || pages == r.Pages {
			return c.Log.Add(op)
		}
	}
}
