package play

import (
	"context"
	"fmt"
	"iter"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// A cast is the traffic's meters as one cluster knows them.
//
// The standing fleet is the same whatever the traffic's seed, so that it is
// registered once for many runs. A scenario's meters are the standing fleet's,
// and go on counting where the last run stopped. A log fixes its own counters,
// so its meters get new keys for each run, and the standing fleet stays silent.
type cast struct {
	traffic  Traffic
	roster   roster
	standing sim.Fleet
	counters *sim.Generator // gives the standing fleet's first counters
	speaking sim.Fleet
}

func newCast(t Traffic, r roster) (*cast, error) {
	c := &cast{traffic: t, roster: r, standing: t.fleet, speaking: t.fleet}
	s, err := sim.NewScenario("normal", t.fleet.Layout().OnAirSize())
	if err != nil {
		return nil, err
	}
	s.Stations = 1 // its region is not used
	c.standing.Seed = s.Seed + uint64(r.generation)<<(32+usedBits)
	if c.speaking.Seed += uint64(r.epoch()) << 32; t.generator != nil {
		c.speaking = c.standing
	}
	c.counters, err = sim.NewGenerator(s)
	return c, err
}

// counter is what a meter sends in place of a counter that the traffic gives.
func (c *cast) counter(meter, fcnt uint32) uint32 {
	if g := c.traffic.generator; g != nil {
		return fcnt - g.FirstCounter(meter) + c.firstCounter(meter)
	}
	return fcnt
}

func (c *cast) firstCounter(meter uint32) uint32 {
	return c.counters.FirstCounter(meter) + c.roster.used
}

// register stores the meters that the cluster lacks, and returns their number.
func (c *cast) register(ctx context.Context, admin *client.Client, held bool, progress func(stored, of int)) (int, error) {
	t := c.traffic
	from, to := t.share.Meters(t.meters)
	if held && t.generator != nil && from < to {
		// The roster may be the work of another share, which knew nothing of this one.
		s, err := currentSession(ctx, admin, uint64(c.standing.EUI(to-1)))
		if err != nil {
			return 0, err
		}
		held = s.GetDevAddr() == uint32(c.standing.Addr(to-1))
	}
	count := int(to - from)
	if held {
		count = len(t.lowest)
	}
	_, err := admin.LoadMeters(ctx, c.meters(from, count), func(stored int) { progress(stored, count) })
	if err != nil {
		return 0, fmt.Errorf("register meters: %w", err)
	}
	return count, nil
}

// meters yields a log's meters, then the standing fleet's from an index on, until
// it has yielded count.
func (c *cast) meters(from uint32, count int) iter.Seq[*api.Meter] {
	return func(yield func(*api.Meter) bool) {
		var m api.Meter
		put := func(f sim.Fleet, meter, first uint32) bool {
			s := f.Session(meter)
			m.DevEui, m.DevAddr, m.Profile = uint64(f.EUI(meter)), uint32(s.Addr), apiProfile(s.Profile)
			m.NwkSKey, m.AppSKey = append(m.NwkSKey[:0], s.NwkSKey[:]...), append(m.AppSKey[:0], s.AppSKey[:]...)
			m.Fport, m.Confirmed, m.Adr, m.NextFcnt = uint32(s.Usual.Port), s.Usual.Confirmed, s.Usual.ADR, 0
			if last, ok := f.LastCounter(meter, first); ok {
				m.NextFcnt = last + 1
			}
			count--
			return yield(&m)
		}
		for meter, first := range c.traffic.lowest {
			if !put(c.speaking, meter, first) {
				return
			}
		}
		for meter := from; count > 0; meter++ {
			if _, speaks := c.traffic.lowest[meter]; !speaks && !put(c.standing, meter, c.firstCounter(meter)) {
				return
			}
		}
	}
}

func apiProfile(p frame.Profile) api.Profile { return api.Profile_PROFILE_PLAIN + api.Profile(p) }
