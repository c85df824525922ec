package issuer

// Limits are an account's. One that is nil is not set.
type Limits struct {
	MinBalance  *int64 `json:"min_balance,omitempty"`
	MaxBalance  *int64 `json:"max_balance,omitempty"`
	BlockDebits bool   `json:"block_debits,omitempty"`
	DailyDebits *int64 `json:"daily_debits,omitempty"`
}

// addTo puts those that are set in a request.
func (l Limits) addTo(fields body) {
	for name, amount := range map[string]*int64{"min_balance": l.MinBalance, "max_balance": l.MaxBalance, "daily_debits": l.DailyDebits} {
		if amount != nil {
			fields[name] = *amount
		}
	}
	fields["block_debits"] = l.BlockDebits
}

func (a actor) someLimits() *Limits {
	some := func(oneIn int, least, span int64) *int64 {
		if amount := least + a.Int63n(span); a.oneIn(oneIn) {
			return &amount
		}
		return nil
	}
	return &Limits{some(3, 0, 40), some(3, 40, 100), a.oneIn(6), some(2, 0, 150)}
}

// restrict replaces the limits. The day's count goes on for as long as there is a daily limit.
func (a *account) restrict(limits Limits) {
	if a.limits = limits; limits.DailyDebits == nil || a.debited == nil {
		a.debited = map[Day]int64{}
	}
}

// sides gives all that a write with these amounts credits to an account, and all that it debits.
func (f *fate) sides(id uint64, amounts sums) (credits, debits int64) {
	legs := amounts.legs()
	if f.Verb == Pay && !f.UpTo {
		legs = f.Legs
	}
	for _, leg := range legs {
		if leg.Account == id && leg.Amount > 0 {
			credits += leg.Amount
		} else if leg.Account == id {
			debits -= leg.Amount
		}
	}
	return credits, debits
}

// room is the most that an account's limits let be newly debited or held, after so much has been credited.
func (b *books) room(id uint64, t int64, credits int64) int64 {
	a, available, room := b.account(id), b.available(id, t), int64(1)<<60
	if least := a.limits.MinBalance; least != nil {
		room = available + credits - *least
	}
	if most := a.limits.DailyDebits; most != nil {
		if left := *most - a.debited[dayOf(t, b.zone)] - (a.balance - available); left < room {
			room = left
		}
	}
	return room
}

// exceedsLimit says whether a write would break one of an account's limits. Its arguments are those of effect.
func (b *books) exceedsLimit(f *fate, id uint64, amounts, spent sums) bool {
	a := b.account(id)
	credits, debits := f.sides(id, amounts)
	fresh := debits
	if f.Hold != "" && debits > 0 { // What is held has been judged already.
		fresh = -spent[id]
	}
	if f.Verb == Hold || f.Verb == Adjust {
		credits, debits = 0, fresh
	}
	isSwept := f.UpTo && id == f.Legs[0].Account
	return a.limits.BlockDebits && (debits > 0 || isSwept) ||
		credits > 0 && a.limits.MaxBalance != nil && a.balance+credits > *a.limits.MaxBalance ||
		fresh > 0 && fresh > b.room(id, f.Timestamp, credits)
}
