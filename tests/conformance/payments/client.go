package payments

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"net/url"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A client makes single attempts at one node, and records each.
type client struct {
	*Payments
	node     lab.Node
	restored int64
}

type body = map[string]any

var ways = []string{"HTTP", "gRPC", "stream"}

func (c client) try(via string, what load.Call, answer any) history.Attempt {
	return c.load.Try(c.node, c.token, via, what, answer)
}

// fields is a transfer or a hold. Over gRPC its metadata is text.
func (w Write) fields(text bool) body {
	fields := body{"id": w.ID, "legs": api.Shuffled(w.Legs)}
	if w.Metadata != "" && text {
		fields["metadata"] = string(w.Metadata)
	} else if w.Metadata != "" {
		fields["metadata"] = w.Metadata
	}
	if w.Reference != "" {
		fields["reference"] = w.Reference
	}
	if w.EffectiveAt != 0 {
		fields["effective_at"] = fmt.Sprint(w.EffectiveAt)
	}
	if w.Reverses != nil {
		fields["reverses"] = w.Reverses
	}
	if w.Verb == Hold {
		fields["expires_in_ms"] = w.LifeMs
	}
	return fields
}

func (r *Request) call() load.Call {
	if r.Mode != "" {
		var posted, sent []body
		for _, w := range r.Writes {
			posted, sent = append(posted, w.fields(false)), append(sent, w.fields(true))
		}
		return load.Post("/v1/transfers/batch", body{"transfers": posted, "mode": r.Mode}, "CreateTransfers", "create_transfers", body{"transfers": sent, "mode": r.Mode})
	}
	w := r.Writes[0]
	path, post, message := fmt.Sprintf("/v1/accounts/%d/holds/%s/%s", w.Payer, w.Hold, w.Verb), body{}, body{"payer": w.Payer, "id": w.Hold}
	switch w.Verb {
	case Pay:
		return load.Post("/v1/transfers", w.fields(false), "CreateTransfer", "create_transfer", w.fields(true))
	case Hold:
		return load.Post("/v1/holds", w.fields(false), "PlaceHold", "place_hold", w.fields(true))
	case Void:
		return load.Post(path, post, "VoidHold", "void_hold", message)
	}
	if w.ID != w.Hold {
		post["id"], message["capture_id"] = w.ID, w.ID
	}
	if w.Partial {
		post["final"], message["final"] = false, false
	}
	if w.Legs != nil {
		post["legs"], message["legs"] = api.Shuffled(w.Legs), api.Shuffled(w.Legs)
	}
	return load.Post(path, post, "CaptureHold", "capture_hold", message)
}

func (c client) send(r *Request) Op {
	op := Op{Via: ways[rand.Intn(len(ways))], Restored: c.restored, Request: r}
	var answer struct {
		Receipt
		Results []json.RawMessage
	}
	op.Attempt = c.try(op.Via, r.call(), &answer)
	if op.Result == history.Answered && r.Mode != "" && len(answer.Results) != len(r.Writes) {
		op.Result, op.Detail = history.Malformed, "the wrong number of results"
	}
	for i := range r.Writes {
		outcome := Outcome{Result: op.Result, Receipt: answer.Receipt}
		if op.Result == history.Answered && r.Mode != "" {
			if outcome = outcomeOf(answer.Results[i]); outcome.Result != history.Answered && op.Detail == "" {
				op.Detail = string(answer.Results[i])
			}
		}
		op.Outcomes = append(op.Outcomes, outcome)
	}
	return c.Log.Add(op)
}

// outcomeOf reads one result of a batch.
func outcomeOf(item json.RawMessage) Outcome {
	item = load.Unwrap(item)
	var receipt Receipt
	if json.Unmarshal(item, &receipt) == nil {
		return Outcome{Result: history.Answered, Receipt: receipt}
	}
	var problem api.Problem
	_ = json.Unmarshal(item, &problem)
	return Outcome{Result: history.OfProblem(item), Code: problem.Code}
}

func (r Read) call(cursor string) load.Call {
	query, message := url.Values{}, body{}
	set := func(name string, value any, given bool) {
		if given {
			query.Set(name, fmt.Sprint(value))
			message[name] = value
		}
	}
	finish := func(path, method, name string) load.Call {
		if len(query) > 0 {
			path += "?" + query.Encode()
		}
		return load.Post(path, nil, method, name, message)
	}
	account := fmt.Sprint("/v1/accounts/", r.Account)
	set("at", r.At, r.At != 0 && r.Subject != OfStatement)
	set("reference", r.ID, r.Subject == OfReference || r.Subject == OfHeld)
	switch r.Subject {
	case OfAccount:
		message["id"] = r.Account
		return finish(account, "GetAccount", "get_account")
	case OfTransfer:
		message["payer"], message["id"] = r.Account, r.ID
		return finish(account+"/transfers/"+r.ID, "GetTransfer", "get_transfer")
	case OfHold:
		message["payer"], message["id"] = r.Account, r.ID
		return finish(account+"/holds/"+r.ID, "GetHold", "get_hold")
	case OfReference:
		return finish("/v1/transfers", "FindTransfer", "find_transfer")
	case OfHeld:
		return finish("/v1/holds", "FindHold", "find_hold")
	}
	message["account"] = r.Account
	set("limit", r.Limit, true)
	set("after", r.After, r.After != 0)
	set("through", r.At, r.At != 0)
	set("details", true, r.Details)
	set("order", "oldest", r.Oldest)
	set("cursor", cursor, cursor != "")
	return finish(account+"/entries", "ListEntries", "list_entries")
}

func (c client) read(r Read) Op {
	op, began := Op{Via: ways[rand.Intn(len(ways))], Restored: c.restored, Read: &r}, c.load.History.Now()
	var entries []Entry
	for cursor := ""; ; cursor = op.View.Next {
		op.View = new(View)
		op.Attempt = c.try(op.Via, r.call(cursor), op.View)
		page := op.View.Entries
		if len(page) > r.Limit && page[r.Limit-1].Timestamp != page[len(page)-1].Timestamp {
			op.Result, op.Detail = history.Malformed, "a page went past its limit, and not for entries of one timestamp"
		}
		if entries = append(entries, page...); op.Result != history.Answered || op.View.Next == "" {
			op.Call, op.View.Entries = began, entries
			return c.Log.Add(op)
		}
	}
}
