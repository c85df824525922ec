package actions

import (
	"testing"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

type story struct {
	final, page, denial Op
	deeds               Deeds
}

// judged checks a sound history, once an edit has been made to it.
func judged(edit func(*story)) check.Violations {
	answered := history.Attempt{Result: history.Answered}
	opening := Action{10, "treasurer", "here", "open_account", 1, "with allow_negative", "requested"}
	freeze := Action{20, "app", "here", "freeze", 1, "id f", "done"}
	split := Action{30, "admin", "here", "split", 0, "at account 7", "requested"}
	s := story{
		final:  Op{Attempt: answered, Final: true, Page: Page{Actions: []Action{opening, freeze, split}, Through: 40}},
		page:   Op{Attempt: answered, Page: Page{Through: 9}},
		denial: Op{Attempt: history.Attempt{Result: history.Denied}, Deed: "open by HTTP", Role: "app"},
		deeds: Deeds{
			Commits:  []history.Commit{{Change: history.Change{Kind: "account_frozen", Account: 1, ID: "f", Timestamp: 20}}},
			Openings: map[uint64]check.Opening{1: {Account: api.Account{ID: 1, AllowNegative: true}, Present: 11}},
			Splits:   []uint64{7},
			Secure:   true,
		},
	}
	edit(&s)
	return Check([]Op{s.final, s.page, s.denial}, s.deeds)
}

func TestASoundHistoryPasses(t *testing.T) {
	if found := judged(func(*story) {}); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestEachAnomalyIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		promise check.Promise
		plant   func(*story)
	}{
		"a change with no entry":      {check.ActionLog, func(s *story) { s.final.Page.Actions[1].Status = "requested" }},
		"an entry with no change":     {check.ActionLog, func(s *story) { s.deeds.Commits = nil }},
		"the wrong caller":            {check.ActionLog, func(s *story) { s.final.Page.Actions[1].Caller = "admin" }},
		"a split with no entry":       {check.ActionLog, func(s *story) { s.deeds.Splits = []uint64{8} }},
		"an opening logged too late":  {check.ActionLog, func(s *story) { s.final.Page.Actions[0].Timestamp = 12 }},
		"a refused opening logged":    {check.ActionLog, func(s *story) { s.deeds.Openings = nil }},
		"a through that lies":         {check.ActionLog, func(s *story) { s.page.Page.Through = 10 }},
		"entries lost in a restore":   {check.ActionLog, func(s *story) { s.page.Restored = 20 }},
		"an app that grants credit":   {check.Roles, func(s *story) { s.denial.Result = history.Answered }},
		"a treasurer that is refused": {check.Roles, func(s *story) { s.denial.Role, s.denial.Allowed = "treasurer", true }},
	} {
		if !judged(c.plant).Has(c.promise) {
			t.Errorf("%s should break %s", name, c.promise)
		}
	}
}
