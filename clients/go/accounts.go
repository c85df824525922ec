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
	Limits   Limits
	// What its daily limit has counted today, if it has one.
	DebitedToday int64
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
	if err != nil || found == nil {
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
		Limits:        Limits{found.MinBalance, found.MaxBalance, found.GetBlockDebits(), found.DailyDebits},
		DebitedToday:  found.GetDebitedToday(),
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
	return c.balances(ctx, ids, &pb.GetBalancesRequest{At: toTimestamp(at)})
}

// BalancesWithin is Balances at any moment that is at most this long ago, so that a nearby replica can answer.
func (c *Client) BalancesWithin(ctx context.Context, ids []uint64, maxStaleness time.Duration) (Snapshot, error) {
	if maxStaleness < 0 {
		return Snapshot{}, &Error{Code: ErrInvalid.Code, Detail: "the staleness is negative", Field: "max_staleness_ms"}
	}
	return c.balances(ctx, ids, &pb.GetBalancesRequest{MaxStalenessMs: optional(uint64(maxStaleness.Milliseconds()))})
}

// BalancesThrough is Balances, of only the transfers that are dated up to this day.
func (c *Client) BalancesThrough(ctx context.Context, ids []uint64, day Day, at time.Time) (Snapshot, error) {
	if day == "" {
		return Snapshot{}, &Error{Code: ErrInvalid.Code, Detail: "the day is empty", Field: "effective_through"}
	}
	return c.balances(ctx, ids, &pb.GetBalancesRequest{At: toTimestamp(at), EffectiveThrough: optional(string(day))})
}

func (c *Client) balances(ctx context.Context, ids []uint64, request *pb.GetBalancesRequest) (Snapshot, error) {
	// The stream may still be encoding the request when a caller that gave up changes its slice.
	request.Accounts = append([]uint64(nil), ids...)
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
	if request.GroupByDepth != nil && sums.Accounts > 0 && len(sums.Groups) == 0 {
		return Audit{}, olderNode("gave no groups", "group_by_depth")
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
