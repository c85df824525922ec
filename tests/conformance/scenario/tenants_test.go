package scenario

import (
	"testing"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

func TestATenantsTrespassIsFound(t *testing.T) {
	judge := func(wanted history.Result, answer string) check.Violations {
		return judgeProbes([]probe{{Attempt: history.Attempt{Result: history.Answered}, Wanted: wanted, Answer: []byte(answer), Own: "10", Foreign: 20}})
	}
	if found := judge(history.Answered, `["10"]`); len(found) > 0 {
		t.Errorf("a sound history has %v", found)
	}
	for name, found := range map[string]check.Violations{
		"a request that was let through":      judge(history.Denied, `["10"]`),
		"another's account in a list":         judge(history.Answered, `["10", "21"]`),
		"a list without its own":              judge(history.Answered, `[]`),
		"a reference that another's has used": judge(history.Answered, `["10", "declined"]`),
	} {
		if !found.Has(check.Tenants) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
