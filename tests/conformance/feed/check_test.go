package feed

import (
	"testing"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

func transfer(id string, payer uint64, at int64) history.Change {
	return history.Change{Kind: "transfer", ID: id, Payer: payer, Timestamp: at}
}

// The transfers b and c are an atomic batch.
var (
	opened     = history.Change{Kind: "account_opened", Account: 1, Currency: "USD", Timestamp: 5}
	a, b, c, d = transfer("a", 1, 10), transfer("b", 2, 20), transfer("c", 1, 20), transfer("d", 2, 30)
	commits    = []history.Commit{{Change: a, Shown: 11}, {Change: b, Shown: 21}, {Change: c, Shown: 21, Place: 1}, {Change: d, Shown: 31}}
	openings   = map[uint64]check.Opening{1: {Account: api.Account{ID: 1}, Present: 6}}
)

func changes(some ...history.Change) []history.Change { return some }

// judged checks a last reading and one more page, once an edit has been made to them.
func judged(edit func(final, page *Op)) check.Violations {
	final := Op{history.Attempt{Call: 40, Result: history.Answered}, "HTTP", whole(0, 10), Page{changes(opened, a, b, c, d), 40, ""}, true, 0}
	page := Op{history.Attempt{Call: 25, Result: history.Answered}, "HTTP", whole(5, 10), Page{changes(a, b, c), 25, ""}, false, 0}
	edit(&final, &page)
	found, _ := Check([]Op{final, page}, commits, openings)
	return found
}

func TestSoundPagesPass(t *testing.T) {
	for name, edit := range map[string]func(final, page *Op){
		"a page":                 func(_, _ *Op) {},
		"a span":                 func(_, page *Op) { page.Last, page.Changes = 1, changes(a, c) },
		"a batch over the limit": func(_, page *Op) { page.Limit = 2 },
		"a long poll":            func(_, page *Op) { page.WaitMs, page.Page = 1, Page{changes(a), 10, ""} },
		"a restored cluster":     func(_, page *Op) { page.Restored, page.Through, page.Call = 20, 99, 99 },
	} {
		if found := judged(edit); len(found) > 0 {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestEachAnomalyIsFound(t *testing.T) {
	for name, edit := range map[string]func(final, page *Op){
		"a commit left out":       func(final, _ *Op) { final.Changes = changes(opened, a, b, c) },
		"an opening left out":     func(final, _ *Op) { final.Changes = changes(a, b, c, d) },
		"a late opening":          func(final, page *Op) { final.Changes[0].Timestamp, page.After = 7, 7 },
		"a commit twice":          func(final, _ *Op) { final.Changes = changes(opened, a, b, c, d, d) },
		"a commit made up":        func(final, _ *Op) { final.Changes = append(final.Changes, transfer("e", 1, 35)) },
		"other contents":          func(final, _ *Op) { final.Changes[4].Reference = "r" },
		"a batch out of order":    func(final, page *Op) { final.Changes, page.Changes = changes(opened, a, c, b, d), changes(a, c, b) },
		"a through that lies":     func(_, page *Op) { page.Through = 30 },
		"a change beyond through": func(_, page *Op) { page.Changes = changes(a, b, c, d) },
		"a change before after":   func(_, page *Op) { page.After = 10 },
		"a batch parted":          func(_, page *Op) { page.Limit, page.Page = 2, Page{changes(a, b), 20, ""} },
		"a page over its limit":   func(_, page *Op) { page.Limit = 1 },
		"a stale page":            func(_, page *Op) { page.Page = Page{changes(a), 15, ""} },
		"a stale empty page":      func(_, page *Op) { page.WaitMs, page.Page = 1, Page{nil, 9, ""} },
		"a cursor going back":     func(_, page *Op) { page.Via, page.Page = "stream", Page{nil, 4, ""} },
		"a change beyond a span":  func(_, page *Op) { page.Last = 1 },
		"a later commit restored": func(_, page *Op) { page.Restored = 19 },
	} {
		if !judged(edit).Has(check.Feed) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
