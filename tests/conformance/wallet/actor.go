package wallet

import (
	"math/rand"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// An actor is a client that works in one circle.
type actor struct {
	client
	*rand.Rand
	*circle
}

func (w *Wallets) actor(r *rand.Rand, node lab.Node, c *circle) actor {
	return actor{client{w, node, r.Intn(3) == 0}, r, c}
}

func (a actor) elsewhere(r *rand.Rand) actor {
	return a.actor(r, a.lab.Node(1+r.Intn(len(a.lab.Nodes()))), a.circle)
}

// company is the members and the present guest.
func (a actor) company() []uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return append(a.members[:], a.guests[a.guest])
}

func (a actor) anyone() uint64 { return a.company()[a.Intn(len(a.members)+1)] }

func (a actor) remember(moment int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.moments = append(a.moments, moment)
}

// recent picks one of the last few of a list.
func recent[T any](a actor, list *[]T, few int) (item T, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if few > len(*list) {
		few = len(*list)
	}
	if few == 0 {
		return item, false
	}
	return (*list)[len(*list)-1-a.Intn(few)], true
}

// deliver sends a write again for as long as it may have had an effect. One that has only been
// refused is soon given up, and must then never be seen.
func (a actor) deliver(w Write) Op {
	op := a.write(w)
	for doubt := false; !op.Settled() && !a.load.Stopped(); op = a.elsewhere(a.Rand).write(w) {
		time.Sleep(100 * time.Millisecond)
		if doubt = doubt || op.InDoubt(); !doubt && a.Intn(4) > 0 {
			break
		}
	}
	if op.Result == history.Answered {
		a.remember(op.Receipt.Timestamp)
	}
	return op
}

// meanwhile has another node take a write at the same time.
func (a actor) meanwhile(w Write) {
	a.load.Go(func(r *rand.Rand) { a.elsewhere(r).deliver(w) })
}

// payment has two legs, or three of which one or two are debits.
func (a actor) payment(verb Verb) Write {
	accounts := a.company()
	a.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	amount, third := 2+a.Int63n(40), 1+a.Int63n(20)
	if accounts[1] == a.members[0] {
		amount *= 2 // keeps the others poor
	}
	legs := []api.Leg{{Account: accounts[0], Amount: -amount}, {Account: accounts[1], Amount: amount}}
	switch a.Intn(6) {
	case 0:
		legs[0].Amount -= third
		legs = append(legs, api.Leg{Account: accounts[2], Amount: third})
	case 1:
		legs[1].Amount += third
		legs = append(legs, api.Leg{Account: accounts[2], Amount: -third})
	}
	legs = api.Canonical(legs)
	w := Write{Verb: verb, Account: legs[0].Account, ID: a.newID(), Legs: legs}
	if verb == Hold {
		w.Value = 1 + a.Int63n([]int64{60, 300, 300, 2000}[a.Intn(4)])
	}
	return w
}

// less takes some cents off a payment, and leaves every leg in it.
func less(legs []api.Leg, cents int64) []api.Leg {
	legs = append([]api.Leg(nil), legs...)
	debit, credit := 0, 0 // the largest of each
	for i, leg := range legs {
		if leg.Amount < legs[debit].Amount {
			debit = i
		}
		if leg.Amount > legs[credit].Amount {
			credit = i
		}
	}
	legs[debit].Amount += cents
	legs[credit].Amount -= cents
	return legs
}

func (a actor) anyDebited(w Write) uint64 {
	names := api.Transfer{Legs: w.Legs}.Names()
	return names[a.Intn(len(names))].Payer
}

func (a actor) ending(hold Write) Write {
	if a.Intn(3) == 0 {
		return Write{Verb: Void, Account: hold.Account, ID: hold.ID}
	}
	cents := a.Int63n(2)
	return Write{Verb: Capture, Account: hold.Account, ID: hold.ID, Legs: less(hold.Legs, cents), Whole: cents == 0}
}

func (a actor) spend() {
	switch roll := a.Intn(100); {
	case roll < 30:
		a.deliver(a.payment(Pay))
	case roll < 33: // Holds and transfers share their ids.
		hold := a.payment(Hold)
		a.meanwhile(Write{Verb: Pay, Account: hold.Account, ID: hold.ID, Legs: less(hold.Legs, 1)})
		a.deliver(hold)
	case roll < 75:
		a.hold()
	default:
		if hold, ok := recent(a, &a.holds, 10); ok {
			a.deliver(a.ending(hold))
		}
	}
}

// hold places one, and ends it twice at once, or as it expires, or leaves it to others.
func (a actor) hold() {
	hold := a.payment(Hold)
	a.mu.Lock()
	a.holds = append(a.holds, hold)
	a.mu.Unlock()
	placed := a.deliver(hold)
	if placed.Result != history.Answered || placed.Receipt.declined() {
		return
	}
	switch a.Intn(3) {
	case 0:
		rival := a.ending(hold)
		rival.Under = a.anyDebited(hold)
		a.meanwhile(rival)
		a.deliver(a.ending(hold))
	case 1:
		a.load.Go(func(r *rand.Rand) {
			b := a.elsewhere(r)
			time.Sleep(time.Duration(hold.Value-r.Int63n(50)) * time.Millisecond)
			b.meanwhile(b.ending(hold))
			b.read(Read{Subject: OfAccount, Account: hold.Account})
			b.read(Read{Subject: OfHold, Account: hold.Account, ID: hold.ID})
			time.Sleep(50 * time.Millisecond)
			b.remember(placed.Receipt.ExpiresAt)
		})
	}
}

func (a actor) change(verb Verb, account uint64, value int64) Write {
	return Write{Verb: verb, Account: account, ID: a.newID(), Value: value}
}

func (a actor) manage() {
	company := a.company()
	account := company[1+a.Intn(len(company)-1)]
	switch roll := a.Intn(10); {
	case roll < 2:
		freeze := a.change(Freeze, account, 0)
		a.deliver(freeze)
		time.Sleep(time.Duration(a.Intn(40)) * time.Millisecond)
		a.deliver(a.change(Unfreeze, account, 0))
		a.write(freeze) // a late copy
	case roll < 3:
		a.deliver(a.change(Unfreeze, account, 0))
	case roll < 4:
		a.outdate(a.change(Unfreeze, account, 0), a.change(Freeze, account, 0))
		a.deliver(a.change(Unfreeze, account, 0))
	case roll < 6:
		a.outdate(a.change(Limit, account, a.Int63n(3)*a.Int63n(60)), a.change(Limit, account, a.Int63n(3)*a.Int63n(60)))
	case roll < 7:
		a.outdate(a.change(Label, account, 1+a.Int63n(1e9)), a.change(Label, account, 1+a.Int63n(1e9)))
	default:
		a.dismiss(company[len(company)-1])
	}
}

// outdate makes two changes, and then sends the first again through another node. The second has to stand.
func (a actor) outdate(first, second Write) {
	a.deliver(first)
	a.deliver(second)
	a.elsewhere(a.Rand).deliver(first)
	a.read(Read{Subject: OfAccount, Account: first.Account})
	a.read(Read{Subject: OfMetadata, Account: first.Account})
}

// dismiss brings the guest's balance to zero, and tries to close it before anyone pays it again.
func (a actor) dismiss(guest uint64) {
	if balance := a.read(Read{Subject: OfAccount, Account: guest}).View.Balance; balance != 0 {
		legs := []api.Leg{{Account: guest, Amount: -balance}, {Account: a.members[0], Amount: balance}}
		if balance < 0 {
			legs[0], legs[1] = legs[1], legs[0]
		}
		a.deliver(Write{Verb: Pay, Account: legs[0].Account, ID: a.newID(), Legs: legs})
	}
	a.meanwhile(a.change(Label, guest, 1+a.Int63n(1e9)))
	if a.deliver(a.change(Close, guest, 0)).Receipt.Committed() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.guests[a.guest] == guest && a.guest+1 < len(a.guests) {
			a.guest++
		}
	}
}

// someMoment is at or next to an outcome or an expiry, or just ahead of true time, or zero, for now.
func (a actor) someMoment() int64 {
	moment, ok := recent(a, &a.moments, 300)
	switch roll := a.Intn(10); {
	case roll < 5 || !ok:
		return 0
	case roll < 9:
		return moment + a.Int63n(3) - 1
	}
	if now := a.load.Clock(a.node.ID); time.Duration(now.Latest-now.Earliest) <= time.Second {
		return now.Latest
	}
	return 0
}

func (a actor) look() {
	hold, held := recent(a, &a.holds, 20)
	switch roll, at := a.Intn(10), a.someMoment(); {
	case roll < 4 || !held:
		a.read(Read{Subject: OfAccount, Account: a.anyone(), At: at})
	case roll < 5:
		a.read(Read{Subject: OfMetadata, Account: a.anyone(), At: at})
	case roll < 7:
		a.read(Read{Subject: OfHold, Account: hold.Account, Under: a.anyDebited(hold), ID: hold.ID, At: at})
	case roll < 8:
		a.read(Read{Subject: OfTransfer, Account: hold.Account, Under: a.anyDebited(hold), ID: hold.ID})
	default:
		if after, _ := recent(a, &a.moments, 300); after != 0 && after < at {
			a.period(Read{Account: a.anyone(), After: after - a.Int63n(2), At: at}, 1+a.Intn(20))
		}
	}
}

func (a actor) audit() {
	r := Read{Subject: OfQuery, Accounts: a.company(), At: a.someMoment()}
	if a.Intn(2) == 0 {
		r.Subject, r.Account = OfBlock, a.anyone()
		r.After, _ = recent(a, &a.moments, 2000)
	}
	a.ask(r, time.Duration(a.Intn(300))*time.Millisecond)
}
