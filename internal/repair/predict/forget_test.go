package predict

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

func TestAForgottenMetersReadingsAreNotSaved(t *testing.T) {
	ms, kind := NewModels(), record.ReadingKind{Len: 8, Port: 1}
	for meter, reading := range map[uint64]string{1: "erased..", 2: "remains."} {
		trace := make(record.Trace, record.TraceSize(kind.Len))
		trace.Push(0, []byte(reading))
		ms.add(kind).offer(meter, trace, 1, []byte(reading), false)
	}
	if !ms.Forget([]uint64{1}) || ms.Forget([]uint64{1}) {
		t.Error("its sample should be dropped once")
	}
	if saved, err := ms.MarshalBinary(); err != nil || bytes.Contains(saved, []byte("erased..")) || !bytes.Contains(saved, []byte("remains.")) {
		t.Errorf("saved %q, %v", saved, err)
	}
}

func TestAKindWhoseMetersAreAllForgottenCanStillBeFitted(t *testing.T) {
	ms, kind, meters := NewModels(), record.ReadingKind{Len: 8, Port: 1}, []uint64{}
	for meter := range uint64(2 * leastRows) {
		trace := make(record.Trace, record.TraceSize(kind.Len))
		trace.Push(0, []byte("erased.."))
		ms.add(kind).offer(meter, trace, 1, []byte("erased.."), false)
		meters = append(meters, meter)
	}
	ms.Forget(meters)
	if ms.Fit(); ms.add(kind).family.Load() != nil {
		t.Error("it has a model")
	}
}
