package forward

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func TestARoundConfirmsOnlyTheDeliveredAndGivesBackOnlyTheUnsent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var confirmed, next uint64
		var all []*Item
		book := newTracker(func(b *api.ReadingBatch) { confirmed = max(confirmed, b.NextOffset) }, new(atomic.Uint64))
		for _, fates := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]Fate{Unsent, Delivered, Unsure}), 0, 3), 1, 4).Draw(t, "batches") {
			b := &api.ReadingBatch{NextOffset: next + uint64(len(fates))}
			for ; next < b.NextOffset; next++ {
				b.Readings = append(b.Readings, &api.Reading{Offset: next})
			}
			for i, p := range book.add(b, time.Time{}) {
				p.SetFate(fates[i])
				all = append(all, p)
			}
			book.confirmDelivered()
		}
		wantFrom, wantConfirmed := len(all), 0
		for wantFrom > 0 && all[wantFrom-1].Fate() == Unsent {
			wantFrom--
		}
		from, given := book.dropUnsent()[0]
		for _, p := range book.unsent() {
			p.SetFate(Delivered)
		}
		book.close()
		for wantConfirmed < len(all) && all[wantConfirmed].Fate() == Delivered {
			wantConfirmed++
		}
		if !given {
			from = next
		}
		if from != uint64(wantFrom) || confirmed > uint64(wantConfirmed) || wantConfirmed == wantFrom && confirmed != from {
			t.Fatalf("it gave back from %d and confirmed to %d, not %d and %d", from, confirmed, wantFrom, wantConfirmed)
		}
	})
}

func TestALateReadingHoldsUpConfirmationsForHalfASecondAtMost(t *testing.T) {
	for _, c := range []struct {
		answer            error
		listed, confirmed int
		endsRoundAfter    time.Duration
	}{
		{nil, 2, 1, time.Hour},
		{errors.New("it may have been listed"), 0, 0, 0},
	} {
		var confirmed int
		book, began := newTracker(func(*api.ReadingBatch) { confirmed++ }, new(atomic.Uint64)), time.Now()
		items := book.add(&api.ReadingBatch{Readings: []*api.Reading{{}, {Offset: 1}}, NextOffset: 2}, began)
		next := book.add(&api.ReadingBatch{Readings: []*api.Reading{{Offset: 2}}, NextOffset: 3}, began)[0]
		items[0].SetFate(Unsure)
		items[1].SetFate(Delivered)
		book.listOverdue(func(b *api.ReadingBatch) error {
			if b.NextOffset != 2 {
				t.Error("it lists a reading that it may yet give back")
			}
			return c.answer
		}, began.Add(500*time.Millisecond))
		book.listings.Wait()
		next.SetFate(Delivered)
		listed := len(book.takeListed())
		if book.confirmDelivered(); listed != c.listed || confirmed != c.confirmed {
			t.Errorf("%+v: %d readings are listed, and %d batches confirmed", c, listed, confirmed)
		}
		for _, after := range []time.Duration{time.Second, blockedFor} {
			if ends := book.isBlocked(began.Add(after)); ends != (after >= c.endsRoundAfter) {
				t.Errorf("%+v: whether the round ends after %v is %t", c, after, ends)
			}
		}
	}
}

func TestNothingIsConfirmedThatMayHaveBeenListed(t *testing.T) {
	book := newTracker(func(*api.ReadingBatch) { t.Error("it would stay in doubt") }, new(atomic.Uint64))
	item := book.add(&api.ReadingBatch{Readings: []*api.Reading{{}}, NextOffset: 1}, time.Time{})[0]
	item.SetFate(SetAside)
	book.listOverdue(func(*api.ReadingBatch) error { return context.Canceled }, time.Now())
	book.listings.Wait()
	item.SetFate(Delivered)
	if book.takeListed(); len(book.close()[0]) != 1 {
		t.Error("the round's end does not settle it")
	}
}

func TestAGroupNeverHasAParentAndItsChild(t *testing.T) {
	more := make(chan *api.ReadingBatch, 2)
	more <- &api.ReadingBatch{Children: []uint32{2, 3}}
	more <- &api.ReadingBatch{Shard: 2}
	if group := Gather(new(api.ReadingBatch), more, 10); len(group) != 2 {
		t.Errorf("got %v", group)
	}
}

func TestTransactionsFitTheStoresSpeed(t *testing.T) {
	for perSecond, least := range map[int]int{50: leastCommit, 450: 1000, 90_000: mostCommit} {
		limit, took := 4096, time.Duration(0)
		for range 5 { // of an endless backlog
			took = min(StorePatience, time.Duration(limit)*time.Second/time.Duration(perSecond))
			limit = nextCommit(limit, []*api.ReadingBatch{{Readings: make([]*api.Reading, limit)}}, took)
		}
		if took > slowCommit+time.Second || limit < least {
			t.Errorf("at %d a second, a transaction has %d readings and takes %v", perSecond, limit, took)
		}
	}
}

func TestTheLastPieceOfABatchNamesTheChildren(t *testing.T) {
	whole := &api.ReadingBatch{Shard: 7, Children: []uint32{8, 9}}
	for ; whole.NextOffset < 2*leastCommit+1; whole.NextOffset++ {
		whole.Readings, whole.Types = append(whole.Readings, &api.Reading{Offset: whole.NextOffset}), append(whole.Types, fmt.Sprint(whole.NextOffset))
	}
	var next uint64
	for n, b := range piecesOf(whole, leastCommit) {
		for i, r := range b.Readings {
			if r.Offset != next || b.TypeOf(i) != fmt.Sprint(next) {
				t.Fatalf("in place of %d came %d, of type %s", next, r.Offset, b.TypeOf(i))
			}
			next++
		}
		if b.Shard != 7 || b.NextOffset != next || len(b.Readings) > leastCommit || (len(b.Children) > 0) != (n == 2) {
			t.Errorf("piece %d has %d readings up to %d, and the children %v", n, len(b.Readings), b.NextOffset, b.Children)
		}
	}
}

func TestABacklogIsUnknownWhileNoBatchCanCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		book := newTracker(func(*api.ReadingBatch) {}, new(atomic.Uint64))
		var backlog uint64
		for next := uint64(1); next <= api.SubscriptionAhead; next++ {
			b := &api.ReadingBatch{Readings: []*api.Reading{{}}, NextOffset: next, EndOffset: next}
			book.add(b, time.Now())
			if full := next == api.SubscriptionAhead; (book.backlogAfter(b) == unknownBacklog) != full {
				t.Fatalf("with %d in hand, the backlog is %d", next, book.backlogAfter(b))
			}
		}
		work, abandon := context.WithTimeout(t.Context(), 2*unreadFor)
		defer abandon()
		hurried := false
		s := &Subscriber{Source: Source{Counts: new(Counts)}, Behind: func(_ uint32, readings uint64) { backlog = readings }, Hurry: func() { hurried = true }}
		if s.drain(t.Context(), work, book); backlog != unknownBacklog || !hurried {
			t.Errorf("at a round's end the backlog is %d, and whether the target was hurried is %t", backlog, hurried)
		}
	})
}

func TestARelievedForwarderGivesBackAllAfterTheLastAnswer(t *testing.T) {
	for _, before := range []Fate{Sent, SetAside} {
		book := newTracker(func(*api.ReadingBatch) {}, new(atomic.Uint64))
		for offset, fates := range [][]Fate{{Sent}, {before, Delivered}, {Sent}, {Delivered}, {Sent, SetAside}, {}} {
			item := book.add(&api.ReadingBatch{Readings: []*api.Reading{{Offset: uint64(offset)}}, NextOffset: uint64(offset + 1)}, time.Time{})[0]
			for _, fate := range fates {
				item.SetFate(fate)
			}
		}
		if book.recallUnanswered(); book.dropUnsent()[0] != 2 || len(book.unsent()) > 0 {
			t.Error("it did not give back just the last four")
		}
	}
}
