package netserver

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAnOldReadingGoesByAnotherGatewayIfItsOwnIsIgnored(t *testing.T) {
	for name, replay := range map[string]bool{"backlog": false, "replay": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const ignored, sound = 1, 2
			s, mock := start(t)
			mock.Ignore(ignored)
			then := time.Now().Add(-2 * time.Hour)
			defer s.searchIn(func(context.Context, uint32, []*api.Reading) ([]*api.Verdict, error) {
				return []*api.Verdict{verdict(10, reception(sound, 20, 1, 0), then, false)}, errors.New("one child of the shard is down")
			})()
			shared, alone := item(then, reception(ignored, 10, 1, 0)), item(then, reception(ignored, 11, 1, 0))
			shared.Replay, alone.Replay = replay, replay
			send(t, s, shared, alone)
			awaitFate(t, forward.Delivered, shared)
			awaitFate(t, forward.SetAside, alone)
			if got := mock.Record().Uplinks; slices.ContainsFunc(got, func(u semtechtest.Uplink) bool { return u.Gateway != sound || u.Tmst != 20 }) {
				t.Errorf("the server got %+v", got)
			}
		})
	}
}

func TestAReadingThatTheServerCannotParseIsLeftInDoubtAlone(t *testing.T) {
	t.Parallel()
	s, _ := start(t)
	old := time.Now().Add(-time.Hour)
	odd, sound := item(old, reception(1, semtechtest.OddTmst, 1, 0)), item(old, reception(1, 5, 1, 0))
	sound.Reading.DevEui++
	send(t, s, odd, sound)
	awaitFate(t, forward.Delivered, sound)
	awaitFate(t, forward.Unsure, odd)
}

func TestWhatWaitsBehindFramesThatTheServerCannotParseIsSetAside(t *testing.T) {
	t.Parallel()
	s, _ := start(t)
	var items []*forward.Item
	for range 2000 { // which would take ten minutes to give up
		items = append(items, item(time.Now().Add(-time.Hour), reception(1, semtechtest.OddTmst, 1, 0)))
	}
	send(t, s, ofSeparateMeters(items)...)
	awaitFate(t, forward.SetAside, items[1000:]...)
}

func TestALateCopyGoesIfTheFirstGatewayIsIgnored(t *testing.T) {
	t.Parallel()
	const ignored, sound = 1, 2
	s, mock := start(t)
	mock.Ignore(ignored)
	for fcnt := range uint32(2) { // the first copy comes before the gateway is known to be ignored, and the second after
		hear := func(station uint64) {
			s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(fcnt, reception(station, fcnt, 1, 0), time.Now(), false)}})
		}
		p := item(time.Now(), reception(ignored, fcnt, 1, 0))
		hear(ignored)
		send(t, s, p)
		await.Until(t, "the first try", func() bool { return p.Fate() != forward.Unsent })
		hear(sound)
		awaitFate(t, forward.Delivered, p)
	}
	s.fates.Lock()
	defer s.fates.Unlock()
	if len(s.undelivered) > 0 {
		t.Error("delivered readings are still held")
	}
}
