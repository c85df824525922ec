package wallet

import (
	"fmt"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// A client makes single attempts at one node, and records each.
type client struct {
	*Wallets
	node lab.Node
	grpc bool // for writes
}

type body = map[string]any

var methods = map[Verb]string{
	Pay: "CreateTransfer", Hold: "PlaceHold", Capture: "CaptureHold", Void: "VoidHold", Freeze: "FreezeAccount",
	Unfreeze: "UnfreezeAccount", Close: "CloseAccount", Limit: "SetCreditLimit", Label: "SetMetadata",
}

// request is a write's HTTP path and body, and what gRPC has in its message besides or instead.
func (w Write) request() (path string, fields, forGRPC body) {
	switch w.Verb {
	case Pay:
		return "/v1/transfers", body{"id": w.ID, "legs": api.Shuffled(w.Legs)}, nil
	case Hold:
		return "/v1/holds", body{"id": w.ID, "legs": api.Shuffled(w.Legs), "expires_in_ms": w.Value}, nil
	case Capture, Void:
		fields = body{}
		if !w.Whole && len(w.Legs) == 2 {
			fields["amount"] = w.Legs[1].Amount
		} else if !w.Whole && len(w.Legs) > 2 {
			fields["legs"] = api.Shuffled(w.Legs)
		}
		account := either(w.Account, w.Under)
		return fmt.Sprintf("/v1/accounts/%d/holds/%s/%s", account, w.ID, w.Verb), fields, body{"payer": account, "id": w.ID}
	}
	fields, forGRPC = body{"id": w.ID}, body{"account": w.Account}
	if w.Verb == Limit || w.Verb == Label {
		fields[string(w.Verb)], forGRPC[string(w.Verb)] = w.Value, fmt.Sprint(w.Value)
	}
	return fmt.Sprintf("/v1/accounts/%d/%s", w.Account, w.Verb), fields, forGRPC
}

func (c client) write(w Write) Op {
	op := Op{Write: &w, Receipt: new(Receipt)}
	path, fields, forGRPC := w.request()
	token := c.token
	if w.Verb == Limit {
		token = c.treasurer
	}
	op.Attempt = c.load.History.Try(c.node.ID, op.Receipt, func() api.Reply {
		if !c.grpc {
			return c.node.HTTP.PostAs(token, path, fields)
		}
		for name, value := range forGRPC {
			fields[name] = value
		}
		return api.Call(c.node.GRPC, token, "Ledger."+methods[w.Verb], fields)
	})
	if op.Result == history.Denied { // Its token is never revoked.
		op.Result = history.Malformed
	}
	return c.Log.Add(op)
}

func (c client) read(r Read) Op {
	op := Op{Read: &r, View: new(View)}
	path := fmt.Sprint("/v1/accounts/", either(r.Account, r.Under)) + map[Subject]string{
		OfMetadata: "/metadata", OfHold: "/holds/" + r.ID, OfTransfer: "/transfers/" + r.ID,
	}[r.Subject]
	if r.At != 0 {
		path += fmt.Sprint("?at=", r.At)
	}
	op.Attempt = c.get(path, op.View)
	return c.Log.Add(op)
}

func (c client) get(path string, view *View) history.Attempt {
	return c.load.History.Try(c.node.ID, view, func() api.Reply { return c.node.HTTP.Get(path) })
}

// period reads every page of a statement.
func (c client) period(r Read, limit int) Op {
	r.Subject = OfPeriod
	query := fmt.Sprintf("limit=%d&through=%d", limit, r.At)
	if r.After != 0 {
		query += fmt.Sprint("&after=", r.After)
	}
	return c.pages(r, query)
}

func (c client) pages(r Read, query string) Op {
	op, began := Op{Read: &r, View: new(View)}, c.load.History.Now()
	for cursor := ""; ; {
		var page View
		op.Attempt = c.get(fmt.Sprintf("/v1/accounts/%d/entries?%s%s", r.Account, query, cursor), &page)
		op.Call, op.View.Entries = began, append(op.View.Entries, page.Entries...)
		if cursor = "&cursor=" + page.Next; op.Result != history.Answered || page.Next == "" {
			return c.Log.Add(op)
		}
	}
}
