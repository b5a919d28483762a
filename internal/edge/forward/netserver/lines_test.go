package netserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

func oldItem(gateway uint64, fcnt uint32) *forward.Item {
	return item(time.Now().Add(-time.Hour), reception(gateway, fcnt, 1, 0))
}

func wantArrivals(t *testing.T, mock *semtechtest.NetworkServer, counters ...uint32) {
	t.Helper()
	var got []uint32
	for _, u := range mock.Record().Uplinks {
		if slices.Contains(counters, u.Tmst) && !slices.Contains(got, u.Tmst) {
			got = append(got, u.Tmst)
		}
	}
	if !slices.Equal(got, counters) {
		t.Errorf("the counters came as %v", got)
	}
}

func TestAQuietGatewaysReadingDoesNotOvertakeABusyOnes(t *testing.T) {
	const busy, quiet = 1, 2
	s, mock := start(t)
	var items []*forward.Item
	for n := range uint32(200) {
		items = append(items, oldItem(busy, 100+n))
	}
	items = append(ofSeparateMeters(items), oldItem(busy, 1), oldItem(quiet, 2))
	send(t, s, items...)
	awaitFate(t, forward.Delivered, items...)
	wantArrivals(t, mock, 1, 2)
}

func TestNothingOvertakesALostReading(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	s.behind(0, 0)
	mock.SetDeaf(true)
	lost, heard := oldItem(1, 1), reception(2, 2, 1, 0)
	send(t, s, lost)
	await.Until(t, "the first try", func() bool { return mock.Record().Unheard > 0 })
	mock.SetDeaf(false)
	s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(2, heard, time.Now(), true)}})
	time.Sleep(readingLag + 3*flushEvery) // after which that passes for a retransmission
	next := item(time.Now(), heard)
	send(t, s, next)
	awaitFate(t, forward.Delivered, lost, next)
	wantArrivals(t, mock, 1, 2)
}

func TestAReadingThatIsPassedOverKeepsItsTurnUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	s, _ := start(t)
	odd, next := oldItem(1, semtechtest.OddTmst), oldItem(2, semtechtest.OddTmst+1)
	send(t, s, odd, next)
	awaitFate(t, forward.Delivered, next)
	if odd.Fate() != forward.Unsure {
		t.Errorf("it was overtaken with the fate %v", odd.Fate())
	}
}

func TestAnIgnoredGatewayDoesNotStopItsMetersAndWhatIsOvertakenStaysInDoubt(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	mock.Ignore(1)
	items := []*forward.Item{oldItem(1, 1), oldItem(1, 2), oldItem(2, 3), oldItem(1, 4)}
	send(t, s, items...)
	awaitFate(t, forward.Delivered, items[2])
	awaitFate(t, forward.SetAside, items[3])
	mock.Ignore()
	awaitFate(t, forward.Unsure, items[:2]...)
	awaitFate(t, forward.Delivered, items[3])
	s.fates.Lock()
	defer s.fates.Unlock()
	if len(s.sidings)+len(s.lines) > 0 {
		t.Error("answered readings are still held")
	}
}

func TestAReadingKeepsItsTurnWhileItsCopiesAreLookedUp(t *testing.T) {
	t.Parallel()
	const ignored, sound = 1, 2
	s, mock := start(t)
	mock.Ignore(ignored)
	defer s.searchIn(func(_ context.Context, shard uint32, readings []*api.Reading) (copies []*api.Verdict, _ error) {
		if len(readings) != 2 {
			t.Errorf("a search is for %d of the line's readings", len(readings))
		}
		for _, r := range readings {
			if shard == client.AnyShard {
				copies = append(copies, verdict(r.Fcnt, reception(sound, r.Fcnt, 1, 0), time.Now(), false))
			}
		}
		return copies, nil
	})()
	items := []*forward.Item{oldItem(ignored, 1), oldItem(ignored, 2), oldItem(sound, 3)}
	send(t, s, items...)
	awaitFate(t, forward.Delivered, items[2])
	wantArrivals(t, mock, 1, 2, 3)
}

func TestALineDoesNotHoldUpTheEndOfARoundUnlessItsShardIsBehind(t *testing.T) {
	const live, lagging = 0, 1
	s, mock := start(t)
	mock.SetDeaf(true)
	s.behind(live, 0)
	s.behind(lagging, maxBehind+1)
	items := []*forward.Item{oldItem(1, 1), oldItem(1, 2), oldItem(1, 3), oldItem(2, 4), oldItem(2, 5)}
	for _, p := range items[3:] {
		p.Shard, p.Reading.DevEui = lagging, 1
	}
	send(t, s, items...)
	s.hurry()
	for i, p := range items {
		if (p.Fate() == forward.SetAside) != (i == 1 || i == 2) {
			t.Errorf("reading %d has the fate %v", i, p.Fate())
		}
	}
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, items...)
	wantArrivals(t, mock, 1, 2, 3)
}

func TestAReadingThatAnAgentsFrameHasOvertakenStaysInDoubt(t *testing.T) {
	s, mock := start(t)
	mock.SetDeaf(true)
	first, third := oldItem(1, 1), oldItem(1, 3)
	send(t, s, first, straightItem(oldItem(1, 2)), third)
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, third)
	if first.Fate() != forward.Unsure {
		t.Errorf("its fate is %v", first.Fate())
	}
}

func TestAChildsReadingsWaitAsideWhileTheirParentIsWithheld(t *testing.T) {
	t.Parallel()
	const parent, child = 0, 13
	s, mock := start(t)
	items := []*forward.Item{oldItem(1, 1), oldItem(2, 2), oldItem(3, 3)}
	items[1].Shard, items[2].Shard = child, child
	mock.SetDeaf(true)
	send(t, s, items[:2]...)
	awaitFate(t, forward.Sent, items[0])
	s.withholdShard(parent)
	send(t, s, items[2])
	awaitFate(t, forward.SetAside, items...)
	mock.SetDeaf(false)
	s.fates.Lock()
	s.withheld[parent][0].release()
	s.fates.Unlock()
	awaitFate(t, forward.Delivered, items...)
	wantArrivals(t, mock, 1, 2, 3)
}

func TestLinesGiveTurnsInOrderWhoeverLeaves(t *testing.T) {
	r, l := rand.New(rand.NewPCG(1, 0)), lines{}
	var model [3][]*delivery
	for range 10_000 {
		eui := r.Uint64N(3)
		if line := model[eui]; len(line) == 0 || r.IntN(5) < 2 {
			d := &delivery{item: &forward.Item{Reading: &api.Reading{DevEui: eui}}}
			if l.join(d); d.waits() != (len(line) > 0) {
				t.Fatalf("behind %d others, whether it waits is %t", len(line), d.waits())
			}
			model[eui] = append(line, d)
		} else {
			var want *delivery
			at := r.IntN(len(line))
			if at == 0 && len(line) > 1 {
				want = line[1]
			}
			if l.leave(line[at]) != want || l.leave(line[at]) != nil {
				t.Fatalf("number %d of %d gave a wrong turn", at, len(line))
			}
			model[eui] = slices.Delete(line, at, at+1)
		}
		if _, has := l[meter{devEUI: eui}]; has != (len(model[eui]) > 0) {
			t.Fatalf("whether a line of %d is kept is %t", len(model[eui]), has)
		}
	}
}
