package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// The flood brings more frames than the leader has time to search, or risk to pay for, and it never ends.
func TestALoneFarFrameIsDeliveredDuringAFlood(t *testing.T) {
	const flooding, other = 1, 2
	for name, c := range map[string]struct {
		ahead     time.Duration // how long the flood has lasted when the frame comes
		jump      uint32
		station   uint64
		elsewhere bool // the flood is at another address
	}{
		"behind its frames":        {ahead: 8 * time.Second, jump: 20_000, station: flooding},
		"before them":              {jump: 300_000, station: flooding},
		"heard by another station": {ahead: 8 * time.Second, jump: 300_000, station: other},
		"at an address of its own": {ahead: 8 * time.Second, jump: 300_000, station: flooding, elsewhere: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, m, flooded := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
			r.leader.RetryRate = 20_000
			r.leader.Budget.Open(1 << 12) // with too little for any far search
			r.leader.Budget.SetRate(r.now, 30_000.0/12)
			r.put(m)
			if r.put(flooded); !c.elsewhere {
				flooded = m
			}
			sent := uint32(0)
			flood := func(lasts time.Duration) {
				for end := r.now + lasts; r.now < end && len(r.readings) == 0; sent++ {
					r.offerFrom(flooding, r.heard(neighbourOf(flooded, 3), sent, 0))
					r.run(time.Second / 25)
				}
			}
			flood(c.ahead)
			r.offerFrom(c.station, r.heard(m, c.jump, 0))
			flood(3 * time.Minute)
			r.wantCounters(m, c.jump)
		})
	}
}

// The savings pay for no plain frame, so these need a search of their own.
func TestTwoFarPlainFramesAreDeliveredDuringAFloodOfTaggedOnes(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	stranger := neighbourOf(m, 3)
	stranger.session.Profile = frame.Lean
	for sent := range uint32(250) {
		if r.offer(r.heard(stranger, sent, 0)); sent == 100 || sent == 150 {
			r.offer(r.heard(m, 100_000+sent/50, 0))
		}
		r.run(time.Second / 25)
	}
	r.wantCounters(m, 100_002, 100_003)
}

// The flood's station has spent all that it may, so the Round that follows the find cannot try the frame again.
func TestAFindFromSavingsIsDeliveredThoughItsStationCanPayForNothing(t *testing.T) {
	r, m := withoutFarBudget(t)
	r.offer(r.heard(m, 5000, 0))
	r.run(time.Minute)
	r.leader.Budget.SetRate(r.now, 2)
	wrong, meters := r.heard(neighbourOf(m, 3), 0, 0).Frame, []verify.Meter{{Session: &m.session}}
	for ; r.now < 18*time.Hour && len(r.readings) < 2; r.commit() {
		r.now += time.Second
		for starved := false; !starved; {
			starved = r.leader.Budget.Clean(r.now, 1, frame.Default().Layout(frame.Lean), wrong, meters).Starved
		}
	}
	r.wantCounters(m, 0, 5000)
}
