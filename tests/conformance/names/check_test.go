package names

import (
	"testing"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

func TestPlantedAnomalies(t *testing.T) {
	const opening, rival, retry, finding, listing, final = 0, 1, 2, 4, 5, 6
	judge := func(plant func([]Op)) check.Violations {
		ann, bob := Account{ID: 1, Name: "ann"}, Account{ID: 2, Name: "bob"}
		ops := []Op{
			{Open: &Account{Name: "ann"}, Got: []Account{ann}, Timestamp: 10},
			{Open: &Account{Name: "ann", ID: 9}},
			{Open: &Account{Name: "ann"}, Got: []Account{ann}, Timestamp: 20},
			{Open: &bob, Got: []Account{bob}, Timestamp: 30},
			{Find: "ann", Got: []Account{ann}},
			{Got: []Account{ann, bob}},
			{Got: []Account{ann, bob}, Final: true},
		}
		for i := range ops {
			ops[i].Attempt = history.Attempt{Call: time.Duration(2 * i), Return: time.Duration(2*i + 1), Result: history.Answered}
		}
		ops[rival].Result = history.Conflict
		plant(ops)
		return Check(ops)
	}
	if found := judge(func([]Op) {}); len(found) > 0 {
		t.Fatalf("a sound history has %v", found)
	}
	for name, plant := range map[string]func([]Op){
		"a retry that opens a second account": func(ops []Op) { ops[retry].Got[0].ID = 3 },
		"a name that is given twice":          func(ops []Op) { ops[rival].Result, ops[rival].Got = history.Answered, []Account{*ops[rival].Open} },
		"a conflict with nothing":             func(ops []Op) { ops[retry].Result = history.Conflict },
		"a refusal that took effect":          func(ops []Op) { ops[opening].Result, ops[retry].Result = history.Refused, history.Refused },
		"a name that is not found":            func(ops []Op) { ops[finding].Result = history.Missing },
		"a name that finds another":           func(ops []Op) { ops[finding].Got[0].ID = 2 },
		"a list with a gap":                   func(ops []Op) { ops[listing].Got = ops[listing].Got[1:] },
		"a list beyond its prefix":            func(ops []Op) { ops[listing].List = "a" },
		"a name that is lost":                 func(ops []Op) { ops[final].Got = ops[final].Got[1:] },
	} {
		if !judge(plant).Has(check.Names) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
