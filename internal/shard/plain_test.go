package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
)

// falseMIC stages an event of one in 2^32, by a birthday search over keys. It gives
// the meter a key with which a frame passes at the counter fcnt, and returns that
// frame, and the key of the meter that truly sent it with the counter trueFCnt.
func falseMIC(m *meter, fcnt, trueFCnt uint32) (*api.Report, frame.Key) {
	s := m.session
	signed := func(side byte, key, fcnt uint32) string { // with no payload, the message is the same for any key
		s.NwkSKey = frame.Key{side}
		le.PutUint32(s.NwkSKey[4:], key)
		data, _ := frame.AppendPHYPayload(nil, &s, frame.Uplink{FCnt: fcnt, NoPort: true})
		return string(data)
	}
	senders := map[string]frame.Key{}
	for key := range uint32(1 << 16) {
		data := signed(1, key, trueFCnt)
		senders[data] = s.NwkSKey
	}
	for key := uint32(0); ; key++ {
		data := signed(2, key, fcnt)
		if sender, ok := senders[data]; ok {
			m.session.NwkSKey = s.NwkSKey
			m.NwkSKey = s.NwkSKey[:]
			return &api.Report{Frame: []byte(data), Crc: api.RadioCRC_RADIO_CRC_GOOD, DataRate: 9}, sender
		}
	}
}

func TestOneFalseMICNeitherDeliversNorMovesTheCounter(t *testing.T) {
	const next = 5000
	for _, far := range []uint32{next + 200, 30_000, 40_000 + 9<<16} {
		r, m := newRig(t), newMeter(1, frame.Lean, next)
		foreign, _ := falseMIC(&m, far, far&0xffff)
		r.put(m)
		r.offer(r.heard(m, next, 0))
		r.offerFrom(1, foreign)
		r.offerFrom(2, &api.Report{Frame: foreign.Frame, Crc: foreign.Crc})
		r.run(timing.HoldAtMost)
		if v := r.verdictOf(foreign); v.GetOutcome() != api.Outcome_OUTCOME_UNRECOVERABLE || v.DevEui != 0 {
			t.Errorf("the verdict is %v", v)
		}
		for fcnt := uint32(next + 1); fcnt <= next+250; fcnt++ {
			r.offer(r.heard(m, fcnt, 0))
			r.wait(15 * time.Minute)
		}
		r.wantCounters(m, count(next, next+251)...)
	}
}

func TestAFrameThatTwoMetersMatchWaitsUntilOneIsRuledOut(t *testing.T) {
	r, wrong, sender := newRig(t), newMeter(1, frame.Plain, 100), newMeter(2, frame.Plain, 98)
	sender.session.Addr, sender.DevAddr = wrong.session.Addr, wrong.DevAddr
	both, key := falseMIC(&wrong, 100, 100)
	sender.session.NwkSKey, sender.NwkSKey = key, key[:]
	r.put(wrong)
	r.put(sender)
	r.offer(both)
	r.run(timing.HoldAtMost)
	if v := r.verdictOf(both); len(r.readings) != 0 || v.Reason != api.Reason_REASON_UNCONFIRMED {
		t.Fatalf("%v, with the verdict %v", r.delivered(), v)
	}
	r.offer(r.heard(wrong, 100, 0))
	r.offer(r.heard(sender, 101, 0))
	r.run(time.Second)
	r.wantCounters(wrong, 100)
	if got := r.delivered(); len(got) != 3 || got[2].DevEui != sender.DevEui || got[2].Fcnt != 100 {
		t.Errorf("the readings are %v", got)
	}
}

func TestAPlainJumpWaitsForASecondFrame(t *testing.T) {
	for _, jump := range []uint32{132, 30_000, 900_000} {
		r, m := newRig(t), newMeter(1, frame.Plain, 100-16)
		r.put(m)
		r.offer(r.heard(m, 99, 0))
		r.wantCounters(m, 99)
		r.offer(r.heard(m, jump, 0))
		r.run(timing.HoldAtMost)
		r.wantCounters(m, 99)
		r.wait(time.Hour)
		r.elect()
		second := r.heard(m, jump+4, 0)
		r.offer(second)
		r.run(time.Second)
		r.offer(r.heard(m, jump+5, 0))
		r.wantCounters(m, 99, jump, jump+4, jump+5)
		if v := r.verdictOf(second); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN {
			t.Errorf("the second frame's verdict is %v", v)
		}
	}
}

func TestAMeterThatIsSeldomHeardLosesNothingAndWaitsForNothing(t *testing.T) {
	for _, step := range []uint32{33, 100, 300, 600, 5000} {
		r, m := newRig(t), newMeter(1, frame.Plain, 7)
		r.put(m)
		var sent []uint32
		for i := range uint32(4) {
			r.wait(time.Duration(step) * 15 * time.Minute)
			r.elect()
			sent = append(sent, 7+(i+1)*step)
			r.offer(r.heard(m, sent[i], 0))
			r.wantCounters(m, sent...)
		}
		r.checkFollower()
	}
}

func TestAMeterThatSendsOftenAndIsSeldomHeardWaitsOnlyAtFirst(t *testing.T) {
	for _, step := range []uint32{33, 100, 600, 20_000} {
		r, m := newRig(t), newMeter(1, frame.Plain, 0)
		r.put(m)
		for i, want := range []int{1, 1, 2, 4, 5, 6} {
			r.offer(r.heard(m, uint32(i)*step, 0))
			r.run(time.Second)
			if got := r.countersOf(m); len(got) != want {
				t.Fatalf("in steps of %d, frame %d left %v delivered", step, i, got)
			}
		}
	}
}

func TestAnImportSettlesScatteredFramesThatCameNewestFirst(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	for _, fcnt := range []uint32{5400, 5300, 4000} {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.run(timing.HoldAtMost)
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, 4000, 5300)
}

func TestAMeterThatIsHeardAgainIsNoLongerOverdue(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	foreign, _ := falseMIC(&m, 30_000, 30_000)
	r.put(m)
	r.wait(24 * time.Hour)
	for _, fcnt := range count(96, 136) {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.offer(foreign)
	r.run(timing.HoldAtMost)
	r.wantCounters(m, count(96, 136)...)
}

// A match beside a frame that waits would be believed within a pulse or two, and a failure sets off no look.
func TestAFailureBesideAFrameThatWaitsIsChargedAsItComesByAnyLeader(t *testing.T) {
	for _, jump := range []uint32{1000, 500_000} {
		r, m, forger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(1, frame.Plain, 0)
		forger.session.NwkSKey[9] = 1
		r.put(m)
		r.offerFrom(1, r.heard(m, jump, 0))
		r.run(timing.HoldAtMost)
		r.elect()
		for fcnt, want := range map[uint32]uint64{jump - 33: 0, jump - 32: 1, jump + 32: 1, jump + 33: 0} {
			before := r.leader.Budget.Totals().PlainFailedTrials
			r.offerFrom(2, r.heard(forger, fcnt, 0))
			if got := r.leader.Budget.Totals().PlainFailedTrials - before; got != want {
				t.Errorf("%d beside %d: %d trials were charged", fcnt, jump, got)
			}
		}
	}
}

func TestNoElectionForgetsACharge(t *testing.T) {
	r, forger, spent := newRig(t), newMeter(2, frame.Plain, 0), uint64(0)
	for eui := uint64(1000); eui < 1500; eui++ {
		r.put(newMeter(eui, frame.Plain, 0))
		forger.session.Addr, forger.session.NwkSKey[9] = 0x26000000+frame.DevAddr(eui), 1
		r.offerFrom(1, r.heard(forger, 0, 0))
		if eui%50 == 49 { // all in one second
			spent += r.leader.Budget.Totals().PlainFailedTrials
			r.elect()
		}
	}
	if spent != 320 {
		t.Errorf("one station risked %d failed trials, and has half of a bucket of 640", spent)
	}
}

func TestTheLastFrameOfABurstAfterAJumpDoesNotWait(t *testing.T) {
	for frames := uint32(2); frames < 12; frames++ {
		r, m := newRig(t), newMeter(1, frame.Plain, 0)
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		for fcnt := range frames {
			r.admit(r.heard(m, 1000+2*fcnt, 0)) // which is judged before the last step's deliveries are applied
			r.now += 30 * time.Millisecond
			entry := r.nextEntry()
			r.applyEntry(entry)
			r.leader.Tick(r.now)
			r.carryOut()
		}
		r.run(time.Second)
		if got := r.countersOf(m); len(got) != 1+int(frames) {
			t.Errorf("of %d frames, %v were delivered", frames, got)
		}
	}
}

// A station that is back after a day sends what it hears now before its backlog.
func TestAFrameThatCameAheadOfItsBacklogIsNotForgotten(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	for _, fcnt := range append(append([]uint32{96}, count(0, 96)...), 97) {
		r.offer(r.heard(m, fcnt, 0))
		r.run(100 * time.Millisecond)
	}
	r.wantCounters(m, append(count(0, 96), 97, 96)...)
}

// No second frame comes, so only the meter's silence sets off a look.
func TestALastFrameThatCameAheadOfItsBacklogIsDelivered(t *testing.T) {
	for _, registered := range []frame.Profile{frame.Plain, frame.Lean} {
		r, m := newRig(t), newMeter(1, frame.Plain, 0)
		r.put(newMeter(1, registered, 0))
		for _, fcnt := range append([]uint32{0, 40}, count(1, 40)...) {
			r.offer(r.heard(m, fcnt, 0))
			r.run(time.Second)
		}
		for range 16 {
			r.idle(time.Hour)
			r.elect()
		}
		r.wantCounters(m, count(0, 41)...)
	}
}

func TestAForgingStationIsShutOutForAllLeadersAndLosesOthersNothing(t *testing.T) {
	r, forger := newRig(t), newMeter(2, frame.Plain, 0)
	forge := func(from, to uint64) {
		for eui := from; eui < to; eui++ {
			r.put(newMeter(eui, frame.Plain, 0))
			forger.session.Addr, forger.session.NwkSKey[9] = 0x26000000+frame.DevAddr(eui), 1
			r.offerFrom(1, r.heard(forger, 0, 0))
		}
		r.run(2 * time.Second)
	}
	forge(1000, 1500)
	spent := r.leader.Budget.Totals().PlainFailedTrials
	r.elect() // with a new Budget
	forge(2000, 2500)
	if again := r.leader.Budget.Totals().PlainFailedTrials; spent == 0 || spent == 500 || again > 0 {
		t.Errorf("%d failed trials were risked, and %d more after an election", spent, again)
	}
	heardByTwo, heardByTheForger := newMeter(1000, frame.Plain, 0), newMeter(3000, frame.Plain, 0)
	r.offerFrom(1, r.heard(heardByTwo, 0, 0))
	r.offerFrom(2, r.heard(heardByTwo, 0, 0))
	r.wantCounters(heardByTwo, 0)
	r.put(heardByTheForger)
	r.offerFrom(1, r.heard(heardByTheForger, 0, 0))
	r.offerFrom(1, r.heard(heardByTheForger, 1, 0))
	r.run(time.Second)
	r.wantCounters(heardByTheForger, 0, 1)
}

// idle lets hours pass, in steps that leave time for a Retry.
func (r *rig) idle(d time.Duration) {
	for ; d > 0; d -= 10 * time.Minute {
		r.wait(10 * time.Minute)
		r.run(100 * time.Millisecond)
	}
}

func TestTheLastFrameOfAMeterThatJumpsAndFallsSilentIsDelivered(t *testing.T) {
	for _, after := range []time.Duration{time.Minute, 3 * time.Hour, 7 * time.Hour} {
		for _, jump := range []uint32{40, 1000, 30_000} {
			r, m := newRig(t), newMeter(1, frame.Plain, 0)
			r.put(m)
			r.offer(r.heard(m, 0, 0))
			r.wait(after)
			r.offer(r.heard(m, jump, 0))
			r.idle(30 * time.Minute)
			r.wantCounters(m, 0)
			for range 16 {
				r.elect()
				r.idle(time.Hour)
			}
			r.wantCounters(m, 0, jump)
			r.checkFollower()
		}
	}
}

// A match would have been believed, so a failure must pay, though it sets off no look.
func TestSilenceChargesTheFailuresThatCameSinceAMeterWasHeard(t *testing.T) {
	for _, silent := range []bool{false, true} {
		r, m, forger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(1, frame.Plain, 0)
		forger.session.NwkSKey[9] = 1
		r.put(m)
		r.offer(r.heard(forger, 1000, 0))
		r.wait(5 * time.Hour)
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(forger, 2000, 0))
		r.offer(r.heard(forger, 3000, 0))
		for fcnt := range uint32(24) {
			r.idle(time.Hour)
			if !silent {
				r.offer(r.heard(m, 1+fcnt, 0))
			}
		}
		if got, want := r.leader.Budget.Totals().PlainFailedTrials, map[bool]uint64{true: 2}[silent]; got != want {
			t.Errorf("silent %t: %d trials were charged, want %d", silent, got, want)
		}
	}
}

func TestSilenceIsNoGroundForAMatchThatOnlyAFarSearchFinds(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.offer(r.heard(m, 3<<16+100, 0))
	r.idle(13 * time.Hour)
	r.inject(func(w *entry.Writer) {
		w.Step(&entry.Step{Code: entry.MarkDue, Number: uint64(kept.Due(m.DevAddr) | kept.Changed)})
	})
	r.idle(time.Hour)
	r.wantCounters(m, 0)
}

// A far search is free, so its failures pay for nothing that it finds.
func TestAFalseMICThatOnlyAFarSearchFindsFillsNoOldGap(t *testing.T) {
	const old, now = 70_000, 200_000
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	foreign, _ := falseMIC(&m, old, old&0xffff)
	r.put(m)
	r.offer(r.heard(m, now, 0))
	r.offer(r.heard(m, now+1, 0))
	r.run(timing.HoldAtMost)
	r.offer(foreign)
	r.run(timing.HoldAtMost)
	r.wantCounters(m, now, now+1)
}
