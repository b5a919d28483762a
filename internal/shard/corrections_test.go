package shard

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
)

func listedAt(next uint32) meter {
	m := newMeter(1, frame.Lean, next)
	m.Handover = false
	return m
}

func TestTheRightCounterMendsOneThatWasTooHigh(t *testing.T) {
	const right, wrong = 20_000, 2_000_000
	for variant := range 4 {
		running, removed := variant&1 != 0, variant&2 != 0
		r, m := newRig(t), listedAt(right)
		var want []uint32
		if running {
			r.put(listedAt(right - 3))
			r.bring(m, right-3, 1, 100)
			r.bring(m, right-1, 1, 100)
			want = []uint32{right - 3, right - 1}
		}
		r.put(listedAt(wrong))
		r.bring(m, right, 1, 100)
		if r.run(5 * time.Second); removed {
			r.remove(m)
		}
		r.wantCounters(m, want...)
		r.put(m)
		r.run(5 * time.Second)
		for fcnt := uint32(right + 1); fcnt < right+200; fcnt++ {
			r.bring(m, fcnt, 1, 100)
		}
		want = append(want, count(right, right+200)...)
		r.wantCounters(m, want...)
		r.expectTally(len(want), 0, variant&1)

		// What was open is still so, and nothing comes twice.
		r.bring(m, right-2, 1, 100)
		r.bring(m, right, 1, 100)
		r.run(5 * time.Second)
		r.wantCounters(m, append(want, right-2)...)
		r.checkFollower()
	}
}

// The fleet is larger than the ring of notes, which says where each loss was entered.
func TestARightCounterTakesBackOnlyTheLossesThatTheWrongOneMadeUp(t *testing.T) {
	const fleet, sent = 3000, 131
	r, start := newRig(t), time.UnixMilli(100*dayMs)
	list := func(next uint32, now time.Time) {
		put := &commandpb.Put{}
		for eui := uint64(1); eui <= fleet; eui++ {
			m := newMeter(eui, frame.Lean, next)
			m.IntervalS, put.Meters, put.SetInterval = new(uint32(eui%2*900)), append(put.Meters, m.Meter), append(put.SetInterval, true)
		}
		r.executeAt(now, &commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
	}
	list(0, start)
	for eui := uint64(1); eui <= fleet; eui++ {
		r.hearAt(newMeter(eui, frame.Lean, 0), 0, start)
		r.hearAt(newMeter(eui, frame.Lean, 0), 2, start.Add(30*time.Minute))
	}
	later := start.Add(sent * 15 * time.Minute)
	list(2_000_000, later)
	list(sent, later)
	r.expectTally(2*fleet, 0, (sent-2)*fleet)
	r.must(r.state.Check())
}

func TestACounterIsLoweredOnlyByAFigure(t *testing.T) {
	unknown, synced := listedAt(5), listedAt(5)
	unknown.CounterUnknown, synced.InUse = true, true
	for name, c := range map[string]struct {
		heard bool
		given meter
		want  uint32
	}{
		"a correction":          {given: listedAt(5), want: 5},
		"a join's counter":      {given: listedAt(0), want: 9000},
		"a lower bound":         {given: unknown, want: 9000},
		"a network server's":    {given: synced, want: 9000},
		"yesterday's export":    {given: listedAt(8904), want: 9000},
		"one that is borne out": {given: listedAt(5), heard: true, want: 9000},
	} {
		r, m := newRig(t), listedAt(9000)
		if r.put(m); c.heard {
			r.bring(m, 8990, 1, 100)
		}
		if r.put(c.given); r.describe(m).NextFcnt != c.want {
			t.Errorf("after %s it is %d", name, r.describe(m).NextFcnt)
		}
	}
}

func TestTheRightListMendsOneWithTooManyTypes(t *testing.T) {
	const fleet = 9000
	list := func(typeOf func(eui uint64) string) *commandpb.Command {
		put := &commandpb.Put{}
		for eui := uint64(1); eui <= fleet; eui++ {
			m := newMeter(eui, frame.Lean, 0)
			m.Type, put.Meters = new(typeOf(eui)), append(put.Meters, m.Meter)
		}
		return &commandpb.Command{Op: &commandpb.Command_Put{Put: put}}
	}
	for _, sharing := range []uint64{1, 2} {
		r := newRig(t)
		for range 2 {
			if result := r.ask(list(func(eui uint64) string { return fmt.Sprint("W-", eui/sharing) })); result.Code == 0 {
				t.Fatal("the wrong list was taken")
			}
		}
		first := newMeter(1, frame.Lean, 0)
		set := &commandpb.SettingsChange{Ref: first.refs().Refs[0], Settings: &api.Meter{Type: new("heat")}, Type: true, AsPut: true}
		r.execute(&commandpb.Command{Op: &commandpb.Command_Configure{Configure: &commandpb.Configure{Changes: []*commandpb.SettingsChange{set}}}})
		if r.elect(); r.describe(first).Type != "heat" {
			t.Errorf("a meter that was set has %v", r.describe(first))
		}
		if result := r.ask(list(func(eui uint64) string { return fmt.Sprint("model ", eui%50) })); result.Code != 0 {
			t.Fatalf("the right list gave %v", result)
		}
		gas := newMeter(fleet+1, frame.Lean, 0)
		gas.Type = new("gas")
		r.put(gas)
		r.elect()
		r.must(r.state.Check())
		if last := r.describe(newMeter(fleet, frame.Lean, 0)); last.GetType() != "model 0" || r.describe(gas).GetType() != "gas" {
			t.Errorf("the last meter has %v, and a later one %v", last, r.describe(gas))
		}
	}
}

func TestATombstoneDoesNotKeepACounterThatWasTooHigh(t *testing.T) {
	const right, wrong = 20_000, 2_000_000
	for _, running := range []bool{false, true} {
		r, m := newArchivingRig(t), listedAt(right)
		var want []uint32
		if running {
			r.put(listedAt(right - 1))
			r.bring(m, right-1, 1, 100)
			want = append(want, right-1)
		}
		r.put(listedAt(wrong))
		for range 2 {
			r.remove(m)
			r.wait(counters.OpenFor)
			r.put(m)
		}
		r.bring(m, right, 1, 100)
		if want = append(want, right); running {
			r.bring(m, right-1, 1, 100)
		}
		r.run(5 * time.Second)
		r.wantCounters(m, want...)
	}
}

func reopenedAt(next uint32) meter {
	m := newMeter(1, frame.Lean, next)
	m.Reopen = true
	return m
}

func TestTheRightHandoverMendsOneThatWasTooHigh(t *testing.T) {
	const right, wrong = 20_000, 30_000
	m := reopenedAt(right)
	hear := func(r *rig, fcnts ...uint32) {
		for _, fcnt := range fcnts {
			r.bring(m, fcnt, 1, 100)
		}
		r.run(10 * time.Second)
	}
	for name, c := range map[string]struct {
		before, between func(*rig)
		right           meter
		want            []uint32
	}{
		"at once":                  {right: m, want: []uint32{right, right + 1}},
		"after a still higher":     {between: func(r *rig) { r.put(listedAt(2 * wrong)) }, right: m, want: []uint32{right, right + 1}},
		"after a removal":          {between: func(r *rig) { r.remove(m) }, right: m, want: []uint32{right, right + 1}},
		"after a kept frame":       {before: func(r *rig) { hear(r, right) }, right: m, want: []uint32{right, right + 1}},
		"not by an ordinary put":   {right: listedAt(right)},
		"not by an older handover": {right: newMeter(1, frame.Lean, right)},
		"not after a reading":      {between: func(r *rig) { hear(r, wrong); r.put(listedAt(2 * wrong)) }, right: m, want: []uint32{wrong}},
		"not once that kept frame is forgotten": {
			before: func(r *rig) { hear(r, right) }, between: func(r *rig) { r.wait(4 * day); r.run(2 * time.Second) }, right: m, want: []uint32{right},
		},
		"not after a restore has closed a counter": {between: func(r *rig) { r.state.counters.Close(0, right, r.state.clock) }, right: m},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if c.before != nil {
				c.before(r)
			}
			r.put(newMeter(1, frame.Lean, wrong))
			if r.run(10 * time.Second); c.between != nil {
				c.between(r)
			}
			r.elect()
			r.put(c.right)
			hear(r, right, right+1, right-1, 0, right)
			r.wantCounters(m, c.want...)
			if r.describe(m).CounterReset {
				t.Error("it is said to count again")
			}
		})
	}
}

// The lost cluster corrected the handover after the backup, and the stores have two of the readings that followed.
func TestARestoreKeepsTheCorrectionOfAHandover(t *testing.T) {
	const right, wrong = 20_000, 30_000
	for name, c := range map[string]struct {
		first       uint32
		consumers   []string
		kept, again bool
	}{
		"by itself":                 {first: right},
		"and its repeat":            {first: right, again: true},
		"just below the wrong one":  {first: wrong - 20, again: true},
		"for a consumer that lacks": {first: right, consumers: []string{"broker"}, again: true},
		"while frames are kept":     {first: right, kept: true, again: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, m := newRig(t), reopenedAt(right)
			if c.kept {
				r.bring(newMeter(2, frame.Lean, 0), 0, 1, 100)
				r.run(10 * time.Second)
			}
			r.put(newMeter(1, frame.Lean, wrong))
			w := r.witness(c.consumers...)
			for _, store := range []record.Stores{table1, topic1} {
				w.Add(deliveryOf(m, c.first), store)
				w.Add(deliveryOf(m, c.first+1), store)
			}
			w.Finish()
			if r.lead(); c.again {
				r.put(m)
			}
			for _, fcnt := range []uint32{right - 1, c.first, c.first + 1, c.first + 2, c.first + 3} {
				r.bring(m, fcnt, 1, 100)
			}
			r.run(10 * time.Second)
			want := []uint32{c.first, c.first + 1, c.first + 2, c.first + 3}
			if c.consumers == nil {
				want = want[2:]
			}
			r.wantCounters(m, want...)
			r.must(r.state.Check())
		})
	}
}

// The meter was handed over at 1,000 after the backup, and the stores have its first two readings. Its next two were acknowledged.
func TestAHandoverIsRepeatedAfterARestore(t *testing.T) {
	const at = 1000
	for name, c := range map[string]struct {
		wrong     uint32 // the counter of a handover that comes first
		put       meter
		consumers []string
		kept      bool
		want      []uint32
	}{
		"as it was":                          {put: newMeter(1, frame.Lean, at), want: []uint32{at + 2, at + 3}},
		"from a later list":                  {put: newMeter(1, frame.Lean, at+4), want: []uint32{at + 2, at + 3}},
		"for a consumer that lacks":          {put: newMeter(1, frame.Lean, at), consumers: []string{"broker"}, want: []uint32{at, at + 1, at + 2, at + 3}},
		"for it, from a later list":          {put: newMeter(1, frame.Lean, at+4), consumers: []string{"broker"}, want: []uint32{at, at + 1, at + 2, at + 3}},
		"for it, from a far later one":       {put: newMeter(1, frame.Lean, at+200), consumers: []string{"broker"}, want: []uint32{at, at + 1, at + 2, at + 3}},
		"with its correction":                {wrong: 51_000, put: reopenedAt(at), want: []uint32{at + 2, at + 3}},
		"with it, for a consumer that lacks": {wrong: 51_000, put: reopenedAt(at), consumers: []string{"broker"}, want: []uint32{at, at + 1, at + 2, at + 3}},
		"but for a frame that was kept":      {put: newMeter(1, frame.Lean, at), kept: true, want: []uint32{at - 2, at + 2, at + 3}},
		"not by an ordinary list":            {put: listedAt(at), want: []uint32{at - 1, at + 2, at + 3}},
	} {
		t.Run(name, func(t *testing.T) {
			r, m := newRig(t), c.put
			if c.kept {
				r.bring(m, at-2, 1, 100)
				r.run(10 * time.Second)
			}
			w := r.witness(c.consumers...)
			for _, store := range []record.Stores{table1, topic1} {
				w.Add(deliveryOf(m, at), store)
				w.Add(deliveryOf(m, at+1), store)
			}
			w.Finish()
			if r.lead(); c.wrong > 0 {
				r.put(newMeter(1, frame.Lean, c.wrong))
			}
			r.put(m)
			r.run(10 * time.Second)
			r.elect()
			for fcnt := range uint32(5) {
				r.bring(m, at-1+fcnt, 1, 100)
			}
			r.run(10 * time.Second)
			r.wantCounters(m, c.want...)
			r.must(r.state.Check())
		})
	}
}

// The backup has the counters up to 1,001 under another row, or cold. The first store that is read begins at 1,005, and a consumer lacks all.
func TestFramesThatComeAgainTakeBackNoOtherMetersLosses(t *testing.T) {
	const at, lost = 1000, 20
	for _, past := range []string{"another EUI", "an EUI that returns", "a cold session"} {
		t.Run(past, func(t *testing.T) {
			r, was, stored, other := newRig(t), listedAt(at), listedAt(at), newMeter(7, frame.Lean, 0)
			r.put(other)
			r.bring(other, 0, 1, 100)
			r.bring(other, lost+1, 1, 100)
			r.put(was)
			r.bring(was, at, 1, 100)
			r.bring(was, at+1, 1, 100)
			if r.run(10 * time.Second); past == "a cold session" {
				r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: was.refs()}})
				r.age()
			} else {
				stored.DevEui = 99
				r.remove(was)
			}
			w := r.witness("broker")
			w.Add(deliveryOf(stored, at+5), table1)
			w.Finish()
			if r.lead(); past == "an EUI that returns" {
				stored = was
			}
			r.put(stored)
			before := len(r.readings)
			for fcnt := range uint32(7) {
				r.bring(stored, at+fcnt, 1, 100)
			}
			r.run(10 * time.Second)
			if got := tallyOf(r).Lost; got != lost || len(r.readings)-before != 5 {
				t.Errorf("%d readings came, want 5, and %d are lost, want %d", len(r.readings)-before, got, lost)
			}
			r.must(r.state.Check())
		})
	}
}

func TestMarksThatLookLikeAHandoversOpenNothing(t *testing.T) {
	r, m := newRig(t), listedAt(1000)
	r.put(m)
	for fcnt := range uint32(300) {
		r.bring(m, fcnt, 1, 100)
	}
	r.run(10 * time.Second)
	copy(r.state.sessions.At(0)[record.MICEndsAt:], []byte{0xff, 0xff}) // as the first two readings of one session in 65,536 leave them
	r.put(reopenedAt(100))
	r.bring(m, 100, 1, 100)
	if r.run(10 * time.Second); len(r.readings) != 300 {
		t.Errorf("300 frames gave %d readings", len(r.readings))
	}
}

func TestAFrameFromBeforeAHandoverShowsNoRestart(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 500)
	r.put(m)
	r.put(listedAt(1000))
	r.bring(m, 600, 1, 100)
	r.bring(m, 0, 1, 100)
	r.run(10 * time.Second)
	if r.wantCounters(m, 600); r.describe(m).CounterReset {
		t.Error("it is said to count again")
	}
}
