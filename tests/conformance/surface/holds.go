package surface

import "fmt"

const heldLegs = `"expires_in_ms":3600000,"legs":[{"account":"%d","amount":"-2000"},{"account":"%d","amount":"2000"}]`

// holdLimits goes to the most holds of an account, and the most captures of a hold, and one beyond each.
func holdLimits(s *session) {
	s.open(7_000_000, 7_000_001)
	hold := func(id any) exchange {
		return s.post("/v1/holds", `{"id":"%v",`+heldLegs+`}`, id, 7_000_000, 7_000_001)
	}
	for i := 0; i < 1024; i++ {
		hold(i).gives(200, `{"status":"held"}`)
	}
	hold("over").declines("too_many_holds")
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
