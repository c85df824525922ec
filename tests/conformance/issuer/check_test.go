package issuer

import (
	"testing"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// A story is a sound history, whose operations have names. Each begins once the one before has ended.
type story struct {
	ops   []*Op
	named map[string]*Op
}

const tick = 1_000_000 // between timestamps, which is a hold's millisecond

func (s *story) add(name string, op Op) int64 {
	began := time.Duration(2 * len(s.ops))
	op.Attempt = history.Attempt{Call: began, Return: began + 1, Result: history.Answered}
	s.ops, s.named[name] = append(s.ops, &op), &op
	return Day("2027-01-01").start(time.UTC) + int64(len(s.ops))*tick
}

func (s *story) write(status string, w Write) *Receipt {
	receipt := &Receipt{Receipt: api.Receipt{Status: status}}
	receipt.Timestamp = s.add(w.ID, Op{Write: &w, Receipt: receipt})
	return receipt
}

func (s *story) read(name string, r Read, view View) {
	if t := s.add(name, Op{Read: &r, View: &view}); r.Limit == 0 {
		view.Timestamp = t
	}
}

func newStory() *story {
	s, alice, shop := &story{named: map[string]*Op{}}, member(0, 0), member(1, 0)
	tagged := func(id string, day Day) Item {
		w := Write{Verb: Pay, ID: id, Legs: between(bank, alice, 50), Day: day, Tags: []string{"t"}}
		return Item{Timestamp: s.write("committed", w).Timestamp, Kind: "transfer", ID: id, Legs: w.Legs, EffectiveAt: day.start(time.UTC), Tags: w.Tags}
	}
	first, second := tagged("first", "2020-01-01"), tagged("second", "2020-01-03")
	s.named["second"].Write.Follows = "first"
	s.read("feed", Read{Subject: OfFeed, Limit: 9}, View{Items: []Item{first, second}})
	s.read("statement", Read{Subject: OfStatement, Account: alice, Through: "2020-01-02", Limit: 9}, View{Items: []Item{{Timestamp: first.Timestamp, ID: "first", Amount: 50}}})
	s.named["feed"].Restored, s.named["statement"].Restored = second.Timestamp, second.Timestamp
	s.read("tag", Read{Subject: OfTag, Text: "t", Limit: 9}, View{Items: []Item{second, first}})
	s.read("dated", Read{Subject: OfAccount, Account: alice, Through: "2020-01-02"}, View{Balance: 50, Available: 50, State: "open"})
	s.read("prefix", Read{Subject: OfPrefix, Text: prefixOf(alice)}, View{Totals: map[string]string{"USD": "100"}})
	s.write("committed", Write{Verb: ClosePeriod, ID: "period", Day: "2020-01-02"})
	s.write("declined", Write{Verb: Pay, ID: "late", Legs: between(bank, shop, 1), Day: "2020-01-02"}).Reason = "period_closed"

	dispute := s.write("held", Write{Verb: Hold, ID: "dispute", Legs: between(alice, bank, 30), Value: 2, Reverses: &api.Identity{ID: "first"}})
	dispute.ExpiresAt = dispute.Timestamp + 2*tick
	s.write("declined", Write{Verb: Pay, ID: "refund", Legs: between(alice, bank, 21), Reverses: &api.Identity{ID: "first"}}).Reason = "exceeds_original"
	placed := s.write("held", Write{Verb: Hold, ID: "hold", Legs: between(alice, shop, 40), Value: 50})
	placed.ExpiresAt = placed.Timestamp + 50*tick
	s.write("adjusted", Write{Verb: Adjust, ID: "raise", Hold: "hold", Legs: between(alice, shop, 70)}).ExpiresAt = placed.ExpiresAt
	s.read("raised", Read{Subject: OfHold, Text: "hold"}, View{Status: "held", Legs: between(alice, shop, 70), ExpiresAt: placed.ExpiresAt})
	s.read("account", Read{Subject: OfAccount, Account: alice}, View{Balance: 100, Available: 30, State: "open"})
	s.write("captured", Write{Verb: Capture, ID: "tip", Hold: "hold", Legs: between(alice, shop, 80), Over: true})
	s.write("committed", Write{Verb: Pay, ID: "sweep", Legs: between(alice, shop, 99), UpTo: true}).Amount = 20
	forced := s.write("committed", Write{Verb: Pay, ID: "forced", Legs: between(alice, shop, 5), Force: true})
	s.write("committed", Write{Verb: Close, ID: "close", Account: shop, SweepTo: bank}).Amount = 105
	s.write("committed", Write{Verb: Freeze, ID: "freeze", Account: alice})
	s.write("declined", Write{Verb: Capture, ID: "again", Hold: "hold", Legs: between(alice, shop, 1)}).Reason = "hold_captured"
	s.read("actions", Read{Subject: OfActions, Limit: 9}, View{Items: []Item{{Timestamp: forced.Timestamp}}})
	return s
}

func (s *story) judge() check.Violations {
	var ops []Op
	for _, op := range s.ops {
		ops = append(ops, *op)
	}
	found, moments := Check(ops, time.UTC)
	return append(found, check.Order(moments, nil)...)
}

// An anomaly breaks a promise by changing the operation that has this name.
type anomaly struct {
	broken check.Promise
	in     string
	plant  func(*Op)
}

func TestPlantedAnomalies(t *testing.T) {
	if found := newStory().judge(); len(found) > 0 {
		t.Fatalf("a sound history has %v", found)
	}
	setAmount := func(op *Op, amount int64) { op.Write.Legs[0].Amount, op.Write.Legs[1].Amount = -amount, amount }
	for name, anomaly := range map[string]anomaly{
		"a raise that overdraws":            {check.Holds, "raise", func(op *Op) { setAmount(op, 101) }},
		"a raise that moves the expiry":     {check.Holds, "raise", func(op *Op) { op.Receipt.ExpiresAt++ }},
		"a hold shown as it was placed":     {check.Holds, "raised", func(op *Op) { op.View.Legs[1].Amount = 40 }},
		"a raise that holds nothing more":   {check.Snapshots, "account", func(op *Op) { op.View.Available = 60 }},
		"a freeze that hides an ending":     {check.Holds, "again", func(op *Op) { op.Receipt.Reason, op.Receipt.Blamed = "account_frozen", member(0, 0) }},
		"a named capture that is invalid":   {check.Interface, "again", func(op *Op) { op.Result, op.Receipt = history.Invalid, nil }},
		"a tip that overdraws":              {check.Holds, "tip", func(op *Op) { setAmount(op, 101) }},
		"a tip that was not asked for":      {check.Holds, "tip", func(op *Op) { op.Write.Over = false }},
		"a refund in a dispute's place":     {check.Reversals, "refund", func(op *Op) { op.Receipt.Status, op.Receipt.Reason = "committed", "" }},
		"an overdraft with no force":        {check.Decisions, "forced", func(op *Op) { op.Write.Force = false }},
		"a forced posting with no entry":    {check.ActionLog, "actions", func(op *Op) { op.View.Items = nil }},
		"a sweep that leaves a cent":        {check.Sweeps, "sweep", func(op *Op) { op.Receipt.Amount-- }},
		"a closing that leaves a cent":      {check.Sweeps, "close", func(op *Op) { op.Receipt.Amount-- }},
		"a commit in a closed period":       {check.Periods, "late", func(op *Op) { op.Receipt.Status, op.Receipt.Reason = "committed", "" }},
		"an open day that is called closed": {check.Periods, "late", func(op *Op) { op.Write.Day = "2020-01-03" }},
		"a day that is closed too soon":     {check.Periods, "period", func(op *Op) { op.Write.Day = dayOf(op.Receipt.Timestamp, time.UTC) }},
		"a later day in a dated balance":    {check.Periods, "dated", func(op *Op) { op.View.Balance = 100 }},
		"a dated statement with a gap":      {check.Statements, "statement", func(op *Op) { op.View.Items = nil }},
		"a wrong total of a prefix":         {check.Audits, "prefix", func(op *Op) { op.View.Totals["USD"] = "50" }},
		"a tag that has lost a transfer":    {check.Tags, "tag", func(op *Op) { op.View.Items = op.View.Items[:1] }},
		"a tag's list that is stale":        {check.RealTime, "tag", func(op *Op) { op.View.Items = op.View.Items[1:] }},
		"a change without its tags":         {check.Feed, "feed", func(op *Op) { op.View.Items[1].Tags = nil }},
		"a batch out of its order":          {check.Batches, "first", func(op *Op) { op.Write.Follows = "second" }},
		"a retry with another outcome":      {check.Once, "second", func(op *Op) { op.Write.ID = "first" }},
	} {
		s := newStory()
		if anomaly.plant(s.named[anomaly.in]); !s.judge().Has(anomaly.broken) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestFalseDeclines(t *testing.T) {
	alice, shop := member(0, 0), member(1, 0)
	sound := func() *story {
		s := &story{named: map[string]*Op{}}
		retry := func(name string) {
			receipt := *s.named[name].Receipt
			s.add(name+" again", Op{Write: s.named[name].Write, Receipt: &receipt})
		}
		s.write("committed", Write{Verb: Pay, ID: "sale", Legs: between(bank, alice, 10)})
		s.write("committed", Write{Verb: Pay, ID: "gift", Legs: between(bank, alice, 1)})
		s.write("declined", Write{Verb: Pay, ID: "refund", Legs: between(alice, bank, 99), UpTo: true, Reverses: &api.Identity{ID: "sale"}}).Reason = "exceeds_original"
		placed := s.write("held", Write{Verb: Hold, ID: "hold", Legs: between(alice, shop, 5), Value: 2})
		placed.ExpiresAt = placed.Timestamp + 2*tick
		s.write("adjusted", Write{Verb: Adjust, ID: "longer", Hold: "hold", Value: 2}).ExpiresAt = placed.ExpiresAt + tick
		s.write("declined", Write{Verb: Capture, ID: "more", Hold: "hold", Legs: between(alice, shop, 6)}).Reason = "exceeds_hold"
		s.write("declined", Write{Verb: Void, ID: "void", Hold: "hold"}).Reason = "hold_expired"
		s.write("declined", Write{Verb: Capture, ID: "rest", Hold: "hold"}).Reason = "hold_expired"
		retry("void")
		retry("rest")
		return s
	}
	if found := sound().judge(); len(found) > 0 {
		t.Fatalf("a sound history has %v", found)
	}
	for name, anomaly := range map[string]anomaly{
		"an extended hold called expired":    {check.Holds, "more", func(op *Op) { op.Receipt.Reason = "hold_expired" }},
		"a void declined before the expiry":  {check.Holds, "void", func(op *Op) { op.Receipt.Timestamp-- }},
		"a reason that changes":              {check.Once, "void again", func(op *Op) { op.Receipt.Reason = "hold_captured" }},
		"a sweep declined where it fitted":   {check.Reversals, "refund", func(op *Op) { op.Receipt.Timestamp -= tick + 1 }},
		"too large a capture called invalid": {check.Interface, "more", func(op *Op) { op.Result, op.Receipt = history.Invalid, nil }},
		"a conflict, and then a decline":     {check.Interface, "rest", func(op *Op) { op.Result, op.Receipt = history.Conflict, nil }},
	} {
		s := sound()
		if anomaly.plant(s.named[anomaly.in]); !s.judge().Has(anomaly.broken) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestPlantedBreachesOfLimits(t *testing.T) {
	alice, shop, least, most, daily := member(0, 0), member(1, 0), int64(10), int64(100), int64(60)
	sound := func() *story {
		s := &story{named: map[string]*Op{}}
		s.write("committed", Write{Verb: Restrict, ID: "limits", Account: alice, Limits: &Limits{&least, &most, false, &daily}})
		s.write("committed", Write{Verb: Pay, ID: "fund", Legs: between(bank, alice, 100)})
		held := s.write("held", Write{Verb: Hold, ID: "hold", Legs: between(alice, shop, 30), Value: 50})
		held.ExpiresAt = held.Timestamp + 50*tick
		s.write("committed", Write{Verb: Pay, ID: "pay", Legs: between(alice, shop, 20)})
		declined := s.write("declined", Write{Verb: Pay, ID: "more", Legs: between(alice, shop, 11)})
		declined.Reason, declined.Blamed = "limit_exceeded", alice
		s.write("committed", Write{Verb: Pay, ID: "sweep", Legs: between(alice, shop, 99), UpTo: true}).Amount = 10
		s.write("captured", Write{Verb: Capture, ID: "bill", Hold: "hold", Legs: between(alice, shop, 30)})
		return s
	}
	if found := sound().judge(); len(found) > 0 {
		t.Fatalf("a sound history has %v", found)
	}
	for name, anomaly := range map[string]anomaly{
		"a balance above the greatest":   {check.Decisions, "fund", func(op *Op) { op.Write.Legs = between(bank, alice, 101) }},
		"a debit that ignores a hold":    {check.Decisions, "pay", func(op *Op) { op.Write.Legs = between(alice, shop, 31) }},
		"a decline that fitted":          {check.Decisions, "more", func(op *Op) { op.Write.Legs = between(alice, shop, 10) }},
		"a sweep past the daily limit":   {check.Sweeps, "sweep", func(op *Op) { op.Receipt.Amount = 40 }},
		"a capture of a blocked account": {check.Holds, "limits", func(op *Op) { op.Write.Limits.BlockDebits = true }},
	} {
		s := sound()
		if anomaly.plant(s.named[anomaly.in]); !s.judge().Has(anomaly.broken) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
