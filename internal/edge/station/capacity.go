package station

import (
	"cmp"
	"errors"
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	// mostSpoolBytes hold four days of the busiest station.
	mostSpoolBytes = 4 << 30
	// mostReserve is left for the gateway's own logs and upgrades, or on a small disk a quarter of its room.
	mostReserve = 256 << 20
)

// spoolRoom is what a gateway's spool may take, if no size is given.
func spoolRoom(free, used int64) int64 { return min(lessReserve(free+used), mostSpoolBytes) }

func lessReserve(room int64) int64 { return room - min(room/4, mostReserve) }

// allowance is how large one spool may be: most, or less if measure says so.
type allowance struct {
	most    int64
	measure func() (int64, error) // may be nil
}

func (a *agent) allowance() allowance {
	if a.SpoolBytes > 0 {
		return allowance{most: a.SpoolBytes}
	}
	return allowance{most: mostSpoolBytes, measure: func() (int64, error) {
		free, _, err := vfs.System.Space(a.SpoolDir)
		return spoolRoom(int64(free), a.counts.onDisk()), err
	}}
}

// capacity keeps a spool within its allowance, and works out how long an outage it would hold.
type capacity struct {
	allowance
	missed     *missedRoom
	measuredAt time.Time
	// So many reports were heard in so many seconds. Both fade over a day, which evens out the day's peaks.
	reports, seconds float64
	heard, lost      uint64 // as last seen
	lostAt           time.Time
	told             *api.Spool
	toldAt           time.Time
}

const (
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
	holds := math.Inf(1)

	state, reportBytes := &api.Spool{LostReports: counts.turnedAway.Load() + c.missed.lost()}, float64(spool.UsualReportBytes)
	if s != nil {
		if err = c.resize(s); errors.Is(err, errUndivided) {
			return nil, nil
		}
		state.UsedBytes, state.LimitBytes, reportBytes = uint64(s.Used()), uint64(s.Limit()), cmp.Or(s.BytesPerReport(), reportBytes)
		if counts.noSpool.Store(s.Failing()); s.Failing() {
			holds = 0
		}
	}
	if holds = min(holds, c.missed.holds(kept, c.seconds)); c.reports > 0 {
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

func (c *capacity) resize(s *spool.Spool) error {
	room := c.most
	if c.measure != nil {
		var err error
		if room, err = c.measure(); err != nil {
			return err
		}
	}
	s.SetLimit(c.missed.divide(room, s.Claimed()))
	return nil
}
