package netserver

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/long"
)

func TestAFirstStartNeedsAnAnswerForSomeGateway(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	const gateway = 7
	for name, c := range map[string]struct{ strict, deaf, quiet bool }{
		"any gateway is answered":   {quiet: true},
		"only a registered one is":  {strict: true},
		"and none has reported yet": {strict: true, quiet: true},
		"none is":                   {deaf: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, mock := start(t)
			if mock.SetDeaf(c.deaf); c.strict {
				mock.Register(gateway)
			}
			err := s.checkAddress(t.Context(), func(ctx context.Context, _ client.ReadOptions, handle func(*api.VerdictBatch) error) error {
				if c.quiet {
					time.Sleep(sampleFor + time.Second)
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				return handle(&api.VerdictBatch{Verdicts: []*api.Verdict{{Station: gateway + 1}, {Station: gateway}}})
			})
			if (err != nil) != c.deaf {
				t.Errorf("it gave %v", err)
			}
			if record := mock.Record(); len(record.Uplinks)+record.Routes+record.Statuses > 0 {
				t.Errorf("the probe left its mark: %+v", record)
			}
		})
	}
}

func reportsOf(gateways ...uint64) auditFeed {
	return func(_ context.Context, _ client.ReadOptions, handle func(*api.VerdictBatch) error) error {
		b := new(api.VerdictBatch)
		for _, gateway := range gateways {
			b.Verdicts = append(b.Verdicts, &api.Verdict{Station: gateway})
		}
		return handle(b)
	}
}

func TestAStandbyGoesOnReachingAServerThatKnowsItsGateways(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s, mock := start(t)
	mock.Register(2)
	if err := s.checkAddress(t.Context(), reportsOf(1, 2)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(resendAfter) // so that no answer is still on its way
	if err := s.Reach(t.Context(), forward.Source{}); err != nil {
		t.Error(err)
	}
}

func TestAReplayGetsPastAGatewayThatTheServerDoesNotKnow(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s, mock := start(t)
	mock.Register(2)
	if err := s.learnGateways(t.Context(), reportsOf(1, 2)); err != nil {
		t.Fatal(err)
	}
	first := oldItem(1, 1)
	first.Replay = true
	send(t, s, first)
	awaitFate(t, forward.SetAside, first)
}

func TestConnectFailsWhereNothingListens(t *testing.T) {
	closed := semtechtest.Listen(t)
	closed.Close()
	s, err := New(configFor(closed.LocalAddr().String()))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if _, err := s.Connect(t.Context()); err == nil {
		t.Error("a closed port was reached")
	}
}

// Nothing else is sent while the second reading waits, so only a probe can show that the server is up.
func TestAServerThatKnowsItsGatewaysGetsTheirReadingsAndIsNotTakenToBeDown(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s, mock := start(t)
	mock.Register(1)
	if _, err := s.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	known, unknown := item(time.Now(), reception(1, 10, 1, 0)), item(time.Now(), reception(2, 11, 1, 0))
	send(t, s, known)
	awaitFate(t, forward.Delivered, known)
	send(t, s, unknown)
	awaitFate(t, forward.SetAside, unknown)
}

func TestASlowServerGetsEachReadingOnce(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s, mock := start(t)
	mock.SetDelay(3 * resendAfter)
	if _, err := s.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	var items []*forward.Item
	for n := range uint32(300) {
		items = append(items, item(time.Now().Add(-time.Hour), reception(uint64(n%3), n, 1, 0)))
	}
	send(t, s, ofSeparateMeters(items)...)
	awaitFate(t, forward.Delivered, items...)
	if got := len(mock.Record().Uplinks); got != len(items) {
		t.Errorf("%d readings came as %d frames", len(items), got)
	}
}

func TestAConnectionThatOnlyTriedTheServerDoesNotCloseIt(t *testing.T) {
	s, _ := start(t)
	tried, err := s.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	tried.Close()
	reading := item(time.Now().Add(-time.Hour), reception(1, 10, 1, 0))
	send(t, s, reading)
	awaitFate(t, forward.Delivered, reading)
}
