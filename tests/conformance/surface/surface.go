// Package surface checks the documented interface, line by line, on a healthy cluster.
package surface

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// A session sends each request to the next node, since every node must take every request.
type session struct {
	lab      *lab.Lab
	requests int
	found    check.Violations
}

func Run(cluster *lab.Lab) check.Violations {
	s := &session{lab: cluster}
	parts := []func(*session){
		labFile, accounts, transfers, declines, extremes, oddIDs, manyLegs, batches, snapshots, statements,
		holdLimits, sharedHolds, changes, dates, queries, invalid, admin, service, neighbours, garbage, resume,
	}
	if err := lab.Catch(func() { cluster.Up(5) }); err != nil {
		s.fail("%v", err)
		return s.found
	}
	for _, part := range parts {
		if err := lab.Catch(func() { part(s) }); err != nil {
			s.fail("%v", err)
		}
	}
	fmt.Printf("  %d requests\n", s.requests)
	return s.found
}

func (s *session) fail(format string, args ...any) { s.found.Add(check.Interface, format, args...) }

// An exchange is a request and its reply, waiting to be judged.
type exchange struct {
	api.Reply
	session *session
	request string
}

func (s *session) send(method, path, body string) exchange {
	s.requests++
	reply := s.lab.Node(1+s.requests%len(s.lab.Nodes())).HTTP.Send(method, path, []byte(body))
	return exchange{reply, s, fmt.Sprintf("%s %.200s %.300s", method, path, body)}
}

func (s *session) get(format string, args ...any) exchange {
	return s.send("GET", fmt.Sprintf(format, args...), "")
}

func (s *session) post(path, format string, args ...any) exchange {
	return s.send("POST", path, fmt.Sprintf(format, args...))
}

// gives wants a status, and a body that matches a pattern.
func (e exchange) gives(status int, format string, args ...any) exchange {
	pattern := fmt.Sprintf(format, args...)
	var want, got any
	lab.Must(json.Unmarshal([]byte(pattern), &want))
	if e.Status != status || json.Unmarshal(e.Body, &got) != nil || !matches(want, got) {
		e.session.fail("%s\n      wanted %d %.300s\n      got    %v", e.request, status, pattern, e.Reply)
	}
	return e
}

func (e exchange) commits() exchange { return e.gives(200, `{"status":"committed","timestamp":"#"}`) }

func (e exchange) declines(reason string) exchange {
	return e.gives(422, `{"status":"declined","reason":%q,"timestamp":"#"}`, reason)
}

// fails wants a problem document with this status.
func (e exchange) fails(status int) api.Problem {
	problem, err := e.Problem()
	if err != nil || e.Status != status {
		e.session.fail("%s\n      wanted a problem document with %d\n      got    %v", e.request, status, e.Reply)
	}
	return problem
}

// rejects wants a 400 that names the field.
func (e exchange) rejects(field string) {
	if problem := e.fails(400); problem.Status == 400 && !strings.Contains(problem.Field, field) {
		e.session.fail("%s\n      wanted the field %q named\n      got    %v", e.request, field, e.Reply)
	}
}

func (e exchange) timestamp() int64 {
	var answer struct {
		Timestamp int64 `json:",string"`
	}
	if json.Unmarshal(e.Body, &answer) != nil || answer.Timestamp == 0 {
		lab.Fail("%s: no timestamp in %v", e.request, e.Reply)
	}
	return answer.Timestamp
}

var decimal = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)

// matches lets an object have more fields than the pattern. The string "#" stands for any decimal
// string, and "*" for any value but null.
func matches(pattern, value any) bool {
	switch pattern := pattern.(type) {
	case map[string]any:
		object, ok := value.(map[string]any)
		for name := range pattern {
			ok = ok && matches(pattern[name], object[name])
		}
		return ok
	case []any:
		list, ok := value.([]any)
		ok = ok && len(list) == len(pattern)
		for i := range pattern {
			ok = ok && matches(pattern[i], list[i])
		}
		return ok
	}
	text, _ := value.(string)
	return pattern == value || pattern == "#" && decimal.MatchString(text) || pattern == "*" && value != nil
}

// open opens dollar accounts, of which the first may go below zero.
func (s *session) open(ids ...uint64) {
	for i, id := range ids {
		s.post("/v1/accounts", `{"id":"%d","allow_negative":%t}`, id, i == 0).gives(200, `{}`)
	}
}

func payment(id string, from, to uint64, amount int64) string {
	text, _ := json.Marshal(api.Transfer{ID: id, Legs: []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}})
	return string(text)
}

func (s *session) pay(id string, from, to uint64, amount int64) exchange {
	return s.send("POST", "/v1/transfers", payment(id, from, to, amount))
}

func (s *session) holds(account uint64, balance int64) {
	s.get("/v1/accounts/%d", account).gives(200, `{"id":"%d","balance":"%d","available":"%[2]d","timestamp":"#"}`, account, balance)
}

func (s *session) balanced() exchange {
	return s.post("/v1/audits", `{}`).gives(200, `{"timestamp":"#","accounts":"*","totals":{"USD":"0"},"balanced":true}`)
}

// list joins count items with commas.
func list(count int, item func(i int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ",")
}
