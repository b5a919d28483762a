package shard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/record"
)

// pooled is a copy that the search has had since some time of the rig's.
type pooled struct {
	report record.Report
	since  time.Duration
	epoch  record.Epoch
}

func (r *rig) pool(m meter, fcnt uint32) pooled {
	return pooled{r.heldCopies(m, fcnt).Reports, r.now, r.epoch()}
}

// tryGroup offers a frame as the search would, which has grouped some copies.
func (r *rig) tryGroup(m meter, fcnt uint32, group ...pooled) {
	request := r.proposal(m, fcnt, 0)
	request.Reports = nil
	for _, c := range group {
		request.Reports, request.WaitedS = append(request.Reports, c.report...), append(request.WaitedS, uint32((r.now-c.since)/time.Second))
		request.Epochs = append(request.Epochs, uint32(c.epoch))
	}
	r.try(request)
}

func TestACopyThatTheSearchHasKeptSinceBeforeAnErasureGivesNoReading(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		for _, after := range []time.Duration{time.Second, timing.CopiesLast + time.Second, time.Hour} {
			r, m, other := newRig(t), newMeter(1, profile, 0), newMeter(2, profile, 0)
			r.put(m)
			r.put(other)
			r.send(m, 0)
			r.send(other, 0)
			r.wait(time.Hour)
			old, others := r.pool(m, 1), r.pool(other, 1)
			r.run(timing.HoldAtMost)
			r.eraseAt(0, m)
			r.put(m)
			r.wait(after)

			// A backlog sets off the search. Its copy is flagged, but is no source: it lacks the tag, and is dated 2 s apart.
			late := damaged(r.heard(m, 1, 0))
			clear(late.Frame[20:])
			backlog := pooled{record.AppendReport(nil, late, 2, 2000), r.now, r.epoch()}
			backlog.report.FlagForErasure()
			r.tryGroup(m, 1, old, backlog)
			r.tryGroup(other, 1, others)
			r.tryGroup(m, 2, old, r.pool(m, 2))
			if got := r.delivered()[2:]; len(got) != 2 || got[0].DevEui != other.DevEui || got[1].Fcnt != 2 {
				t.Errorf("%v, after %v: the repaired readings are %v", profile, after, got)
			}
			r.checkFollower()
		}
	}
}

func TestAFrameThatIsKeptFromACopyFromBeforeAnErasureGivesNoReading(t *testing.T) {
	for _, registered := range []bool{true, false} {
		r, m, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		if r.wait(time.Hour); registered {
			r.put(m)
		}
		old, others := r.pool(m, 0), r.pool(other, 0)
		r.run(timing.HoldAtMost)
		r.eraseAt(0, m)
		r.wait(timing.CopiesLast + time.Second)
		r.tryGroup(m, 0, old)
		r.tryGroup(other, 0, others)
		r.put(m)
		r.put(other)
		r.run(timing.HoldAtMost)
		r.wantOnly(other, 0)
		r.checkFollower()
	}
}

func TestACopyThatTheSearchHasKeptSinceAfterAnErasureIsRepaired(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.eraseAt(0, m)
	r.wait(timing.CopiesLast + time.Second)
	first, second := r.pool(m, 0), r.pool(m, 1)
	r.run(2 * timing.CopiesLast)
	r.tryGroup(m, 0, first)
	r.put(m)
	r.run(time.Second)
	r.tryGroup(m, 1, second)
	r.wantOnly(m, 0, 1)
}

func TestAnothersErasureSparesASlowRepairOfAMeterThatWasErasedEarlier(t *testing.T) {
	r, m, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(other)
	r.put(m)
	r.wait(time.Hour)
	r.eraseAt(0, m)
	r.wait(24 * time.Hour)
	slow := r.pool(m, 0)
	r.eraseAt(0, other)
	r.run(6 * time.Second)
	r.tryGroup(m, 0, slow)
	r.run(time.Minute)
	r.put(m)
	r.run(10 * time.Second)
	r.wantOnly(m, 0)
	r.checkFollower()
}

func TestASlowRepairThatIsKeptAfterAHandoverIsErasedWithTheFormerMeter(t *testing.T) {
	r := newRig(t)
	gone, heir := twins()
	r.put(gone)
	r.wait(time.Hour)
	before := r.pool(gone, 10)
	r.run(timing.HoldAtMost)
	r.removeForGood(gone)
	r.put(heir)
	r.removeForGood(heir)
	r.wait(2 * timing.CopiesLast)
	after := r.pool(gone, 11)
	r.run(timing.HoldAtMost)
	r.tryGroup(gone, 10, before)
	r.tryGroup(gone, 11, after)
	r.eraseAt(0, gone)
	r.put(heir)
	r.run(10 * time.Second)
	r.wantOnly(heir, 11)
	r.checkFollower()
}

// A node that was paused still has the copy in its pool, and one of the meter's next frame sets off the search.
func TestALaterCopyDoesNotDateAFrameThatIsKeptFromOneBeforeAnErasure(t *testing.T) {
	at := func(level levels.Level) error {
		r, m, other := (&rig{t: t, upTo: level}).start(), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
		r.wait(time.Hour)
		old, others := r.pool(m, 0), r.pool(other, 0)
		r.run(timing.HoldAtMost)
		r.erase(m)
		r.wait(timing.CopiesLast + time.Second)
		r.tryGroup(m, 0, old, r.pool(m, 1))
		r.tryGroup(other, 0, others, r.pool(other, 1))
		r.put(m)
		r.put(other)
		r.run(timing.HoldAtMost)
		if got := r.delivered(); len(got) != 1 || got[0].DevEui != other.DevEui {
			return fmt.Errorf("at level %d, %d readings came, and just the other meter's should", level, len(got))
		}
		return nil
	}
	if err := errors.Join(at(levels.Oldest), at(levels.Newest)); err != nil {
		t.Error(err)
	}
}
