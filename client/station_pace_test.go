package client

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// carry has a link take so many bytes a second, and its node acknowledge each whole message.
// It returns the longest time for which the node was silent, and how long the backlog took.
func (r lotRig) carry(bytesPerSecond int, roundTrip time.Duration, reports int) (silence, took time.Duration) {
	for id := range uint64(reports) {
		check(r.t, r.Offer(&api.Report{Id: id, Frame: make([]byte, 100)}, time.Now().Add(-time.Hour)))
	}
	type message struct {
		ids      []uint64
		answered time.Time
	}
	var underWay []message
	began := time.Now()
	for free := began; r.Pending() > 0; underWay = underWay[1:] {
		for b := (&batch{more: true}); b.more; {
			if r.nextBatch(b, time.Now()); len(b.ids) > 0 {
				free = later(free, time.Now()).Add(time.Duration(len(b.wire)) * time.Second / time.Duration(bytesPerSecond))
				underWay = append(underWay, message{slices.Clone(b.ids), free.Add(roundTrip)})
			}
		}
		silence = max(silence, time.Until(underWay[0].answered))
		time.Sleep(time.Until(underWay[0].answered))
		r.settle(r.link, &api.Receipt{Acked: underWay[0].ids})
	}
	return silence, time.Since(began)
}

func TestBacklogIsSizedToTheUplink(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		if silence, took := r.carry(16_000/8, 100*time.Millisecond, 2000); silence > silenceLimit/2 || took > 2*time.Minute {
			t.Errorf("at 16 kbit/s the node was silent for %v, and the backlog took %v", silence, took)
		}
	})
	onLotRig(t, func(r lotRig) {
		if _, took := r.carry(10e6, 600*time.Millisecond, 10_000); took > 15*time.Second {
			t.Errorf("by satellite the backlog took %v", took)
		}
	})
}
