package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// An Entry is what one transfer did to one account.
type Entry struct {
	// These two identify the transfer.
	Payer uint64
	ID    string
	// This account's leg, and its balance afterwards.
	Amount  int64
	Balance int64
	Time    time.Time
	// The rest are the transfer's, if Details were asked for.
	Metadata    string
	Reference   string
	EffectiveAt time.Time
	Legs        []Leg
	Reverses    *TransferKey
	// If it is a capture, the id of its hold.
	Hold string
	Tags []string
}

// A Period is what a statement says of all its entries.
type Period struct {
	// The balance before the first, and after the last.
	Opening, Closing int64
	Currency         string
}

// A StatementQuery says which of an account's entries to list, and how.
type StatementQuery struct {
	Account uint64
	// Only entries that are later than After, and no later than Through. A zero time leaves that end open.
	After, Through time.Time
	// By default, the newest entry comes first.
	OldestFirst bool
	// Whether each entry has its transfer's legs, metadata and more.
	Details bool
	// As in an AccountQuery.
	EffectiveThrough Day
	// Only entries that are dated after this day. The balances start from the balance through it.
	EffectiveAfter Day
}

// A Statement goes through an account's entries, and fetches pages as it needs them.
//
//	statement := client.Statement(tallydb.StatementQuery{Account: alice})
//	for statement.Next(ctx) {
//		fmt.Println(statement.Entry())
//	}
//	return statement.Err()
type Statement struct {
	client     *Client
	query      StatementQuery
	cursor     *string
	page       []*pb.Entry
	isLastPage bool
	entry      Entry
	period     Period
	err        error
}

// Statement lists an account's entries.
func (c *Client) Statement(query StatementQuery) *Statement {
	return &Statement{client: c, query: query}
}

// Next moves to the next entry. It returns false at the end, or on an error. After an error it can be
// called again, and goes on from where it was.
func (s *Statement) Next(ctx context.Context) bool {
	for len(s.page) == 0 {
		if s.isLastPage {
			return false
		}
		request := &pb.ListEntriesRequest{
			Account:          s.query.Account,
			After:            toTimestamp(s.query.After),
			Through:          toTimestamp(s.query.Through),
			Details:          &s.query.Details,
			Cursor:           s.cursor,
			Limit:            pageLimit(s.cursor),
			EffectiveAfter:   optional(string(s.query.EffectiveAfter)),
			EffectiveThrough: optional(string(s.query.EffectiveThrough)),
		}
		if s.query.OldestFirst {
			request.Order = optional("oldest")
		}
		var answer *pb.StreamAnswer
		answer, s.err = s.client.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_ListEntries{ListEntries: request}})
		if s.err != nil {
			return false
		}
		page := answer.GetStatement()
		if page.GetCurrency() == "" {
			s.err = olderNode("gave a statement without its balances", "currency")
			return false
		}
		if page.Through != nil && !s.query.Through.After(time.Now()) {
			s.err = &Error{Code: ErrClockUncertain.Code, Detail: "the period has ended by this machine's clock, but not by the cluster's"}
			return false
		}
		var next string
		if next, s.err = nextOf(page, nil); s.err != nil {
			return false
		}
		s.page, s.cursor, s.isLastPage = page.GetEntries(), &next, next == ""
		s.period = Period{page.GetOpening(), page.GetClosing(), page.GetCurrency()}
	}
	first := s.page[0]
	s.entry = Entry{
		Payer:       first.Payer,
		ID:          first.Id,
		Amount:      first.Amount,
		Balance:     first.Balance,
		Time:        fromTimestamp(first.Timestamp),
		Metadata:    first.GetMetadata(),
		Reference:   first.GetReference(),
		EffectiveAt: fromOptionalTimestamp(first.EffectiveAt),
		Legs:        fromLegs(first.Legs),
		Reverses:    fromKey(first.Reverses),
		Hold:        first.GetHold(),
		Tags:        first.Tags,
	}
	s.page = s.page[1:]
	return true
}

// Entry is the one that Next moved to.
func (s *Statement) Entry() Entry { return s.entry }

// Period has the balances of the whole statement, once Next has been called without an error. That is so
// even if there are no entries.
func (s *Statement) Period() Period { return s.period }

// Err is why Next returned false, or nil at the end of the statement.
func (s *Statement) Err() error { return s.err }
