package wallet

import (
	"testing"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

const ms = int64(time.Millisecond)

var accounts = []api.Account{{ID: 1, AllowNegative: true}, {ID: 2}, {ID: 3}}

func legs(from, to uint64, amount int64) []api.Leg {
	return []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}
}

// A story is a history whose operations have names. Each takes place at its timestamp, in milliseconds.
type story map[string]*Op

func (s story) put(name string, at int64, op Op) *Op {
	op.Attempt = history.Attempt{Call: time.Duration(at*ms - 1), Return: time.Duration(at*ms + 1), Result: history.Answered}
	s[name] = &op
	return &op
}

func (s story) write(name string, at int64, w Write, outcome string) {
	receipt := &Receipt{Receipt: api.Receipt{Status: outcome, Timestamp: at * ms}}
	switch outcome {
	case "held":
		receipt.ExpiresAt = (at + w.Value) * ms
	case "committed", "captured", "voided":
	default:
		receipt.Status, receipt.Reason, receipt.Blamed = "declined", outcome, w.Account
	}
	s.put(name, at, Op{Write: &w, Receipt: receipt})
}

func (s story) pay(id string, at int64, from, to uint64, amount int64, outcome string) {
	s.write(id, at, Write{Verb: Pay, Account: from, ID: id, Legs: legs(from, to, amount)}, outcome)
}

func (s story) change(verb Verb, at int64, account uint64, value int64, outcome string) {
	s.write(string(verb), at, Write{Verb: verb, Account: account, ID: string(verb), Value: value}, outcome)
}

func (s story) read(name string, at int64, r Read, v View) {
	if r.Subject != OfHold && r.Subject != OfPeriod && r.Subject != OfQuery && v.Timestamp == 0 {
		v.Timestamp = at * ms
	}
	s.put(name, at, Op{Read: &r, View: &v})
}

func sound() story {
	s := story{}
	s.pay("fund", 10, 1, 2, 100, "committed")
	s.write("room", 20, Write{Verb: Hold, Account: 2, ID: "room", Legs: legs(2, 3, 60), Value: 100}, "held")
	s.write("car", 21, Write{Verb: Hold, Account: 2, ID: "car", Legs: legs(2, 3, 30), Value: 30}, "held")
	s.pay("spa", 25, 2, 3, 20, "insufficient_funds")
	s.read("while held", 26, Read{Subject: OfAccount, Account: 2}, View{Balance: 100, Available: 10, State: "open"})
	s.write("capture", 30, Write{Verb: Capture, Account: 2, ID: "room", Legs: legs(2, 3, 50)}, "captured")
	s.write("void", 35, Write{Verb: Void, Account: 2, ID: "room"}, "hold_captured")
	s.write("late", 51, Write{Verb: Capture, Account: 2, ID: "car", Legs: legs(2, 3, 30)}, "hold_expired")
	s.read("after expiry", 55, Read{Subject: OfAccount, Account: 2}, View{Balance: 50, Available: 50, State: "open"})
	car := View{Receipt: *s["car"].Receipt, AsOf: 56 * ms, EndedAt: 51 * ms, Legs: legs(2, 3, 30)}
	car.Status = "expired"
	s.read("look-up", 56, Read{Subject: OfHold, Account: 2, ID: "car"}, car)
	s.change(Freeze, 60, 3, 0, "committed")
	s.pay("cold", 65, 2, 3, 1, "account_frozen")
	s["cold"].Receipt.Blamed = 3
	s.change(Unfreeze, 70, 3, 0, "committed")
	s.change(Close, 75, 3, 0, "account_not_empty")
	s.change(Limit, 80, 2, 10, "committed")
	s.pay("credit", 85, 2, 1, 60, "committed")
	s.change(Label, 90, 2, 7, "committed")
	s.read("label", 95, Read{Subject: OfMetadata, Account: 2}, View{Metadata: 7})
	s.read("period", 96, Read{Subject: OfPeriod, Account: 2, After: 10 * ms, At: 30 * ms},
		View{Entries: []api.Entry{{Identity: api.Identity{Payer: 2, ID: "room"}, Amount: -50, Balance: 50, Timestamp: 30 * ms}}})
	s.read("query", 97, Read{Subject: OfQuery, Accounts: []uint64{1, 2}},
		View{Tables: map[string][]string{"accounts": {"1 -40 -40 0 open 0", "2 -10 -10 10 open 0"}}})
	block := View{Tables: map[string][]string{
		"accounts":  {"2 50 20 0 open", "3 50 50 0 open"},
		"entries":   {"1 fund 100 100 10000000", "2 room -50 50 30000000"},
		"transfers": {"spa declined insufficient_funds 20 25000000", "room committed  50 30000000"},
		"holds":     {"room captured  60 50 20000000", "car held  30 0 21000000"},
	}}
	block.Timestamp = 40 * ms
	s.read("block", 98, Read{Subject: OfBlock, Account: 2, Accounts: []uint64{2, 3}, At: 40 * ms}, block)
	return s
}

func (s story) judge(outages ...history.Op) check.Violations {
	var ops []Op
	for _, op := range s {
		ops = append(ops, *op)
	}
	found, moments := Check(accounts, ops)
	return append(found, check.Order(moments, outages)...)
}

func TestASoundHistoryPasses(t *testing.T) {
	if found := sound().judge(); len(found) > 0 {
		t.Fatal(found)
	}
}

var anomalies = []struct {
	name   string
	breaks check.Promise
	plant  func(story)
}{
	{"a second ending", check.Holds, func(s story) { s.write("void", 35, *s["void"].Write, "voided") }},
	{"a capture at the expiry", check.Holds, func(s story) { s.write("late", 51, *s["late"].Write, "captured") }},
	{"an early expiry", check.Holds, func(s story) { s.write("late", 50, *s["late"].Write, "hold_expired") }},
	{"a wrong expiry", check.Holds, func(s story) { s["room"].Receipt.ExpiresAt++ }},
	{"a forgotten hold", check.Holds, func(s story) { s.write("void", 35, *s["void"].Write, "unknown_hold") }},
	{"a hold that outlives its expiry", check.Holds, func(s story) { s["look-up"].View.Status = "held" }},
	{"a hold that is not found", check.RealTime, func(s story) { s["look-up"].Result = history.Missing }},
	{"a refused hold that is found", check.NoEffect, func(s story) { s["car"].Result = history.Refused }},
	{"the wrong account named", check.Decisions, func(s story) { s["cold"].Receipt.Blamed = 2 }},
	{"held money spent", check.Decisions, func(s story) { s.pay("spa", 25, 2, 3, 20, "committed") }},
	{"lapsed money kept back", check.Decisions, func(s story) { s.pay("extra", 52, 2, 3, 50, "insufficient_funds") }},
	{"a hold left out of available", check.Snapshots, func(s story) { s["while held"].View.Available = 40 }},
	{"an expiry shown early", check.RealTime, func(s story) { s.put("after expiry", 32, *s["after expiry"]) }},
	{"a stale account", check.RealTime, func(s story) { s.put("while held", 40, *s["while held"]) }},
	{"a transfer while frozen", check.Decisions, func(s story) { s.pay("cold", 65, 2, 3, 1, "committed") }},
	{"a freeze that lingers", check.Decisions, func(s story) { s.pay("cold", 71, 2, 3, 1, "account_frozen") }},
	{"a closing with money inside", check.Accounts, func(s story) { s.change(Close, 75, 3, 0, "committed") }},
	{"a limit overrun", check.Decisions, func(s story) { s.pay("extra", 99, 2, 1, 1, "committed") }},
	{"a late copy that freezes again", check.Once, func(s story) { s.write("again", 99, *s["freeze"].Write, "committed") }},
	{"lost metadata", check.Snapshots, func(s story) { s["label"].View.Metadata = 0 }},
	{"a period that takes in its start", check.Statements, func(s story) { s["period"].Read.After = 30 * ms }},
	{"a period that leaves out its end", check.Statements, func(s story) { s["period"].View.Entries = nil }},
	{"a torn query", check.Snapshots, func(s story) { s["query"].View.Tables["accounts"][0] = "1 -100 -100 0 open 0" }},
	{"a query whose scans differ", check.Snapshots, func(s story) { s["query"].View.Tables["accounts"][0] = "1 -40 -40 0 open 60" }},
	{"a stale query", check.RealTime, func(s story) {
		s["query"].View.Tables["accounts"] = []string{"1 -100 -100 0 open 0", "2 50 50 10 open 0"}
	}},
	{"a block that moves on", check.Snapshots, func(s story) { s["block"].View.Tables["holds"][1] = "car expired  30 0 21000000" }},
	{"a block that ignores as_of", check.Snapshots, func(s story) { s["block"].View.Timestamp++ }},
	{"a stale block", check.RealTime, func(s story) { s["block"].Read.At = 0 }},
	{"books that do not balance", check.Snapshots, func(s story) { s["block"].View.Tables["unbalanced"] = []string{"USD 1"} }},
}

func TestPlantedAnomaliesAreFound(t *testing.T) {
	for _, anomaly := range anomalies {
		s := sound()
		if anomaly.plant(s); !s.judge().Has(anomaly.breaks) {
			t.Errorf("%s: wanted a violation of %s, and found %v", anomaly.name, anomaly.breaks, s.judge())
		}
	}
}

func TestAHoldWithoutAMajorityIsFound(t *testing.T) {
	if !sound().judge(history.Op{Kind: history.Outage, Call: 15 * time.Millisecond, Return: 22 * time.Millisecond}).Has(check.NoGuessing) {
		t.Fatal("it passed")
	}
}
