package scenario

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/feed"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// This file reads in a gap: the span of timestamps in which a recovered or restored cluster may differ from the one
// that it came from. Only a request that names the new history may be answered there.

// readsAt makes every kind of read of one timestamp.
func readsAt(node lab.Node, at int64) map[string]func() api.Reply {
	moment, account := fmt.Sprint(at), fmt.Sprint("/v1/accounts/", load.Merchant)
	get := func(path string) func() api.Reply { return func() api.Reply { return node.HTTP.Get(path + moment) } }
	post := func(path string, fields body) func() api.Reply {
		return func() api.Reply { return node.HTTP.Post(path, fields) }
	}
	call := func(name string, fields body) func() api.Reply {
		return func() api.Reply { return api.Call(node.GRPC, "", name, fields) }
	}
	balances := body{"accounts": []uint64{load.Merchant}, "at": moment}
	return map[string]func() api.Reply{
		"an account":             get(account + "?at="),
		"metadata":               get(account + "/metadata?at="),
		"a statement up to it":   get(account + "/entries?through="),
		"a statement from it":    get(account + "/entries?after="),
		"the feed":               get("/v1/changes?since="),
		"balances":               post("/v1/balances", balances),
		"an audit":               post("/v1/audits", body{"at": moment}),
		"balances by gRPC":       call("Ledger.GetBalances", balances),
		"a statement by gRPC":    call("Ledger.ListEntries", body{"account": load.Merchant, "through": moment}),
		"an audit by gRPC":       call("Ledger.RunAudit", body{"at": moment}),
		"the feed by gRPC":       call("Changes.ListChanges", body{"since": moment}),
		"the action log by gRPC": call("Actions.ListActions", body{"since": moment}),
		"SQL":                    func() api.Reply { return queryAt(node, at) },
	}
}

// queryAt dresses SQL's answer as HTTP's would be.
func queryAt(node lab.Node, at int64) api.Reply {
	session, err := api.OpenSession(node.PG, "")
	if err == nil {
		defer session.Close()
		_, err = session.Query(fmt.Sprintf("SET tallydb.as_of = '%d'; SELECT sum(balance) FROM accounts", at))
	}
	if refusal := new(pgconn.PgError); errors.As(err, &refusal) && refusal.Code == api.SQLHistoryChanged {
		return api.Reply{Status: http.StatusGone}
	}
	return api.Reply{Status: http.StatusOK, Err: err}
}

// wantReads makes them all through every node.
func (r *run) wantReads(cluster *lab.Lab, at int64, status int, why string) {
	for _, node := range cluster.Nodes() {
		for what, read := range readsAt(node, at) {
			if reply := untilFinal(what, read); reply.Status != status {
				r.found.Add(check.Histories, "%s at %d, %s, should get %d from node %d, and got %v", what, at, why, status, node.ID, reply)
			}
		}
	}
}

// lastPage is that of a consumer that has all of the feed so far.
func (r *run) lastPage() feed.Page {
	var page feed.Page
	now := r.load.AwaitBalancesAt(1, []uint64{load.Merchant}, 0).Timestamp
	lab.Await("a page of the feed", func() error { return r.anyAddress().Get(fmt.Sprint("/v1/changes?since=", now)).Into(&page) })
	return page
}

// readGapOfRecovery reads a moment at which the old cluster had lost its majority. Clients that still name the old history get nothing.
func readGapOfRecovery(r *run) {
	old := r.lab.Node(1).History()
	witness := r.loseInStep()
	r.sleep(1000, 1000)
	inGap := time.Now().UnixNano()
	r.spoiled = append(r.spoiled, doomed...)
	r.recover(func() {
		r.wantReads(r.lab, inGap, http.StatusGone, "in the gap and with no history")
		r.wantReads(r.lab, r.load.AwaitBalancesAt(1, []uint64{load.Merchant}, 0).Timestamp, http.StatusOK, "after the gap")
		r.lab.NameHistory(old)
		r.wantReads(r.lab, inGap, http.StatusGone, "in the gap and with the old history")
		r.outage("every request naming the old history")
	}, "--lost", side(doomed...))
	r.wantReads(r.lab, inGap, http.StatusOK, "in the gap and with the new history")
	r.load.AwaitBalancesAt(1, []uint64{load.Merchant, load.Mint}, inGap)
	r.wantServed(witness, r.everyNode()...)
}

// readGapOfRestore brings a restored cluster the timestamps and cursors of its original, which has gone on since the backup.
func readGapOfRestore(r *run) {
	taken, err := r.backUp()
	lab.Must(err)
	r.load.AwaitProgress(1)
	beyond := r.lastPage().Through
	target := r.newTarget()
	defer target.Run("down")
	lab.Must(target.Tool(toolTimeout, new(any), "restore", "--from", r.backups()))
	for _, fail := range []func(*run){func(*run) {}, blackout} {
		fail(newRun(target, r.Int63(), r.load))
		target.AwaitReady()
		target.NameHistory("")
		r.wantReads(target, taken.Timestamp, http.StatusOK, "which is the restored moment")
		r.wantReads(target, taken.Timestamp+1, http.StatusGone, "just beyond the restored moment")
		r.wantReads(target, beyond, http.StatusGone, "beyond the restored moment")
		late := "/v1/changes?cursor=" + r.lastPage().Cursor
		if reply := untilFinal(late, func() api.Reply { return target.Node(1).HTTP.Get(late) }); reply.Status != http.StatusGone {
			r.found.Add(check.Histories, "a cursor that the original gave out after the restore got %v", reply)
		}
		target.NameHistory(r.lab.Node(1).History())
		r.wantReads(target, beyond, http.StatusGone, "beyond the restored moment and with the old history")
		target.NameHistory("")
		target.NameHistory(target.Node(1).History())
		r.wantReads(target, taken.Timestamp+1, http.StatusOK, "beyond the restored moment and with the new history")
	}
	r.load.ReadRestored(target, taken.Timestamp)
}
