package check

import (
	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// Commits lists the load's transfers that committed.
func Commits(ops []history.Op) (commits []history.Commit) {
	for _, f := range findFates(ops, new(Violations)).all {
		if f.Committed() {
			change := history.Change{Kind: "transfer", Timestamp: f.Timestamp, Payer: f.Payer, ID: f.ID, Legs: api.Canonical(f.legs)}
			commits = append(commits, history.Commit{Change: change, Shown: f.shown})
		}
	}
	return commits
}

// An Opening is an account that may have been opened, at a timestamp above Absent and at or below Present.
// Present is math.MaxInt64 if no client ever saw the account.
type Opening struct {
	api.Account
	Absent, Present int64
}

func Openings(ops []history.Op) map[uint64]Opening {
	var ignored Violations
	openings := map[uint64]Opening{}
	for id, a := range newBooks(ops, findFates(ops, &ignored), &ignored).accounts {
		openings[id] = Opening{a.Account, a.absent, a.present}
	}
	return openings
}
