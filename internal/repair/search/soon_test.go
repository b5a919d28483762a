package search_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/record"
)

// steadySender returns a meter of a type whose readings never change, and its next frame.
func (r *rig) steadySender(models *predict.Models) (infer.Sender, []byte) {
	kind, reading := record.ReadingKind{Len: format.ReadingLen(), Port: 1}, r.random(format.ReadingLen())
	trace := make(record.Trace, record.TraceSize(kind.Len))
	trace.Push(0, reading)
	models.Learn(kind, r.Uint64(), trace, 1, reading)
	s := &frame.Session{Addr: hints.AddrBits | frame.DevAddr(r.Uint32N(1<<25)), Profile: frame.Lean, Usual: frame.Header{Port: 1}}
	data, _, _ := format.Encode(nil, s, frame.Uplink{Header: s.Usual, FCnt: 1, Payload: reading})
	return infer.Sender{Layout: layoutOf(data), Addr: s.Addr, Next: 1, Trace: trace, Model: models.For(kind, trace)}, data
}

func TestAReferredCopyIsHandedBackAndNotSearchedOnceACleanSiblingHasCome(t *testing.T) {
	for _, sibling := range []bool{false, true} {
		run(t, func(t *testing.T, r *rig) {
			models := predict.NewModels()
			for range 100 {
				r.steadySender(models)
			}
			models.Fit()
			r.setLevel(admit.Batch) // so that no search is eager
			sender, sent := r.steadySender(models)
			// This is more than the checks can mend, and leaves its middle whole.
			heard := r.garble(r.garble(sent, 0, 2), 44, 53)
			report := record.AppendReport(nil, &api.Report{Frame: heard, Marks: uint32(layoutOf(heard).Marks(heard)), DataRate: r.sf}, 1, 0)
			r.pools[0].Add(&search.Copy{Report: report, Origin: 2, Referred: []infer.Sender{sender}})
			if r.wait(50 * time.Millisecond); sibling {
				var delivered arrivals.Batch
				delivered.Add(layoutOf(sent), sent)
				r.arrivals.Take(&delivered)
			}
			r.wait(time.Second)
			r.locked(func() {
				if (r.searches["full"] == 0) != sibling || r.searches["quick"] != 1 || (r.referrals == 1) != sibling {
					t.Errorf("with a sibling %t, it had the searches %v and %d referrals", sibling, r.searches, r.referrals)
				}
			})
		})
	}
}

func TestAKnownSenderGetsItsFullSearchSoonUnlessCPUIsShort(t *testing.T) {
	const copies = 120 // four times the eager ration
	for _, busy := range []bool{false, true} {
		run(t, func(t *testing.T, r *rig) {
			models := predict.NewModels()
			for range 100 {
				r.steadySender(models)
			}
			models.Fit()
			if busy {
				r.setLevel(admit.Defer)
			}
			for range copies {
				sender, data := r.steadySender(models)
				r.locked(func() { r.senders = []infer.Sender{sender} })
				r.hear(1, r.garble(data, 44, 53)) // more than the checks can mend
			}
			r.wait(200 * time.Millisecond)
			r.locked(func() {
				if fulls := r.searches["full"]; busy && fulls > 0 || !busy && fulls < copies*9/10 {
					t.Errorf("busy %t, %d of %d had a Full search within 200 ms", busy, fulls, copies)
				}
			})
		})
	}
}
