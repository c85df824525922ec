package issuer

import (
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
)

// sums has one amount for each account, however many legs gave it.
type sums map[uint64]int64

func sumsOf(legs []api.Leg) sums {
	s := sums{}
	for _, leg := range legs {
		s[leg.Account] += leg.Amount
	}
	return s
}

// legs leaves out the accounts whose sum is zero.
func (s sums) legs() (legs []api.Leg) {
	for account, amount := range s {
		if amount != 0 {
			legs = append(legs, api.Leg{Account: account, Amount: amount})
		}
	}
	return api.Canonical(legs)
}

// size is the sum of the credits.
func (s sums) size() (total int64) {
	for _, amount := range s {
		if amount > 0 {
			total += amount
		}
	}
	return total
}

func (s sums) plus(sign int64, other sums) sums {
	total := sums{}
	for account, amount := range s {
		total[account] = amount + sign*other[account]
	}
	return total
}

type hold struct {
	totals, left sums
	expiresAt    int64
	ending       string
	tags         []string
	reverses     *original
}

func (h *hold) status(t int64) string {
	switch {
	case h.ending != "":
		return h.ending
	case t >= h.expiresAt:
		return "expired"
	}
	return "held"
}

func (h *hold) hasOnlyDebit(account uint64) bool {
	return h.totals[account] < 0 && -h.totals[account] == h.totals.size()
}

// An original is a transfer of two legs, as far as reversals go.
type original struct {
	left     int64
	disputes []*hold
}

func (o *original) room(t int64) int64 {
	room := o.left
	for _, h := range o.disputes {
		if h.status(t) == "held" {
			room -= h.left.size()
		}
	}
	return room
}

// originalOf gives what a write reverses, if anything.
func (b *books) originalOf(f *fate) *original {
	if f.Reverses != nil {
		return b.originals[f.Reverses.ID]
	} else if h := b.holds[f.Hold]; h != nil {
		return h.reverses
	}
	return nil
}

type entry struct {
	Item
	day Day
}

type account struct {
	balance, limit int64
	state          string
	limits         Limits
	debited        map[Day]int64 // under its daily limit
	byDay          map[Day]int64
	entries        []entry
	holds          map[*hold]bool // that may still be in force
}

// available must be asked in order of time, since it forgets the holds that have ended.
func (b *books) available(id uint64, t int64) int64 {
	a := b.account(id)
	sum := a.balance
	for h := range a.holds {
		if h.status(t) != "held" {
			delete(a.holds, h)
		} else if h.left[id] < 0 {
			sum += h.left[id]
		}
	}
	return sum
}

func (a *account) through(last Day) (sum int64) {
	for day, amount := range a.byDay {
		if last == "" || day <= last {
			sum += amount
		}
	}
	return sum
}

// The books are the model's state at one timestamp, which only moves on.
type books struct {
	accounts      map[uint64]*account
	holds         map[string]*hold
	originals     map[string]*original
	zone          *time.Location
	closedThrough Day
	tagged        map[string][]Item // these three are oldest first
	feed          []Item
	forced        []int64
	found         check.Violations
}

func (b *books) account(id uint64) *account {
	if b.accounts[id] == nil {
		b.accounts[id] = &account{state: "open", byDay: map[Day]int64{}, holds: map[*hold]bool{}}
	}
	return b.accounts[id]
}

// effect gives what a write would move or hold, and how it would change what is available.
func (b *books) effect(f *fate) (amounts, spent sums) {
	amounts, h := sumsOf(f.Legs), b.holds[f.Hold]
	switch {
	case f.UpTo:
		moved := b.available(f.Legs[0].Account, f.Timestamp)
		if room := b.room(f.Legs[0].Account, f.Timestamp, 0); room < moved {
			moved = room
		}
		if moved < 0 {
			moved = 0
		}
		if moved < f.Legs[1].Amount {
			amounts = sumsOf(between(f.Legs[0].Account, f.Legs[1].Account, moved))
		}
	case f.Verb == Close:
		return sumsOf(between(f.Account, f.SweepTo, b.account(f.Account).balance)), nil
	case f.Verb == Adjust && f.Legs == nil:
		return h.totals, nil
	case f.Verb == Adjust:
		return amounts, amounts.plus(-1, h.totals)
	case f.Verb == Capture && f.Legs == nil:
		return h.left, nil
	case f.Verb == Capture && f.Over:
		return amounts, amounts.plus(-1, h.left)
	case f.Verb == Capture:
		return amounts, nil
	}
	return amounts, amounts
}

// An obstacle is a reason for declining, with the account that it is true of, or zero if it is of none.
type obstacle struct {
	reason  string
	account uint64
}

// obstacles gives every reason for which a write could be declined now, and whether it has to be.
func (b *books) obstacles(f *fate) map[obstacle]bool {
	reasons := map[obstacle]bool{}
	amounts, spent := b.effect(f)
	var debited int64
	for id, amount := range amounts {
		if amount < 0 && spent[id] < 0 {
			debited -= spent[id]
		}
	}
	if o := b.originalOf(f); o != nil && debited > 0 && debited > o.room(f.Timestamp) {
		reasons[obstacle{reason: "exceeds_original"}] = true
	}
	for id, amount := range amounts {
		a, isDebited := b.account(id), amount < 0 && spent[id] < 0 || f.passesThrough(id)
		if a.state == "closed" || a.state == "frozen" && !f.Force {
			isClosedAgain := f.Verb == Close && a.state == "closed"
			isUntouched := f.Verb == Adjust && debited == 0 && f.Value == 0 || f.Verb == Capture && amount == 0 && (amounts.size() > 0 || !b.holds[f.Hold].hasOnlyDebit(id))
			reasons[obstacle{"account_" + a.state, id}] = !isClosedAgain && !isUntouched
		}
		if isDebited && id != bank && !f.Force && b.available(id, f.Timestamp)+spent[id] < -a.limit {
			reasons[obstacle{"insufficient_funds", id}] = true
		}
		if !f.Force && b.exceedsLimit(f, id, amounts, spent) {
			reasons[obstacle{"limit_exceeded", id}] = true
		}
	}
	if f.Verb != ClosePeriod && f.Day != "" && f.Day <= b.closedThrough {
		reasons[obstacle{reason: "period_closed"}] = true
	}
	if f.Verb == ClosePeriod && f.Day >= dayOf(f.Timestamp, b.zone) {
		reasons[obstacle{reason: "a day that has not ended"}] = true
	}
	if h := b.holds[f.Hold]; h != nil {
		if status := h.status(f.Timestamp); status != "held" {
			reasons[obstacle{reason: "hold_" + status}] = true
		}
		left := h.left.plus(1, spent)
		if f.Verb == Capture {
			left = h.left.plus(-1, amounts)
		}
		for id, total := range h.totals {
			if left[id]*total < 0 && !f.Over {
				reasons[obstacle{reason: "exceeds_hold"}] = true
			}
		}
	}
	return reasons
}

func (b *books) blame(f *fate, format string, args ...any) {
	promise := check.Decisions
	switch {
	case f.Verb == ClosePeriod || f.Day != "" && (f.Reason == "period_closed") != (f.Day <= b.closedThrough):
		promise = check.Periods
	case b.originalOf(f) != nil:
		promise = check.Reversals
	case f.UpTo || f.Verb == Close:
		promise = check.Sweeps
	case f.Hold != "":
		promise = check.Holds
	}
	standing := fmt.Sprintf("closed through %q, hold %+v", b.closedThrough, b.holds[f.Hold])
	amounts, _ := b.effect(f)
	for id := range amounts {
		a := b.account(id)
		standing += fmt.Sprintf(", %d %s with %d, %d available, limit %d", id, a.state, a.balance, b.available(id, f.Timestamp), a.limit)
	}
	b.found.Add(promise, "%v %s; %s", f, fmt.Sprintf(format, args...), standing)
}

func (b *books) decline(f *fate) {
	reasons := b.obstacles(f)
	_, ofAccount := reasons[obstacle{f.Reason, f.Blamed}]
	if _, ofNone := reasons[obstacle{reason: f.Reason}]; !ofAccount && !ofNone {
		b.blame(f, "is not true, where %v would be", reasons)
	}
	if h := b.holds[f.Hold]; h != nil && h.status(f.Timestamp) != "held" && f.Reason != "hold_"+h.status(f.Timestamp) {
		b.blame(f, "hides that its hold had ended")
	}
}

func (b *books) commit(f *fate) {
	for reason, isBinding := range b.obstacles(f) {
		if isBinding {
			b.blame(f, "took effect despite %v", reason)
		}
	}
	amounts, _ := b.effect(f)
	want, h := Receipt{Receipt: api.Receipt{Status: "committed", Timestamp: f.Timestamp}}, b.holds[f.Hold]
	switch f.Verb {
	case Hold, Adjust:
		if want.Status, want.ExpiresAt = map[Verb]string{Hold: "held", Adjust: "adjusted"}[f.Verb], f.Timestamp+f.Value*1e6; f.Value == 0 {
			want.ExpiresAt = h.expiresAt
		}
	case Capture:
		want.Status = "captured"
	case Void:
		want.Status = "voided"
	case Close:
		want.Amount = amounts[f.SweepTo]
	case Pay:
		if f.UpTo {
			want.Amount = amounts[f.Legs[1].Account]
		}
	}
	if f.Receipt != want {
		b.blame(f, "should have had %+v", want)
	}
	b.apply(f, amounts, want.ExpiresAt)
}

func (b *books) apply(f *fate, amounts sums, expiresAt int64) {
	change := Item{Timestamp: f.Timestamp, ID: f.ID, Legs: amounts.legs(), ExpiresAt: expiresAt, Tags: f.Tags}
	switch h := b.holds[f.Hold]; f.Verb {
	case Pay:
		b.originals[f.ID] = &original{left: amounts.size()}
		b.post(f, change)
	case Hold:
		h = &hold{totals: amounts, left: amounts, expiresAt: expiresAt, tags: f.Tags, reverses: b.originalOf(f)}
		b.holds[f.ID], change.Kind = h, "hold"
		for id := range amounts {
			b.account(id).holds[h] = true
		}
		if h.reverses != nil {
			h.reverses.disputes = append(h.reverses.disputes, h)
		}
		b.feed = append(b.feed, change)
	case Adjust:
		h.left, h.totals, h.expiresAt, change.Kind = h.left.plus(1, amounts.plus(-1, h.totals)), amounts, expiresAt, "hold_adjusted"
		b.feed = append(b.feed, change)
	case Capture:
		if h.left, change.Tags = h.left.plus(-1, amounts), h.tags; !f.Partial {
			h.ending = "captured"
		}
		if f.Legs == nil {
			change.ID = f.Hold
		}
		b.post(f, change)
	case Void:
		h.ending = "voided"
		b.feed = append(b.feed, Item{Timestamp: f.Timestamp, Kind: "void", ID: f.Hold, Legs: h.totals.legs(), Tags: h.tags})
	case Freeze:
		b.account(f.Account).state = "frozen"
	case Unfreeze:
		b.account(f.Account).state = "open"
	case Limit:
		b.account(f.Account).limit = f.Value
	case Restrict:
		b.account(f.Account).restrict(*f.Limits)
	case Close:
		b.post(f, change)
		b.account(f.Account).state = "closed"
	case ClosePeriod:
		if f.Day > b.closedThrough {
			b.closedThrough = f.Day
		}
	}
}

// post books a transfer on its business date, or else on the day of its commit.
func (b *books) post(f *fate, transfer Item) {
	transfer.Kind, transfer.EffectiveAt, transfer.Force = "transfer", f.Day.start(b.zone), f.Force
	if o := b.originalOf(f); o != nil {
		o.left -= sumsOf(transfer.Legs).size()
	}
	day := f.Day
	if day == "" {
		day = dayOf(f.Timestamp, b.zone)
	}
	moved := sumsOf(transfer.Legs)
	for id, a := range b.accounts {
		if a.limits.DailyDebits != nil {
			_, debits := f.sides(id, moved)
			a.debited[dayOf(f.Timestamp, b.zone)] += debits
		}
	}
	for _, leg := range transfer.Legs {
		a := b.account(leg.Account)
		a.balance += leg.Amount
		a.byDay[day] += leg.Amount
		a.entries = append(a.entries, entry{Item{Timestamp: f.Timestamp, ID: transfer.ID, Amount: leg.Amount}, day})
	}
	for _, tag := range transfer.Tags {
		b.tagged[tag] = append(b.tagged[tag], transfer)
	}
	if b.feed = append(b.feed, transfer); f.Force {
		b.forced = append(b.forced, f.Timestamp)
	}
}
