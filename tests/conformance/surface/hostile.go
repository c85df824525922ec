package surface

import (
	"bytes"
	"io"
	"math/rand"
	"net"
	"strings"
	"time"

	"tallydb/conformance/lab"
)

func invalid(s *session) {
	s.open(90, 91)
	for _, bad := range []struct{ field, legs string }{
		{"legs", ``},
		{"legs", `{"account":90,"amount":-1}`},
		{"legs", `{"account":90,"amount":-1},{"account":91,"amount":2}`},
		{"legs", `{"account":91,"amount":1},{"account":90,"amount":1}`},
		{"legs", `{"account":90,"amount":-1},{"account":90,"amount":1}`},
		{"legs", `{"account":90,"amount":-1},{"account":91,"amount":1,"currency":"EUR"}`},
		{"amount", `{"account":90,"amount":-1},{"account":91,"amount":1},{"account":10}`},
		{"amount", `{"account":90,"amount":-1.5},{"account":91,"amount":1.5}`},
		{"amount", `{"account":90,"amount":"-9223372036854775808"},{"account":91,"amount":"9223372036854775808"}`},
		{"amount", `{"account":90,"amount":null},{"account":91,"amount":1}`},
		{"amount", `{"account":90},{"account":91,"amount":1}`},
		{"account", `{"amount":-1},{"account":91,"amount":1}`},
		{"account", `{"account":90,"amount":-1},{"account":"18446744073709551616","amount":1}`},
		{"currency", `{"account":90,"amount":-1,"currency":"dollars"},{"account":91,"amount":1,"currency":"dollars"}`},
	} {
		s.post("/v1/transfers", `{"id":"bad","legs":[%s]}`, bad.legs).rejects(bad.field)
	}
	s.get("/v1/accounts/90/transfers/bad").fails(404)
	s.pay("bad", 90, 91, 1).commits()

	for _, id := range []string{`-1`, `"-1"`, `1.5`, `""`, `"x"`, `"0x10"`, `18446744073709551616`, `null`, `true`, `[]`} {
		s.post("/v1/accounts", `{"id":%s}`, id).rejects("id")
	}
	s.post("/v1/accounts", `{}`).rejects("id")
	s.post("/v1/balances", `{}`).rejects("accounts")
	s.post("/v1/balances", `{"accounts":[90],"at":"yesterday"}`).rejects("at")
	s.post("/v1/balances", `{"accounts":[90],"max_staleness_ms":-1}`).rejects("max_staleness_ms")
	s.post("/v1/admin/split", `{}`).rejects("account")
	s.get("/v1/accounts/x").rejects("id")
	s.get("/v1/accounts/18446744073709551616").rejects("id")
	s.get("/v1/accounts/90?at=x").rejects("at")
	s.get("/v1/ranges?account=x").rejects("account")
	s.get("/v1/accounts/90/transfers/%%FF").fails(400)
	s.get("/v1/nothing").fails(404)
	s.send("DELETE", "/v1/accounts/90", "").fails(405)

	for _, path := range []string{"/v1/accounts", "/v1/accounts/batch", "/v1/transfers", "/v1/transfers/batch", "/v1/balances", "/v1/audits", "/v1/admin/move"} {
		for _, body := range []string{`{`, `7`, `{"id":92} x`, "\xff\x00", strings.Repeat("[", 100_000)} {
			s.send("POST", path, body).fails(400)
		}
	}
	s.post("/v1/transfers", `{"id":"big","metadata":"%s","legs":[{"account":90,"amount":-1},{"account":91,"amount":1}]}`, strings.Repeat("m", 20_000)).
		rejects("metadata")
	s.post("/v1/accounts/batch", `{"accounts":[%s]}`, list(65_537, func(int) string { return `{"id":92}` })).fails(413)
	// A server may hang up on a body that it will not read.
	if e := s.post("/v1/accounts", `{"id":92%s}`, strings.Repeat(" ", 100<<20)); e.Err == nil {
		e.fails(413)
	}
	s.get("/v1/accounts/92").fails(404)
	s.holds(91, 1)
}

// garbage sends nonsense to every port, and leaves connections hanging while the cluster is used.
func garbage(s *session) {
	random := rand.New(rand.NewSource(1))
	openings := []string{
		"", "\x00\x00\x00\x00", "\x10\x00\x00\x00", "\x00\x00\x00\x10", "\xff\xff\xff\x7f", strings.Repeat("\xff", 16), "\x16\x03\x01",
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
		"POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99999999999999\r\n\r\n",
		"POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n",
	}
	for _, node := range s.lab.Nodes() {
		for _, address := range []string{string(node.HTTP), node.GRPC, node.Peer, node.PG} {
			for _, size := range []int{0, 1, 16, 300, 60_000} {
				for _, opening := range openings {
					noise := make([]byte, size)
					random.Read(noise)
					if address != "" {
						// A lab's time servers listen for datagrams on the same port numbers.
						spit("udp", address, noise).Close()
						defer spit("tcp", address, append([]byte(opening), noise...)).Close()
					}
				}
			}
		}
	}
	s.lab.AwaitReady()
	s.pay("after garbage", 90, 91, 1).commits()
	s.balanced()
}

func spit(network, address string, noise []byte) io.Closer {
	connection, err := net.DialTimeout(network, address, lab.WaitTimeout)
	lab.Must(err)
	lab.Must(connection.SetDeadline(time.Now().Add(time.Second)))
	_, _ = io.Copy(connection, bytes.NewReader(noise)) // Being hung up on is fine.
	return connection
}
