package tallydb

import (
	"context"
	"fmt"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// A Transfer is a movement of money. Each account can be debited once under its ID.
type Transfer struct {
	// 1 to 128 bytes. See NewID.
	ID string
	// 2 to 4,096, summing to zero in each currency.
	Legs []Leg
	// Up to 16 KiB of text that is kept with the transfer.
	Metadata string
	// Such as an order's number. It is unique in the whole ledger, and finds the transfer.
	Reference string
	// The transfer that this one refunds. All its reversals together can never exceed it.
	Reverses *TransferKey
	// The business date, from 1971 on. It never changes the receipt's time.
	EffectiveAt time.Time
	// The same as a plain day, in place of EffectiveAt. It is read back there, as its start in the ledger's time zone.
	EffectiveDay Day
	// Up to eight labels, by which it can be found. They need not be unique.
	Tags []string
	// Whether it passes limits and freezes. That needs the role of a treasurer or an admin.
	Force bool
	// Whether it is a sweep, which moves what is available, and at most its two legs.
	UpTo bool
}

// A TransferKey is the identity of a transfer. In a request, any account that it debits will do
// as the Payer.
type TransferKey struct {
	Payer uint64
	ID    string
}

// A Leg is one account's part in a transfer.
type Leg struct {
	Account uint64
	// In minor units, such as cents. It is negative for a debit.
	Amount int64
	// Empty means USD.
	Currency string
	// In a request, the account's name in place of its number.
	Name string
	// It must be true for account 0. Without it, such a leg cannot be told from one whose Name is empty
	// by mistake, and is ErrInvalid.
	AccountZero bool
}

// A Receipt is the first and only outcome of a write.
type Receipt struct {
	Payer uint64
	// When it took effect, or when the reason for declining it was true.
	Time time.Time
	// Nil if it took effect.
	Decline *Decline
	// For a hold that was placed or adjusted: when it expires, by the lifetime that it was given then.
	ExpiresAt time.Time
	// For a sweep that committed: what it moved.
	Amount int64
}

// A Decline is the ledger's final "no". To try again, use a new ID.
type Decline struct {
	Reason Reason
	// The account that the reason is true of.
	Account uint64
}

// A Reason says why a write was declined.
type Reason string

// A later release may add more.
const (
	InsufficientFunds Reason = "insufficient_funds"
	UnknownAccount    Reason = "unknown_account"
	AccountFrozen     Reason = "account_frozen"
	AccountClosed     Reason = "account_closed"
	CurrencyMismatch  Reason = "currency_mismatch"
	Overflow          Reason = "overflow"
	TooManyHolds      Reason = "too_many_holds"
	UnknownHold       Reason = "unknown_hold"
	HoldCaptured      Reason = "hold_captured"
	HoldVoided        Reason = "hold_voided"
	HoldExpired       Reason = "hold_expired"
	ReferenceTaken    Reason = "reference_taken"
	ExceedsOriginal   Reason = "exceeds_original"
	BatchDeclined     Reason = "batch_declined"
	ExceedsHold       Reason = "exceeds_hold"
	TooManyCaptures   Reason = "too_many_captures"
	AccountNotEmpty   Reason = "account_not_empty"
	PeriodClosed      Reason = "period_closed"
	LimitExceeded     Reason = "limit_exceeded"
)

// Transfer commits or declines a transfer, once however often it is sent.
func (c *Client) Transfer(ctx context.Context, transfer Transfer) (Receipt, error) {
	request, err := toTransfer(transfer)
	if err != nil {
		return Receipt{}, err
	}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_CreateTransfer{CreateTransfer: request}})
}

func (c *Client) write(ctx context.Context, request *pb.StreamRequest) (Receipt, error) {
	answer, err := c.ask(ctx, writes, request)
	return fromReceipt(answer.GetReceipt(), err)
}

// TransferAtomically commits all of up to 1,000 transfers or declines all. What one credits, a later
// one may spend.
func (c *Client) TransferAtomically(ctx context.Context, transfers ...Transfer) ([]Receipt, error) {
	results, err := c.sendBatch(ctx, "atomic", transfers)
	if err != nil {
		return nil, err
	}
	receipts := make([]Receipt, len(results))
	for i, result := range results {
		if receipts[i], err = fromReceipt(result.GetReceipt(), nil); err != nil {
			return nil, err
		}
	}
	return receipts, nil
}

// A Result is the receipt of one transfer in a batch, or else its error.
type Result struct {
	Receipt Receipt
	Err     error
}

// TransferInOrder sends up to 1,000 transfers as if each had waited for the outcome of the one before.
// If any result is ErrOutcomeUnknown, send all of them again.
func (c *Client) TransferInOrder(ctx context.Context, transfers ...Transfer) ([]Result, error) {
	messages, err := c.sendBatch(ctx, "ordered", transfers)
	results := make([]Result, len(messages))
	for i, message := range messages {
		if problem := fromProblem(message.GetProblem()); problem != nil {
			results[i].Err = problem
		} else {
			results[i].Receipt, results[i].Err = fromReceipt(message.GetReceipt(), nil)
		}
	}
	return results, err
}

func (c *Client) sendBatch(ctx context.Context, mode string, transfers []Transfer) ([]*pb.TransferResult, error) {
	request := &pb.CreateTransfersRequest{Mode: &mode}
	for _, transfer := range transfers {
		message, err := toTransfer(transfer)
		if err != nil {
			return nil, err
		}
		request.Transfers = append(request.Transfers, message)
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_CreateTransfers{CreateTransfers: request}})
	return answer.GetResults().GetResults(), err
}

// A RecordedTransfer is a transfer and its outcome.
type RecordedTransfer struct {
	Transfer Transfer
	Receipt  Receipt
	// If it is a capture, the id of its hold.
	Hold string
}

// FindTransfer looks a transfer up under any account that it debits. ErrNotFound says that it has no
// outcome yet, not that it never will.
func (c *Client) FindTransfer(ctx context.Context, payer uint64, id string) (RecordedTransfer, error) {
	request := &pb.GetTransferRequest{Payer: payer, Id: id}
	return c.readTransfer(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_GetTransfer{GetTransfer: request}})
}

// FindTransferByReference finds the transfer that committed with this reference.
func (c *Client) FindTransferByReference(ctx context.Context, reference string) (RecordedTransfer, error) {
	request := &pb.FindRequest{Reference: reference}
	return c.readTransfer(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_FindTransfer{FindTransfer: request}})
}

func (c *Client) readTransfer(ctx context.Context, request *pb.StreamRequest) (RecordedTransfer, error) {
	answer, err := c.ask(ctx, reads, request)
	return fromRecordedTransfer(answer.GetTransfer(), err)
}

func fromRecordedTransfer(found *pb.RecordedTransfer, err error) (RecordedTransfer, error) {
	receipt, err := fromReceipt(found, err)
	if err != nil {
		return RecordedTransfer{}, err
	}
	transfer := Transfer{
		ID:          found.Id,
		Legs:        fromLegs(found.Legs),
		Metadata:    found.GetMetadata(),
		Reference:   found.GetReference(),
		Reverses:    fromKey(found.Reverses),
		EffectiveAt: fromOptionalTimestamp(found.EffectiveAt),
		Tags:        found.Tags,
		Force:       found.GetForce(),
		UpTo:        found.GetUpTo(),
	}
	return RecordedTransfer{transfer, receipt, found.GetHold()}, nil
}

// An outcome is any message that has a receipt's fields.
type outcome interface {
	GetPayer() uint64
	GetTimestamp() uint64
	GetReason() string
	GetAccount() uint64
}

func fromReceipt(message outcome, err error) (Receipt, error) {
	if err != nil {
		return Receipt{}, err
	}
	// Every outcome has a timestamp. An answer of another kind must not pass for a commit.
	if message.GetTimestamp() == 0 {
		return Receipt{}, &Error{Code: ErrOutcomeUnknown.Code, Detail: "the answer is no receipt"}
	}
	receipt := Receipt{Payer: message.GetPayer(), Time: fromTimestamp(message.GetTimestamp())}
	if reason := message.GetReason(); reason != "" {
		receipt.Decline = &Decline{Reason: Reason(reason), Account: message.GetAccount()}
	}
	if sweep, ok := message.(interface{ GetAmount() int64 }); ok {
		receipt.Amount = sweep.GetAmount()
	}
	return receipt, nil
}

func toTransfer(transfer Transfer) (*pb.Transfer, error) {
	legs, err := toLegs(transfer.Legs)
	if err != nil {
		return nil, err
	}
	message := &pb.Transfer{
		Id:          transfer.ID,
		Legs:        legs,
		Metadata:    optional(transfer.Metadata),
		Reference:   optional(transfer.Reference),
		EffectiveAt: toTimestamp(transfer.EffectiveAt),
		Tags:        append([]string(nil), transfer.Tags...),
		Force:       optional(transfer.Force),
		UpTo:        optional(transfer.UpTo),
	}
	if original := transfer.Reverses; original != nil {
		message.Reverses = &pb.TransferKey{Payer: original.Payer, Id: original.ID}
	}
	if !fromOptionalTimestamp(message.EffectiveAt).Equal(transfer.EffectiveAt) {
		return nil, &Error{Code: ErrInvalid.Code, Detail: "no timestamp can hold this time", Field: "effective_at"}
	}
	if day := transfer.EffectiveDay; day != "" {
		start, err := time.Parse(time.DateOnly, string(day))
		if err != nil || message.EffectiveAt != nil {
			return nil, &Error{Code: ErrInvalid.Code, Detail: "must be a day such as 2026-12-31, and cannot go with EffectiveAt", Field: "effective_day"}
		}
		// A release that has no time zones takes the day's start in UTC.
		message.EffectiveDay, message.EffectiveAt = optional(string(day)), toTimestamp(start)
	}
	return message, nil
}

func fromKey(message *pb.TransferKey) *TransferKey {
	if message == nil {
		return nil
	}
	return &TransferKey{Payer: message.Payer, ID: message.Id}
}

func toLegs(legs []Leg) ([]*pb.Leg, error) {
	messages := make([]*pb.Leg, len(legs))
	for i, leg := range legs {
		if leg.Account == 0 && leg.Name == "" && !leg.AccountZero {
			detail := "the leg has neither an account nor a name; for account 0, set AccountZero"
			return nil, &Error{Code: ErrInvalid.Code, Detail: detail, Field: fmt.Sprintf("legs[%d].name", i)}
		}
		messages[i] = &pb.Leg{Account: leg.Account, Amount: leg.Amount, Currency: optional(leg.Currency), Name: optional(leg.Name)}
	}
	return messages, nil
}

// toOptionalLegs refuses an empty slice, which in protobuf would pass for legs that were left out.
func toOptionalLegs(legs []Leg) ([]*pb.Leg, error) {
	if legs != nil && len(legs) == 0 {
		return nil, &Error{Code: ErrInvalid.Code, Detail: "legs: must not be empty; give some, or nil", Field: "legs"}
	}
	return toLegs(legs)
}

func fromLegs(messages []*pb.Leg) []Leg {
	legs := make([]Leg, len(messages))
	for i, message := range messages {
		legs[i] = Leg{Account: message.Account, Amount: message.Amount, Currency: message.GetCurrency(), AccountZero: message.Account == 0}
	}
	return legs
}

// optional leaves a zero value out of its message.
func optional[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	present := value
	return &present
}
