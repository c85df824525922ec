package tallydb

import (
	"context"

	"tallydb.example/tallydb/internal/pb"
)

// TaggedTransfers lists the transfers that committed with this tag, newest first.
func (c *Client) TaggedTransfers(tag string) *List[RecordedTransfer] {
	check := refuseRepeats[*pb.RecordedTransfer]()
	return newList(fromRecordedTransfer, func(ctx context.Context, cursor *string) ([]*pb.RecordedTransfer, string, error) {
		call := &pb.StreamRequest_ListTaggedTransfers{ListTaggedTransfers: &pb.ListTaggedRequest{Tag: tag, Cursor: cursor, Limit: pageLimit(cursor)}}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: call})
		next, err := nextOf(answer.GetTransfers(), err)
		page := answer.GetTransfers().GetTransfers()
		return page, next, check(page, err)
	})
}

// TaggedHolds lists the holds that were placed with this tag, newest first.
func (c *Client) TaggedHolds(tag string) *List[RecordedHold] {
	check := refuseRepeats[*pb.RecordedHold]()
	return newList(fromRecordedHold, func(ctx context.Context, cursor *string) ([]*pb.RecordedHold, string, error) {
		call := &pb.StreamRequest_ListTaggedHolds{ListTaggedHolds: &pb.ListTaggedRequest{Tag: tag, Cursor: cursor, Limit: pageLimit(cursor)}}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: call})
		next, err := nextOf(answer.GetHolds(), err)
		page := answer.GetHolds().GetHolds()
		return page, next, check(page, err)
	})
}
