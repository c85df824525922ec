package scenario

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
	"tallydb/conformance/routing"
)

// This file has requests and processes that must be turned away, and change nothing.

// settle repeats a write until its answer is final.
func (r *run) settle(path string, fields body) api.Reply { return settleAt(r.anyAddress, path, fields) }

func settleAt(anyAddress func() api.Node, path string, fields any) api.Reply {
	return untilFinal(path, func() api.Reply { return anyAddress().Post(path, fields) })
}

// untilFinal repeats a request for as long as its answer may change.
func untilFinal(what string, send func() api.Reply) (reply api.Reply) {
	lab.Await(what, func() error {
		if reply = send(); reply.Err != nil || reply.Status >= 500 || reply.Status == http.StatusTooManyRequests {
			return fmt.Errorf("%v", reply)
		}
		return nil
	})
	return reply
}

// reuseIDs sends used ids again with other contents, under a new leader each time.
func reuseIDs(r *run) {
	const firstDate = 1_798_675_200_000_000_000
	refund := func(id string, from, to uint64, original, metadata string) body {
		transfer := payment(id, from, to, 1, metadata)
		transfer["reverses"] = body{"payer": buyer, "id": original}
		transfer["effective_at"] = firstDate
		if metadata == "dropped" {
			transfer["effective_at"] = firstDate + 1
		}
		return transfer
	}
	atomic := func(ids ...string) body {
		var transfers []body
		for _, id := range ids {
			transfers = append(transfers, payment(id, buyer, seller, 1, "batch"))
		}
		return body{"mode": "atomic", "transfers": transfers}
	}
	want := func(promise check.Promise, status int, path string, fields body) []byte {
		reply := r.settle("/v1/transfers"+path, fields)
		if reply.Status != status {
			r.found.Add(promise, "%s should get %d, and got %v", history.JSON(fields), status, reply)
		}
		return reply.Body
	}
	for round, upset := range []func(*run, int){killOne, pauseOne, emptyOne} {
		id := func(name string) string { return fmt.Sprint(name, round) }
		before := r.balanceOf(seller)
		first := want(check.Once, 200, "", refund(id("refund"), seller, buyer, "first", "kept"))
		batch := want(check.Batches, 200, "/batch", atomic(id("a"), id("b")))
		want(check.Reversals, 400, "", refund(id("backwards"), buyer, seller, "first", ""))
		upset(r, r.rangeOf(buyer).Leader)

		want(check.Once, 409, "", refund(id("refund"), seller, buyer, "second", "kept"))
		want(check.Once, 409, "", payment(id("refund"), seller, buyer, 1, "kept"))
		unlinked := refund(id("refund"), seller, buyer, "first", "kept")
		delete(unlinked, "reverses") // It differs in nothing else, not even its date.
		want(check.Once, 409, "", unlinked)
		for _, ids := range [][]string{{id("a"), id("c")}, {id("c"), id("b")}, {id("a"), id("b"), id("c")}} {
			want(check.Batches, 409, "/batch", atomic(ids...))
		}
		if !bytes.Equal(first, want(check.Once, 200, "", refund(id("refund"), seller, buyer, "first", "dropped"))) ||
			!bytes.Equal(batch, want(check.Once, 200, "/batch", atomic(id("a"), id("b")))) {
			r.found.Add(check.Once, "a retry did not get its first answer, which was %s or %s", first, batch)
		}
		var record struct {
			Metadata    string
			EffectiveAt int64 `json:"effective_at,string"`
		}
		lab.Await("the refund", func() error {
			return r.anyAddress().Get(api.Identity{Payer: seller, ID: id("refund")}.Path()).Into(&record)
		})
		// The ids that were turned away are still free.
		want(check.Reversals, 200, "", payment(id("backwards"), buyer, seller, 10, ""))
		want(check.Batches, 200, "", payment(id("c"), buyer, seller, 100, ""))
		if moved := r.balanceOf(seller) - before; moved != -1+2+10+100 || record.Metadata != "kept" || record.EffectiveAt != firstDate {
			r.found.Add(check.Once, "the seller got %d, and the refund has %+v", moved, record)
		}
		r.lab.AwaitReady()
	}
}

// trespass tries to get past the limits of users' keys, of SQL and of the peer port. The history shows any harm to the books.
func trespass(r *run) {
	r.trespassByKeys()
	r.trespassBySQL()
	r.trespassOnPeerPort()
	r.wantNoTokenStored()
	r.wantNoKeyStored()
}

// trespassByKeys writes, and then deletes, keys that begin with every byte and go on as an account's might.
func (r *run) trespassByKeys() {
	type item struct {
		Key   []byte `json:"key"`
		Value []byte `json:"value,omitempty"`
	}
	call := func(name string, request body, answer any) {
		lab.Await(name, func() error {
			return api.Call(r.lab.Node(r.anyNode()).GRPC, r.lab.Token("app"), name, request).Into(answer)
		})
	}
	for round, value := range [][]byte{[]byte("junk"), nil} {
		var writes []item
		for first := 0; first < 256; first++ {
			account := string(binary.BigEndian.AppendUint64([]byte{byte(first)}, load.Merchant))
			for _, key := range []string{account[:1], account, account + "\x00", account + "\xff"} {
				writes = append(writes, item{[]byte(key), value})
			}
		}
		call("Keys.Commit", body{"id": fmt.Sprint("trespass", round), "writes": writes}, new(any))
		killOne(r, r.rangeOf(buyer).Leader)
		var all []item
		for rest := any(body{}); rest != nil; {
			var page struct {
				Items []item
				Rest  any
			}
			call("Keys.Scan", body{"range": rest, "limit": 10_000}, &page)
			all, rest = append(all, page.Items...), page.Rest
		}
		if value == nil {
			writes = nil
		}
		if !reflect.DeepEqual(all, writes) {
			r.found.Add(check.Confined, "a scan of all users' keys gave %d, and not the %d that were written", len(all), len(writes))
		}
		r.lab.AwaitReady()
	}
}

func (r *run) trespassBySQL() {
	const secret = "not for SQL"
	node, readable, writable := r.lab.Node(1), filepath.Join(r.lab.Dir, "secret.csv"), filepath.Join(r.lab.Dir, "written.csv")
	lab.Must(os.WriteFile(readable, []byte("a\n"+secret+"\n"), 0o644))
	query := func(sql string) ([][]string, error) {
		var session api.Session
		lab.Await("a SQL session", func() (err error) {
			if session, err = api.OpenSession(node.PG, r.lab.Token("admin")); err == nil {
				_, err = session.Query("SELECT count(*) FROM accounts")
			}
			return err
		})
		defer session.Close()
		return session.Query(strings.NewReplacer("$in", readable, "$out", writable).Replace(sql))
	}
	for _, sql := range []string{
		"UPDATE accounts SET balance = 1", "DELETE FROM entries", "INSERT INTO accounts SELECT * FROM accounts", "TRUNCATE accounts",
		"DROP TABLE accounts", "CREATE TABLE t AS SELECT 1", "SELECT 1 INTO t", "CREATE VIEW v AS SELECT 1", "EXPLAIN ANALYZE DELETE FROM entries",
		"WITH gone AS (DELETE FROM entries RETURNING *) SELECT * FROM gone", "BEGIN READ WRITE; DELETE FROM entries",
		"COPY accounts TO '$out'", "COPY (SELECT 1) TO '$out' STORED AS CSV", "EXPLAIN ANALYZE COPY accounts TO '$out'",
		"COPY accounts TO PROGRAM 'touch $out'", "PREPARE p AS COPY accounts TO '$out'; EXECUTE p", "COPY accounts FROM '$in'",
		"SELECT * FROM '$in'", `SELECT * FROM "$in"`, "SELECT * FROM read_csv('$in')", "SELECT pg_read_file('$in')",
		"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '$in'; SELECT * FROM t",
	} {
		if rows, err := query(sql); err == nil || strings.Contains(err.Error(), secret) {
			r.found.Add(check.Confined, "%s gave %v, %v", sql, rows, err)
		}
	}
	if _, err := os.Stat(writable); err == nil {
		r.found.Add(check.Confined, "SQL wrote a file")
	}
	_, err := query("SELECT 1" + strings.Repeat("+1", 200_000)) // which may end the SQL process, and nothing else
	r.note("a long statement: %.200v", err)
	r.load.AwaitProgress(node.ID)
	_, err = query("SELECT 1")
	lab.Must(err)
}

// trespassOnPeerPort shows no certificate, and a node's from another authority. The cluster's own is the control.
func (r *run) trespassOnPeerPort() {
	refused := func(certs string) bool {
		config := &tls.Config{InsecureSkipVerify: true}
		if certs != "" {
			pair, err := tls.LoadX509KeyPair(filepath.Join(certs, "cert.pem"), filepath.Join(certs, "key.pem"))
			lab.Must(err)
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		}
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: api.Deadline}, "tcp", r.lab.Node(1).Peer, config)
		if err == nil { // In TLS 1.3, the server's verdict comes after the client's handshake.
			defer conn.Close()
			lab.Must(conn.SetDeadline(time.Now().Add(api.Deadline)))
			_, err = io.ReadAll(conn)
		}
		r.note("the peer port, with %q: %v", certs, err)
		return err != nil && strings.Contains(err.Error(), "remote error: tls")
	}
	other := &lab.Lab{Binary: r.lab.Binary, Dir: filepath.Join(r.lab.Dir, "restored-2")}
	lab.Must(os.Mkdir(other.Dir, 0o755))
	founded := other.Try("up", "--nodes", 2, "--secure", "--memory-mib", 128)
	other.Run("down")
	lab.Must(founded)
	if !refused("") || !refused(filepath.Join(other.Dir, "certs", "node2")) {
		r.found.Add(check.Confined, "the peer port took a stranger")
	}
	if refused(filepath.Join(r.lab.Dir, "certs", "node2")) {
		r.found.Add(check.Exercised, "the peer port refuses a node's own certificate too")
	}
}

func (r *run) wantNoTokenStored() {
	var made struct{ Token string }
	lab.Must(r.lab.Node(1).HTTP.Post("/v1/admin/tokens", body{"name": "searched-for", "role": "auditor"}).Into(&made))
	r.lab.Node(2).HTTP.PostAs(made.Token, "/v1/admin/split", body{"account": 7}) // A refusal is logged.
	for _, dir := range []string{"logs", "data"} {
		for path, contents := range contentsOf(filepath.Join(r.lab.Dir, dir)) {
			for _, token := range []string{made.Token, r.lab.Root(), r.lab.Token("admin"), r.lab.Token("app")} {
				if bytes.Contains(contents, []byte(token)) {
					r.found.Add(check.Tokens, "%s has a token", path)
				}
			}
		}
	}
}

// wantNoKeyStored searches for each node's private key, as text and as bytes. Its own file is the control.
func (r *run) wantNoKeyStored() {
	for _, node := range r.lab.Nodes() {
		own := filepath.Join(r.lab.Dir, "certs", fmt.Sprint("node", node.ID))
		text, err := os.ReadFile(filepath.Join(own, "key.pem"))
		lab.Must(err)
		key, _ := pem.Decode(text)
		secondLine := bytes.Split(text, []byte("\n"))[2] // The first is much the same in every key.
		holders := func(dir string) (paths []string) {
			for path, contents := range contentsOf(dir) {
				if bytes.Contains(contents, secondLine) || bytes.Contains(contents, key.Bytes) {
					paths = append(paths, path)
				}
			}
			return paths
		}
		if len(holders(own)) == 0 {
			r.found.Add(check.Exercised, "the search misses a key in its own file")
		}
		for _, path := range append(holders(filepath.Join(r.lab.Dir, "logs")), holders(node.DataDir)...) {
			r.found.Add(check.Tokens, "%s has node %d's key", path, node.ID)
		}
	}
}

// contentsOf passes over the files that a running node deletes meanwhile.
func contentsOf(dir string) map[string][]byte {
	files := map[string][]byte{}
	lab.Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], _ = os.ReadFile(path)
		}
		return nil
	}))
	return files
}

// otherFormats has a routing client, and then each part of a store, claim a format that this release cannot read.
func otherFormats(r *run) {
	for format, readable := range map[string]bool{"1": false, "99": false, r.lab.MessageFormat(): true} {
		session, err := routing.Open(r.lab.Node(1).GRPC, "", format)
		lab.Must(err)
		session.Send(routing.Ping())
		if got, err := session.Read(1, api.Deadline); (got > 0) != readable {
			r.found.Add(check.Formats, "a session in format %s got %d replies: %v", format, got, err)
		}
		session.Close()
	}
	for _, pattern := range []string{"log/FORMAT*", "engine/FORMAT*", "log/FORMAT", "engine/FORMAT"} { // Another release may keep no second copy.
		name, node := filepath.Dir(pattern), r.shuffled()[0]
		r.kill(node)
		markers := r.lab.Node(node).Files(filepath.Join("store", pattern))
		mark := func(contents []byte) {
			for _, path := range markers {
				lab.Must(os.WriteFile(path, contents, 0o644))
			}
		}
		own, err := os.ReadFile(markers[0])
		lab.Must(err)
		mark([]byte(fmt.Sprintf("tallydb %s 99\n", name)))
		before := contentsOf(filepath.Dir(markers[0]))
		r.note("start %d: %v", node, r.tryStart(node))
		r.lab.Node(node).AwaitExit()
		if after := contentsOf(filepath.Dir(markers[0])); !reflect.DeepEqual(before, after) {
			r.found.Add(check.Formats, "node %d changed its %s, which is of another release", node, name)
		}
		mark(own)
		r.start(node)
		r.lab.AwaitReady()
	}
}
