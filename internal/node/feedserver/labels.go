package feedserver

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/internal/shard/cold"
)

// labelsField is that of both an api.Reading and an api.Verdict.
const labelsField = 100

// labelling gives records their meters' external ids and tags as they are sent. So a feed stores none, and only the readers that ask pay for them.
type labelling struct {
	withLabels bool
	// For each record of the batch that names a meter: that meter, and where the record begins.
	meters []uint64
	starts []int
}

func (l *labelling) noteMeter(eui uint64, start int) {
	if l.withLabels && eui != 0 {
		l.meters, l.starts = append(l.meters, eui), append(l.starts, start)
	}
}

func (l *labelling) forgetMeters() { l.meters, l.starts = l.meters[:0], l.starts[:0] }

// addLabels is for the batch that was just filled. A reading without its meter's id might not be billed, so it waits for its home.
func (f *follower) addLabels(ctx context.Context, b *batch) error {
	if len(f.meters) == 0 {
		return nil
	}
	labels, err := f.server.cfg.LabelsOf(ctx, f.meters)
	if err != nil { // a peer's refusal, whatever it is, must not end the reader for good
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	if slices.ContainsFunc(labels, func(l cold.Label) bool { return l != "" }) {
		b.records, b.spare = appendLabelled(b.spare[:0], b.records, f.starts, labels), b.records
	}
	return nil
}

// appendLabelled copies encoded records, and adds a label to the one at each start.
func appendLabelled(dst, records []byte, starts []int, labels []cold.Label) []byte {
	copied, label := 0, make([]byte, 0, 256)
	for i, start := range starts {
		if labels[i] == "" {
			continue
		}
		_, _, tagSize := protowire.ConsumeTag(records[start:])
		fields, size := protowire.ConsumeBytes(records[start+tagSize:])
		label = labels[i].AppendMessage(label[:0])
		dst = append(dst, records[copied:start+tagSize]...)
		dst = protowire.AppendVarint(dst, uint64(len(fields)+protowire.SizeTag(labelsField)+protowire.SizeBytes(len(label))))
		dst = protowire.AppendBytes(protowire.AppendTag(append(dst, fields...), labelsField, protowire.BytesType), label)
		copied = start + tagSize + size
	}
	return append(dst, records[copied:]...)
}
