package surface

import (
	"fmt"
	"math"
	"net/url"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/lab"
)

func snapshots(s *session) {
	s.open(70, 71)
	at := s.pay("one", 70, 71, 1).commits().timestamp()
	s.pay("two", 70, 71, 2).commits()
	s.get("/v1/accounts/71?at=%d", at).gives(200, `{"balance":"1","timestamp":"%d"}`, at)
	s.get("/v1/accounts/71?at=%d", at-1).gives(200, `{"balance":"0","timestamp":"%d"}`, at-1)
	s.get("/v1/accounts/71?at=1").rejects("at")
	s.get("/v1/accounts/71?at=0").rejects("at")
	s.get("/v1/accounts/71?as_of=%d", at).rejects("as_of")
	s.get("/v1/accounts/71?at=%d&at=%[1]d", at).rejects("at")
	s.get("/v1/accounts/71?at=%s", time.Unix(0, at).UTC().Format(time.RFC3339Nano)).gives(200, `{"timestamp":"%d"}`, at)
	s.post("/v1/balances", `{"accounts":[71,"70",72,71]}`).gives(200, `{"timestamp":"#","balances":[{"account":"71","balance":"3"},
		{"account":"70","balance":"-3"},{"account":"72","balance":null},{"account":"71","balance":"3"}]}`)
	s.post("/v1/balances", `{"accounts":[71],"at":%d}`, at).gives(200, `{"timestamp":"%d","balances":[{"balance":"1"}]}`, at)
	s.post("/v1/balances", `{"accounts":[71],"max_staleness_ms":0}`).gives(200, `{"balances":[{"balance":"3"}]}`)
	s.post("/v1/balances", `{"accounts":[71],"max_staleness_ms":%d}`, int64(math.MaxInt64)).gives(200, `{"timestamp":"#"}`)
	s.post("/v1/audits", `{"at":"%d"}`, at).gives(200, `{"timestamp":"%d","balanced":true}`, at)
	s.post("/v1/audits", `{"at":%d}`, at/1e6).rejects("at")

	// A read of the near future may wait or be refused, but its answer must stay true.
	soon := s.balanced().timestamp() + (300 * time.Millisecond).Nanoseconds()
	if e := s.get("/v1/accounts/71?at=%d", soon); e.OK() {
		s.pay("three", 70, 71, 4).commits()
		s.get("/v1/accounts/71?at=%d", soon).gives(200, "%s", e.Body)
	}
	// One of the far future must not push later commits there.
	s.get("/v1/accounts/71?at=%d", int64(math.MaxInt64)).rejects("at")
	s.post("/v1/balances", `{"accounts":[71],"at":"%d"}`, soon+time.Hour.Nanoseconds()).rejects("at")
	s.post("/v1/audits", `{"at":"%d"}`, uint64(math.MaxUint64)).rejects("at")
	s.pay("four", 70, 71, 1).commits()
}

// statements walks a statement at several page sizes, while new entries arrive at its head.
func statements(s *session) {
	s.open(80, 81)
	count := 0
	grow := func() {
		count++
		s.pay(fmt.Sprint(count), 80, 81, 1).commits()
	}
	for count < 12 {
		grow()
	}
	s.get("/v1/accounts/81/entries?limit=1").gives(200, `{"entries":[{"payer":"80","id":"12","amount":"1","balance":"12","timestamp":"#"}],"next":"*"}`)
	s.get("/v1/accounts/81/entries?limit=&cursor=").gives(200, `{"entries":"*"}`)
	for _, limit := range []int{12, 1, 5, 1000} {
		want := int64(count)
		for cursor, more := "", true; more; grow() {
			var page api.Page
			lab.Must(s.get("/v1/accounts/81/entries?limit=%d%s", limit, cursor).Into(&page))
			for i, entry := range page.Entries {
				if entry.Balance != want || i >= limit {
					lab.Fail("with a limit of %d, wanted entry %d and got %v", limit, want, page)
				}
				want--
			}
			cursor, more = "&cursor="+url.QueryEscape(page.Next), page.Next != ""
		}
		if want != 0 {
			s.fail("with a limit of %d, the statement ended %d entries early", limit, want)
		}
	}
	s.get("/v1/accounts/82/entries").fails(404)
	s.get("/v1/accounts/81/entries?cursor=nonsense").rejects("cursor")
	for _, limit := range []string{"0", "-1", "1001", "x"} {
		s.get("/v1/accounts/81/entries?limit=%s", limit).rejects("limit")
	}
}
