package netserver

import (
	"math/rand/v2"
	"reflect"
	"slices"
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

// scene plays both feeds to a gatherer. It keeps the tmst of each copy sent, by transmission, and when it went.
type scene struct {
	*gatherer
	now           time.Time
	transmissions []*transmission
	sent          [][]uint32
	sentAt        map[uint32]time.Duration
}

func newScene() *scene {
	s := &scene{gatherer: newGatherer(), now: at(0), sentAt: map[uint32]time.Duration{}}
	s.caughtUp[0] = true
	return s
}

func (s *scene) wait(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(flushEvery) {
		for _, next := range s.due(s.now) {
			if !slices.Contains(s.transmissions, next.transmission) {
				s.transmissions, s.sent = append(s.transmissions, next.transmission), append(s.sent, nil)
			}
			i := slices.Index(s.transmissions, next.transmission)
			for _, c := range next.copies {
				s.sent[i], s.sentAt[c.tmst] = append(s.sent[i], c.tmst), s.now.Sub(at(0))
			}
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

func badCRC(heard *api.Reception) *api.Reception {
	heard.Report.Crc = api.RadioCRC_RADIO_CRC_BAD
	return heard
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
			s.again(10, reception(a, 11, tuned, -35))
			s.again(10, reception(c, 30, tuned, -70))
			s.again(10, reception(c, 30, tuned, -70))
		}, [][]uint32{{11, 30, 20}}},
		"the same if the true reception is late, and none twice": {func(s *scene) {
			s.first(reception(a, 10, ghost, -100))
			s.again(10, reception(b, 20, tuned, -110))
			s.wait(200 * time.Millisecond)
			s.again(10, reception(c, 30, tuned, -70))
			s.again(10, reception(a, 11, tuned, -35))
			s.wait(100 * time.Millisecond)
			s.again(10, reception(c, 30, tuned, -70))
		}, [][]uint32{{10, 20, 11, 30}}},
		"no ghost whose reading is ahead of the verdicts": {func(s *scene) {
			s.addReading(item(s.now, reception(a, 10, ghost, -100)), s.now)
			s.wait(30 * time.Millisecond)
			s.addVerdict(0, verdict(10, reception(a, 10, ghost, -100), s.now, false), s.now)
			s.again(10, reception(a, 11, tuned, -35))
		}, [][]uint32{{11}}},
		"each gateway's damaged copy of a repaired plain frame": {func(s *scene) {
			s.first(badCRC(reception(a, 10, tuned, -110)))
			s.again(10, badCRC(reception(b, 20, tuned, -100)))
		}, [][]uint32{{20, 10}}},
		"no damaged copy of a plain frame that went straight": {func(s *scene) {
			s.again(10, badCRC(reception(b, 20, tuned, -100)))
		}, nil},
		"no ghost that a reading was rebuilt from": {func(s *scene) {
			s.addReading(item(s.now, reception(a, 11, tuned, -35), reception(a, 10, ghost, -100)), s.now)
		}, [][]uint32{{11}}},
		"the true reception after its ghost, and no ghost after that": {func(s *scene) {
			s.first(reception(a, 10, ghost, -100))
			s.wait(200 * time.Millisecond)
			s.again(10, reception(a, 11, tuned, -35))
			s.wait(50 * time.Millisecond)
			s.again(10, reception(a, 12, next, -95))
		}, [][]uint32{{10, 11}}},
		"only once, if the reading is held up behind what seemed a retransmission": {func(s *scene) {
			s.again(10, reception(a, 10, tuned, -100))
			s.wait(time.Second)
			s.addReading(item(s.now.Add(-time.Second), reception(a, 10, tuned, -100)), s.now)
		}, [][]uint32{{10}}},
		"a meter's readings in order": {func(s *scene) {
			s.addReading(item(s.now, reception(a, 10, tuned, -100)), s.now)
			s.first(reception(a, 11, tuned, -100))
		}, [][]uint32{{10}, {11}}},
		"a retransmission soon after a late copy": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(2 * time.Second)
			s.addVerdict(0, verdict(10, reception(b, 20, tuned, -50), s.now, false), s.now)
			s.wait(2 * time.Second)
			s.again(10, reception(a, 4*us, next, -100))
		}, [][]uint32{{10}, {4 * us}}},
		"one that was reported in time, and whose verdict lags": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(340 * time.Millisecond)
			s.addVerdict(0, verdict(10, reception(b, 20, tuned, -50), s.now.Add(-50*time.Millisecond), false), s.now)
		}, [][]uint32{{10, 20}}},
		"not one that ChirpStack would take for a retransmission": {func(s *scene) {
			s.first(reception(a, 10, tuned, -100))
			s.wait(400 * time.Millisecond)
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
		s := newScene()
		test.play(s)
		s.wait(time.Minute)
		if !reflect.DeepEqual(s.sent, test.want) || len(s.open)+len(s.unsent)+len(s.changed) > 0 {
			t.Errorf("%s: sent %v, and %d are still open", name, s.sent, len(s.open))
		}
	}
}

func TestNoCopyWaitsForAnother(t *testing.T) {
	const us = 1_000_000
	s := newScene()
	s.first(reception(1, 10, 1, -100))
	s.wait(120 * time.Millisecond)
	s.again(10, reception(2, 20, 1, -50))
	s.wait(3880 * time.Millisecond)
	s.again(10, reception(1, 4*us, 2, -100))
	s.wait(time.Second)
	rebuilt := item(s.now, reception(1, 5*us, 1, -100))
	rebuilt.Reading.Recovered = true
	s.addReading(rebuilt, s.now)
	s.wait(time.Minute)
	if want := map[uint32]time.Duration{10: 0, 20: 120 * time.Millisecond, 4 * us: 4 * time.Second, 5 * us: 5 * time.Second}; !reflect.DeepEqual(s.sentAt, want) {
		t.Errorf("the copies went at %v", s.sentAt)
	}
}

// Whatever the two feeds' lags, each reading goes once, and no copy twice.
func TestTheFeedsMayComeInAnyOrder(t *testing.T) {
	for seed := range uint64(2000) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newScene()
		p := item(s.now, reception(1, 10, 1, -90))
		p.Reading.Confirmed, p.Reading.Recovered = r.IntN(2) == 0, r.IntN(2) == 0
		copies := 1 + r.IntN(4)
		readingAt := r.IntN(copies + 1)
		for n := range copies + 1 {
			if n == readingAt {
				s.addReading(p, s.now)
				s.wait(time.Duration(r.IntN(3)*r.IntN(250)) * time.Millisecond)
			}
			if n < copies {
				s.addVerdict(0, verdict(10, reception(uint64(1+n), uint32(10+n), 1, -90), at(0), p.Reading.Confirmed && (n > 0 || p.Reading.Recovered)), s.now)
				s.wait(time.Duration(r.IntN(3)*r.IntN(250)) * time.Millisecond)
			}
		}
		s.wait(5 * time.Second)
		if len(s.sent) != 1 || len(s.sent[0]) != len(s.sentAt) || !slices.Contains(s.sent[0], 10) || len(s.open) > 0 {
			t.Fatalf("seed %d: sent %v, and %d are still open", seed, s.sent, len(s.open))
		}
	}
}
