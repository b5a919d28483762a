package netserver

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// startWary has the default, but with ten minutes in place of ten seconds, so that a busy machine makes no reading late.
func startWary(t *testing.T) (*Server, *semtechtest.NetworkServer) {
	s, mock := start(t, func(c *Config) { c.SettleLate = false })
	s.fates.Lock()
	defer s.fates.Unlock()
	s.passages.keepFor = 10 * time.Minute
	return s, mock
}

func freshItem(fcnt uint32) *forward.Item { return item(time.Now(), reception(1, fcnt, 1, 0)) }

func straightItem(p *forward.Item) *forward.Item {
	p.Reading.Receptions[0].Report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	return p
}

func TestAReadingThatTheServerMayHaveDroppedIsSentAndStaysInDoubt(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *Server, *forward.Item){
		"it is old":           func(_ *testing.T, _ *Server, p *forward.Item) { p.Reading.TimeUnixMs -= time.Hour.Milliseconds() },
		"the clock is behind": func(_ *testing.T, _ *Server, p *forward.Item) { p.Reading.TimeUnixMs += time.Hour.Milliseconds() },
		"its time is a guess": func(_ *testing.T, _ *Server, p *forward.Item) { p.Reading.TimeUncertain = true },
		"it is replayed":      func(_ *testing.T, _ *Server, p *forward.Item) { p.Replay = true },
		"its meter's next was forwarded first": func(t *testing.T, s *Server, _ *forward.Item) {
			next := freshItem(6)
			send(t, s, next)
			awaitFate(t, forward.Delivered, next)
		},
		"an agent's frame came first": func(t *testing.T, s *Server, _ *forward.Item) {
			send(t, s, relayed(freshItem(6), api.Relay_RELAY_ANSWERED))
		},
		"an agent's frame is further on in the feed": func(_ *testing.T, s *Server, _ *forward.Item) {
			s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(6, straightItem(freshItem(6)).Reading.Receptions[0], time.Now(), false)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, mock := startWary(t)
			doubtful, next := freshItem(5), freshItem(7)
			prepare(t, s, doubtful)
			send(t, s, doubtful, next)
			awaitFate(t, forward.Delivered, next)
			if wantArrivals(t, mock, 5, 7); doubtful.Fate() != forward.Unsure {
				t.Errorf("its fate is %v", doubtful.Fate())
			}
		})
	}
}

func TestAReadingIsLateTenSecondsAfterItWasHeard(t *testing.T) {
	s, _ := start(t, func(c *Config) { c.SettleLate = false })
	heard := time.UnixMilli(1e12)
	d := &delivery{server: s, item: item(heard, reception(1, 1, 1, 0))}
	if d.mayBeDropped(heard.Add(10*time.Second)) || !d.mayBeDropped(heard.Add(10*time.Second+time.Millisecond)) {
		t.Error("an answer is believed for another time")
	}
}

func TestAReadingThatAFrameOfTheSameSecondsHasOvertakenStaysInDoubt(t *testing.T) {
	s, _ := startWary(t)
	overtaken, ofAgent := freshItem(1), straightItem(freshItem(2)) // which the server has, and the cluster has yet to get
	send(t, s, overtaken)
	awaitEnd(t, overtaken)
	send(t, s, ofAgent)
	knownbug.Expect(t, "quick-frame-overtakes-reading", func() error {
		if overtaken.Fate() == forward.Delivered {
			return errors.New("it came after its meter's next, and is not in doubt")
		}
		return nil
	})
}
