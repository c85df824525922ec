package issuer

import (
	"fmt"
	"math/rand"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// An actor chooses what one client does next in one circle.
type actor struct {
	client
	*rand.Rand
	circle int
}

func (s *Issuer) nthDay(n int64) Day {
	return dayOf(s.firstDay.AddDate(0, 0, int(n)).UnixNano(), time.UTC)
}

func circleTag(circle int) string { return fmt.Sprint("circle ", circle) }

func between(from, to uint64, amount int64) []api.Leg {
	return []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}
}

func (a actor) oneIn(n int) bool { return a.Intn(n) == 0 }

func (a actor) amount() int64 { return 1 + a.Int63n(40) }

func (a actor) anyMember() uint64 { return member(a.circle, a.Intn(members)) }

// shuffled lists the circle's members at random.
func (a actor) shuffled() (accounts []uint64) {
	for _, place := range a.Perm(members) {
		accounts = append(accounts, member(a.circle, place))
	}
	return accounts
}

// someDay is mostly at the edge of the closed period, and else far ahead or none.
func (a actor) someDay() Day {
	switch roll := a.Intn(10); {
	case roll < 5:
		return ""
	case roll < 6:
		return a.nthDay(20_000 + a.Int63n(400))
	}
	return a.nthDay(a.period.Load() + a.Int63n(5))
}

// currentTag is one that only a few hundred requests in a row share.
func (a actor) currentTag() string { return fmt.Sprint("run/", a.serial.Load()/300) }

func (a actor) someTags() []string {
	return [][]string{nil, nil, {circleTag(a.circle)}, {a.currentTag(), circleTag(a.circle)}}[a.Intn(4)]
}

// submit names the writes, and makes the first attempt at them.
func (a actor) submit(r ...*Write) Op {
	for i, w := range r {
		if w.ID == "" {
			w.ID = fmt.Sprint("i", a.serial.Add(1))
		}
		if a.oneIn(2) {
			w.DatedAt = w.Day.start(a.Zone)
		}
		if i > 0 {
			w.Follows = r[i-1].ID
		}
	}
	op := a.send(a.requests.Add(r))
	if op.Result == history.Answered {
		a.moments.Add(op.Receipt.Timestamp)
	} else if op.InDoubt() {
		select {
		case a.doubtful <- r:
		default:
		}
	}
	return op
}

func (a actor) act() {
	switch roll := a.Intn(100); {
	case roll < 10:
		a.submit(&Write{Verb: Pay, Legs: between(bank, a.anyMember(), 3*a.amount()), Day: a.someDay()})
	case roll < 27:
		a.pay()
	case roll < 30:
		if refund := a.reversal(); refund != nil {
			refund.Force, refund.UpTo = roll == 27, roll == 28
			a.submit(refund)
		}
	case roll < 32:
		a.batch()
	case roll < 47:
		a.place()
	case roll < 85:
		a.step()
	case roll < 87:
		account := a.anyMember()
		a.submit(&Write{Verb: Freeze, Account: account})
		time.Sleep(time.Duration(a.Intn(150)) * time.Millisecond)
		a.submit(&Write{Verb: Unfreeze, Account: account})
	case roll < 89:
		a.submit(&Write{Verb: Unfreeze, Account: a.anyMember()})
	case roll < 90:
		a.submit(&Write{Verb: Limit, Account: a.anyMember(), Value: 10 * a.Int63n(3)})
	case roll < 91:
		account := a.anyMember()
		a.submit(&Write{Verb: Restrict, Account: account, Limits: a.someLimits()})
		time.Sleep(time.Duration(a.Intn(400)) * time.Millisecond)
		a.submit(&Write{Verb: Restrict, Account: account, Limits: &Limits{}})
	default:
		a.resend()
	}
}

// resend sends a request again that is in doubt, or else any recent one.
func (a actor) resend() {
	select {
	case r := <-a.doubtful:
		a.send(r)
	default:
		if r, ok := recent(a.Rand, a.requests.Ops(), 2000); ok {
			a.send(r)
		}
	}
}

func recent[T any](r *rand.Rand, all []T, among int) (chosen T, ok bool) {
	if i := len(all) - 1 - r.Intn(among); i >= 0 {
		return all[i], true
	}
	return chosen, false
}

func (a actor) payment() *Write {
	m := a.shuffled()
	w := &Write{Verb: Pay, Legs: between(m[0], m[1], a.amount()), Day: a.someDay(), Tags: a.someTags()}
	switch roll := a.Intn(10); {
	case roll < 3: // This keeps the circles poor.
		w.Legs, w.UpTo = between(m[0], bank, 10*a.amount()), true
	case roll < 4:
		w.UpTo = true
	case roll < 5:
		w.Force = true
	case roll < 6:
		w.Legs = append(w.Legs, api.Leg{Account: m[2]})
	case roll < 8:
		w.Legs, w.Force = append(w.Legs, between(m[a.Intn(3)], m[3], a.amount())...), a.oneIn(6)
	}
	return w
}

func (a actor) pay() {
	w := a.payment()
	if op := a.submit(w); op.Receipt.Committed() && len(w.Legs) == 2 && (!w.UpTo || op.Receipt.Amount > 0) && a.oneIn(4) {
		a.sales[a.circle].Add(w)
	}
}

// reversal takes back a part of the latest sale, if there is one.
func (a actor) reversal() *Write {
	sale, ok := recent(a.Rand, a.sales[a.circle].Ops(), 1)
	if !ok {
		return nil
	}
	buyer, seller := sale.Legs[0].Account, sale.Legs[1]
	return &Write{Verb: Pay, Legs: a.scaled(between(seller.Account, buyer, seller.Amount), 10, 60), Reverses: &api.Identity{Payer: buyer, ID: sale.ID}}
}

// batch passes one sum round the circle, so that each transfer needs the one before. Other payments come between.
func (a actor) batch() {
	m, sum := a.shuffled(), 500+a.amount()
	r := request{{Verb: Pay, Legs: between(bank, m[0], sum)}}
	steps, isPlain := a.Intn(30), a.oneIn(2)
	for i := 0; i < steps; i++ {
		if r = append(r, &Write{Verb: Pay, Legs: between(m[i%members], m[(i+1)%members], sum)}); !isPlain && a.oneIn(4) {
			r = append(r, a.payment())
		}
	}
	a.submit(append(r, &Write{Verb: Pay, Legs: between(m[steps%members], bank, sum)})...)
}

func (a actor) life() int64 { return 30 + a.Int63n([]int64{300, 1000, 4000}[a.Intn(3)]) }

func (a actor) place() {
	m := a.shuffled()
	w := &Write{Verb: Hold, Legs: between(m[0], m[1], a.amount()), Value: a.life(), Tags: a.someTags()}
	if share := a.amount(); a.oneIn(4) {
		w.Legs[1].Amount += share
		w.Legs = append(w.Legs, api.Leg{Account: m[2], Amount: -share})
	} else if dispute := a.reversal(); dispute != nil && a.oneIn(3) {
		w.Legs, w.Reverses = dispute.Legs, dispute.Reverses
	}
	w.Account = api.Canonical(w.Legs)[0].Account
	if op := a.submit(w); op.Result == history.Answered && !op.Receipt.declined() {
		a.holds[a.circle].Add(w)
	}
}

// scaled gives a hold's legs with each debit changed to some percentage within bounds. The second leg is the credit.
func (a actor) scaled(legs []api.Leg, least, most int64) []api.Leg {
	legs = append([]api.Leg(nil), legs...)
	legs[1].Amount = 0
	for i := range legs {
		if i != 1 {
			legs[i].Amount = (legs[i].Amount*(least+a.Int63n(most-least)) - 99) / 100
			legs[1].Amount -= legs[i].Amount
		}
	}
	return legs
}

// step adjusts or ends one of the latest holds, as other clients are doing too.
func (a actor) step() {
	hold, ok := recent(a.Rand, a.holds[a.circle].Ops(), 2)
	if !ok {
		return
	}
	w := &Write{Verb: Capture, Account: hold.Account, Hold: hold.ID}
	switch roll := a.Intn(20); {
	case roll < 6:
		w.Verb, w.Legs = Adjust, a.scaled(hold.Legs, 30, 250)
	case roll < 8:
		w.Verb, w.Value = Adjust, a.life()
	case roll < 10:
		w.Verb, w.Legs, w.Value = Adjust, a.scaled(hold.Legs, 30, 250), a.life()
	case roll < 13:
		w.Legs, w.Over, w.Force, w.Day = a.scaled(hold.Legs, 80, 400), true, a.oneIn(3), a.someDay()
	case roll < 18:
		w.Legs, w.Partial, w.Day = a.scaled(hold.Legs, 20, 100), !a.oneIn(5), a.someDay()
	case roll < 19:
		w.ID = hold.ID + " rest"
	default:
		w.Verb, w.ID = Void, hold.ID+" void"
	}
	a.submit(w)
}

func (a actor) payTill() {
	a.submit(&Write{Verb: Pay, Legs: between(bank, till(a.till.Load()), a.amount()), Day: a.someDay()})
}

func (a actor) closeTill() {
	number := a.till.Load()
	if op := a.submit(&Write{Verb: Close, Account: till(number), SweepTo: bank}); op.Receipt.Committed() {
		a.till.CompareAndSwap(number, number+1)
	}
}

func (a actor) closePeriod() {
	closed := a.period.Load()
	if a.oneIn(5) { // An earlier day must open nothing again.
		a.submit(&Write{Verb: ClosePeriod, Day: a.nthDay(closed - 2)})
	} else if op := a.submit(&Write{Verb: ClosePeriod, Day: a.nthDay(closed + 1)}); op.Receipt.Committed() {
		a.period.CompareAndSwap(closed, closed+1)
	}
}

// look reads the present, or the very moment of a recent outcome, or a nanosecond before it.
func (a actor) look() {
	var at int64
	if moment, ok := recent(a.Rand, a.moments.Ops(), 500); ok && a.oneIn(3) {
		at = moment - a.Int63n(2)
	}
	hold, isHeld := recent(a.Rand, a.holds[a.circle].Ops(), 4)
	switch roll := a.Intn(100); {
	case roll < 25 && isHeld:
		a.read(Read{Subject: OfHold, Account: hold.Account, Text: hold.ID, At: at})
	case roll < 40:
		a.read(Read{Subject: OfTag, Text: []string{a.currentTag(), circleTag(a.circle)}[a.Intn(2)], Limit: 1 + a.Intn(10), Pages: 1 + a.Intn(3)})
	case roll < 42:
		a.read(Read{Subject: OfPrefix, Text: prefixOf(a.anyMember()), At: at, Through: a.someDay()})
	case roll < 43 && a.oneIn(4):
		a.read(Read{Subject: OfClasses, At: at, Through: a.someDay()})
	case roll < 45:
		a.read(Read{Subject: OfPeriods})
	case roll < 55:
		a.read(Read{Subject: OfAccount, Account: []uint64{bank, till(a.till.Load())}[a.Intn(2)], At: at, Through: a.someDay()})
	default:
		a.read(Read{Subject: OfAccount, Account: a.anyMember(), At: at, Through: a.someDay()})
	}
}
