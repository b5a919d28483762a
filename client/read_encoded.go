package client

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
)

// EncodedBatch is a batch of either feed whose records have not been decoded. It is for a
// reader that decodes them later or on other cores, and holds no pointer for each record.
type EncodedBatch[Batch any] struct {
	// Head is the api.ReadingBatch or api.VerdictBatch, with all but its records.
	Head Batch
	// Records are the wire forms of the api.Readings or api.Verdicts, each after its length as a varint.
	Records []byte
	count   int
}

// ReadEncodedReadings is ReadReadings for EncodedBatches. It cannot see which
// readings are in doubt, so its handler must heed that, as with ReadOptions.InDoubt.
func (c *Client) ReadEncodedReadings(ctx context.Context, options ReadOptions, handle func(*EncodedBatch[api.ReadingBatch]) error) error {
	options.InDoubt = true
	return read(ctx, c, options, encodedFeed(readingsFeed), handle)
}

// ReadEncodedVerdicts is ReadVerdicts for EncodedBatches.
func (c *Client) ReadEncodedVerdicts(ctx context.Context, options ReadOptions, handle func(*EncodedBatch[api.VerdictBatch]) error) error {
	return read(ctx, c, options, encodedFeed(verdictsFeed), handle)
}

func encodedFeed[Batch any](feed feedOf[Batch]) feedOf[EncodedBatch[Batch]] {
	return feedOf[EncodedBatch[Batch]]{
		open: func(c api.FeedClient, ctx context.Context, r *api.ReadRequest, options ...grpc.CallOption) (grpc.ServerStreamingClient[EncodedBatch[Batch]], error) {
			stream, err := feed.open(c, ctx, r, options...)
			return encodedStream[Batch]{stream}, err
		},
		locate: func(b *EncodedBatch[Batch]) extent {
			e := feed.locate(&b.Head)
			e.records = b.count
			return e
		},
		empty: func(e extent) *EncodedBatch[Batch] { return &EncodedBatch[Batch]{Head: *feed.empty(e)} },
	}
}

type encodedStream[Batch any] struct{ grpc.ClientStream }

func (s encodedStream[Batch]) Recv() (*EncodedBatch[Batch], error) {
	b := new(EncodedBatch[Batch])
	return b, s.RecvMsg(parting{Message: any(&b.Head).(api.Message), records: &b.Records, count: &b.count})
}

// parting sets a batch's records apart as it is received, and gives the other fields to its Message.
type parting struct {
	api.Message
	records *[]byte
	count   *int
}

// recordsField is the same in both kinds of batch.
const recordsField = 2

func (p parting) UnmarshalVT(wire []byte) error {
	var head []byte
	*p.records = slices.Grow(*p.records, len(wire))
	for len(wire) > 0 {
		number, kind, size := protowire.ConsumeField(wire)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number == recordsField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(wire)
			*p.records = append(*p.records, wire[tag:size]...)
			*p.count++
		} else {
			head = append(head, wire[:size]...)
		}
		wire = wire[size:]
	}
	return p.Message.UnmarshalVT(head)
}
