package shard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestTheFramesOfASuspendedSessionAndOfTwinsWaitForTheOperator(t *testing.T) {
	const days, eachDay = 20, 20
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean} {
		for _, twins := range []bool{false, true} {
			r, m, stranger := newRig(t), newMeter(1, profile, 0), newMeter(3, profile, 0)
			twin := meter{proto.CloneOf(m.Meter), m.session}
			twin.DevEui, twin.InUse = 2, true
			if r.put(m); twins {
				r.put(twin)
			} else {
				r.execute(&commandpb.Command{Op: &commandpb.Command_Suspend{Suspend: m.refs()}})
			}
			r.send(stranger, 0)
			for d := range uint32(days) {
				r.send(m, count(d*eachDay, (d+1)*eachDay)...)
				for range 4 {
					r.now += 6 * time.Hour
					r.run(2 * time.Second)
				}
				r.elect()
			}
			if k := r.state.Kept(); k.Expired == 0 || len(r.readings) > 0 {
				t.Fatalf("%v, twins %t: the stranger's frame should have expired: %+v", profile, twins, k)
			}
			r.remove(twin)
			r.put(m)
			r.run(time.Minute)
			r.wantCounters(m, count(0, days*eachDay)...)
			r.checkFollower()
		}
	}
}

func TestTheFramesOfTwinsThatHaveBothGotNewKeysExpire(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	twin := meter{proto.CloneOf(m.Meter), m.session}
	twin.DevEui, twin.InUse = 2, true
	r.put(m)
	r.put(twin)
	r.send(m, 0)
	r.execute(m.replacement())
	r.execute(twin.replacement())
	for range 13 {
		r.now += 6 * time.Hour
		r.run(2 * time.Second)
	}
	if k := r.state.Kept(); k.Expired == 0 || k.Waiting > 0 {
		t.Errorf("%+v", k)
	}
}

func TestASuspendedSessionsFramesOutlastALeapOfTheClock(t *testing.T) {
	for _, leap := range []time.Duration{72 * time.Hour, 4 * day, 40 * day} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.execute(m.suspension())
		r.send(m, 0, 1)
		r.offer(r.heard(newMeter(3, frame.Lean, 0), 0, 0))
		r.run(time.Minute)
		for range 3 {
			r.now += leap
			r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
			r.elect()
			r.run(5 * time.Second)
		}
		if k := r.state.Kept(); k.Expired != 1 || k.Behind > 0 {
			t.Errorf("just the stranger's frame should have expired: %+v", k)
		}
		r.put(m)
		r.run(time.Second)
		r.wantCounters(m, 0, 1)
		r.checkFollower()
	}
}

func TestFramesThatAreOwedATryOutlastAShardThatStaysShut(t *testing.T) {
	for _, suspended := range []bool{true, false} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		if r.put(m); suspended {
			r.execute(m.suspension())
			r.send(m, 1)
		}
		r.offer(r.heard(newMeter(3, frame.Lean, 0), 0, 0))
		if r.run(time.Minute); !suspended {
			w := r.witness("broker")
			w.Add(r.repairedDelivery(m, 1), table1)
			w.Finish()
		}
		shut := true
		r.elect()
		r.leader.Shut = func() bool { return shut }
		r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
		for range 5 * 24 {
			r.now += time.Hour
			r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
		}
		shut = false
		if r.run(time.Minute); r.state.Kept().Expired != 1 {
			t.Errorf("suspended %t: just the stranger's frame should have expired: %+v", suspended, r.state.Kept())
		}
		r.put(m)
		if r.run(time.Second); len(r.readings) != 1 {
			t.Errorf("suspended %t: %d readings came: %+v", suspended, len(r.readings), r.state.Kept())
		}
	}
}

func TestAWitnessedCounterStaysOpenForTwoDaysFromTheOpening(t *testing.T) {
	r, m, shut := newRig(t), newMeter(1, frame.Lean, 0), true
	r.put(m)
	w := r.witness("broker")
	for fcnt := range uint32(2) {
		d := r.repairedDelivery(m, fcnt)
		d.Evidence = nil
		w.Add(d, table1)
	}
	w.Finish()
	r.elect()
	r.leader.Shut = func() bool { return shut }
	for fcnt, hours := range []int{5*24 + 46, 3} {
		for hour := range hours {
			shut = fcnt == 0 && hour < 5*24
			r.now += time.Hour
			r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
		}
		r.send(m, uint32(fcnt))
	}
	r.wantCounters(m, 0)
}

func TestAnErasureEndsTheWaitOfNoOtherMeterAtItsAddress(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean} {
		r, m, gone := newRig(t), newMeter(1, profile, 0), newMeter(2, profile, 0)
		gone.DevAddr, gone.session.Addr = m.DevAddr, m.session.Addr
		for _, each := range []meter{m, gone} {
			r.put(each)
			r.execute(each.suspension())
			r.send(each, 0, 1, 2)
		}
		r.erase(gone)
		for range 20 {
			r.now += 6 * time.Hour
			r.run(2 * time.Second)
		}
		if k := r.state.Kept(); k.Waiting != k.Added/2 {
			t.Errorf("%v: just the erased meter's frames should have gone: %+v", profile, k)
		}
		r.put(m)
		r.run(time.Minute)
		r.wantCounters(m, 0, 1, 2)
		r.checkFollower()
	}
}
