package semtech

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

// departures has the time of every try, by the pusher's own clock.
type departures struct {
	sync.Mutex
	times  []time.Time
	frames []*testFrame
}

type timedFrame struct {
	*testFrame
	log *departures
}

func (f timedFrame) Sent(now time.Time) {
	f.log.Lock()
	defer f.log.Unlock()
	f.log.times, f.log.frames = append(f.log.times, now), append(f.log.frames, f.testFrame)
}

func awaitEnds(t *testing.T, frames []*testFrame) {
	t.Helper()
	await.Until(t, "an end to each frame", func() bool {
		return !slices.ContainsFunc(frames, func(f *testFrame) bool { return f.acked.Load()+f.refused.Load() == 0 })
	})
}

func TestAForwarderAndAnAgentTogetherFitTheWorkersOfTheThingsStack(t *testing.T) {
	t.Parallel()
	const workers, busyFor, forwardedRate = 32, 200 * time.Millisecond, 100
	server, log := semtechtest.NewNetworkServer(t), new(departures)
	var frames []*testFrame
	for _, perSecond := range []float64{forwardedRate, SpooledRate} {
		p := NewPusher(PusherConfig{Address: server.Address(), ResendAfter: await.Patience, GatewayRate: perSecond, Log: slog.New(slog.DiscardHandler)})
		defer p.Close()
		for range int(perSecond) {
			frames = append(frames, frameAt(uint32(len(frames)), `"chan":1`))
			p.Push(7, Live, timedFrame{frames[len(frames)-1], log})
		}
	}
	awaitEnds(t, frames)
	slices.SortFunc(log.times, time.Time.Compare)
	for i := workers; i < len(log.times); i++ {
		if apart := log.times[i].Sub(log.times[i-workers]); apart < busyFor-time.Millisecond {
			t.Fatalf("frame %d found every worker busy, since %d had gone in %v", i, workers, apart)
		}
	}
}

func TestBacklogGivesWayToAGatewaysOtherFrames(t *testing.T) {
	t.Parallel()
	server, log := semtechtest.NewNetworkServer(t), new(departures)
	p := NewPusher(PusherConfig{Address: server.Address(), ResendAfter: await.Patience, GatewayRate: 10, Log: slog.New(slog.DiscardHandler)})
	const backlog = 10_000
	for tmst := range uint32(backlog) {
		p.Push(7, Backlog, timedFrame{frameAt(tmst, `"chan":1`), log})
	}
	live := frameAt(backlog, `"chan":1`)
	p.Push(7, Live, timedFrame{live, log})
	awaitEnds(t, []*testFrame{live})
	p.Close()
	if place := slices.Index(log.frames, live); place > backlog/10 {
		t.Errorf("it went after %d others", place)
	}
}
