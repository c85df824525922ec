package scenario

import (
	"testing"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
)

func TestPlantedAnomaliesInOtherCurrencies(t *testing.T) {
	judge := func(plant func(exchanges []exchange, balance *int64)) check.Violations {
		legs, balance := []foreignLeg{{api.Leg{Account: 1, Amount: 5}, "EUR"}}, int64(5)
		exchanges := []exchange{
			{"paid", legs, 200, 200, api.Receipt{Status: "committed", Timestamp: 10}},
			{"lopsided", legs, 400, 400, api.Receipt{}},
			{"mislabelled", legs, 422, 422, api.Receipt{Status: "declined", Reason: "currency_mismatch", Timestamp: 9}},
		}
		plant(exchanges, &balance)
		return judgeExchanges(exchanges, []api.Snapshot{{Timestamp: 10, Balances: []api.Balance{{Account: 1, Balance: &balance}}}})
	}
	if found := judge(func([]exchange, *int64) {}); len(found) > 0 {
		t.Errorf("a sound history has %v", found)
	}
	for name, anomaly := range map[string]struct {
		broken check.Promise
		plant  func([]exchange, *int64)
	}{
		"a lost leg":                {check.Snapshots, func(_ []exchange, balance *int64) { *balance = 0 }},
		"a leg from the future":     {check.Snapshots, func(e []exchange, _ *int64) { e[0].receipt.Timestamp++ }},
		"one currency pays another": {check.Decisions, func(e []exchange, _ *int64) { e[1].status = 200 }},
		"a decline's untrue reason": {check.Decisions, func(e []exchange, _ *int64) { e[2].receipt.Reason = "overflow" }},
	} {
		if !judge(anomaly.plant).Has(anomaly.broken) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
