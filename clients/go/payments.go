package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// A Transfer is a movement of money. It is identified by its ID and its payer, which is the debited
// account with the lowest number.
type Transfer struct {
	// 1 to 128 bytes. See NewID.
	ID string
	// 2 to 4,096, on distinct accounts, summing to zero in each currency.
	Legs []Leg
	// Up to 16 KiB of text that is kept with the transfer.
	Metadata string
}

// A Leg is one account's part in a transfer.
type Leg struct {
	Account uint64
	// In minor units, such as cents. It is negative for a debit.
	Amount int64
	// Empty means USD.
	Currency string
}

// A Receipt is the first and only outcome of a write.
type Receipt struct {
	Payer uint64
	// When it took effect, or when the reason for declining it was true.
	Time time.Time
	// Nil if it took effect.
	Decline *Decline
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
)

// Transfer commits or declines a transfer, once however often it is sent.
func (c *Client) Transfer(ctx context.Context, transfer Transfer) (Receipt, error) {
	request := &pb.Transfer{Id: transfer.ID, Legs: toLegs(transfer.Legs), Metadata: optional(transfer.Metadata)}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_CreateTransfer{CreateTransfer: request}})
	return fromReceipt(answer.GetReceipt(), err)
}

// A RecordedTransfer is a transfer and its outcome.
type RecordedTransfer struct {
	Transfer Transfer
	Receipt  Receipt
}

// FindTransfer looks a transfer up. ErrNotFound says that it has no outcome yet, not that it never
// will.
func (c *Client) FindTransfer(ctx context.Context, payer uint64, id string) (RecordedTransfer, error) {
	request := &pb.GetTransferRequest{Payer: payer, Id: id}
	answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_GetTransfer{GetTransfer: request}})
	found := answer.GetTransfer()
	receipt, err := fromReceipt(found, err)
	if err != nil {
		return RecordedTransfer{}, err
	}
	return RecordedTransfer{Transfer{ID: id, Legs: fromLegs(found.Legs), Metadata: found.GetMetadata()}, receipt}, nil
}

// PlaceHold sets a transfer's debits aside until it is captured or voided, or its lifetime is over.
func (c *Client) PlaceHold(ctx context.Context, hold Transfer, lifetime time.Duration) (Receipt, error) {
	request := &pb.Hold{
		Id:          hold.ID,
		Legs:        toLegs(hold.Legs),
		Metadata:    optional(hold.Metadata),
		ExpiresInMs: uint64(lifetime.Milliseconds()),
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_PlaceHold{PlaceHold: request}})
	return fromReceipt(answer.GetHoldReceipt(), err)
}

// CaptureHold moves what a hold set aside: all of it, or only these legs. The rest is given back.
func (c *Client) CaptureHold(ctx context.Context, payer uint64, id string, legs ...Leg) (Receipt, error) {
	request := &pb.CaptureHoldRequest{Payer: payer, Id: id, Legs: toLegs(legs)}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_CaptureHold{CaptureHold: request}})
	return fromReceipt(answer.GetReceipt(), err)
}

// VoidHold gives back what a hold set aside.
func (c *Client) VoidHold(ctx context.Context, payer uint64, id string) (Receipt, error) {
	request := &pb.VoidHoldRequest{Payer: payer, Id: id}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_VoidHold{VoidHold: request}})
	return fromReceipt(answer.GetReceipt(), err)
}

// A RecordedHold is a hold, the outcome of placing it, and what has become of it.
type RecordedHold struct {
	RecordedTransfer
	// "held", "captured", "voided", "expired" or "declined".
	State string
	// What has moved.
	Captured []Leg
}

// FindHold looks a hold up.
func (c *Client) FindHold(ctx context.Context, payer uint64, id string) (RecordedHold, error) {
	request := &pb.GetHoldRequest{Payer: payer, Id: id}
	answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_GetHold{GetHold: request}})
	found := answer.GetHold()
	receipt, err := fromReceipt(found, err)
	if err != nil {
		return RecordedHold{}, err
	}
	hold := Transfer{ID: id, Legs: fromLegs(found.Legs), Metadata: found.GetMetadata()}
	return RecordedHold{RecordedTransfer{hold, receipt}, found.Status, fromLegs(found.Captured)}, nil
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
	return receipt, nil
}

func toLegs(legs []Leg) []*pb.Leg {
	messages := make([]*pb.Leg, len(legs))
	for i, leg := range legs {
		messages[i] = &pb.Leg{Account: leg.Account, Amount: leg.Amount, Currency: optional(leg.Currency)}
	}
	return messages
}

func fromLegs(messages []*pb.Leg) []Leg {
	legs := make([]Leg, len(messages))
	for i, message := range messages {
		legs[i] = Leg{Account: message.Account, Amount: message.Amount, Currency: message.GetCurrency()}
	}
	return legs
}

func optional(text string) *string {
	if text == "" {
		return nil
	}
	present := text
	return &present
}
