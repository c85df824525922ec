package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"strings"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file has two tenants that use the same names, references and tags, and reach for each other's accounts.

// A tenant has a pool that may go below zero, and a shop, which is the next account.
type tenant struct {
	pool  uint64
	token string
}

var tenantPools = []uint64{remote + 1000, remote + 2000}

// A probe is a tenant's request, with the result that it must get, and the one that it got.
type probe struct {
	history.Attempt
	What    string
	Wanted  history.Result
	Answer  json.RawMessage
	Own     string // which the answer must show
	Foreign uint64 // the other tenant's pool, which it must not
}

func withTenants(r *run) {
	plain(5, "--secure")(r)
	for _, pool := range tenantPools {
		var made struct{ Token string }
		fields := body{"name": fmt.Sprint("tenant-", pool), "role": "app", "accounts": fmt.Sprint(pool, "-", pool+999)}
		lab.Must(r.anyAddress().Post("/v1/admin/tokens", fields).Into(&made))
		r.tenants = append(r.tenants, tenant{pool, made.Token})
		r.splitAt(pool + 1)
		r.openStrangers(true, pool)
		lab.Must(r.anyAddress().PostAs(made.Token, "/v1/accounts", body{"id": pool + 1, "name": "shop"}).Into(new(any)))
		r.post("/v1/transfers", payment("sale", pool, pool+1, 1000, "1"))
		r.post("/v1/holds", body{"id": "hold", "legs": payment("", pool, pool+1, 9, "")["legs"], "expires_in_ms": 3_600_000})
	}
	r.load.CountStrangers()
}

func transferCall(transfer body) load.Call {
	return load.Post("/v1/transfers", transfer, "CreateTransfer", "create_transfer", transfer)
}

// ownCalls pay the tenant's shop one cent, and find that payment in every way.
func (t tenant) ownCalls(id string) []load.Call {
	legs := []body{{"account": t.pool, "amount": -1}, {"name": "shop", "amount": 1}}
	return []load.Call{
		transferCall(body{"id": id, "legs": legs, "reference": id, "tags": []string{id}, "effective_at": "1600000000000000000"}),
		load.Get(fmt.Sprint("/v1/accounts/", t.pool), "GetAccount", "get_account", body{"id": t.pool, "effective_through": "2021-01-01"}, "id"),
		load.Get("/v1/transfers", "FindTransfer", "find_transfer", body{"reference": id}),
		load.Get("/v1/transfers", "ListTaggedTransfers", "list_tagged_transfers", body{"tag": id}),
	}
}

// trespasses are requests that reach beyond the tenant's own accounts, or its role.
func (t tenant) trespasses(id string, other uint64) []load.Call {
	path, theft := fmt.Sprint("/v1/accounts/", other), payment(id+"-theft", other, t.pool+1, 1, "1")
	refund := payment(id+"-refund", other+1, other, 1, "1")
	refund["reverses"] = body{"payer": other, "id": "sale"}
	hold, both := body{"id": id + "-hold", "legs": theft["legs"], "expires_in_ms": 3_600_000}, body{"accounts": []uint64{t.pool, other}}
	forced := payment(id+"-forced", t.pool, t.pool+1, 1, "1")
	forced["force"] = true
	period := body{"id": id, "through": "2021-01-01"}
	batch := body{"mode": "atomic", "transfers": []body{payment(id+"-cover", t.pool, t.pool+1, 1, "1"), theft}}
	return []load.Call{
		transferCall(theft), transferCall(forced), transferCall(refund), transferCall(payment(id+"-gift", t.pool, other+1, 1, "1")),
		load.Post("/v1/transfers/batch", batch, "CreateTransfers", "create_transfers", batch),
		load.Post("/v1/holds", hold, "PlaceHold", "place_hold", hold),
		load.Post(path+"/holds/hold/capture", body{}, "CaptureHold", "capture_hold", body{"payer": other, "id": "hold"}),
		load.Post(path+"/holds/hold/void", body{}, "VoidHold", "void_hold", body{"payer": other, "id": "hold"}),
		load.Post(path+"/freeze", body{"id": id}, "FreezeAccount", "", body{"account": other, "id": id}),
		load.Post("/v1/accounts", body{"id": other + 2}, "OpenAccount", "open_account", body{"id": other + 2}),
		load.Post("/v1/periods/close", period, "ClosePeriod", "close_period", period),
		load.Post("/v1/balances", both, "GetBalances", "get_balances", both),
		load.Get(path, "GetAccount", "get_account", body{"id": other}, "id"),
		load.Get(path+"/entries", "ListEntries", "list_entries", body{"account": other}, "account"),
		load.Get(path+"/holds", "ListHolds", "list_holds", body{"account": other}, "account"),
		load.Get(path+"/transfers/sale", "GetTransfer", "get_transfer", body{"payer": other, "id": "sale"}, "payer", "id"),
		load.Get("/v1/changes", "", "", body{"first_account": other, "last_account": other + 1}),
	}
}

// probe repeats a tenant's call until it is settled.
func (r *run) probe(random *rand.Rand, t tenant, what load.Call, p probe) probe {
	lab.Await(what.Path, func() error {
		via := what.AnyWay()
		p.What = fmt.Sprint(what.Path, " by ", via, " ", history.JSON(what.Message))
		if p.Attempt = r.load.Try(r.lab.Node(1+random.Intn(len(r.lab.Nodes()))), t.token, via, what, &p.Answer); !p.Settled() {
			return fmt.Errorf("%+v", p.Attempt)
		}
		return nil
	})
	return p
}

func trespassAmongTenants(r *run) {
	var (
		probes history.Log[probe]
		rounds history.Log[string]
	)
	r.amidFaults([]uint64{tenantPools[0], tenantPools[1], tenantPools[1] + 1, 0}, func(random *rand.Rand) {
		id := rounds.Add(fmt.Sprint("r", random.Int63()))
		for i, t := range r.tenants {
			other := r.tenants[1-i].pool
			for _, what := range t.ownCalls(id) {
				probes.Add(r.probe(random, t, what, probe{Wanted: history.Answered, Own: fmt.Sprint(t.pool), Foreign: other}))
			}
			for _, what := range []load.Call{load.Get("/v1/accounts", "ListAccounts", "list_accounts", body{"prefix": "s"}),
				load.Get("/v1/changes", "", "", body{"limit": 30})} {
				probes.Add(r.probe(random, t, what, probe{Wanted: history.Answered, Own: fmt.Sprint(t.pool + 1), Foreign: other}))
			}
			for _, what := range t.trespasses(id, other) {
				probes.Add(r.probe(random, t, what, probe{Wanted: history.Denied, Foreign: other}))
			}
		}
	})
	fmt.Printf("  %d operations of tenants\n", len(probes.Ops()))
	r.found = append(r.found, judgeProbes(probes.Ops())...)
	for _, pool := range tenantPools {
		var last api.Snapshot
		lab.Must(r.settle("/v1/balances", body{"accounts": []uint64{pool, pool + 1}}).Into(&last))
		if paid := int64(1000 + len(rounds.Ops())); *last.Balances[0].Balance != -paid || *last.Balances[1].Balance != paid {
			r.found.Add(check.Tenants, "a pool has paid its shop %d, and nothing else: %s", paid, history.JSON(last))
		}
	}
}

func judgeProbes(probes []probe) (found check.Violations) {
	for _, p := range probes {
		shows := func(account any) bool { return strings.Contains(string(p.Answer), fmt.Sprintf(`"%v"`, account)) }
		if p.Result != p.Wanted || p.Own != "" && !shows(p.Own) || shows(p.Foreign) || shows(p.Foreign+1) || shows("declined") {
			found.Add(check.Tenants, "%s", history.JSON(p))
		}
	}
	return found
}
