package client

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func TestBothBatchesHaveTheirRecordsInOneField(t *testing.T) {
	readings := new(api.ReadingBatch).ProtoReflect().Descriptor().Fields().ByName("readings")
	verdicts := new(api.VerdictBatch).ProtoReflect().Descriptor().Fields().ByName("verdicts")
	if readings.Number() != recordsField || verdicts.Number() != recordsField {
		t.Errorf("they are in %d and %d", readings.Number(), verdicts.Number())
	}
}

func FuzzAnEncodedBatchHoldsWhatADecodedOneDoes(f *testing.F) {
	whole, _ := proto.Marshal(&api.VerdictBatch{
		Shard: 3, NextOffset: 9, Children: []uint32{4, 5}, History: 1,
		Verdicts: []*api.Verdict{{Offset: 7, Report: &api.Report{Frame: make([]byte, 200)}}, {}},
	})
	f.Add(whole)
	f.Add(whole[:40])
	f.Fuzz(func(t *testing.T, wire []byte) {
		var b EncodedBatch[api.VerdictBatch]
		var want api.VerdictBatch
		err := parting{&b.Head, &b.Records, &b.count}.UnmarshalVT(wire)
		if want.UnmarshalVT(wire) != nil || proto.Unmarshal(wire, new(api.VerdictBatch)) != nil {
			return
		}
		for rest := b.Records; err == nil && len(rest) > 0; {
			record, size := protowire.ConsumeBytes(rest)
			v := new(api.Verdict)
			err, rest, b.Head.Verdicts = v.UnmarshalVT(record), rest[size:], append(b.Head.Verdicts, v)
		}
		if err != nil || b.count != len(want.Verdicts) || !proto.Equal(&b.Head, &want) {
			t.Errorf("got %d records in %v and %v, want %v", b.count, &b.Head, err, &want)
		}
	})
}
