package tallydb

import (
	"context"
	"math"
	"math/big"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// Now asks a read for the present: a moment after every commit that has been acknowledged. Any other
// time.Time asks for the books as they were then, to the nanosecond.
var Now time.Time

// A Day is a business day in the ledger's time zone, such as "2026-12-31".
type Day string

// A NewAccount is an account to open, with a balance of zero.
type NewAccount struct {
	ID uint64
	// Empty means USD.
	Currency string
	// Money enters the books from accounts that may go below zero.
	AllowNegative bool
	// How far below zero it may go. To open it again, give the same.
	CreditLimit int64
	Metadata    string
}

// An Account is an account at some moment.
type Account struct {
	ID      uint64
	Balance int64
	// The balance, less the holds in force.
	Available     int64
	CreditLimit   int64
	Currency      string
	AllowNegative bool
	// "open", "frozen" or "closed".
	State string
	// All this reflects exactly the commits at or before this time.
	Time time.Time
	// Unless it was read by number and without Details.
	Name string
	// If it was read by name, or with Details.
	Metadata string
}

// OpenAccount opens an account. To find it open already, on the same terms, is no error.
func (c *Client) OpenAccount(ctx context.Context, account NewAccount) error {
	request := toNewAccount(account)
	_, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_OpenAccount{OpenAccount: request}})
	return err
}

func toNewAccount(account NewAccount) *pb.NewAccount {
	return &pb.NewAccount{
		Id:            &account.ID,
		Currency:      optional(account.Currency),
		AllowNegative: &account.AllowNegative,
		CreditLimit:   &account.CreditLimit,
		Metadata:      optional(account.Metadata),
	}
}

// Account reads an account, or fails with ErrNotFound if it did not exist at that time.
func (c *Client) Account(ctx context.Context, id uint64, at time.Time) (Account, error) {
	return c.QueryAccount(ctx, AccountQuery{ID: id, At: at})
}

// An AccountQuery says which account to read, and how.
type AccountQuery struct {
	ID uint64
	At time.Time
	// If it is given, only the transfers that are dated up to this day count.
	EffectiveThrough Day
	// Whether the account has its name and metadata.
	Details bool
}

// QueryAccount is Account with more choices.
func (c *Client) QueryAccount(ctx context.Context, query AccountQuery) (Account, error) {
	request := &pb.GetAccountRequest{
		Id:               query.ID,
		At:               toTimestamp(query.At),
		EffectiveThrough: optional(string(query.EffectiveThrough)),
		Details:          optional(query.Details),
	}
	answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_GetAccount{GetAccount: request}})
	return fromAccount(answer.GetAccount(), err)
}

func fromAccount(found *pb.Account, err error) (Account, error) {
	if err != nil {
		return Account{}, err
	}
	return Account{
		ID:            found.GetId(),
		Balance:       found.GetBalance(),
		Available:     found.GetAvailable(),
		CreditLimit:   found.GetCreditLimit(),
		Currency:      found.GetCurrency(),
		AllowNegative: found.GetAllowNegative(),
		State:         found.GetState(),
		Time:          fromTimestamp(found.GetTimestamp()),
		Name:          found.GetName(),
		Metadata:      found.GetMetadata(),
	}, nil
}

// A Snapshot is balances at one moment.
type Snapshot struct {
	// By account. Accounts that did not exist then are left out.
	Balances map[uint64]int64
	Time     time.Time
}

// Balances reads up to 65,536 balances at one moment.
func (c *Client) Balances(ctx context.Context, ids []uint64, at time.Time) (Snapshot, error) {
	return c.balances(ctx, ids, nil, at)
}

// BalancesThrough is Balances, of only the transfers that are dated up to this day.
func (c *Client) BalancesThrough(ctx context.Context, ids []uint64, day Day, at time.Time) (Snapshot, error) {
	if day == "" {
		return Snapshot{}, &Error{Code: ErrInvalid.Code, Detail: "the day is empty", Field: "effective_through"}
	}
	return c.balances(ctx, ids, optional(string(day)), at)
}

func (c *Client) balances(ctx context.Context, ids []uint64, day *string, at time.Time) (Snapshot, error) {
	// The stream may still be encoding the request when a caller that gave up changes its slice.
	request := &pb.GetBalancesRequest{Accounts: append([]uint64(nil), ids...), At: toTimestamp(at)}
	request.EffectiveThrough = day
	answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_GetBalances{GetBalances: request}})
	if err != nil {
		return Snapshot{}, err
	}
	balances := make(map[uint64]int64, len(ids))
	for _, found := range answer.GetBalances().GetBalances() {
		if found.Balance != nil {
			balances[found.Account] = *found.Balance
		}
	}
	return Snapshot{balances, fromTimestamp(answer.GetBalances().GetTimestamp())}, nil
}

// An Entry is what one transfer did to one account.
type Entry struct {
	// These two identify the transfer.
	Payer uint64
	ID    string
	// This account's leg, and its balance afterwards.
	Amount  int64
	Balance int64
	Time    time.Time
	// These three are the transfer's, if Details were asked for.
	Metadata    string
	Reference   string
	EffectiveAt time.Time
}

// A StatementQuery says which of an account's entries to list, and how.
type StatementQuery struct {
	Account uint64
	// Only entries that are later than After, and no later than Through. A zero time leaves that end open.
	After, Through time.Time
	// By default, the newest entry comes first.
	OldestFirst bool
	// Whether each entry has its transfer's metadata, reference and effective date.
	Details bool
	// As in an AccountQuery.
	EffectiveThrough Day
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
		if page := answer.GetStatement(); page != nil && page.Through != nil && !s.query.Through.After(time.Now()) {
			s.err = &Error{Code: ErrClockUncertain.Code, Detail: "the period has ended by this machine's clock, but not by the cluster's"}
			return false
		}
		var next string
		if next, s.err = nextOf(answer.GetStatement(), nil); s.err != nil {
			return false
		}
		s.page, s.cursor, s.isLastPage = answer.GetStatement().GetEntries(), &next, next == ""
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
	}
	s.page = s.page[1:]
	return true
}

// Entry is the one that Next moved to.
func (s *Statement) Entry() Entry { return s.entry }

// Err is why Next returned false, or nil at the end of the statement.
func (s *Statement) Err() error { return s.err }

// An Audit is the sum of all balances at one moment.
type Audit struct {
	Time     time.Time
	Accounts uint64
	// By currency.
	Totals map[string]*big.Int
	// Whether every total is zero.
	Balanced bool
	// Of all history up to the Time, in hex, if that was asked for.
	Digest string
	// The classes of a trial balance, in order of prefix, and last the accounts that have no name.
	Groups []AuditGroup
}

// An AuditGroup is one class of accounts in a trial balance.
type AuditGroup struct {
	// Empty for the accounts that have no name.
	Prefix   string
	Accounts uint64
	// By currency.
	Totals map[string]*big.Int
}

// An AuditQuery says what to sum.
type AuditQuery struct {
	At time.Time
	// Only the accounts whose names begin with this. Empty means every account, with a name or without.
	Prefix string
	// As in an AccountQuery.
	EffectiveThrough Day
	// Whether to hash all history too.
	Digest bool
	// Unless it is zero, each class of accounts is summed too. A class is this many of the first parts of a
	// name, each with its slash.
	GroupByDepth uint32
}

// Audit sums every balance. It needs the role of an auditor or an admin.
func (c *Client) Audit(ctx context.Context, at time.Time) (Audit, error) {
	return c.QueryAudit(ctx, AuditQuery{At: at})
}

// QueryAudit is Audit with more choices.
func (c *Client) QueryAudit(ctx context.Context, query AuditQuery) (Audit, error) {
	request := &pb.AuditRequest{
		At:               toTimestamp(query.At),
		Prefix:           optional(query.Prefix),
		EffectiveThrough: optional(string(query.EffectiveThrough)),
		Digest:           optional(query.Digest),
		GroupByDepth:     optional(query.GroupByDepth),
	}
	sums := &pb.Audit{}
	err := c.call(ctx, pb.Ledger_RunAudit_FullMethodName, request, sums, unbounded)
	if err != nil {
		return Audit{}, err
	}
	audit := Audit{fromTimestamp(sums.Timestamp), sums.Accounts, fromTotals(sums.Totals), sums.Balanced, sums.GetDigest(), nil}
	for _, group := range sums.Groups {
		audit.Groups = append(audit.Groups, AuditGroup{group.GetPrefix(), group.Accounts, fromTotals(group.Totals)})
	}
	return audit, nil
}

func fromTotals(decimals map[string]string) map[string]*big.Int {
	totals := map[string]*big.Int{}
	for currency, total := range decimals {
		totals[currency], _ = new(big.Int).SetString(total, 10)
	}
	return totals
}

// toTimestamp takes a time that no timestamp can hold to the first timestamp or the last.
func toTimestamp(at time.Time) *uint64 {
	var timestamp uint64
	switch {
	case at.IsZero():
		return nil
	case at.After(time.Unix(0, math.MaxInt64)):
		timestamp = math.MaxInt64
	case at.After(time.Unix(0, 0)):
		timestamp = uint64(at.UnixNano())
	}
	return &timestamp
}

func fromTimestamp(timestamp uint64) time.Time { return time.Unix(0, int64(timestamp)).UTC() }

func fromOptionalTimestamp(timestamp *uint64) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return fromTimestamp(*timestamp)
}
