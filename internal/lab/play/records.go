package play

import (
	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
)

// A record is a reading or a verdict.
type record interface{ GetOffset() uint64 }

// A decoder uses its records and their buffers again for each batch, since the auditor keeps none.
type decoder[R record] struct {
	records []R
	decode  func(old R, wire []byte) (R, error) // old may be nil
}

// all takes the Records of a client.EncodedBatch. Its result is valid until the next call.
func (d *decoder[R]) all(encoded []byte) (_ []R, err error) {
	n := 0
	for ; len(encoded) > 0; n++ {
		if n == len(d.records) {
			d.records = append(d.records, *new(R))
		}
		wire, size := protowire.ConsumeBytes(encoded) // the client has checked the lengths
		if d.records[n], err = d.decode(d.records[n], wire); err != nil {
			return nil, err
		}
		encoded = encoded[size:]
	}
	return d.records[:n], nil
}

func decodeVerdict(v *api.Verdict, wire []byte) (*api.Verdict, error) {
	if v == nil {
		v = &api.Verdict{Report: new(api.Report)}
	}
	*v.Report = api.Report{Frame: v.Report.Frame[:0]}
	*v = api.Verdict{Report: v.Report, RebuiltFrame: v.RebuiltFrame[:0]}
	return v, v.UnmarshalVT(wire)
}

func decodeReading(r *api.Reading, wire []byte) (*api.Reading, error) {
	if r == nil {
		r = new(api.Reading)
	}
	*r = api.Reading{Payload: r.Payload[:0], PhyPayload: r.PhyPayload[:0], RebuiltFrame: r.RebuiltFrame[:0], Receptions: r.Receptions[:0]}
	return r, r.UnmarshalVT(wire)
}
