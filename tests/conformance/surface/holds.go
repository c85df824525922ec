package surface

import "fmt"

const heldLegs = `"expires_in_ms":3600000,"legs":[{"account":"%d","amount":"-2000"},{"account":"%d","amount":"2000"}]`

// holdLimits places more holds than an account of 0.1.0 could have, and goes one beyond the most captures of a hold.
func holdLimits(s *session) {
	s.open(7_000_000, 7_000_001)
	hold := func(id any) exchange {
		return s.post("/v1/holds", `{"id":"%v",`+heldLegs+`}`, id, 7_000_000, 7_000_001)
	}
	for i := 0; i < 1024; i++ {
		hold(i).gives(200, `{"status":"held"}`)
	}
	hold("more").gives(200, `{"status":"held"}`)
	s.post("/v1/accounts/7000000/holds/1/void", `{}`).gives(200, `{"status":"voided"}`)
	hold("instead").gives(200, `{"status":"held"}`)

	capture := func(id string) exchange {
		return s.post("/v1/accounts/7000000/holds/0/capture", `{"id":%q,"amount":1,"final":false}`, id)
	}
	for i := 0; i < 1000; i++ {
		capture(fmt.Sprint("part", i)).gives(200, `{"status":"captured"}`)
	}
	capture("extra").declines("too_many_captures")
	s.holds(7_000_001, 1000)
}

// sharedHolds wants a hold to be listed under each account that it debits, and a retry to show that it extended nothing.
func sharedHolds(s *session) {
	s.open(7_000_010)
	s.open(7_000_011, 7_000_012)
	const hold = `{"id":"shared","expires_in_ms":%d,"legs":[{"account":7000010,"amount":-1},{"account":7000011,"amount":-1},{"account":7000012,"amount":2}]}`
	expiry := s.post("/v1/holds", hold, 600_000).gives(200, `{"status":"held"}`).timestamp() + 600e9
	s.post("/v1/holds", hold, 900_000).gives(200, `{"status":"held","expires_at":"%d"}`, expiry)
	for _, account := range []int{7_000_010, 7_000_011} {
		s.get("/v1/accounts/%d/holds", account).gives(200, `{"holds":[{"id":"shared","payer":"7000010","expires_at":"%d"}]}`, expiry)
	}
	s.get("/v1/accounts/7000012/holds").gives(200, `{"holds":[]}`)
	s.post("/v1/accounts/7000011/holds/shared/void", `{}`).gives(200, `{"status":"voided"}`)
	s.get("/v1/accounts/7000011/holds").gives(200, `{"holds":[]}`)
}
