package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
)

// steadyModels predict that a reading stays as it was.
func steadyModels() *predict.Models {
	models := predict.NewModels()
	for sample := range uint64(300) {
		trace := make(record.Trace, record.TraceSize(frame.DefaultReadingLen))
		trace.Push(0, payload(0, 0))
		models.Learn(record.ReadingKind{Len: frame.DefaultReadingLen, Port: 7}, sample, trace, 1, payload(0, 0))
	}
	models.Fit()
	return models
}

func TestMetersAtOneAddressAreEachPredictedFromTheirOwnTraces(t *testing.T) {
	r, models := newRig(t), steadyModels()
	var m meter
	last := map[frame.Key][]byte{}
	for i := range byte(3) {
		m = newMeter(uint64(i+1), frame.Lean, 0)
		m.session.Addr, m.DevAddr = 0x26000001, 0x26000001
		r.put(m)
		r.offer(r.heard(m, 0, i))
		last[m.session.AppSKey] = payload(0, i)
	}
	r.leader.Models = models
	r.offer(tagless(r.heard(m, 9, 9))) // too far on for the sift to choose one
	r.run(timing.Hold)
	if len(r.searches) == 0 || len(r.searches[0].Senders) != len(last) {
		t.Fatalf("the searches are %+v", r.searches)
	}
	for _, sender := range r.searches[0].Senders {
		if !bytes.Equal(sender.Trace.Last(), last[sender.AppKey]) {
			t.Errorf("a sender's last reading is %x, want %x", sender.Trace.Last(), last[sender.AppKey])
		}
	}
}
