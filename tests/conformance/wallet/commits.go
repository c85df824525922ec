package wallet

import (
	"encoding/json"
	"fmt"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

var kinds = map[Verb]string{
	Pay: "transfer", Hold: "hold", Capture: "transfer", Void: "void", Freeze: "account_frozen", Unfreeze: "account_unfrozen",
	Close: "account_closed", Limit: "credit_limit_set", Label: "metadata_set",
}

// Commits lists the writes that changed something.
func Commits(accounts []api.Account, ops []Op) (commits []history.Commit) {
	b := newBooks(accounts, ops)
	for _, f := range b.fates {
		if f.declined() {
			continue
		}
		c := history.Commit{Change: history.Change{Kind: kinds[f.Verb], Timestamp: f.Timestamp, ID: f.ID}, Shown: f.shown}
		switch f.Verb {
		case Pay, Hold:
			c.Payer, c.Legs, c.ExpiresAt = f.Account, api.Canonical(f.Legs), f.ExpiresAt
		case Capture:
			c.Payer, c.Legs, c.Hold, c.Final = f.Account, api.Canonical(f.Legs), f.ID, true
		case Void:
			c.Payer = f.Account
			if hold := b.fates[key{Pay, f.Account, f.ID}]; hold != nil {
				c.Legs = api.Canonical(hold.Legs)
			}
		case Limit:
			c.Account, c.CreditLimit = f.Account, f.Value
		case Label:
			c.Account, c.Metadata = f.Account, json.Number(fmt.Sprint(f.Value))
		default:
			c.Account = f.Account
			if a := b.accounts[f.Account]; a.at(f.Timestamp-1).state == a.at(f.Timestamp).state {
				continue
			}
		}
		commits = append(commits, c)
	}
	return commits
}
