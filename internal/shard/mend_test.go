package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestALeaderMendsAReferredCopyUnlessItMayNotDeliver(t *testing.T) {
	for name, c := range map[string]struct {
		shut, mends bool
		age         record.Age
	}{
		"as a rule":       {mends: true},
		"in a shut shard": {shut: true},
		"after its hold":  {age: record.Age{WaitedS: uint32(timing.Hold / time.Second)}},
	} {
		r, crowd := newCrowd(t)
		r.leader.Shut = func() bool { return c.shut }
		s, addr := &crowd[3].session, crowd[3].session.Addr.NwkAddr()
		sent, _, _ := frame.Default().Encode(nil, s, frame.Uplink{FCnt: 101, Header: s.Usual, Payload: payload(100, 0)})
		heard := &api.Report{Frame: sent, DataRate: 9}
		heard.Frame[0], heard.Frame[2] = ^heard.Frame[0], ^heard.Frame[2]
		report, before := record.AppendReport(nil, heard, 1, 0), len(r.delivered())
		_, senders := r.leader.Consider(addr, report)
		if mended := r.leader.Mend(r.now, leader.Nobody, report, c.age, senders); mended != c.mends || len(senders) != 1 {
			t.Fatalf("%s: it had %d senders, and was mended: %t", name, len(senders), mended)
		}
		r.commit()
		if f, _ := r.leader.Consider(addr, report); (f != nil && f.FCnt == 101) != c.mends || (len(r.delivered()) == before+1) != c.mends {
			t.Errorf("%s: its finding is %+v, after %d readings", name, f, len(r.delivered())-before)
		}
	}
}

func TestOnlyALateCopyIsComparedWithACrowdsOldFrames(t *testing.T) {
	r, crowd := newCrowd(t)
	r.wait(time.Second)
	known := func(m meter, late bool) bool {
		report := record.Report(record.AppendReport(nil, damaged(r.heard(m, 100, 0)), 1, 0))
		if late {
			report.MarkLate()
		}
		f, _ := r.leader.Consider(frame.DevAddr(m.DevAddr).NwkAddr(), report)
		return f != nil
	}
	for range 8 { // for as long as a retransmission may take
		if r.wait(time.Second); !known(crowd[0], false) {
			t.Fatalf("after %v, the oldest frame is not known", r.now)
		}
	}
	for range 8 {
		r.wait(time.Second)
	}
	if known(crowd[0], false) || !known(crowd[0], true) || !known(crowd[7], false) {
		t.Errorf("the oldest is known: %t, and to a late copy: %t; the newest: %t", known(crowd[0], false), known(crowd[0], true), known(crowd[7], false))
	}
}

func TestAnOldPlainFrameAtASharedAddressIsStillCalledClean(t *testing.T) {
	r, pair := newRig(t), [...]meter{newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0)}
	for i := range pair {
		pair[i].session.Addr, pair[i].DevAddr = 0x26000001, 0x26000001
		r.put(pair[i])
		r.offer(r.heard(pair[i], 0, 0))
		r.offer(r.heard(pair[i], 1, 0))
	}
	for range 20 {
		r.wait(time.Second)
	}
	if v := r.offer(r.heard(pair[0], 1, 0)); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN {
		t.Errorf("its verdict is %v", v)
	}
}

func TestAPressedLeaderMendsOnlyWhatSiblingsLeaveUnexplained(t *testing.T) {
	for _, sibling := range []bool{false, true} {
		r, crowd := newCrowd(t)
		r.leader.Pace = func() leader.Pace { return leader.Pace{Wait: timing.SiblingsCome, Choosy: true} }
		r.commit()
		s, before := &crowd[3].session, len(r.delivered())
		sent, _, _ := frame.Default().Encode(nil, s, frame.Uplink{FCnt: 101, Header: s.Usual, Payload: payload(100, 0)})
		heard := damaged(&api.Report{Frame: sent, DataRate: 9})
		r.offer(heard)
		if r.wait(timing.SiblingsCome / 2); len(r.delivered()) > before {
			t.Fatal("it was mended before its siblings had come")
		}
		if sibling {
			r.offer(&api.Report{Frame: sent, DataRate: 9})
		}
		for range 5 {
			r.wait(timing.SiblingsCome)
		}
		all := r.delivered()
		if len(all) != before+1 || all[before].Recovered == sibling || r.verdictOf(heard).GetOutcome() != api.Outcome_OUTCOME_RECOVERED || len(r.searches) > 0 {
			t.Errorf("with a sibling %t: the readings are %v, the verdict %v, and %d copies were searched", sibling, all[before:], r.verdictOf(heard), len(r.searches))
		}
	}
}

func TestACopyThatWaitedIsStillGlimpsedOnceThePaceHasEased(t *testing.T) {
	r, crowd := newCrowd(t)
	pace := leader.Pace{Wait: timing.SiblingsCome, Choosy: true}
	r.leader.Pace = func() leader.Pace { return pace }
	r.commit()
	s, before := &crowd[3].session, len(r.delivered())
	sent, _, _ := frame.Default().Encode(nil, s, frame.Uplink{FCnt: 101, Header: s.Usual, Payload: payload(100, 0)})
	r.offer(damaged(&api.Report{Frame: sent, DataRate: 9}))
	pace = leader.Pace{}
	for range 3 {
		r.wait(timing.SiblingsCome)
	}
	if got := len(r.delivered()) - before; got != 1 || len(r.searches) > 0 {
		t.Errorf("%d readings were delivered, and %d copies searched", got, len(r.searches))
	}
}
