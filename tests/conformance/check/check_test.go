package check

import (
	"testing"
	"time"

	"tallydb/conformance/api"
	. "tallydb/conformance/history"
)

var group = Group{1, 2, 3, 4}

// A story is a history whose operations have names.
type story map[string]*Op

func transfer(id string, from, to uint64, amount, timestamp int64, reason string) *Op {
	receipt := &api.Receipt{Status: "committed", Reason: reason, Timestamp: timestamp}
	if reason != "" {
		receipt.Status, receipt.Blamed = "declined", from
	}
	legs := []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}
	return &Op{Kind: Transfer, Result: Answered, Identity: &api.Identity{Payer: from, ID: id}, Legs: legs, Receipt: receipt}
}

// pooled debits accounts 1 and 2.
func pooled(id string, timestamp int64) *Op {
	op := transfer(id, 1, 4, 2, timestamp, "")
	op.Legs = []api.Leg{{Account: 1, Amount: -1}, {Account: 2, Amount: -1}, {Account: 4, Amount: 2}}
	return op
}

func read(timestamp int64, balances ...int64) *Op {
	op := &Op{Kind: Balances, Result: Answered, Accounts: group[:len(balances)], Snapshot: &api.Snapshot{Timestamp: timestamp}}
	for i := range balances {
		op.Snapshot.Balances = append(op.Snapshot.Balances, api.Balance{Account: group[i], Balance: &balances[i]})
	}
	return op
}

func as(kind Kind, result Result, op *Op) *Op {
	op.Kind, op.Result = kind, result
	return op
}

// put places an operation in real time.
func (s story) put(name string, call time.Duration, op *Op) {
	op.Call, op.Return = call, call+5
	s[name] = op
}

func (s story) replace(name string, op *Op) { s.put(name, s[name].Call, op) }

func (s story) ops() (ops []Op) {
	for i, id := range group {
		account := &api.Account{ID: id, AllowNegative: i == 0}
		ops = append(ops, Op{Kind: Open, Result: Answered, Account: account, Receipt: &api.Receipt{Timestamp: 1}})
	}
	for _, op := range s {
		ops = append(ops, *op)
	}
	return ops
}

func sound() story {
	s := story{}
	s.put("fund", 10, transfer("fund", 1, 2, 10, 100, ""))
	s.put("early read", 20, read(200, -10, 10, 0))
	s.put("doubt", 30, as(Transfer, Unknown, transfer("spend", 2, 3, 7, 0, "")))
	s.put("retry", 40, transfer("spend", 2, 3, 7, 300, ""))
	s.put("decline", 50, transfer("more", 2, 3, 7, 500, "insufficient_funds"))
	s.put("refusal", 60, as(Transfer, Refused, transfer("refused", 1, 4, 1, 0, "")))
	s.put("late read", 70, read(700, -10, 3, 7))
	s.put("statement", 80, &Op{Kind: Statement, Result: Answered, Account: &api.Account{ID: 2}, Limit: 5, Page: &api.Page{Closing: 3, Entries: []api.Entry{
		{Identity: api.Identity{Payer: 2, ID: "spend"}, Amount: -7, Balance: 3, Timestamp: 300},
		{Identity: api.Identity{Payer: 1, ID: "fund"}, Amount: 10, Balance: 10, Timestamp: 100},
	}}})
	s.put("audit", 90, &Op{Kind: Audit, Result: Answered, Audit: &api.Audit{Timestamp: 900, Accounts: 4, Totals: map[string]string{"USD": "0"}, Balanced: true}})
	s.put("lookup", 100, as(Lookup, Answered, transfer("spend", 2, 3, 7, 300, "")))
	s.put("absence", 110, as(Lookup, Missing, transfer("refused", 1, 4, 1, 0, "")))
	return s
}

func linearize(s story) Violations {
	found, _ := Linearize(s.ops(), []Group{group}, time.Minute)
	return found
}

func TestASoundHistoryPassesBothChecks(t *testing.T) {
	if found := append(Replay(sound().ops()), linearize(sound())...); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestAnIDBelongsToTheDebitedAccountsOnly(t *testing.T) {
	s := sound()
	s.put("pooled", 120, pooled("pooled", 1200))
	s.put("second name", 130, as(Lookup, Answered, pooled("pooled", 1200)))
	s["second name"].Identity.Payer = 2
	s.put("clash", 140, as(Transfer, Conflict, transfer("pooled", 2, 3, 1, 0, "")))
	s.put("namesake", 150, transfer("pooled", 4, 3, 1, 1500, ""))
	if found := append(Replay(s.ops()), linearize(s)...); len(found) > 0 {
		t.Fatal(found)
	}
}

var anomalies = []struct {
	name      string
	breaks    Promise
	porcupine bool // whether it shows without timestamps
	plant     func(story)
}{
	{"a stale read", RealTime, true, func(s story) { s.replace("late read", read(250, -10, 10, 0)) }},
	{"a lost commit", Snapshots, true, func(s story) { s.replace("late read", read(700, -10, 10, 0)) }},
	{"a torn read", Snapshots, true, func(s story) { s.replace("late read", read(700, -10, 3, 0)) }},
	{"a retry applied twice", Snapshots, true, func(s story) { s.replace("late read", read(700, -10, -4, 14)) }},
	{"a read of the future", RealTime, true, func(s story) { s.replace("early read", read(300, -10, 3, 7)) }},
	{"reads that go back", RealTime, true, func(s story) {
		s.put("retry", 65, s["retry"])
		s.put("first", 31, read(310, -10, 3, 7))
		s.put("second", 38, read(290, -10, 10, 0))
	}},
	{"a refusal that moved money", Snapshots, true, func(s story) { s.replace("late read", read(700, -11, 3, 7, 1)) }},
	{"an overdraft", Decisions, true, func(s story) { s.put("extra", 120, transfer("extra", 2, 3, 7, 1200, "")) }},
	{"a false decline", Decisions, true, func(s story) { s.replace("decline", transfer("more", 2, 3, 3, 500, "insufficient_funds")) }},
	{"the wrong account blamed", Decisions, true, func(s story) { s["decline"].Receipt.Blamed = 3 }},
	{"a false reason", Decisions, true, func(s story) { s["decline"].Receipt.Reason = "unknown_account" }},
	{"a stale statement", RealTime, true, func(s story) { *s["statement"].Page = api.Page{Entries: s["statement"].Page.Entries[1:], Closing: 10} }},
	{"a short statement", Statements, false, func(s story) { s["statement"].Page.Entries = s["statement"].Page.Entries[:1] }},
	{"a wrong closing balance", Statements, false, func(s story) { s["statement"].Page.Closing++ }},
	{"a wrong entry", Statements, false, func(s story) { s["statement"].Page.Entries[1].Amount++ }},
	{"a refusal that was recorded", NoEffect, false, func(s story) { s.replace("absence", as(Lookup, Answered, transfer("refused", 1, 4, 1, 1000, ""))) }},
	{"commits out of order", RealTime, false, func(s story) { s.put("extra", 120, transfer("extra", 4, 3, 1, 450, "insufficient_funds")) }},
	{"a second timestamp", Once, false, func(s story) { s["lookup"].Receipt.Timestamp++ }},
	{"a shared timestamp", Unique, false, func(s story) { s.put("extra", 40, transfer("extra", 1, 4, 1, 300, "")) }},
	{"a conflict with itself", Once, false, func(s story) { s["retry"].Result = Conflict }},
	{"an id used twice under a second debited account", Once, false, func(s story) {
		s.put("pooled", 120, pooled("spend", 1200))
	}},
	{"a record that a second debited account lacks", Durable, false, func(s story) {
		s.put("pooled", 120, pooled("pooled", 1200))
		s.put("extra", 130, as(Lookup, Missing, transfer("pooled", 2, 3, 1, 0, "")))
	}},
	{"a record under a credited account", Once, false, func(s story) { s["lookup"].Identity.Payer = 3 }},
	{"a conflict under no shared account", Once, false, func(s story) { s.put("extra", 120, as(Transfer, Conflict, transfer("spend", 1, 4, 1, 0, ""))) }},
	{"a forgotten record", Durable, false, func(s story) { s["lookup"].Result = Missing }},
	{"a vanished account", Snapshots, true, func(s story) { s["late read"].Snapshot.Balances[2].Balance = nil }},
	{"a read too stale", RealTime, false, func(s story) {
		s.replace("late read", read(250, -10, 10, 0))
		s["late read"].Staleness = 20
	}},
	{"an audit that is a cent out", Audits, false, func(s story) { s["audit"].Audit.Totals["USD"] = "1" }},
	{"an audit that skips an account", Audits, false, func(s story) { s["audit"].Audit.Accounts-- }},
	{"a commit without a majority", NoGuessing, false, func(s story) { s["outage"] = &Op{Kind: Outage, Call: 5, Return: 19} }},
	{"a strong read without a majority", NoGuessing, false, func(s story) {
		s["outage"] = &Op{Kind: Outage, Call: 200, Return: 2 * lastLease}
		s.put("extra", lastLease+300, read(2000, -10, 3, 7))
	}},
	{"a failure beside a restart", Seamless, false, func(s story) { s["restart"] = &Op{Kind: Restart, Node: 2, Call: 25, Return: 65} }},
	{"a failure after a restart", Seamless, false, func(s story) { s["restart"] = &Op{Kind: Restart, Call: 25, Return: 55} }},
	{"a request that hangs", Deadlines, false, func(s story) { s["doubt"].Result = Overdue }},
}

func TestPlantedAnomaliesAreFound(t *testing.T) {
	for _, anomaly := range anomalies {
		t.Run(anomaly.name, func(t *testing.T) {
			s := sound()
			anomaly.plant(s)
			found, named := Replay(s.ops()), false
			for _, violation := range found {
				named = named || violation.Promise == anomaly.breaks
			}
			if !named {
				t.Errorf("wanted a violation of %s, and the replay found %v", anomaly.breaks, found)
			}
			if anomaly.porcupine && len(linearize(s)) == 0 {
				t.Error("Porcupine found an order")
			}
		})
	}
}

func TestASearchThatGivesUpIsNotAPass(t *testing.T) {
	s := sound()
	for i := 0; i < 60; i++ { // Too many subsets to rule out.
		id := string(rune('A' + i))
		s.put(id, 200, transfer(id, 1, 4, 2, int64(2000+i), ""))
	}
	s.put("odd", 200, read(3000, -11, 3, 7, 1))
	if found, _ := Linearize(s.ops(), []Group{group}, 10*time.Millisecond); len(found) == 0 {
		t.Fatal("it passed")
	}
}

func TestTheOrderOfTimestampsSparesALongSearch(t *testing.T) {
	s := sound()
	for i := 0; i < 60; i++ {
		id := string(rune('A' + i))
		s.put(id, 200, transfer(id, 1, 4, 1<<(i*7%60), int64(2000+i), ""))
	}
	s.put("first", 200, read(2001, -10-129, 3, 7, 129))
	if found, _ := Linearize(s.ops(), []Group{group}, time.Nanosecond); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestAnotherOrderThanThatOfTimestampsIsFound(t *testing.T) {
	s := sound()
	s["fund"].Receipt.Timestamp = 400
	if found := linearize(s); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestAHistoryThatLacksAKindOfAnswerIsNotAPass(t *testing.T) {
	s := sound()
	s["conflict"] = as(Transfer, Conflict, transfer("fund", 1, 2, 11, 0, ""))
	s["past"], s["stale"], s["sequel"] = read(1), read(1), as(Statement, Answered, read(1))
	s["second name"] = as(Lookup, Answered, pooled("pooled", 1200))
	s["second name"].Identity.Payer = 2
	s["past"].At, s["audit"].At, s["stale"].Staleness, s["sequel"].Before = 1, 900, 1, 1
	if found := Unexercised(s.ops(), false); len(found) > 0 {
		t.Fatal(found)
	}
	if !Unexercised(s.ops(), true).Has(Exercised) {
		t.Error("nothing was refused as overloaded")
	}
	for _, name := range []string{"decline", "conflict", "past", "audit", "stale", "sequel", "second name"} {
		was := s[name].Result
		if s[name].Result = Refused; !Unexercised(s.ops(), false).Has(Exercised) {
			t.Errorf("it passed with the %s refused", name)
		}
		s[name].Result = was
	}
}
