package mesh

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

func TestAPeersClockIsReadFromItsQuickestMessage(t *testing.T) {
	const ahead = time.Hour
	var c peerClock
	for i, delay := range []time.Duration{300 * time.Millisecond, time.Millisecond, 6 * time.Second} {
		sent := time.Duration(i) * time.Second
		c.hear(sent+delay, 0, appendClocks(sent+ahead, time.Unix(5000, 0).Add(sent+ahead)))
	}
	if c.ahead > ahead || c.ahead < ahead-10*time.Millisecond || c.zero.Unix() != 5000 {
		t.Errorf("it is taken to be %v ahead, and to have begun at %d", c.ahead, c.zero.Unix())
	}
}

// stoppedClocks move only when a test sets them.
type stoppedClocks struct {
	loop.Process
	now  time.Duration
	wall time.Time
}

func (c *stoppedClocks) Now() time.Duration { return c.now }
func (c *stoppedClocks) Wall() time.Time    { return c.wall }

// A machine's monotonic clock stands still while it is suspended, so what its peers said before then seems both recent and slow.
func TestAStepOfTheClockIsOutvotedAtOnceAndASuspensionNever(t *testing.T) {
	for _, nodes := range []uint32{3, 4, 5, 9} {
		for _, suspended := range []bool{true, false} {
			own, right := &stoppedClocks{now: time.Minute, wall: time.Unix(50_000, 0)}, time.Unix(50_000, 0)
			var slept time.Duration
			m, links := New(Config{Process: own, Suspended: func() time.Duration { return slept }}), map[uint32]*link{}
			m.links.Store(&links)
			peersNow := time.Hour
			hear := func(peer uint32) {
				links[peer].hear(appendClocks(peersNow, right))
				m.compareClocks()
			}
			for peer := range nodes - 1 {
				links[peer] = &link{mesh: m}
				hear(peer)
			}
			if own.wall = own.wall.Add(time.Hour); suspended {
				peersNow, right, slept = peersNow+time.Hour, own.wall, time.Hour
			}
			if !m.AgreedTime().Equal(right) {
				t.Errorf("%d nodes, suspended %t: before any message the time is off by %v", nodes, suspended, m.AgreedTime().Sub(right))
			}
			for peer := range nodes - 1 {
				if hear(peer); !m.AgreedTime().Equal(right) {
					t.Errorf("%d nodes, suspended %t: after %d peers' messages the time is off by %v", nodes, suspended, peer+1, m.AgreedTime().Sub(right))
				}
			}
		}
	}
}

func TestOneClockThatIsAheadIsNotTheLatest(t *testing.T) {
	for _, c := range []struct {
		peersAhead []time.Duration
		want       time.Duration
	}{
		{nil, 0}, {[]time.Duration{time.Hour}, time.Hour}, {[]time.Duration{0, time.Hour}, 0}, {[]time.Duration{-time.Hour, -time.Hour}, -time.Hour},
		{[]time.Duration{-time.Hour, -time.Hour, -time.Hour, 0}, 0},
	} {
		own := &stoppedClocks{now: time.Minute, wall: time.Unix(50_000, 0)}
		m, links := New(Config{Process: own}), map[uint32]*link{}
		m.links.Store(&links)
		for peer, ahead := range c.peersAhead {
			links[uint32(peer)] = &link{mesh: m}
			links[uint32(peer)].hear(appendClocks(time.Hour, own.wall.Add(ahead)))
		}
		if _, latest, _ := m.TimesOfDay(); latest.Sub(own.wall) != c.want {
			t.Errorf("with peers %v ahead, the latest is %v ahead", c.peersAhead, latest.Sub(own.wall))
		}
	}
}
