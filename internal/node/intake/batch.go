package intake

import (
	"errors"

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
	gaps    []int32
	bloated bool // a report is far too large to keep its memory
}

const reportsField, gapsField = 1, 8

var errTooManyGaps = errors.New("it has more gaps than a batch may have reports")

// decode returns a batch that is valid until the next call, or a gRPC status.
func (d *decoder) decode(data []byte) (*api.ReportBatch, error) {
	if len(data) > api.MaxBatchBytes {
		return nil, tooLarge(uint64(len(data)))
	}
	d.batch.Reset()
	d.batch.GapsMs = d.gaps[:0]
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
		case number == gapsField && (kind == protowire.BytesType || kind == protowire.VarintType):
			err = d.addGaps(data[:size])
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

// addGaps takes a field with one gap, or with many packed. The generated code would allocate for each batch, and without a limit.
func (d *decoder) addGaps(field []byte) error {
	_, kind, tagSize := protowire.ConsumeTag(field)
	values, gaps := field[tagSize:], d.batch.GapsMs
	if kind == protowire.BytesType {
		values, _ = protowire.ConsumeBytes(values)
	}
	for len(values) > 0 {
		value, size := protowire.ConsumeVarint(values)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if len(gaps) == api.MaxBatchReports {
			return errTooManyGaps
		}
		gaps, values = append(gaps, int32(protowire.DecodeZigZag(uint64(uint32(value))))), values[size:]
	}
	d.batch.GapsMs, d.gaps = gaps, gaps
	return nil
}

func tooLarge(size uint64) error {
	return status.Errorf(codes.ResourceExhausted, "%v: %d bytes, and the limit is %d", api.ErrTooLarge, size, api.MaxBatchBytes)
}
