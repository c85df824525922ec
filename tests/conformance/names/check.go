package names

import (
	"sort"
	"strings"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// fits says whether an opening asks for this very account.
func (asked Account) fits(account Account) bool {
	if asked.ID == 0 {
		asked.ID = account.ID
	}
	return asked == account
}

// An owner is an account that has a name in the end.
type owner struct {
	Account
	asked   time.Duration // when the first opening that could have made it was sent
	shown   time.Duration // when a client first heard of it
	present int64         // the earliest timestamp at which it is known to exist
}

const never = 1<<63 - 1

// Check judges every answer by the last list, in which each name has one account.
func Check(ops []Op) (found check.Violations) {
	owners, names, ids := map[string]*owner{}, []string{}, map[uint64]bool{}
	for _, op := range ops {
		if found.Weigh(op.Attempt, op); op.Final && op.Result == history.Answered {
			for _, account := range op.Got {
				if owners[account.Name] != nil || ids[account.ID] {
					found.Add(check.Names, "%+v shares its name or its id", account)
				}
				owners[account.Name], ids[account.ID], names = &owner{account, never, never, never}, true, append(names, account.Name)
			}
		}
	}
	sort.Strings(names)
	for _, op := range ops {
		note(op, owners)
	}
	for _, op := range ops {
		switch {
		case !op.Settled():
		case op.Open != nil:
			o := owners[op.Open.Name]
			fits := o != nil && op.Open.fits(o.Account)
			isOpened := op.Result == history.Answered && fits && op.Got[0].ID == o.ID
			if hasRival := !fits && (o != nil || ids[op.Open.ID]); !isOpened && !(op.Result == history.Conflict && hasRival) {
				found.Add(check.Names, "%v, though the name ended with %+v", op, o)
			}
		case op.Find != "" && op.Result == history.Missing:
			op.Got = nil
			judgeRead(op, []string{op.Find}, owners, &found)
		case op.Result != history.Answered:
			found.Add(check.Interface, "%v", op)
		case op.Find != "":
			judgeRead(op, []string{op.Find}, owners, &found)
		default:
			rest := names[sort.SearchStrings(names, op.List):]
			judgeRead(op, rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i], op.List) })], owners, &found)
		}
	}
	return found
}

// note takes from an operation when each account was first asked for, and first shown.
func note(op Op, owners map[string]*owner) {
	if op.Open != nil {
		o := owners[op.Open.Name]
		if o != nil && op.Open.fits(o.Account) && (op.InDoubt() || op.Result == history.Answered) && op.Call < o.asked {
			o.asked = op.Call
		}
	}
	for _, account := range op.Got {
		if o := owners[account.Name]; o != nil && op.Result == history.Answered {
			if op.Return < o.shown {
				o.shown = op.Return
			}
			if op.Open != nil && op.Timestamp < o.present {
				o.present = op.Timestamp
			}
		}
	}
}

// judgeRead wants, in the order of the candidates, all that were shown before the read, and none that was yet to be asked for.
func judgeRead(op Op, candidates []string, owners map[string]*owner, found *check.Violations) {
	got := op.Got
	for _, name := range candidates {
		switch o := owners[name]; {
		case o == nil:
		case len(got) > 0 && got[0] == o.Account && o.asked < op.Return:
			got = got[1:]
		case op.Restored == 0 && o.shown < op.Call || o.present <= op.Restored:
			found.AddOfRealTime(check.Names, "%+v is missing from %v", o, op)
			return
		}
	}
	if len(got) > 0 {
		found.Add(check.Names, "%+v does not belong where it is in %v", got[0], op)
	}
}
