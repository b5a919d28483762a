package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestArrivalsNameTheSenderOfAMisaddressedCopy(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Lean, frame.Spread, frame.Strong} {
		r, arrivals, m := newRig(t), arrivals.New(), newMeter(1, profile, 0)
		derived.Of(r.state).Arrivals = arrivals
		r.put(m)
		sender := func(fcnt uint32, hits ...int) (frame.NwkAddr, bool) {
			report := r.heard(m, fcnt, 0)
			for _, at := range hits {
				report.Frame[at] ^= 0xff
			}
			return arrivals.Sender(record.Report(record.AppendReport(nil, report, 1, 0)).Layout(r.state.format), report.Frame)
		}
		r.offer(r.heard(m, 0, 0))
		for second := 2; second < frame.Default().Layout(profile).Size(); second++ {
			if addr, ok := sender(0, 1, second); !ok || addr != m.session.Addr.NwkAddr() {
				t.Errorf("%v: with byte %d hit too, the sender is %v, %v", profile, second, addr, ok)
			}
		}
		if _, ok := sender(0, 20); ok {
			t.Errorf("%v: a copy is referred to the address that it shows", profile)
		}
		if _, ok := sender(1, 1); ok {
			t.Errorf("%v: a frame that was never delivered has a sender", profile)
		}
	}
}
