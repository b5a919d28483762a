package dashboard

import (
	"context"
	"encoding/json"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func observe(m *monitor, s *api.ClusterStatus, second int) *view {
	m.observe(s, time.Unix(int64(second), 0), nil)
	return m.latest.Load()
}

// Whichever node is down, and however long polls fail, a rate is neither
// counted once for each replica nor made to leap.
func TestRatesHoldThroughFailures(t *testing.T) {
	c := newFakeCluster(t, 12, 3)
	rapid.Check(t, func(t *rapid.T) {
		m, second := newMonitor(), 0
		c.setDown()
		observe(m, c.at(0), 0)
		for range 20 {
			second += rapid.IntRange(1, 9).Draw(t, "gap")
			c.setDown(rapid.Uint32Range(0, 3).Draw(t, "down"))
			v := observe(m, c.at(float64(second)), second)
			got := v.History[len(v.History)-1]
			if got.Clean != 1000*fakeShards || got.Recovered != 50*fakeShards || got.Rescued != 20*fakeShards || got.Lost != 5*fakeShards || got.Failed != 10*fakeShards {
				t.Fatalf("rates are %+v", got)
			}
			if len(v.Stations) != 12 || len(v.Recoveries) != 1 || len(v.WorstMeters) != 1 || v.WorstMeters[0].Lost > 3 {
				t.Fatalf("lists are merged wrongly: %+v", v)
			}
		}
	})
}

// withFrozenNode has some polls wait, before the other nodes give their figures or afterwards.
type withFrozenNode struct {
	*fakeCluster
	waits [][2]time.Duration
}

func (c *withFrozenNode) GetStatus(ctx context.Context, r *api.StatusRequest) (*api.ClusterStatus, error) {
	if len(c.waits) > 0 {
		time.Sleep(c.waits[0][0])
		defer time.Sleep(c.waits[0][1])
		c.waits = c.waits[1:]
	}
	return c.fakeCluster.GetStatus(ctx, r)
}

func TestRatesHoldWhileANodeIsFrozen(t *testing.T) {
	const quick, slow = 3 * time.Millisecond, 1003 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		m := newMonitor()
		m.run(ctx, &withFrozenNode{newFakeCluster(t, 3, 0), [][2]time.Duration{{0, quick}, {0, slow}, {0, quick}, {slow, quick}, {0, quick}, {slow, 2 * slow}, {0, quick}}})
		history := m.latest.Load().History
		for _, p := range history {
			if math.Abs(p.Clean/(1000*fakeShards)-1) > 0.01 {
				t.Errorf("the rates are %+v", p)
			}
		}
		if len(history) < 10 {
			t.Errorf("there are only %d points", len(history))
		}
	})
}

func TestStormComesAndGoes(t *testing.T) {
	m := newMonitor()
	c := newFakeCluster(t, 2, 0)
	var damaged uint64
	after := func(from, to int, damagedASecond uint64) (v *view) {
		for second := from; second < to; second++ {
			s := c.at(float64(second))
			damaged += damagedASecond
			s.Nodes[0].Stations[0].Damaged = damaged
			v = observe(m, s, second)
		}
		return v
	}
	after(0, 400, 6)
	if worst := after(400, 408, 30).Stations[1]; worst.EUI != 0 || worst.Damaged < 0.45 || worst.Rate != 50 {
		t.Errorf("8 s into a storm the worst station is %+v", worst)
	}
	v := after(408, 425, 6)
	if worst := v.Stations[1]; worst.Damaged > 0.15 {
		t.Errorf("17 s after a storm the worst station is %+v", worst)
	}
	if len(v.History) != keptPoints {
		t.Errorf("history has %d points", len(v.History))
	}
}

// A station that reports once a minute is judged by its own copies, from the first poll on.
func TestQuietStationShowsItsOwnDamage(t *testing.T) {
	m, c := newMonitor(), newFakeCluster(t, 30, 0)
	for second := range 300 {
		s := c.at(float64(second))
		quiet := s.Nodes[0].Stations[0]
		quiet.Reports, quiet.Damaged = uint64(5+second/60), uint64(5+second/60)
		if worst := observe(m, s, second).Stations[29]; worst.EUI != 0 || worst.Damaged != 1 || worst.Copies != int(quiet.Reports) {
			t.Fatalf("after %d s the worst station is %+v", second, worst)
		}
	}
}

func TestWorstMetersAreThoseThatLostMost(t *testing.T) {
	s := newFakeCluster(t, 1, 0).at(0)
	for i, n := range s.Nodes {
		n.WorstMeters = nil
		for k := range 20 {
			m := &api.MeterTrouble{DevEui: uint64(100*i + k), Lost: 1, Recovered: 50}
			if k < 5 {
				m.Lost, m.Recovered = 3, 0
			}
			n.WorstMeters = append(n.WorstMeters, m)
		}
	}
	if worst := worstMeters(s); len(worst) != 20 || worst[14].Lost != 3 || worst[15].Lost != 1 {
		t.Fatalf("want 15 that lost 3 first, got %+v", worst)
	}
}

func TestNonsensePositionsAreLeftOut(t *testing.T) {
	s := newFakeCluster(t, 3, 0).at(0)
	for i, p := range []*api.Position{{Latitude: math.NaN()}, {Latitude: 1, Longitude: math.Inf(1)}, {}} {
		s.Nodes[i].Stations[0].Position = p
	}
	v := observe(newMonitor(), s, 0)
	if _, err := json.Marshal(v); err != nil || len(v.Stations) != 3 {
		t.Fatalf("%d stations, error %v", len(v.Stations), err)
	}
	for _, s := range v.Stations {
		if s.Position != nil {
			t.Errorf("station %v is at %v", s.EUI, s.Position)
		}
	}
}

// BenchmarkPoll is the viewer's work each second at 18,000 stations, with a page open.
func BenchmarkPoll(b *testing.B) {
	m, s := newMonitor(), newFakeCluster(b, 18000, 200).at(0)
	for second := 0; b.Loop(); second++ {
		body, _ := json.Marshal(observe(m, s, second))
		b.ReportMetric(float64(len(body)), "bytes/view")
	}
}
