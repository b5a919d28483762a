package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const round = 100 * time.Millisecond

// spooler is a station with backlog up to the time 0. It acts on a turn two rounds after it was given.
type spooler struct {
	Backlog
	node   int
	uplink int // reports a round
	turns  [2]time.Duration
}

func newSpooler(node int, perSecond float64, outage time.Duration) *spooler {
	before := -outage - time.Minute
	return &spooler{Backlog{Next: -outage, Apart: time.Duration(float64(time.Second) / perSecond), Granted: before}, node, 300, [2]time.Duration{before, before}}
}

// replaying is three nodes that hear each other a round late. They serve their lines by their lengths, as far as they have room.
type replaying struct {
	stations []*spooler
	room     float64 // reports a second
	nodes    [3]Replay
	words    []Word
	lines    [3]Lines
	crowding [3]float64
}

func unevenFleet(seed uint64, outage time.Duration, timesLive float64) *replaying {
	c, random := new(replaying), rand.New(rand.NewPCG(seed, 0))
	for range 60 {
		perSecond := min(5+45*random.ExpFloat64(), 170)
		c.stations, c.room = append(c.stations, newSpooler(random.IntN(3), perSecond, outage)), c.room+timesLive*perSecond
	}
	return c
}

// run goes on for a time, or until no backlog is left. It returns how long that took.
func (c *replaying) run(most time.Duration, each func()) (took time.Duration) {
	for ; took < most; took += round {
		var asking [3][]*Backlog
		for _, s := range c.stations {
			for n := 0; n < s.uplink && s.Next <= min(s.turns[0], -1); n++ {
				s.Next += s.Apart
				c.lines[s.node].Waiting++
			}
			s.turns = [2]time.Duration{s.turns[1], s.Granted}
			if s.Reports = int(min((s.Apart-1-s.Next)/s.Apart, 1536)); s.Reports > 0 {
				asking[s.node] = append(asking[s.node], &s.Backlog)
			}
		}
		if len(slices.Concat(asking[:]...)) == 0 {
			break
		}
		waiting := float64(c.lines[0].Waiting + c.lines[1].Waiting + c.lines[2].Waiting)
		for i := range c.lines {
			l := &c.lines[i]
			sent := int(float64(l.Waiting) * min(1, c.room*round.Seconds()/max(waiting, 1)))
			l.Waiting, l.Sent, l.Wait = l.Waiting-sent, l.Sent+uint64(sent), max(0, time.Duration(waiting/c.room*float64(time.Second))-round)
		}
		var words []Word
		for i := range c.nodes {
			var peers []Word
			if c.words != nil {
				peers = slices.Delete(slices.Clone(c.words), i, i+1)
			}
			words = append(words, c.nodes[i].Round(round, c.crowding[i], c.lines[i], asking[i], peers))
		}
		c.words = words
		each()
	}
	return took
}

// spread is how far apart in their backlogs some stations are.
func spread(stations []*spooler) time.Duration {
	first, last := Never, -Never
	for _, s := range stations {
		first, last = min(first, s.Next), max(last, s.Next)
	}
	return last - first
}

func TestStationsReplayTheSameSecondsAsFastAsTheClusterHasRoom(t *testing.T) {
	const outage = 20 * time.Minute
	for seed, timesLive := range []float64{3, 8, 1000} {
		c := unevenFleet(uint64(seed), outage, timesLive)
		var widest time.Duration
		var longest time.Duration
		took := c.run(outage, func() {
			widest, longest = max(widest, spread(c.stations)), max(longest, c.lines[0].Wait)
		})
		least := outage.Seconds() / min(timesLive, StationPace/170.0)
		if took.Seconds() > 1.1*least || widest > 6*time.Second || longest > LongestLine {
			t.Errorf("with room for %.0f times live it took %v, and need take %.0f s. Stations were %v apart, and backlog waited %v", timesLive, took, least, widest, longest)
		}
	}
}

func TestAFleetsBacklogSoonFillsALargeClusterAndSwampsNoSmallOne(t *testing.T) {
	for _, room := range []float64{40_000, 500_000} {
		c := &replaying{room: room}
		for i := range 1800 {
			c.stations = append(c.stations, newSpooler(i%3, 50, time.Hour))
		}
		var longest time.Duration
		c.run(4*time.Second, func() { longest = max(longest, c.lines[0].Wait) })
		before := c.lines[0].Sent
		if c.run(time.Second, func() {}); float64(3*(c.lines[0].Sent-before)) < 0.8*room || longest > LongestLine {
			t.Errorf("with room for %.0f, the fifth second had %d, and backlog waited %v", room, 3*(c.lines[0].Sent-before), longest)
		}
	}
}

func TestNoOddStationHoldsUpTheOthers(t *testing.T) {
	const outage = 20 * time.Minute
	for name, spoil := range map[string]func(*spooler){
		"with a thin uplink": func(s *spooler) { s.uplink = 10 },
		"that never sends":   func(s *spooler) { s.uplink = 0 },
		"that is a day late": func(s *spooler) { *s = *newSpooler(0, 170, 24*time.Hour) },
	} {
		c := unevenFleet(1, outage, 8)
		others, odd := c.stations, newSpooler(0, 100, outage)
		spoil(odd)
		c.stations = append(others, odd)
		from := odd.Next
		c.run(outage/8*5/4, func() {})
		if slices.ContainsFunc(others, func(s *spooler) bool { return s.Next < 0 }) {
			t.Errorf("a station %s holds up the others", name)
		}
		if sent, could := int((odd.Next-from)/odd.Apart), min(odd.uplink, StationPace/10)*int(outage/8/round); sent < could {
			t.Errorf("a station %s sent %d reports, and could send %d", name, sent, could)
		}
	}
}

func TestTheFullestSpoolGoesFirst(t *testing.T) {
	c := unevenFleet(1, 24*time.Hour, 2)
	roomy, full, fullest := newSpooler(0, 50, time.Hour), newSpooler(0, 50, time.Hour), newSpooler(0, 50, time.Hour)
	roomy.Full, full.Full, fullest.Full = 0.5, 0.92, 1
	c.stations = append(c.stations, roomy, full, fullest)
	if c.run(time.Minute, func() {}); roomy.Next != -time.Hour || fullest.Next <= full.Next || c.stations[0].Next < -24*time.Hour+time.Minute {
		t.Errorf("the spools have reached %v, %v and %v, and the oldest %v", roomy.Next, full.Next, fullest.Next, c.stations[0].Next)
	}
}

func TestBacklogYieldsWithinSecondsWhenRoomShrinks(t *testing.T) {
	c := unevenFleet(1, time.Hour, 8)
	c.run(30*time.Second, func() {})
	c.room /= 3
	if c.run(3*time.Second, func() {}); c.lines[0].Wait > LongestLine {
		t.Errorf("backlog still waits %v", c.lines[0].Wait)
	}
}

// The lines stay short here, since the shards take all that comes. Only one node's live work suffers.
func TestBacklogYieldsWithinSecondsOnAllNodesWhenOneIsCrowded(t *testing.T) {
	c := unevenFleet(1, time.Hour, 8)
	c.run(30*time.Second, func() {})
	sentInASecond := func() (sent [3]uint64) {
		before := c.lines
		c.run(time.Second, func() {})
		for i := range sent {
			sent[i] = c.lines[i].Sent - before[i].Sent
		}
		return sent
	}
	calm := sentInASecond()
	c.crowding[0] = 2
	c.run(3*time.Second, func() {})
	for i, sent := range sentInASecond() {
		if 3*sent > calm[i] || sent == 0 {
			t.Errorf("node %d sends %d reports a second, after %d", i, sent, calm[i])
		}
	}
}
