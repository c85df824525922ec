package payments

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"sync"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// An actor makes up the requests of one circle.
type actor struct {
	client
	*rand.Rand
	*circle
}

func (p *Payments) actor(r *rand.Rand, node lab.Node, c *circle) actor {
	return actor{client{Payments: p, node: node}, r, c}
}

func (a actor) elsewhere() actor {
	return a.actor(rand.New(rand.NewSource(a.Int63())), a.lab.Node(1+a.Intn(len(a.lab.Nodes()))), a.circle)
}

// pick chooses one of the latest items or, just as often, any at all, which may have been archived.
func pick[T any](a actor, log *history.Log[T]) (item T, ok bool) {
	items := log.Ops()
	if len(items) > 8 && a.Intn(2) == 0 {
		items = items[len(items)-8:]
	}
	if len(items) == 0 {
		return item, false
	}
	return items[a.Intn(len(items))], true
}

// deliver sends a request, and usually sends it again if it has to, through other nodes.
func (a actor) deliver(r *Request) Op {
	a.requests.Add(r)
	op := a.send(r)
	for tries := 0; !op.settled().Settled() && tries < 3 && a.Intn(4) > 0 && !a.load.Stopped(); tries++ {
		time.Sleep(50 * time.Millisecond)
		op = a.elsewhere().send(r)
	}
	for i, outcome := range op.Outcomes {
		if w := r.Writes[i]; outcome.Result == history.Answered {
			a.moments.Add(outcome.Timestamp)
			if !outcome.declined() && w.Verb != Hold && w.Legs != nil {
				a.paid.Add(w)
			}
		}
	}
	return op
}

func single(w Write) *Request { return &Request{Writes: []Write{w}} }

// race delivers requests at the same time, through any nodes. It does not wait long for a node that is frozen.
func (a actor) race(requests ...*Request) {
	var running sync.WaitGroup
	for _, r := range requests {
		r, rival := r, a.elsewhere()
		running.Add(1)
		a.load.Go(func(*rand.Rand) {
			defer running.Done()
			rival.deliver(r)
		})
	}
	done := make(chan struct{})
	go func() {
		running.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(300 * time.Millisecond):
	}
}

func (a actor) newReference() string { return fmt.Sprint("order/", a.references.Add(1)) }

// someReference is one that is being raced for, one that is long taken, or the next to be made up.
func (a actor) someReference() string {
	count := a.references.Load() + 1
	if a.Intn(2) == 0 {
		return fmt.Sprint("order/", count-a.Int63n(10))
	}
	return fmt.Sprint("order/", 1+a.Int63n(count))
}

func (a actor) dressed(w Write) Write {
	if a.Intn(2) == 0 {
		w.Metadata = json.Number(fmt.Sprint(1 + a.Intn(1e6)))
	}
	if w.Verb == Pay && a.Intn(3) == 0 {
		w.EffectiveAt = 1e18 + a.Int63n(1e18)
	}
	if roll := a.Intn(12); roll < 3 {
		w.Reference = a.newReference()
	} else if roll == 3 {
		w.Reference = a.someReference()
	}
	return w
}

// someLegs debit one account and credit one or two. The members stay poor, since they often pay the first.
func (a actor) someLegs(c *circle) []api.Leg {
	order, amount := a.Perm(circleSize), int64(10+a.Intn(90))
	if order[0] != 0 && order[2] != 0 && a.Intn(3) == 0 {
		return legs(c.members[order[0]], c.members[0], 2*amount)
	}
	all := legs(c.members[order[0]], c.members[order[1]], amount)
	if a.Intn(3) == 0 {
		all[0].Amount -= amount
		all = append(all, api.Leg{Account: c.members[order[2]], Amount: amount})
	}
	return all
}

func (a actor) payment() Write { return a.dressed(a.transfer(a.someLegs(a.circle))) }

func (a actor) holdOf(w Write) Write {
	w.Verb, w.EffectiveAt, w.LifeMs = Hold, 0, []int64{30, 100, 3000, 12_000}[a.Intn(4)]
	return w
}

func (a actor) spend() {
	acts := []func(){a.pay, a.pay, a.raceForReference, a.refund, a.refund, a.ship, a.chain, a.chain, a.retry, a.forge, a.splitBill, a.overreach}
	acts[a.Intn(len(acts))]()
}

// pay sometimes has the transfer reversed while it is still under way.
func (a actor) pay() {
	if w := a.payment(); a.Intn(4) == 0 {
		a.race(single(w), single(a.reversal(w)))
	} else {
		a.deliver(single(w))
	}
}

// raceForReference has payers of all circles, some of them too poor, ask for one reference.
func (a actor) raceForReference() {
	var rivals []*Request
	for reference := a.newReference(); len(rivals) < 4; {
		w := a.dressed(a.transfer(a.someLegs(a.circles[a.Intn(circleCount)])))
		switch w.Reference = reference; a.Intn(6) {
		case 0:
			rivals = append(rivals, single(a.holdOf(w)))
		case 1:
			rivals = append(rivals, &Request{Mode: Atomic, Writes: []Write{w, a.transfer(a.someLegs(a.circle))}})
		default:
			rivals = append(rivals, single(w))
		}
	}
	a.race(rivals...)
}

// part is some or all of one credit among legs, with the debit that pays for it.
func (a actor) part(whole []api.Leg) []api.Leg {
	credit := whole[1+a.Intn(len(whole)-1)]
	return legs(whole[0].Account, credit.Account, 1+a.Int63n(credit.Amount)*int64(1+a.Intn(2))/2)
}

// reversal may have any payee of the original as its payer, and so any range as its coordinator.
func (a actor) reversal(original Write) Write {
	w := a.transfer(negated(a.part(original.Legs)))
	w.Reverses = &original.Identity
	return a.dressed(w)
}

func (a actor) refund() {
	original, ok := pick(a, &a.paid)
	if !ok {
		return
	}
	rivals := []*Request{single(a.reversal(original)), single(a.reversal(original)), single(a.reversal(original))}
	if a.Intn(2) == 0 {
		rivals = append(rivals, a.batch(a.reversal(original), a.reversal(original)))
	}
	a.race(rivals...)
}

// ship places a hold, and has rounds of captures race each other, a void and its expiry.
func (a actor) ship() {
	hold := a.holdOf(a.payment())
	if placed := a.deliver(single(hold)); placed.Result != history.Answered || placed.Outcomes[0].declined() {
		return
	}
	capture := func(id string, partial bool) *Request {
		w := Write{Verb: Capture, Identity: api.Identity{Payer: hold.Payer, ID: id}, Hold: hold.ID, Partial: partial}
		if a.Intn(8) > 0 {
			w.Legs = a.part(hold.Legs)
		}
		return single(w)
	}
	a.race(capture(a.newID(), true), capture(a.newID(), true), capture(a.newID(), true))
	last := []*Request{capture(a.newID(), true)}
	void := single(Write{Verb: Void, Identity: hold.Identity, Hold: hold.ID})
	for _, ending := range []*Request{capture(a.newID(), false), capture(hold.ID, false), void} {
		if a.Intn(2) == 0 {
			last = append(last, ending)
		}
	}
	a.race(last...)
}

// splitBill holds the shares of two accounts, captures one share or both, and then all that is left.
func (a actor) splitBill() {
	order, first, second := a.Perm(circleSize), int64(1+a.Intn(20)), int64(1+a.Intn(20))
	payee := a.members[order[2]]
	hold := a.transfer(append(legs(a.members[order[0]], payee, first), api.Leg{Account: a.members[order[1]], Amount: -second}))
	hold.Legs[2].Amount += second
	hold.Verb, hold.LifeMs = Hold, 3000
	if placed := a.deliver(single(hold)); placed.Result != history.Answered || placed.Outcomes[0].declined() {
		return
	}
	capture := func(legs []api.Leg, partial bool) {
		a.deliver(single(Write{Verb: Capture, Identity: api.Identity{Payer: hold.Payer, ID: a.newID()}, Hold: hold.ID, Legs: legs, Partial: partial}))
	}
	capture(legs(hold.Payer, payee, -hold.Legs[0].Amount), true)
	if a.Intn(3) == 0 {
		capture(nil, true)
	}
	capture(nil, false)
}

// overreach sends an atomic batch in which one payer pays a cent, and more than it can have, in either order.
func (a actor) overreach() {
	payer := a.members[1+a.Intn(circleSize-1)]
	writes := []Write{a.transfer(legs(payer, a.members[0], 1)), a.transfer(legs(payer, a.members[0], 1e9))}
	if a.Intn(2) == 0 {
		writes[1].Reference = a.someReference()
	}
	a.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	a.deliver(&Request{Mode: Atomic, Writes: writes})
}

// closePeriod reads a statement up to "now" by some node's clock, which may be ahead of the account's leaseholder.
func (a actor) closePeriod() {
	now := a.load.Clock(a.elsewhere().node.ID)
	if len(a.moments.Ops()) == 0 || now.Latest == 0 || time.Duration(now.Latest-now.Earliest) > time.Second {
		return
	}
	period := Read{Subject: OfStatement, Account: a.members[a.Intn(circleSize)], At: now.Latest, Limit: 100, Oldest: a.Intn(4) > 0}
	if after := now.Earliest - int64(time.Second); after > a.moments.Ops()[0] {
		period.After = after
	}
	a.read(period)
}

// batch leaves no reference twice among its transfers, which would make an atomic one invalid.
func (a actor) batch(writes ...Write) *Request {
	seen := map[string]bool{}
	for i, w := range writes {
		if seen[w.Reference] {
			writes[i].Reference = ""
		}
		seen[w.Reference] = true
	}
	return &Request{Mode: []string{Atomic, Atomic, Ordered, Ordered, Independent}[a.Intn(5)], Writes: writes}
}

// chain passes more money round the circle than any member has. Sometimes the order is wrong, or two copies race.
func (a actor) chain() {
	var writes []Write
	from, amount := a.members[0], int64(1000+a.Intn(1000))
	for _, i := range a.Perm(circleSize - 1)[:1+a.Intn(circleSize-1)] {
		writes, from = append(writes, a.dressed(a.transfer(legs(from, a.members[1+i], amount)))), a.members[1+i]
	}
	writes = append(writes, a.transfer(legs(from, a.members[0], amount+20*a.Int63n(2))))
	if i := 1 + a.Intn(len(writes)-1); a.Intn(6) == 0 {
		writes[i-1], writes[i] = writes[i], writes[i-1]
	}
	if r := a.batch(writes...); a.Intn(3) == 0 {
		a.race(r, r)
	} else {
		a.deliver(r)
	}
}

func (a actor) retry() {
	if r, ok := pick(a, &a.requests); ok {
		a.send(r)
	}
}

// forge uses a committed transfer's id again, with another reference.
func (a actor) forge() {
	if w, ok := pick(a, &a.paid); ok && w.Verb == Pay {
		w.Reference = "forged/" + w.ID
		a.send(&Request{Writes: []Write{w}, Doom: "conflict"})
	}
}

func (a actor) look() {
	moment, _ := pick(a, &a.moments)
	r, ok := pick(a, &a.requests)
	if !ok || moment == 0 {
		return
	}
	w, account := r.Writes[a.Intn(len(r.Writes))], a.members[a.Intn(circleSize)]
	at := []int64{0, moment, moment - 1}[a.Intn(3)]
	switch roll := a.Intn(8); {
	case roll == 0:
		a.read(Read{Subject: OfAccount, Account: account, At: at})
	case roll == 1:
		a.read(Read{Subject: OfHeld, ID: a.someReference()})
	case roll < 4:
		a.read(Read{Subject: OfReference, ID: a.someReference()})
	case roll == 4:
		r := Read{Subject: OfStatement, Account: account, At: at, Limit: 2 + a.Intn(30), Oldest: a.Intn(3) > 0, Details: a.Intn(3) > 0}
		if at == 0 {
			moment = a.moments.Ops()[len(a.moments.Ops())-1]
		}
		if r.After = moment - 2 - a.Int63n(int64(time.Second)); r.After < a.moments.Ops()[0] {
			r.After = 0
		}
		a.read(r)
	case w.Hold != "":
		a.read(Read{Subject: OfHold, Account: w.Payer, ID: w.Hold, At: at})
	default:
		a.read(Read{Subject: OfTransfer, Account: w.Payer, ID: w.ID})
	}
}
