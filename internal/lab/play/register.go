package play

import (
	"cmp"
	"context"
	"fmt"
	"sort"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// A cast is the traffic's meters as one cluster knows them.
//
// The base fleet is the same whatever the traffic's seed, so that it is
// registered once for many runs. A scenario's meters are the base fleet's,
// and go on where the last run stopped. A log fixes its own counters,
// so its meters get new keys for each run, and the base fleet stays silent.
type cast struct {
	traffic  Traffic
	roster   roster
	base     sim.Fleet
	speaking sim.Fleet
	// The cluster lacks a log's own meters, and the base fleet's in [from, to).
	from, to uint32
}

// newCast finds out which meters the cluster lacks. Held is the roster's word on that.
func newCast(ctx context.Context, admin *client.Client, t Traffic, r roster, held bool) (*cast, error) {
	c := &cast{traffic: t, roster: r, base: t.fleet, speaking: t.fleet}
	c.base.Seed = 1 + uint64(r.generation)<<(32+usedBits)
	c.speaking.Seed += uint64(r.epoch()) << 32
	c.from, c.to = t.share.Meters(t.meters)
	if t.generator == nil {
		c.to = t.silentEnd()
	} else {
		c.speaking = c.base
		t.generator.Resume(c.base.Seed, r.turn(t))
	}
	if held && t.generator != nil && c.from < c.to {
		// The roster may be the work of another share, or of a run that was cut short.
		last := c.baseMember(c.to-1, true)
		s, err := currentSession(ctx, admin, uint64(c.base.EUI(last.meter)))
		if err != nil {
			return nil, err
		}
		held = s.GetDevAddr() == uint32(c.base.Addr(last.meter)) && (len(last.Earlier) == 0 || s.NextFcnt > c.lastEarlier(last.meter))
	}
	if held {
		c.to = c.from
	}
	return c, nil
}

// lastEarlier is the counter of a scenario's meter when its first run began.
func (c *cast) lastEarlier(meter uint32) uint32 {
	p := c.traffic.population
	return p.Reading(c.base.Seed, meter, uint32(p.Earlier)-1).FCnt
}

// earlier returns what the auditor needs to check the late readings of earlier runs, or nil if those cannot be worked out.
// They can if all were scenarios of this fleet, with no surprises.
func (c *cast) earlier() func(devEUI uint64, fcnt uint32) ([]byte, bool) {
	r, t := c.roster, &c.traffic
	if t.generator == nil || r.generation > 0 || r.surprised || r.runs == 0 {
		return nil
	}
	return func(devEUI uint64, fcnt uint32) ([]byte, bool) {
		meter, ours := c.base.Meter(frame.EUI64(devEUI))
		if !ours || int(meter) >= r.meters {
			return nil, false
		}
		reading := func(round int) sim.Sent {
			return t.population.Reading(c.base.Seed, meter, uint32(t.population.Earlier+round))
		}
		round, found := sort.Find(t.generator.RoundsBefore(meter, r.meters, r.turn(Traffic{meters: r.meters})), func(i int) int { return cmp.Compare(fcnt, reading(i).FCnt) })
		if !found {
			return nil, false
		}
		return c.base.AppendPayload(nil, &sim.Transmission{Meter: meter, FCnt: fcnt, Payload: reading(round).Payload}), true
	}
}

// A member is one meter of the cast.
type member struct {
	sim.Sender
	fleet *sim.Fleet
	meter uint32
	next  uint32 // the counter to register it with
}

// places is the number of values that member takes.
func (c *cast) places() int { return len(c.traffic.speakers) + int(c.to-c.from) }

// member gives the meters that the cluster lacks: a log's own, and then the base
// fleet's. It reports false for a base meter whose place a log's has taken.
func (c *cast) member(place int, withEarlier bool) (member, bool) {
	t := &c.traffic
	if place < len(t.speakers) {
		meter := t.speakers[place]
		return member{t.senders[meter], &c.speaking, meter, c.speaking.NextCounter(meter, t.senders[meter])}, true
	}
	meter := c.from + uint32(place-len(t.speakers))
	_, speaks := t.senders[meter]
	return c.baseMember(meter, withEarlier), !speaks
}

func (c *cast) baseMember(meter uint32, withEarlier bool) member {
	t, seed := &c.traffic, c.base.Seed
	m := member{Sender: t.population.Sender(seed, meter), fleet: &c.base, meter: meter}
	if len(t.speakers) > 0 {
		// A silent meter resembles one of the log's, so that it takes as much memory
		// and misleads repair as often. With one reading, it teaches no model.
		like := t.senders[t.speakers[int(meter)%len(t.speakers)]]
		m.Type, m.ReadingBytes = like.Type, like.ReadingBytes
		if n := len(like.Earlier); n > 0 {
			m.Earlier = []sim.Sent{{FCnt: m.Lowest, Payload: like.Earlier[n-1].Payload}}
		}
	}
	if c.roster.used > 0 && t.generator != nil {
		m.Lowest = t.population.Reading(seed, meter, c.roster.used).FCnt
	}
	m.next = m.Lowest
	if t.population.Earlier == 0 {
		m.next = c.base.NextCounter(meter, m.Sender)
	} else if withEarlier {
		m.Earlier = t.population.Readings(seed, meter, c.roster.used, t.population.Earlier)
	}
	return m
}

// register stores the meters that the cluster lacks, and returns their number.
func (c *cast) register(ctx context.Context, admin *client.Client, progress func(stored int)) (count int, err error) {
	_, err = admin.LoadMeters(ctx, func(yield func(*api.Meter) bool) {
		var row api.Meter
		for place := range c.places() {
			m, ok := c.member(place, false)
			if !ok {
				continue
			}
			count++
			if !yield(m.fleet.Register(&row, m.meter, m.Sender, m.next)) {
				return
			}
		}
	}, progress)
	if err != nil {
		return 0, fmt.Errorf("register meters: %w", err)
	}
	return count, nil
}

func apiProfile(p frame.Profile) api.Profile { return api.Profile_PROFILE_PLAIN + api.Profile(p) }
