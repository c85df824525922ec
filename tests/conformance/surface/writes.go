package surface

import (
	"fmt"
	"math"
	"net/url"
	"strings"

	"tallydb/conformance/api"
)

func accounts(s *session) {
	s.get("/v1/accounts/10").fails(404)
	s.post("/v1/accounts", `{"id":10}`).gives(200, `{}`)
	s.post("/v1/accounts", `{"id":"10"}`).gives(200, `{}`)
	s.post("/v1/accounts", `{"id":"10","currency":"USD","allow_negative":false}`).gives(200, `{}`)
	s.post("/v1/accounts", `{"id":"10","currency":"EUR"}`).fails(409)
	s.post("/v1/accounts", `{"id":"10","allow_negative":true}`).fails(409)
	s.holds(10, 0)
	s.get("/v1/accounts/10/entries").gives(200, `{"entries":[],"next":null}`)
}

func transfers(s *session) {
	s.open(20, 21, 22)
	at := s.post("/v1/transfers", `{"id":"a","legs":[{"account":20,"amount":-5},{"account":21,"amount":5}],"metadata":{"k":[1,"é"]}}`).commits().timestamp()
	s.pay("a", 20, 21, 5).gives(200, `{"status":"committed","timestamp":"%d"}`, at)
	s.post("/v1/transfers", `{"id":"a","legs":[{"account":21,"amount":5},{"account":20,"amount":-5}]}`).
		gives(200, `{"status":"committed","timestamp":"%d","payer":"20"}`, at)
	s.pay("a", 20, 21, 6).fails(409)
	s.pay("a", 20, 22, 5).fails(409)
	s.pay("a", 21, 22, 2).commits() // another payer, so another transfer
	s.get("/v1/accounts/20/transfers/a").gives(200, `{"status":"committed","timestamp":"%d","metadata":{"k":[1,"é"]},
		"legs":[{"account":"20","amount":"-5"},{"account":"21","amount":"5"}]}`, at)
	s.get("/v1/accounts/22/transfers/a").fails(404)
	s.get("/v1/accounts/20/transfers/A").fails(404)
	s.post("/v1/accounts", `{"id":21}`).gives(200, `{}`) // must not reset the balance
	s.holds(20, -5)
	s.holds(21, 3)

	s.post("/v1/accounts/batch", `{"accounts":[{"id":23,"currency":"EUR","allow_negative":true},{"id":24,"currency":"EUR"}]}`).gives(200, `{}`)
	s.post("/v1/transfers", `{"id":"fx","legs":[{"account":21,"amount":-3},{"account":20,"amount":3},
		{"account":23,"amount":-2,"currency":"EUR"},{"account":24,"amount":2,"currency":"EUR"}]}`).commits()
	s.holds(24, 2)
	s.post("/v1/audits", `{}`).gives(200, `{"totals":{"USD":"0","EUR":"0"},"balanced":true}`)
}

func declines(s *session) {
	s.open(30, 31, 32)
	at := s.pay("poor", 31, 32, 1).declines("insufficient_funds").timestamp()
	s.pay("fund", 30, 31, 10).commits()
	s.pay("poor", 31, 32, 1).gives(422, `{"reason":"insufficient_funds","timestamp":"%d"}`, at)
	s.pay("poor", 31, 32, 2).fails(409)
	s.get("/v1/accounts/31/transfers/poor").gives(200, `{"status":"declined","timestamp":"%d","legs":"*"}`, at)
	s.post("/v1/transfers", `{"id":"second","legs":[{"account":31,"amount":-1},{"account":32,"amount":-1},{"account":30,"amount":2}]}`).
		gives(422, `{"status":"declined","reason":"insufficient_funds","payer":"31","account":"32"}`)
	s.pay("nobody", 31, 33, 1).declines("unknown_account")
	at = s.pay("ghost", 33, 31, 1).declines("unknown_account").timestamp()
	s.open(33)
	s.pay("ghost", 33, 31, 1).gives(422, `{"reason":"unknown_account","timestamp":"%d"}`, at)
	s.pay("euros", 31, 24, 1).declines("currency_mismatch")
	s.pay("all", 31, 32, 10).commits()
	s.get("/v1/accounts/31/entries").gives(200, `{"entries":[{"id":"all","balance":"0"},{"id":"fund","balance":"10"}]}`)
}

func extremes(s *session) {
	const last = uint64(math.MaxUint64)
	s.open(0, last, 1<<63, 1<<53+1)
	s.open(40, 41)
	s.pay("max", 0, last, math.MaxInt64).commits()
	s.pay("over", 40, last, 1).declines("overflow")
	s.pay("min", 0, 1<<63, 1).commits()
	s.pay("under", 0, 1<<63, 1).declines("overflow")
	s.holds(0, math.MinInt64)
	s.holds(last, math.MaxInt64)
	s.balanced()
	// As JSON numbers, which a reader of doubles would round.
	s.post("/v1/transfers", `{"id":"n","legs":[{"account":%d,"amount":-9007199254740993},{"account":9007199254740993,"amount":9007199254740993}]}`, last).commits()
	s.holds(1<<53+1, 1<<53+1)
	s.get("/v1/accounts/%d/transfers/n", last).gives(200, `{"status":"committed"}`)
	s.get("/v1/accounts/%d/entries", last).gives(200, `{"entries":[{"payer":"%d"},{"payer":"0"}]}`, last)

	const legs = `{"id":%q,"legs":[{"account":%d,"amount":"%d"},{"account":%d,"amount":"%d"},{"account":%d,"amount":"%d"}]}`
	s.open(42, 43, 44)
	s.post("/v1/transfers", legs, "wraps", 42, -2, 43, -math.MaxInt64, 44, -math.MaxInt64).rejects("legs")
	s.post("/v1/transfers", legs, "poor", 41, math.MinInt64, 43, math.MaxInt64, 44, 1).declines("insufficient_funds")
	s.post("/v1/transfers", legs, "widest", 42, math.MinInt64, 43, math.MaxInt64, 44, 1).commits()
	s.post("/v1/transfers", legs, "again", 42, math.MinInt64, 41, math.MaxInt64, 44, 1).declines("overflow")
	s.holds(42, math.MinInt64)
	s.balanced()
}

func oddIDs(s *session) {
	s.open(50, 51)
	ids := []string{
		strings.Repeat("x", 128), strings.Repeat("x", 127), strings.Repeat("é", 64), "a/b", "a%2Fb", "/", "a b", "a+b", " ", "?x=1#y",
		"%", "%s", ".", "..", `"\`, "\x00", "a", "a\x00", "a\x00\x00", "a\n", "💸", "batch", "0", "00", "{id}", "\u00e9", "e\u0301",
	}
	for i, id := range ids {
		amount := int64(i + 1)
		at := s.pay(id, 50, 51, amount).commits().timestamp()
		for _, path := range []string{api.Identity{Payer: 50, ID: id}.Path(), "/v1/accounts/50/transfers/" + url.PathEscape(id)} {
			s.get("%s", path).gives(200, `{"timestamp":"%d","legs":[{},{"amount":"%d"}]}`, at, amount)
		}
		var page api.Page
		if err := s.get("/v1/accounts/51/entries?limit=1").Into(&page); err != nil || len(page.Entries) != 1 || page.Entries[0].ID != id {
			s.fail("the id %q came back in a statement as %v, %v", id, page, err)
		}
	}
	for _, id := range []string{"", strings.Repeat("x", 129), strings.Repeat("é", 65)} {
		s.pay(id, 50, 51, 1).rejects("id")
	}
}

func manyLegs(s *session) {
	const first, most = 100_000, 4096
	s.open(first)
	s.post("/v1/accounts/batch", `{"accounts":[%s]}`, list(most, func(i int) string { return fmt.Sprintf(`{"id":%d}`, first+1+i) })).
		gives(200, `{"results":[%s]}`, list(most, func(i int) string { return fmt.Sprintf(`{"id":"%d"}`, first+1+i) }))
	s.post("/v1/admin/split", `{"account":%d}`, first+most/2).gives(200, `{}`)
	legs := func(count, each int) string {
		return fmt.Sprintf(`[{"account":"%d","amount":"%d"},%s]`, first, -each*(count-1),
			list(count-1, func(i int) string { return fmt.Sprintf(`{"account":"%d","amount":"%d"}`, first+1+i, each) }))
	}
	s.post("/v1/transfers", `{"id":"wide","legs":%s}`, legs(most, 2)).commits()
	s.get("/v1/accounts/%d/transfers/wide", first).gives(200, `{"legs":%s}`, legs(most, 2))
	if e := s.post("/v1/transfers", `{"id":"wider","legs":%s}`, legs(most+1, 2)); e.Status != 413 {
		e.rejects("legs")
	}
	// The last leg alone cannot be paid.
	s.post("/v1/transfers", `{"id":"back","legs":[%s,{"account":%d,"amount":%d}]}`,
		list(most-1, func(i int) string { return fmt.Sprintf(`{"account":%d,"amount":-1}`, first+2+i) }), first, most-1).declines("insufficient_funds")
	s.post("/v1/balances", `{"accounts":[%s]}`, list(most-1, func(i int) string { return fmt.Sprint(first + 1 + i) })).
		gives(200, `{"balances":[%s]}`, list(most-1, func(int) string { return `{"balance":"2"}` }))
	s.balanced()
}

func batches(s *session) {
	s.post("/v1/accounts/batch", `{"accounts":[{"id":60,"allow_negative":true},{"id":10,"currency":"EUR"},{"id":62,"currency":"x"},{"id":61},{"id":61}]}`).
		gives(200, `{"results":[{"id":"60"},{"code":"id_conflict"},{"code":"invalid"},{"id":"61"},{"id":"61"}]}`)
	good := payment("good", 60, 61, 5)
	s.post("/v1/transfers/batch", `{"transfers":[%s,%s,%s,%s,%[1]s]}`, good, payment("poor", 61, 60, 99), payment("self", 60, 60, 1), payment("a", 20, 21, 7)).
		gives(200, `{"results":[{"status":"committed","timestamp":"#"},{"status":"declined","reason":"insufficient_funds"},
			{"code":"invalid"},{"code":"id_conflict"},{"status":"committed"}]}`)
	s.holds(61, 5)
	for i, bad := range []string{
		`{"id":"x","legs":[{"account":60,"amount":"many"},{"account":61,"amount":1}]}`,
		`{"id":"x","legs":[{"account":-1,"amount":-1},{"account":61,"amount":1}]}`,
		`{"id":"x"}`,
	} {
		s.post("/v1/transfers/batch", `{"transfers":[%s,%s]}`, payment(fmt.Sprint("beside", i), 60, 61, 1), bad).
			gives(200, `{"results":[{"status":"committed"},{"code":"invalid"}]}`)
	}
	s.post("/v1/transfers/batch", `{"transfers":[]}`).gives(200, `{"results":[]}`)
	s.post("/v1/accounts/batch", `{"accounts":[]}`).gives(200, `{"results":[]}`)

	// A thousand rivals for ten cents.
	s.open(63, 64, 65)
	s.pay("fund", 63, 64, 10).commits()
	e := s.post("/v1/transfers/batch", `{"transfers":[%s]}`, list(1000, func(i int) string { return payment(fmt.Sprint(i), 64, 65, 1) }))
	if won, lost := strings.Count(string(e.Body), "committed"), strings.Count(string(e.Body), "insufficient_funds"); won != 10 || lost != 990 {
		s.fail("of 1,000 payments from 10 cents, %d committed and %d were declined: %v", won, lost, e.Reply)
	}
	s.holds(65, 10)
}

// changes wants each change to an account to have an id, so that no retry can undo a later change.
func changes(s *session) {
	s.open(8_000_000, 8_000_001)
	const path = "/v1/accounts/8000001/"
	for verb, fields := range map[string]string{
		"freeze": `{}`, "unfreeze": `{}`, "close": `{}`, "credit_limit": `{"credit_limit":1}`, "metadata": `{"metadata":1}`,
	} {
		s.post(path+verb, "%s", fields).rejects("id")
	}
	at := s.post(path+"unfreeze", `{"id":"thaw"}`).commits().timestamp()
	s.post(path+"freeze", `{"id":"chill"}`).commits()
	s.post(path+"unfreeze", `{"id":"thaw"}`).gives(200, `{"timestamp":"%d"}`, at)
	s.post(path+"freeze", `{"id":"thaw"}`).fails(409)
	s.get("/v1/accounts/8000001").gives(200, `{"state":"frozen"}`)
}

// dates wants a business date in another notation or unit to be refused, and its id to stay free.
func dates(s *session) {
	s.open(8_000_010, 8_000_011)
	const dated = `{"id":"dated","effective_at":%s,"legs":[{"account":8000010,"amount":-1},{"account":8000011,"amount":1}]}`
	for _, date := range []string{`"20261231"`, `20261231`, `1798675200`, `"1798675200000"`, `"1798675200000000"`} {
		s.post("/v1/transfers", dated, date).rejects("effective_at")
	}
	s.post("/v1/transfers", dated, `"2026-12-31T00:00:00Z"`).commits()
	s.get("/v1/accounts/8000010/transfers/dated").gives(200, `{"effective_at":"1798675200000000000"}`)
}
