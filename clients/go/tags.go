package tallydb

import (
	"context"

	"tallydb.example/tallydb/internal/pb"
)

// TaggedTransfers lists the transfers that committed with this tag, newest first.
func (c *Client) TaggedTransfers(tag string) *List[RecordedTransfer] {
	return newList(fromRecordedTransfer, func(ctx context.Context, cursor *uint64) ([]*pb.RecordedTransfer, uint64, error) {
		call := &pb.StreamRequest_ListTaggedTransfers{ListTaggedTransfers: &pb.ListTaggedRequest{Tag: tag, Cursor: cursor}}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: call})
		return answer.GetTransfers().GetTransfers(), answer.GetTransfers().GetNext(), err
	})
}

// TaggedHolds lists the holds that were placed with this tag, newest first.
func (c *Client) TaggedHolds(tag string) *List[RecordedHold] {
	return newList(fromRecordedHold, func(ctx context.Context, cursor *uint64) ([]*pb.RecordedHold, uint64, error) {
		call := &pb.StreamRequest_ListTaggedHolds{ListTaggedHolds: &pb.ListTaggedRequest{Tag: tag, Cursor: cursor}}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: call})
		return answer.GetHolds().GetHolds(), answer.GetHolds().GetNext(), err
	})
}
