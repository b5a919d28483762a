package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

// acking is a wire whose node acknowledges every batch.
type acking struct {
	script
	batches *journal[*api.ReportBatch]
}

func (w acking) send(wire encoded) error {
	b := new(api.ReportBatch)
	if err := b.UnmarshalVT(wire); err != nil {
		return err
	}
	w.batches.add(b)
	w.receipts <- ackAll(b)
	return nil
}

// The clock is fake, since a live report that has waited for a second lets the backlog pass.
func TestAFullQueueKeepsRoomForLiveReportsAndSendsThemFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := StationOptions{MaxPending: 4000, Position: &api.Position{Latitude: 52}, Servers: []string{"first"}}
		var acked journal[uint64]
		options.OnAck = func(ids []uint64) { acked.add(ids...) }
		s := &scene{Station: newStation(nil, options), t: t}
		s.running.Go(s.send)
		defer s.Close()
		offer := func(from, to uint64, heard time.Time, want error) {
			t.Helper()
			for id := from; id < to; id++ {
				if err := s.Offer(&api.Report{Id: id, Frame: []byte{1}}, heard); !errors.Is(err, want) {
					t.Fatalf("report %d: %v, want %v", id, err, want)
				}
			}
		}
		old := time.Now().Add(-time.Hour)
		offer(0, 3000, old, nil)
		offer(3000, 3001, old, ErrFull)
		offer(5, 6, time.Time{}, ErrDuplicateID)
		offer(3000, 4000, time.Time{}, nil)
		offer(4000, 4001, time.Time{}, ErrFull)
		if !s.Withdraw(3999) || s.Withdraw(3999) {
			t.Error("Withdraw did not find its report just once")
		}

		w := acking{s.dial("first"), new(journal[*api.ReportBatch])}
		w.link.wire = w
		s.mu.Lock()
		s.adopt(w.link)
		s.mu.Unlock()
		check(t, s.Flush(deadline(t)))
		seen := 0
		for i, b := range w.batches.all() {
			if live := b.Reports[0].Id >= 3000; live != (seen < 999) || live != (b.WaitedMs <= api.BacklogAfterMs) || (b.Position != nil) != (i == 0) {
				t.Fatalf("batch %d: first id %d, waited %d ms, position %v", i, b.Reports[0].Id, b.WaitedMs, b.Position)
			}
			seen += len(b.Reports)
		}
		synctest.Wait()
		if ids := slices.Compact(slices.Sorted(slices.Values(acked.all()))); len(acked.all()) != 3999 || len(ids) != 3999 || ids[3998] != 3998 {
			t.Errorf("%d acknowledgements for 3999 reports", len(acked.all()))
		}
		s.Close()
		offer(1, 2, time.Time{}, ErrClosed)
	})
}
