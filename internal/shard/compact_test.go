package shard

import (
	"errors"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

func TestAFurtherCopyIsLoggedWithoutItsFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.elect()
	r.offer(r.heard(m, 1, 0))
	r.offer(r.heard(m, 1, 0))
	before := len(r.log)
	for range 100 {
		r.admit(r.heard(m, 1, 0))
	}
	r.commit()
	if size := len(slices.Concat(r.log[before:]...)); size > 100*17 || len(r.verdicts) != 103 {
		t.Errorf("100 copies took %d bytes of log, and there are %d verdicts", size, len(r.verdicts))
	}
}

func TestAnEntryThatFollowsALostOneIsRefused(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.admit(r.heard(m, 0, 0))
	r.leader.Flush(r.now)
	r.admit(r.heard(m, 0, 0))
	if err := applyAsFollower(r.state, r.leader.Flush(r.now)); !errors.Is(err, codec.ErrMalformed) || len(r.verdicts) > 0 {
		t.Errorf("got %v, and %d verdicts", err, len(r.verdicts))
	}
}
