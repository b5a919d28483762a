package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
)

func (r *rig) versionOf(m meter) uint8 {
	for row := range r.state.sessions.Find(m.session.Addr) {
		return r.state.sessions.At(row).Version()
	}
	return 0
}

func TestAMeterGoesFromAnyProfileAndVersionToVersion3AndBack(t *testing.T) {
	for _, profile := range everyProfile {
		for listed := range uint32(frame.Version + 1) {
			t.Run(fmt.Sprintf("%v, listed as version %d", profile, listed), func(t *testing.T) {
				r, m := newRig(t), newMeter(1, profile, 0)
				m.FrameVersion = listed
				r.put(m)
				early := m.inVersion(frame.EarlyVersion)
				early.session.Profile = frame.Full
				plain := early
				plain.session.Profile = frame.Plain
				for i, sender := range []meter{early, plain, early, m.inVersion(2), early, m.inVersion(1), early} {
					r.offer(r.heard(sender, uint32(i), 0))
					r.wantTrue(i + 1)
					if got := r.versionOf(m); sender.session.Profile != frame.Plain && got != sender.session.Version || i == 1 && got != frame.EarlyVersion {
						t.Fatalf("after frame %d it expects version %d", i, got)
					}
				}
				r.repair(r.heard(early, 7, 0), false) // an unlikely candidate gets only the way that is expected
				r.wantTrue(8)
				r.checkFollower()
			})
		}
	}
}

func TestFramesOfVersion3WaitForTheUpgradeToBeFinal(t *testing.T) {
	r, m := (&rig{t: t, upTo: levels.Sixth}).start(), newMeter(1, frame.Full, 0).inVersion(frame.EarlyVersion)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.offer(r.heard(m, 1, 0))
	r.run(10 * time.Minute) // every search of them has ended
	r.wantTrue(0)
	r.leader.Raise(levels.Seventh)
	r.commit()
	r.searchFor(2 * timing.Hold) // and the meter sends no more
	r.wantTrue(2)
	r.checkFollower()
}

func TestAMeterOfVersion3WithAWrongAppSKeyIsNamedHoweverItIsListed(t *testing.T) {
	for listed := range uint32(frame.Version + 1) {
		r, m := newRig(t), newMeter(1, frame.Full, 0).inVersion(frame.EarlyVersion)
		wrong := mistyped(m)
		m.FrameVersion, wrong.FrameVersion = listed, listed
		r.put(wrong)
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(m, 1, 0))
		r.searchFor(2 * timing.Hold)
		if r.wantTrue(0); len(r.leader.Troubled()) != 1 {
			t.Errorf("listed as version %d, the leader names %v", listed, r.leader.Troubled())
		}
		r.put(m)
		r.searchFor(2 * timing.Hold)
		r.wantTrue(2)
	}
}
