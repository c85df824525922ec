package keys

import (
	"sort"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// A fate is the attempt that first settled a commit, called as early as any that could have.
type fate struct {
	Op
	doubted bool
}

// findFates can report attempts at one commit that disagree.
func findFates(ops []Op, found *check.Violations) (all []*fate) {
	fates := map[*Commit]*fate{}
	for _, op := range ops {
		switch f := fates[op.Commit]; {
		case op.Commit == nil:
		case f == nil:
			fates[op.Commit] = &fate{op, op.InDoubt()}
			all = append(all, fates[op.Commit])
		case !f.Settled():
			if f.doubted {
				op.Call = f.Call
			}
			*f = fate{op, f.doubted || op.InDoubt()}
		case found != nil && op.Settled() && (op.Result != f.Result || op.Answer.Receipt != f.Answer.Receipt):
			found.Add(check.Once, "%v had a second outcome: %v", f.Op, op)
		}
	}
	return all
}

type version struct {
	timestamp int64
	value     []byte
	by        *fate
}

// A store has every version of every key, oldest first.
type store struct {
	versions  map[string][]version
	keys      []string // in order
	retention time.Duration
	found     check.Violations
}

func (s *store) at(key string, t int64) version {
	versions := s.versions[key]
	if n := sort.Search(len(versions), func(i int) bool { return versions[i].timestamp > t }); n > 0 {
		return versions[n-1]
	}
	return version{}
}

// Check judges a history in which no commit is still in doubt. It leaves real time to check.Order.
func Check(ops []Op, retention time.Duration) (check.Violations, []check.Moment) {
	s := &store{versions: map[string][]version{}, retention: retention}
	fates := findFates(ops, &s.found)
	sort.SliceStable(fates, func(i, j int) bool { return fates[i].Answer.Timestamp < fates[j].Answer.Timestamp })
	owners := map[api.Identity]*fate{}
	var moments []check.Moment
	for _, f := range fates {
		if f.Result != history.Answered || f.Answer.Status == "duplicate" {
			continue
		}
		if first := owners[f.Commit.identity()]; first != nil {
			s.found.Add(check.Once, "%v shares its identity with %v", f.Op, first.Op)
		}
		owners[f.Commit.identity()] = f
		moments = append(moments, check.Decided(f.Call, f.Return, f.Answer.Timestamp, &f.Op))
		s.apply(f)
	}
	for _, f := range fates {
		if first := owners[f.Commit.identity()]; f.Answer.Status == "duplicate" && (first == nil || first.Answer.Timestamp != f.Answer.Timestamp) {
			s.found.Add(check.Once, "a duplicate of nothing: %v", f.Op)
		} else if f.Result == history.Aborted {
			s.judgeConflict(f)
		}
	}
	for i, op := range ops {
		s.found.Weigh(op.Attempt, &ops[i])
		switch {
		case op.Read != nil && op.Result == history.Answered:
			moments = append(moments, check.Read(op.Attempt, s.judgeRead(op), op.Answer.Timestamp, op.Read.At == 0, &ops[i]))
		case op.Read != nil && op.Result == history.TooOld:
			if op.Read.At == 0 || !s.mayBeCollected(op.Read.At, op) {
				s.found.Add(check.Retention, "refused inside the window: %v", op)
			}
		case op.Settled() && op.Result != history.Answered && (op.Read != nil || op.Result != history.Aborted):
			s.found.Add(check.Interface, "%v", op)
		}
	}
	return s.found, moments
}

func (s *store) mayBeCollected(t int64, op Op) bool {
	return op.Latest == 0 || t < op.Latest-int64(s.retention)
}

// apply takes commits and declines in timestamp order. Neither may rest on reads that are stale.
func (s *store) apply(f *fate) {
	c, t := f.Commit, f.Answer.Timestamp
	for _, key := range s.keys {
		if now := s.at(key, t); c.dependsOn(key) && string(now.value) != string(s.at(key, c.Snapshot).value) {
			s.found.Add(check.Serializable, "%v read %s, which was changed meanwhile by %v", f.Op, key, now.by.Op)
		}
	}
	if !f.Answer.Committed() {
		return
	}
	for _, item := range c.Writes {
		key := string(item.Key)
		if s.versions[key] == nil {
			s.keys = append(s.keys, key)
			sort.Strings(s.keys)
		}
		s.versions[key] = append(s.versions[key], version{t, item.Value, f})
	}
}

// judgeConflict wants a newer version from a commit that had been sent by then, or a snapshot that is old or from before a recovery.
func (s *store) judgeConflict(f *fate) {
	for _, key := range s.keys {
		versions := s.versions[key]
		for i := len(versions) - 1; f.Commit.dependsOn(key) && i >= 0 && versions[i].timestamp > f.Commit.Snapshot; i-- {
			if versions[i].by.Call < f.Return {
				return
			}
		}
	}
	if f.Commit.Snapshot == 0 || !f.OfOldHistory && !s.mayBeCollected(f.Commit.Snapshot, f.Op) {
		s.found.Add(check.Serializable, "a conflict with nothing: %v", f.Op)
	}
}

// judgeRead returns the timestamp of the latest value that the answer shows.
func (s *store) judgeRead(op Op) (shows int64) {
	r, got := op.Read, op.Answer
	var want []Item
	add := func(key string) {
		v := s.at(key, got.Timestamp)
		if want = append(want, Item{[]byte(key), v.value}); v.timestamp > shows && v.value != nil {
			shows = v.timestamp
		}
	}
	for _, key := range r.Keys {
		add(string(key))
	}
	for _, key := range s.keys {
		if r.Range != nil && got.Scanned != nil && got.Scanned.has(key) && s.at(key, got.Timestamp).value != nil {
			add(key)
		}
	}
	if history.JSON(want) != history.JSON(got.Items) || r.At != 0 && r.At != got.Timestamp {
		s.found.Add(check.Snapshots, "%.900v should have given %.600s", op, history.JSON(want))
	}
	if r.Range != nil && (len(got.Items) > r.Limit || !tiles(*r.Range, got.Scanned, got.Rest)) {
		s.found.Add(check.Snapshots, "not a page of that range: %v", op)
	}
	return shows
}

// tiles says whether what was scanned and what is left make up what was asked for.
func tiles(asked Span, scanned, rest *Span) bool {
	if scanned == nil || string(scanned.Start) != string(asked.Start) {
		return false
	}
	if rest == nil {
		return string(scanned.End) == string(asked.End)
	}
	return scanned.End != nil && string(scanned.End) == string(rest.Start) && string(rest.End) == string(asked.End)
}
