package surface

import (
	"fmt"

	"tallydb/conformance/api"
	"tallydb/conformance/lab"
)

// selects wants the rows of the last statement, as fmt prints them.
func (s *session) selects(sql, want string) {
	if rows, err := s.query(sql); err != nil || fmt.Sprint(rows) != want {
		s.fail("%s\n      wanted %s\n      got    %v, %v", sql, want, rows, err)
	}
}

func (s *session) query(sql string) ([][]string, error) {
	s.requests++
	connection, err := api.OpenSession(s.lab.Node(1).PG, "")
	lab.Must(err)
	defer connection.Close()
	return connection.Query(sql)
}

// queries wants SQL to keep the order of an atomic batch, to read all metadata that was accepted, and to refuse a setting that it would ignore.
func queries(s *session) {
	const bank, shop = 9_000_000, 9_000_001
	s.open(bank, shop)
	s.post("/v1/transfers/batch", `{"mode":"atomic","transfers":[%s,%s,%s]}`,
		payment("sale", bank, shop, 1000), payment("fee", shop, bank, 30), payment("payout", shop, bank, 900)).gives(200, `{}`)
	s.selects("SELECT id, balance FROM entries WHERE account = 9000001 ORDER BY timestamp, position", "[[sale 1000] [fee 970] [payout 70]]")

	accepted := 0
	for i, metadata := range []string{`{"memo":"whole \ud83d\udcb8"}`, `{"memo":"cut \ud83d"}`, `{"\udcb8":1}`, `{"memo":"\u0000"}`, `{"n":1e400}`, `{"n":1e999999}`} {
		e := s.post("/v1/transfers", `{"id":"memo%d","metadata":%s,"legs":[{"account":%d,"amount":-1},{"account":%d,"amount":1}]}`, i, metadata, bank, shop)
		if e.OK() || i == 0 {
			e.commits()
			accepted++
		} else {
			e.rejects("metadata")
		}
	}
	s.selects("SELECT count(metadata::jsonb) FROM transfers WHERE payer = 9000000 AND id LIKE 'memo%'", fmt.Sprintf("[[%d]]", accepted))

	s.selects("SET timezone = 'Asia/Tokyo'; SELECT '2026-12-31T20:00:00Z'::timestamptz::date", "[[2027-01-01]]")
	if _, err := s.query("SET client_encoding = 'LATIN1'"); err == nil {
		s.fail("SQL took an encoding that it does not speak")
	}
}
