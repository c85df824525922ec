package payments

import (
	"testing"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

var accounts = []api.Account{{ID: 1, AllowNegative: true}, {ID: 2}, {ID: 3}}

// A story is a history whose operations have names. Each takes place at its timestamp.
type story map[string]*Op

func (s story) put(name string, at int64, op Op) *Op {
	op.Attempt = history.Attempt{Call: time.Duration(at - 1), Return: time.Duration(at + 1), Result: history.Answered}
	s[name] = &op
	return &op
}

func outcome(at int64, status string) Outcome {
	o := Outcome{Result: history.Answered, Receipt: Receipt{Receipt: api.Receipt{Status: status, Timestamp: at}}}
	switch status {
	case "held":
		o.ExpiresAt = at + 1e6
	case "committed", "captured", "voided":
	default:
		o.Status, o.Reason, o.Blamed = "declined", status, 2
	}
	return o
}

func (s story) write(at int64, w Write, status string) *Op {
	return s.put(w.ID, at, Op{Request: single(w), Outcomes: []Outcome{outcome(at, status)}})
}

func pay(id string, from, to uint64, amount int64) Write {
	return Write{Verb: Pay, Identity: api.Identity{Payer: from, ID: id}, Legs: legs(from, to, amount)}
}

func parcel(id string, amount int64, partial bool) Write {
	w := pay(id, 2, 3, amount)
	w.Verb, w.Hold, w.Partial = Capture, "hold", partial
	return w
}

func entry(w Write, amount, balance, at int64) Entry {
	return Entry{api.Entry{Identity: w.Identity, Amount: amount, Balance: balance, Timestamp: at}, w.Details}
}

func soundStory() story {
	s := story{}
	order, rival := pay("order", 1, 2, 100), pay("rival", 1, 3, 1)
	order.Details, rival.Reference = Details{Metadata: "7", Reference: "r"}, "r"
	s.write(10, order, "committed")
	s.write(20, rival, "reference_taken")
	s.write(25, pay("more", 1, 2, 500), "committed")
	refund, excess := pay("refund", 2, 1, 60), pay("excess", 2, 1, 41)
	refund.Reverses, excess.Reverses = &order.Identity, &order.Identity
	s.write(30, refund, "committed")
	s.write(40, excess, "exceeds_original")
	hold := pay("hold", 2, 3, 30)
	hold.Verb, hold.LifeMs = Hold, 1
	s.write(50, hold, "held")
	s.write(60, parcel("first", 20, true), "captured")
	s.write(70, parcel("second", 11, true), "exceeds_hold")
	s.write(80, parcel("last", 5, false), "captured")
	s.write(90, parcel("late", 1, true), "hold_captured")
	s.put("atomic", 100, Op{Request: &Request{Mode: Atomic, Writes: []Write{pay("a", 1, 3, 900), pay("b", 3, 1, 900)}},
		Outcomes: []Outcome{outcome(100, "committed"), outcome(100, "committed")}})
	s.put("ordered", 110, Op{Request: &Request{Mode: Ordered, Writes: []Write{pay("c", 1, 3, 1), pay("d", 1, 3, 1)}},
		Outcomes: []Outcome{outcome(110, "committed"), outcome(111, "committed")}})
	s.put("find", 120, Op{Read: &Read{Subject: OfReference, ID: "r"},
		View: &View{Record: Record{Receipt: outcome(10, "committed").Receipt, Identity: order.Identity, Details: order.Details, Legs: order.Legs}}})
	s.put("statement", 130, Op{Read: &Read{Subject: OfStatement, Account: 2, At: 25, Oldest: true, Details: true},
		View: &View{Entries: []Entry{entry(order, 100, 100, 10), entry(pay("more", 1, 2, 500), 500, 600, 25)}}})
	held := Record{Receipt: outcome(50, "held").Receipt, Identity: hold.Identity, Legs: hold.Legs, AsOf: 65,
		Captured: legs(2, 3, 20), Captures: []Parcel{{"first", 60, legs(2, 3, 20)}}}
	s.put("parcels", 140, Op{Read: &Read{Subject: OfHold, Account: 2, ID: "hold", At: 65}, View: &View{Record: held}})
	s.put("account", 150, Op{Read: &Read{Subject: OfAccount, Account: 2, At: 65},
		View: &View{Record: Record{Receipt: outcome(65, "committed").Receipt}, Balance: 520, Available: 510}})
	probe := pay("probe", 1, 2, 1)
	probe.Reference = "r"
	s.write(160, probe, "reference_taken").Request.Doom = "reference_taken"
	short := pay("short", 1, 2, 2) // Its payer can pay anything, but its second debit cannot.
	short.Legs, short.Reverses = []api.Leg{{Account: 1, Amount: -1}, {Account: 2, Amount: -600}, {Account: 3, Amount: 601}}, &order.Identity
	s.write(170, short, "insufficient_funds").Request.Doom = "exceeds_original"
	s.put("dear", 180, Op{Request: &Request{Mode: Atomic, Writes: []Write{pay("e", 2, 3, 9000), pay("f", 2, 3, 1)}},
		Outcomes: []Outcome{outcome(180, "insufficient_funds"), outcome(180, "batch_declined")}})
	bill, share, rest := pay("bill", 1, 3, 1), pay("share", 1, 3, 10), pay("rest", 1, 3, 1)
	bill.Verb, bill.LifeMs, bill.Legs = Hold, 1, []api.Leg{{Account: 1, Amount: -10}, {Account: 2, Amount: -90}, {Account: 3, Amount: 100}}
	share.Verb, share.Hold, share.Partial = Capture, "bill", true
	rest.Verb, rest.Hold, rest.Legs = Capture, "bill", nil
	s.write(190, bill, "held")
	s.write(193, share, "captured")
	s.write(196, rest, "captured")
	return s
}

func (s story) check() check.Violations {
	var ops []Op
	for _, op := range s {
		ops = append(ops, *op)
	}
	found, moments := Check(accounts, ops)
	return append(found, check.Order(moments, nil)...)
}

func (s story) ends(name string, place int, status string) {
	s[name].Outcomes[place] = outcome(s[name].Outcomes[place].Timestamp, status)
}

func TestASoundHistoryPasses(t *testing.T) {
	if found := soundStory().check(); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestEachAnomalyIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		promise check.Promise
		plant   func(story)
	}{
		"a reference taken twice":         {check.References, func(s story) { s.ends("rival", 0, "committed") }},
		"a free reference called used":    {check.References, func(s story) { s["rival"].Request.Writes[0].Reference = "free" }},
		"the loser found":                 {check.References, func(s story) { s["find"].View.ID = "rival" }},
		"a reference not found":           {check.Durable, func(s story) { s["find"].Result = history.Missing }},
		"a reference forgotten":           {check.References, func(s story) { s.ends("probe", 0, "committed") }},
		"too much reversed":               {check.Reversals, func(s story) { s.ends("excess", 0, "committed") }},
		"a reversal that fitted":          {check.Reversals, func(s story) { s["excess"].Request.Writes[0].Legs = legs(2, 1, 40) }},
		"a decline reversed":              {check.Reversals, func(s story) { s["refund"].Request.Writes[0].Reverses = &api.Identity{Payer: 1, ID: "rival"} }},
		"an original not known":           {check.Reversals, func(s story) { s["excess"].Outcomes[0].Result = history.Invalid }},
		"too much captured":               {check.Holds, func(s story) { s.ends("second", 0, "captured") }},
		"a capture after the last":        {check.Holds, func(s story) { s.ends("late", 0, "captured") }},
		"a capture not listed":            {check.Holds, func(s story) { s["parcels"].View.Captures = nil }},
		"the rest given back early":       {check.Snapshots, func(s story) { s["account"].View.Available = 520 }},
		"half an atomic batch":            {check.Batches, func(s story) { s.ends("atomic", 1, "batch_declined") }},
		"a member with no outcome":        {check.Batches, func(s story) { s["atomic"].Outcomes[1].Result = history.Refused }},
		"two timestamps":                  {check.Batches, func(s story) { s["atomic"].Outcomes[1].Timestamp++ }},
		"a batch declined for nothing":    {check.Batches, func(s story) { s.ends("atomic", 0, "batch_declined"); s.ends("atomic", 1, "batch_declined") }},
		"overdrawn on the way":            {check.Decisions, func(s story) { w := s["atomic"].Request.Writes; w[0], w[1] = w[1], w[0] }},
		"a debit that had the money":      {check.Reversals, func(s story) { s["short"].Request.Writes[0].Legs[1].Amount = -500 }},
		"a payer that needs no money":     {check.Reversals, func(s story) { s["short"].Outcomes[0].Blamed = 1 }},
		"the wrong culprit":               {check.Batches, func(s story) { s.ends("dear", 0, "batch_declined"); s.ends("dear", 1, "insufficient_funds") }},
		"no culprit":                      {check.Batches, func(s story) { s.ends("dear", 0, "batch_declined") }},
		"declined at two timestamps":      {check.Batches, func(s story) { s["dear"].Outcomes[1].Timestamp++ }},
		"a taken reference hidden":        {check.References, func(s story) { s["dear"].Request.Writes[0].Reference = "r" }},
		"the rest of a hold refused":      {check.Holds, func(s story) { s.ends("rest", 0, "exceeds_hold") }},
		"out of order":                    {check.Batches, func(s story) { s["ordered"].Outcomes[0].Timestamp = 112 }},
		"going on past a refusal":         {check.Batches, func(s story) { s["ordered"].Outcomes[0].Result = history.Refused }},
		"details left out":                {check.Statements, func(s story) { s["statement"].View.Entries[0].Metadata = "" }},
		"the wrong order of entries":      {check.Statements, func(s story) { s["statement"].Read.Oldest = false }},
		"a short statement":               {check.Statements, func(s story) { s["statement"].View.Entries = s["statement"].View.Entries[:1] }},
		"a stale statement":               {check.RealTime, func(s story) { s["statement"].Read.At = 0 }},
		"a later commit restored":         {check.NoEffect, func(s story) { s["find"].Restored = 9 }},
		"a new id that needs the archive": {check.Archive, func(s story) { s["more"].Detail = "the archive cannot be reached" }},
		"a lack of money that hides a reference": {check.References, func(s story) {
			poor := pay("poor", 2, 3, 9000)
			poor.Reference = "r"
			s.write(200, poor, "insufficient_funds")
		}},
		"a later refund blamed": {check.Batches, func(s story) {
			refunds := []Write{pay("g", 2, 1, 501), pay("h", 2, 1, 41)}
			refunds[0].Reverses, refunds[1].Reverses = &api.Identity{Payer: 1, ID: "more"}, &api.Identity{Payer: 1, ID: "order"}
			s.put("refunds", 200, Op{Request: &Request{Mode: Atomic, Writes: refunds},
				Outcomes: []Outcome{outcome(200, "batch_declined"), outcome(200, "exceeds_original")}})
		}},
		"a second outcome": {check.Once, func(s story) {
			s.put("again", 200, Op{Request: s["more"].Request, Outcomes: []Outcome{outcome(200, "committed")}})
		}},
	} {
		s := soundStory()
		if c.plant(s); !s.check().Has(c.promise) {
			t.Errorf("%s should break %s, but there was only %v", name, c.promise, s.check())
		}
	}
}
