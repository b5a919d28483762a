package intake

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
)

// decoder reads batches into the same memory each time. It counts a batch's
// reports as it goes, since two bytes of an empty one make a whole struct.
type decoder struct {
	batch   api.ReportBatch
	reports []*api.Report
	bloated bool // a report is far too large to keep its memory
}

const reportsField = 1

// decode returns a batch that is valid until the next call, or a gRPC status.
func (d *decoder) decode(data []byte) (*api.ReportBatch, error) {
	if len(data) > api.MaxBatchBytes {
		return nil, tooLarge(uint64(len(data)))
	}
	d.batch.Reset()
	if d.bloated {
		d.reports, d.bloated = nil, false
	}
	count := 0
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		var err error
		switch {
		case size < 0:
			err = protowire.ParseError(size)
		case number != reportsField || kind != protowire.BytesType:
			err = d.batch.UnmarshalVT(data[:size])
		case count == api.MaxBatchReports:
			return nil, status.Errorf(codes.InvalidArgument, "a batch is over the limit of %d reports", api.MaxBatchReports)
		default:
			if count == len(d.reports) {
				d.reports = append(d.reports, &api.Report{})
			}
			_, _, tagSize := protowire.ConsumeTag(data)
			body, _ := protowire.ConsumeBytes(data[tagSize:])
			r := d.reports[count]
			d.bloated = d.bloated || len(body) > 2*api.MaxFrameBytes
			*r = api.Report{Frame: r.Frame[:0], Radio: r.Radio[:0]}
			err, count = r.UnmarshalVT(body), count+1
		}
		if err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "not a ReportBatch: %v", err)
		}
		data = data[size:]
	}
	d.batch.Reports = d.reports[:count]
	return &d.batch, nil
}

func tooLarge(size uint64) error {
	return status.Errorf(codes.ResourceExhausted, "%v: %d bytes, and the limit is %d", api.ErrTooLarge, size, api.MaxBatchBytes)
}
