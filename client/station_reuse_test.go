package client

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// reuseRig plays a caller with few ids, and a node whose cluster is restored again and again. Each report has a frame of its own.
type reuseRig struct {
	lotRig
	random  *rand.Rand
	offers  int
	restore uint64

	pending, inFlight map[uint64]string // frames by id, as the caller and the node have them
	answered          map[uint64]string // by the receipt that is being settled
	acked, stored     map[string]bool   // as the caller was told, and as this cluster has them
}

func TestReusedIDsGetOnlyTheirOwnAnswersAcrossRestores(t *testing.T) {
	for seed := range uint64(100) {
		onLotRig(t, func(rig lotRig) {
			r := &reuseRig{lotRig: rig, random: rand.New(rand.NewPCG(seed, 0)),
				pending: map[uint64]string{}, inFlight: map[uint64]string{}, acked: map[string]bool{}, stored: map[string]bool{}}
			r.options.Memory, r.options.OnAck, r.options.OnRefusal = NewMemory(1<<20), r.onAck, r.onRefusal
			for range 500 {
				r.step()
				if r.Pending() != len(r.pending) {
					r.t.Fatalf("seed %d: %d reports are pending, want %d", seed, r.Pending(), len(r.pending))
				}
			}
			r.drain()
			for frame := range r.acked {
				if !r.stored[frame] {
					r.t.Fatalf("seed %d: %s was acknowledged, and the last cluster lacks it", seed, frame)
				}
			}
		})
	}
}

func (r *reuseRig) step() {
	id := 1 + r.random.Uint64N(4)
	_, isPending := r.pending[id]
	switch n := r.random.IntN(100); {
	case n < 30:
		r.offers++
		frame := fmt.Sprintf("<%d>", r.offers)
		err := r.Offer(&api.Report{Id: id, Frame: []byte(frame)}, time.Time{})
		if isPending != errors.Is(err, ErrDuplicateID) {
			r.t.Fatalf("id %d is pending: %t, and Offer gives %v", id, isPending, err)
		} else if err == nil {
			r.pending[id] = frame
		}
	case n < 35:
		if delete(r.pending, id); r.Withdraw(id) != isPending {
			r.t.Fatalf("id %d is pending: %t, and Withdraw disagrees", id, isPending)
		}
	case n < 60:
		r.receive()
	case n < 90:
		r.answer(id, &api.Receipt{Acked: []uint64{id, id}})
	case n < 99:
		reason := api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
		if frame := r.inFlight[id]; n < 93 && !r.acked[frame] {
			reason = api.RefusalReason_REFUSAL_REASON_MALFORMED
		}
		r.answer(id, &api.Receipt{Refused: []*api.Refusal{{Ids: []uint64{id, id}, Reason: reason}}})
	case !r.options.Memory.Owes():
		r.restore++
		clear(r.stored)
		r.link.hello.Recall = &api.Recall{Restore: r.restore}
		r.options.Memory.Ask(r.link.hello.Recall)
	}
}

func (r *reuseRig) receive() {
	time.Sleep(recallTick)
	for b := (&batch{more: true}); b.more; {
		r.nextBatch(b, time.Now())
		var sent api.ReportBatch
		check(r.t, sent.UnmarshalVT(bytes.Clone(b.wire)))
		for _, report := range sent.Reports {
			if _, twice := r.inFlight[report.Id]; twice {
				r.t.Fatalf("two reports with id %d are in flight", report.Id)
			}
			r.inFlight[report.Id] = string(report.Frame)
		}
	}
}

func (r *reuseRig) answer(id uint64, receipt *api.Receipt) {
	if frame, has := r.inFlight[id]; has {
		delete(r.inFlight, id)
		r.answered, r.stored[frame] = map[uint64]string{id: frame}, r.stored[frame] || len(receipt.Acked) > 0
		r.settle(r.link, receipt)
	}
}

func (r *reuseRig) onAck(ids []uint64) {
	for _, id := range ids {
		r.acked[r.told(id)] = true
		delete(r.pending, id)
	}
}

func (r *reuseRig) onRefusal(refusal *api.Refusal) {
	for _, id := range slices.Compact(slices.Clone(refusal.Ids)) {
		if r.told(id); refusal.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED {
			delete(r.pending, id)
		}
	}
}

func (r *reuseRig) told(id uint64) (frame string) {
	if frame = r.pending[id]; frame != r.answered[id] {
		r.t.Fatalf("the answer for %q went to %q", r.answered[id], frame)
	}
	return frame
}

func (r *reuseRig) drain() {
	for left := 10_000; len(r.pending) > 0 || r.options.Memory.Owes(); left-- {
		if left == 0 {
			r.t.Fatalf("%v stay pending, and reports are owed: %t", r.pending, r.options.Memory.Owes())
		}
		r.receive()
		for _, id := range slices.Sorted(maps.Keys(r.inFlight)) {
			r.answer(id, &api.Receipt{Acked: []uint64{id}})
		}
	}
}
