package netserver

import (
	"reflect"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func verdict(fcnt uint32, heard *api.Reception, at time.Time, repeat bool) *api.Verdict {
	v := &api.Verdict{Fcnt: fcnt, Station: heard.Station, Report: heard.Report, TimeUnixMs: at.UnixMilli(), Outcome: api.Outcome_OUTCOME_CLEAN}
	if repeat {
		v.PhyPayload = []byte{0x80, 1}
	}
	return v
}

// scene plays both feeds to a gatherer, and keeps the tmst of each copy sent.
type scene struct {
	*gatherer
	now  time.Time
	sent [][]uint32
}

func (s *scene) wait(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(flushEvery)
		for _, t := range s.due(s.now) {
			var tmsts []uint32
			for _, c := range t.copies {
				tmsts = append(tmsts, c.tmst)
			}
			s.sent = append(s.sent, tmsts)
		}
	}
}

func (s *scene) first(heard *api.Reception) {
	s.addReading(item(s.now, heard), s.now)
	s.addVerdict(0, verdict(heard.Report.Tmst, heard, s.now, false), s.now)
}

func (s *scene) again(fcnt uint32, heard *api.Reception) {
	s.addVerdict(0, verdict(fcnt, heard, s.now, true), s.now)
}

func TestWhichCopiesGoToTheServer(t *testing.T) {
	const a, b, c, us = 1, 2, 3, 1_000_000
	const ghost, tuned, next = 867_300_000, 868_300_000, 868_500_000
	for name, test := range map[string]struct {
		play func(*scene)
		want [][]uint32
	}{
		"every gateway's, strongest first, and no ghost": {func(s *scene) {
			s.first(reception(a, 10, ghost, -100))
			s.again(10, reception(b, 20, tuned, -110))
			s.wait(200 * time.Millisecond)
			s.again(10, reception(a, 11, tuned, -35))
			s.again(10, reception(c, 30, tuned, -70))
			s.again(10, reception(c, 30, tuned, -70))
		}, [][]uint32{{11, 30, 20}}},
		"one that was reported in time, and whose verdict lags": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(400 * time.Millisecond)
			s.addVerdict(0, verdict(10, reception(b, 20, tuned, -50), s.now.Add(-110*time.Millisecond), false), s.now)
		}, [][]uint32{{20, 10}}},
		"not one that is too late": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(2 * time.Second)
			s.again(10, reception(b, 20, tuned, -50))
		}, [][]uint32{{10}}},
		"those that came before their reading": {func(s *scene) {
			s.addVerdict(0, verdict(10, reception(a, 10, tuned, -100), s.now, false), s.now)
			s.again(10, reception(b, 20, tuned, -50))
			s.wait(time.Second)
			s.addReading(item(s.now.Add(-time.Second), reception(a, 10, tuned, -100)), s.now)
		}, [][]uint32{{20, 10}}},
		"of a rebuilt reading, only the last transmission's": {func(s *scene) {
			s.addVerdict(0, verdict(7*us, reception(b, 20, tuned, -50), s.now.Add(-7*time.Second), true), s.now)
			s.again(7*us, reception(a, 10, tuned, -50)) // in one late burst
			s.again(7*us, reception(c, 30, tuned, -90))
			s.addReading(item(s.now, reception(b, 20, tuned, -50), reception(a, 7*us, tuned, -100)), s.now)
		}, [][]uint32{{30, 7 * us}}},
		"every gateway's of a retransmission": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(7 * time.Second)
			s.again(10, reception(a, 7*us, ghost, -100))
			s.again(10, reception(a, 7*us+1, next, -40))
			s.again(10, reception(b, 20, next, -60))
		}, [][]uint32{{10}, {7*us + 1, 20}}},
		"a retransmission from before a restart": {func(s *scene) { s.again(4, reception(a, 15, tuned, -90)) }, [][]uint32{{15}}},
		"none once the meter has moved on": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(time.Second)
			s.again(9, reception(b, 20, next, -60))
		}, [][]uint32{{10}}},
		"none that is stale": {func(s *scene) {
			s.addVerdict(0, verdict(1, reception(a, 10, tuned, -90), s.now.Add(-time.Minute), true), s.now)
		}, nil},
		"none that the agent has passed": {func(s *scene) {
			plain := reception(a, 10, tuned, -90)
			plain.Report.Crc = api.RadioCRC_RADIO_CRC_GOOD
			s.again(1, plain)
		}, nil},
		"none in a shard that is behind": {func(s *scene) {
			s.caughtUp[0] = false
			s.again(1, reception(a, 10, tuned, -90))
		}, nil},
	} {
		s := &scene{gatherer: newGatherer(), now: at(0)}
		s.caughtUp[0] = true
		test.play(s)
		s.wait(time.Minute)
		if !reflect.DeepEqual(s.sent, test.want) || len(s.open) > 0 {
			t.Errorf("%s: sent %v, and %d are still open", name, s.sent, len(s.open))
		}
	}
}
