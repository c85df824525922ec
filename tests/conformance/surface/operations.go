package surface

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tallydb/conformance/lab"
)

func labFile(s *session) {
	for i, node := range s.lab.Nodes() {
		_, err := os.Stat(node.DataDir)
		if node.ID != i+1 || node.Zone != i+1 || !node.Alive() || err != nil || node.GRPC == "" {
			s.fail("lab.json has %+v", node)
		}
		if reply := node.HTTP.Get("/readyz"); !reply.OK() {
			s.fail("lab up returned before node %d was ready: %v", node.ID, reply)
		}
	}
}

func admin(s *session) {
	for _, account := range []uint64{21, 21, 22, 0, math.MaxUint64} {
		s.post("/v1/admin/split", `{"account":"%d"}`, account).gives(200, `{}`)
		s.get("/v1/ranges?account=%d", account).gives(200, `{"ranges":[{"id":"*","generation":"*","start":"%d",
			"replicas":[1,2,3,4,5],"leader":"*","lease_expires":"#"}]}`, account)
	}
	s.get("/v1/ranges?account=21").gives(200, `{"ranges":[{"end":"22"}]}`)
	s.get("/v1/ranges?account=").gives(200, `{"ranges":"*"}`)
	held, err := s.lab.Node(1).HTTP.RangeOf(21)
	lab.Must(err)
	for _, to := range []int{1, 5, 5} {
		s.post("/v1/admin/lease", `{"range":%d,"to":"%d"}`, held.ID, to).gives(200, `{}`)
		s.get("/v1/ranges?account=21").gives(200, `{"ranges":[{"leader":%d}]}`, to)
	}
	s.post("/v1/admin/lease", `{"range":%d,"to":9}`, held.ID).rejects("to")
	s.post("/v1/admin/move", `{"range":%d,"from":1,"to":2}`, held.ID).rejects("to")
	s.post("/v1/admin/move", `{"range":%d,"from":1,"to":9}`, held.ID).rejects("to")
	if e := s.post("/v1/admin/lease", `{"range":9999,"to":1}`); e.Status != 404 {
		e.rejects("range")
	}
	s.pay("across", 20, 21, 1).commits()
	s.holds(21, 1)
	s.holds(math.MaxUint64, math.MaxInt64-(1<<53+1))
	s.balanced()
}

func service(s *session) {
	for path, text := range map[string]string{"/healthz": "", "/readyz": "", "/metrics": "# TYPE ", "/openapi.json": "/v1/transfers", "/": "<title>"} {
		for range s.lab.Nodes() {
			if e := s.get("%s", path); !e.OK() || !strings.Contains(string(e.Body), text) {
				s.fail("GET %s: %v", path, e.Reply)
			}
		}
	}
	s.get("/v1/clock").gives(200, `{"earliest":"#","latest":"#"}`)
}

func resume(s *session) {
	before := s.balanced()
	record := s.get("/v1/accounts/20/transfers/a")
	s.lab.Run("down")
	s.lab.Run("up")
	s.post("/v1/audits", `{"at":"%d"}`, before.timestamp()).gives(200, "%s", before.Body)
	s.get("/v1/accounts/20/transfers/a").gives(200, "%s", record.Body)
	s.pay("a", 20, 21, 6).fails(409)
	s.holds(0, math.MinInt64)
}

// neighbours wants a lab, which has no tokens, to keep out other sites' pages and the machine's other users, and to outlive SIGHUP.
func neighbours(s *session) {
	node := s.lab.Node(1)
	for name, disguise := range map[string]func(*http.Request){
		"origin": func(r *http.Request) { r.Header.Set("Origin", "http://example.com") },
		"host":   func(r *http.Request) { r.Host = "example.com" },
	} {
		request, err := http.NewRequest(http.MethodPost, fmt.Sprintf("http://%s/v1/accounts", node.HTTP), strings.NewReader(`{"id":9100000}`))
		lab.Must(err)
		disguise(request)
		response, err := new(http.Transport).RoundTrip(request)
		lab.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusForbidden {
			s.fail("a write with a foreign %s got %d", name, response.StatusCode)
		}
	}
	s.get("/v1/accounts/9100000").fails(404)

	backups := filepath.Join(s.lab.Dir, "backups")
	lab.Must(s.lab.Tool(lab.WaitTimeout, new(any), "backup", "--to", backups))
	for _, dir := range []string{node.DataDir, backups} {
		if found, err := os.Stat(dir); err != nil || found.Mode()&0o077 != 0 {
			s.fail("other users can enter %s: %v", dir, err)
		}
	}
	node.Signal(syscall.SIGHUP)
	time.Sleep(time.Second)
	node.AwaitReady()
}
