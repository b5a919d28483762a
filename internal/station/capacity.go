package station

import (
	"cmp"
	"errors"
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/station/spool"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	// mostSpoolBytes hold three days of the busiest station, beside the network server's share.
	mostSpoolBytes = 4 << 30
	// mostReserve is left for the gateway's own logs and upgrades, or on a small disk a quarter of its room.
	mostReserve = 256 << 20
)

// spoolRoom is what a gateway's spools may take together, if no size is given.
func spoolRoom(free, used int64) int64 { return min(lessReserve(free+used), mostSpoolBytes) }

func lessReserve(room int64) int64 { return room - min(room/4, mostReserve) }

// allowance is how large one spool may be: most, or less if measure says so.
type allowance struct {
	most    int64
	measure func() (int64, error) // may be nil
	// beside is for the gateway's other spool. That fills in the same outage, and the cluster is told of both as one.
	beside *serverLoad
}

// allow gives a spool so many quarters of the agent's room.
func (a *agent) allow(quarters int64) allowance {
	if a.SpoolBytes > 0 {
		return allowance{most: a.SpoolBytes / 4 * quarters}
	}
	return allowance{most: mostSpoolBytes / 4 * quarters, measure: func() (int64, error) {
		free, _, err := vfs.System.Space(a.SpoolDir)
		return spoolRoom(int64(free), a.counts.onDisk()) / 4 * quarters, err
	}}
}

// capacity keeps a spool within its allowance, and works out how long an outage it would hold.
type capacity struct {
	allowance
	measuredAt time.Time
	// So many reports were heard in so many seconds. Both fade over a day, which evens out the day's peaks.
	reports, seconds float64
	heard, lost      uint64 // as last seen
	lostAt           time.Time
	told             *api.Spool
	toldAt           time.Time
}

const (
	// The first measurement waits too, until the agent's other spool is open and its size is known.
	measureEvery = time.Second
	// rateKnownAfter keeps the first few frames from setting the rate.
	rateKnownAfter = 30 * time.Second
	// The cluster is told of a spool this often, and sooner of its first figures, its losses, a silence of the packet forwarder and each hundredth that it fills or frees.
	tellEvery = time.Minute
)

// update is given how many reports the outbox has heard. It returns what to tell the cluster, or nil.
func (c *capacity) update(s *spool.Spool, heard uint64, counts *outboxCounters, now time.Time) (_ *api.Spool, err error) {
	c.measuredAt = cmp.Or(c.measuredAt, now)
	elapsed := now.Sub(c.measuredAt)
	if elapsed < measureEvery {
		return nil, nil
	}
	kept := math.Exp(-elapsed.Hours() / 24)
	c.reports, c.seconds = c.reports*kept+float64(heard-c.heard), c.seconds*kept+elapsed.Seconds()
	c.measuredAt, c.heard = now, heard
	holds := c.beside.holds(kept, c.seconds)

	state, reportBytes := &api.Spool{LostReports: counts.turnedAway.Load() + c.beside.lost()}, float64(spool.UsualReportBytes)
	if s != nil {
		if err = c.resize(s); errors.Is(err, errUndivided) {
			return nil, nil
		}
		state.UsedBytes, state.LimitBytes, reportBytes = uint64(s.Used()), uint64(s.Limit()), cmp.Or(s.BytesPerReport(), reportBytes)
		if counts.noSpool.Store(s.Failing()); s.Failing() {
			holds = 0
		}
	}
	if c.reports > 0 {
		holds = min(holds, float64(state.LimitBytes)/reportBytes*c.seconds/c.reports)
	}
	if c.seconds >= rateKnownAfter.Seconds() && !math.IsInf(holds, 1) {
		state.HoldsS = new(uint32(min(holds, math.MaxInt32)))
	}
	if state.LostReports > c.lost {
		c.lost, c.lostAt = state.LostReports, now
	}
	if c.lost > 0 {
		state.LostAgoS = uint32(now.Sub(c.lostAt) / time.Second)
	}
	state.ForwarderSilent = c.seconds > forwarderSilence.Seconds() && counts.forwarderIsSilent(now)
	counts.spoolLimit.Store(int64(state.LimitBytes))
	moved := math.Abs(float64(state.UsedBytes)-float64(c.told.GetUsedBytes())) > float64(state.LimitBytes)/100
	if c.told != nil && !moved && now.Sub(c.toldAt) < tellEvery && c.told.LostReports == c.lost &&
		(c.told.HoldsS == nil) == (state.HoldsS == nil) && c.told.ForwarderSilent == state.ForwarderSilent {
		return nil, err
	}
	c.told, c.toldAt = state, now
	return state, err
}

func (a allowance) resize(s *spool.Spool) error {
	limit := a.most
	if a.measure != nil {
		var err error
		if limit, err = a.measure(); err != nil {
			return err
		}
	}
	s.SetLimit(limit)
	return nil
}
