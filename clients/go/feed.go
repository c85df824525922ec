package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// How long a poll of the feed waits for a change.
const pollWait = time.Second

// A Change is something that committed. docs/developers/change-feed.md says which fields each kind has.
type Change struct {
	// Only a "transfer" moves money. Skip any kind that you do not know.
	Kind          string
	Time          time.Time
	Payer         uint64
	Account       uint64
	ID            string
	Legs          []Leg
	Metadata      string
	Reference     string
	Reverses      *TransferKey
	EffectiveAt   time.Time
	Hold          string
	Final         bool // Whether this capture ended its hold, and gave back what was left of it.
	ExpiresAt     time.Time
	Currency      string
	AllowNegative bool
	CreditLimit   int64
	Name          string
	Tags          []string
	Force         bool
	UpTo          bool
	Through       Day
	Limits        Limits
}

// A ChangePage is one page of the change feed.
type ChangePage struct {
	// Oldest first.
	Changes []Change
	// No change at or before this is still to come.
	Through time.Time
	// Store it with whatever you make of this page, and resume from it.
	Cursor string
}

// A FeedQuery says which changes to follow.
type FeedQuery struct {
	// The Cursor of the last page that was handled. Without this or Since, the feed starts when the books began.
	Cursor string
	// In place of a Cursor: only changes later than this.
	Since time.Time
	// Consumers can share the work by giving spans of accounts that do not overlap. Nil leaves that end open.
	FirstAccount, LastAccount *uint64
}

// A Feed follows the change feed for ever. If nothing changes, an empty page comes every second.
//
//	feed := client.Changes(tallydb.FeedQuery{Cursor: cursor})
//	for feed.Next(ctx) {
//		store(feed.Page().Changes, feed.Page().Cursor)
//	}
//	return feed.Err()
type Feed struct {
	client *Client
	query  FeedQuery
	page   ChangePage
	err    error
}

// Changes follows the change feed.
func (c *Client) Changes(query FeedQuery) *Feed {
	return &Feed{client: c, query: query}
}

// Next waits for the next page. It returns false on an error, and can then be called again.
func (f *Feed) Next(ctx context.Context) bool {
	waitMs := uint64(f.wait(ctx).Milliseconds())
	request := &pb.ListChangesRequest{
		Cursor:       optional(f.query.Cursor),
		Since:        toTimestamp(f.query.Since),
		WaitMs:       &waitMs,
		FirstAccount: f.query.FirstAccount,
		LastAccount:  f.query.LastAccount,
	}
	page := &pb.ChangePage{}
	if f.err = f.client.call(ctx, pb.Changes_ListChanges_FullMethodName, request, page, pollWait); f.err != nil {
		return false
	}
	if page.Cursor == "" {
		f.err = errNoCursor
		return false
	}
	f.page = ChangePage{make([]Change, len(page.Changes)), fromTimestamp(page.Through), page.Cursor}
	for i, change := range page.Changes {
		f.page.Changes[i] = fromChange(change)
	}
	f.query.Cursor, f.query.Since = page.Cursor, time.Time{}
	return true
}

// wait is how long a node may hold a poll: at most half of the time that the call has.
func (f *Feed) wait(ctx context.Context) time.Duration {
	left := f.client.config.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		left = time.Until(deadline)
	}
	switch {
	case left < 0:
		return 0
	case left < 2*pollWait:
		return left / 2
	}
	return pollWait
}

// Page is the one that Next moved to.
func (f *Feed) Page() ChangePage { return f.page }

// Err is why Next returned false.
func (f *Feed) Err() error { return f.err }

func fromChange(change *pb.Change) Change {
	return Change{
		Kind:          change.Kind,
		Time:          fromTimestamp(change.Timestamp),
		Payer:         change.GetPayer(),
		Account:       change.GetAccount(),
		ID:            change.GetId(),
		Legs:          fromLegs(change.Legs),
		Metadata:      change.GetMetadata(),
		Reference:     change.GetReference(),
		Reverses:      fromKey(change.Reverses),
		EffectiveAt:   fromOptionalTimestamp(change.EffectiveAt),
		Hold:          change.GetHold(),
		Final:         change.GetFinal(),
		ExpiresAt:     fromOptionalTimestamp(change.ExpiresAt),
		Currency:      change.GetCurrency(),
		AllowNegative: change.GetAllowNegative(),
		CreditLimit:   change.GetCreditLimit(),
		Name:          change.GetName(),
		Tags:          change.Tags,
		Force:         change.GetForce(),
		UpTo:          change.GetUpTo(),
		Through:       Day(change.GetThrough()),
		Limits:        Limits{change.MinBalance, change.MaxBalance, change.GetBlockDebits(), change.DailyDebits},
	}
}
