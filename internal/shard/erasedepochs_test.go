package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAnothersErasureSparesTheSecondPassOfAMeterThatWasErasedEarlier(t *testing.T) {
	for _, first := range []uint32{0, 500_000} { // the second must be kept for a far search
		r, m := crowdedOut(t, frame.Lean)
		r.eraseAt(0, m)
		r.wait(time.Hour)
		r.offer(r.heard(m, first, 0))
		r.offer(r.heard(m, first+1, 0))
		r.run(2 * timing.HoldAtMost)
		r.eraseAt(0, newMeter(3, frame.Lean, 0))
		r.put(m)
		r.passAgain()
		r.run(10 * time.Second)
		if got := r.countersOf(m); len(got) != 2 {
			t.Errorf("from counter %d, the readings are %v", first, got)
		}
		r.checkFollower()
	}
}

func TestASecondPassTellsTheFramesAroundAnErasureApartThoughTheirVerdictsAreMixed(t *testing.T) {
	r, m := crowdedOut(t, frame.Lean)
	r.offer(r.heard(m, 0, 0))
	r.eraseAt(0, m)
	r.offer(r.heard(m, 1, 0)) // which is given up in the same entry
	r.leader.MaxHeld = 0
	r.offer(r.heard(m, 2, 0)) // whose verdict comes first
	r.wait(time.Minute)
	r.put(m)
	r.passAgain()
	r.wantCounters(m, 2, 1)
	r.checkFollower()
}

func TestASecondPassUndoesNoErasureHoweverLongItIsSuspended(t *testing.T) {
	for _, pause := range []time.Duration{time.Hour, 4 * day, 400 * day} {
		for _, forgotten := range []bool{false, true} {
			w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
			neighbour := newMeter(2, frame.Lean, 0) // for whose sake a second pass keeps a frame
			neighbour.DevAddr = m.DevAddr
			w.home.put(neighbour)
			w.arrive(w.hear(m), w.away, true)
			w.wait(time.Minute)
			w.erase(m)
			w.wait(time.Minute)
			if w.readAgain(w.away); forgotten {
				w.wait(pause)
				w.forget()
			}
			w.home.leader.Try(w.home.now, leader.Nobody, w.searching[1])
			if !forgotten {
				w.wait(pause)
			}
			w.home.put(m)
			w.home.run(time.Second)
			if w.home.wantOnly(m); w.home.state.Kept().End != 1 {
				t.Errorf("after %v the kept frames are %+v", pause, w.home.state.Kept())
			}
		}
	}
}

// The other shard is as one that has begun again after an accepted loss.
func TestAShardThatHasMissedAnErasureJoinsTheOthersEpoch(t *testing.T) {
	repairAfter := func(looks int) error {
		w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
		w.home.eraseAt(0, m)
		w.home.put(m)
		w.away.leader.LatestEpoch = w.home.epoch
		for range looks {
			w.wait(timing.Execute)
		}
		w.arrive(w.hear(m), w.away, true)
		w.home.try(w.searching[0])
		w.away.checkFollower()
		if got := len(w.home.readings); got != 1 {
			return fmt.Errorf("after %d looks at the others' epoch, there are %d readings", looks, got)
		}
		return nil
	}
	if err := errors.Join(repairAfter(1), repairAfter(2)); err != nil {
		t.Error(err)
	}
}

// twoShards are the meters' home, and one that gets the copies whose addresses are damaged. Each has a clock of its own.
type twoShards struct {
	t          rapid.TB
	home, away *rig
	sent       []*sentFrame
	// searching are the candidates that the search may bring at any time.
	searching []*peerpb.Candidates
}

// sentFrame has a counter that no other has. Its report's id is its place among those sent.
type sentFrame struct {
	meter   meter
	fcnt    uint32
	heardAt time.Duration
	in      *rig // nil while it is at its station
	// erased says that its meter has been, and known that its shard then had both the report and the meter's address.
	erased, known bool
	mayExpire     bool
	// underRepeat says that a blind repeat may take its report. That costs a reading only if the report is damaged.
	underRepeat, damaged bool
	// heirs have had its keys since. Each may be given its reading, and so may take that along when it is erased.
	heirs []uint64
	// eithers says that it was heard before a handover and came after it, so that it may count as either meter's.
	eithers bool
}

func newTwoShards(t rapid.TB) *twoShards {
	return &twoShards{t: t, home: (&rig{t: t, ample: true}).start(), away: (&rig{t: t, ample: true}).start()}
}

func (w *twoShards) both() []*rig { return []*rig{w.home, w.away} }

func (w *twoShards) wait(d time.Duration) {
	w.home.wait(d)
	w.away.wait(w.home.now - w.away.now)
}

func (w *twoShards) hear(m meter) *sentFrame {
	w.wait(time.Millisecond)
	w.sent = append(w.sent, &sentFrame{meter: m, fcnt: uint32(len(w.sent)), heardAt: w.home.now})
	return w.sent[len(w.sent)-1]
}

func (w *twoShards) arrive(f *sentFrame, in *rig, isDamaged bool) {
	report := in.heard(f.meter, f.fcnt, 0)
	if report.Id, f.in, f.damaged = uint64(slices.Index(w.sent, f)), in, isDamaged; isDamaged {
		report = damaged(report)
	}
	stored := record.AppendReport(nil, report, 1, f.heardAt.Milliseconds())
	in.searches = nil
	in.leader.Backdate(in.now, stored, in.now.Milliseconds(), in.now.Milliseconds)
	in.leader.Admit(in.now, mustTake, stored)
	w.search(in)
}

// search repairs the copies that a shard's leader passes on.
func (w *twoShards) search(in *rig) {
	in.commit()
	for _, request := range in.searches {
		f, age := w.sent[request.Report.ID()], in.leader.AgeOf(in.now, request)
		w.searching = append(w.searching, &peerpb.Candidates{
			Candidates: []*peerpb.Candidate{{Frame: in.heard(f.meter, f.fcnt, 0).Frame, Likely: true, Sure: true}},
			Reports:    slices.Clone(request.Report), Again: request.Number >= held.Again, Epochs: []uint32{uint32(age.Epoch)}, WaitedS: []uint32{age.WaitedS},
		})
	}
}

// readAgain is a second pass over a shard's damaged reports.
func (w *twoShards) readAgain(in *rig) {
	in.searches = nil
	for position, verdict := range in.verdicts {
		report, finding, _ := record.ParseVerdict(verdict)
		if finding.EUI == 0 && !in.state.Erased().BarsSearch(uint64(position), verdict, frame.Default()) && !in.leader.SecondPass().Offer(in.now, report, in.ageOfVerdict(position)) {
			w.t.Fatal("a report was not taken again")
		}
	}
	w.search(in)
}

// erase takes the registry's steps.
func (w *twoShards) erase(m meter) {
	inEach := func(listed []*commandpb.SessionRef) {
		w.wait(time.Millisecond)
		epoch := uint32(max(w.home.epoch(), w.away.epoch()))
		for _, r := range w.both() {
			r.execute(&commandpb.Command{UnixMs: r.now.Milliseconds(), Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: listed, Epoch: epoch}}})
			listed = nil
		}
	}
	// A repeat cannot see that the keys have passed on, once all their holders' rows have gone: see journal/bugs/repeat-forgets-an-erased-heir.md.
	blind := slices.Contains(w.home.state.Erased().Meters(), m.DevEui) && !w.home.state.sessions.AnyAt(m.session.Addr)
	inEach(nil)
	w.home.removeForGood(m)
	listed := m.refs().Refs
	if _, has := w.home.state.sessions.LookUp(listed[0]); !has {
		listed = nil
	}
	inEach(listed)
	for _, f := range w.sent {
		if f.meter.DevEui == m.DevEui && !slices.ContainsFunc(w.home.delivered(), func(r *api.Reading) bool { return r.Fcnt == f.fcnt && r.DevEui != m.DevEui }) {
			f.eithers = f.eithers || !f.erased && listed == nil && len(f.heirs) > 0 // its removal has forgotten its keys, so nothing ties it to the meter
			f.erased, f.known = true, f.known || listed != nil && f.in == w.home
		}
		f.mayExpire = f.mayExpire || f.meter.DevEui == m.DevEui || slices.Contains(f.heirs, m.DevEui)
		f.underRepeat = f.underRepeat || blind && f.in != w.away && f.meter.DevAddr == m.DevAddr
	}
}

// dateHandover takes the registry's steps after a put or a removal.
func (w *twoShards) dateHandover() {
	if w.home.state.Erased().Epochs().SpansHandover(w.home.state.Clock()) {
		w.endEpoch()
	}
}

func (w *twoShards) endEpoch() {
	next := uint32(max(w.home.epoch(), w.away.epoch())) + 1
	for _, r := range w.both() {
		r.execute(&commandpb.Command{Op: &commandpb.Command_BeginEpoch{BeginEpoch: next}})
	}
}

// forget has the home let go of its old erasures, while the other shard still has the reports before them.
func (w *twoShards) forget() {
	w.home.execute(&commandpb.Command{Op: &commandpb.Command_ForgetErasures{ForgetErasures: &commandpb.Aged{Readings: math.MaxUint64, Verdicts: math.MaxUint64}}})
}

// serves says whether a consumer is given a frame's reading, and its report's verdict.
func (w *twoShards) serves(f *sentFrame) (reading, verdict bool) {
	for position, got := range w.home.delivered() {
		reading = reading || got.Fcnt == f.fcnt && !w.home.state.Erased().HasReading(uint64(position), w.home.readings[position])
	}
	for position, stored := range f.in.verdicts {
		verdict = verdict || record.Report(stored).ID() == uint64(slices.Index(w.sent, f)) && !f.in.state.Erased().HasVerdict(uint64(position), stored, frame.Default())
	}
	return reading, verdict
}

// A frame comes live or as backlog, whole or damaged, before or after its keys. Its repair comes at any time, or only in a second pass.
// Its keys may pass to another meter, and either may be erased.
func TestAnErasureTakesAllThatWasHeardBeforeItAndNothingElse(t *testing.T) {
	delays := rapid.SampledFrom([]time.Duration{0, time.Millisecond, time.Second, 3 * time.Second, 20 * time.Second, 10 * time.Minute})
	rapid.Check(t, func(t *rapid.T) {
		w, spooled := newTwoShards(t), []*sentFrame(nil)
		holders := []meter{newMeter(1, frame.Lean, 0), newMeter(2, frame.Strong, 0), newMeter(3, frame.Lean, 0)}
		ever := slices.Clone(holders)
		holder := func(t *rapid.T) *meter { return &holders[rapid.IntRange(0, len(holders)-1).Draw(t, "meter")] }
		either := func(t *rapid.T) *rig { return w.both()[rapid.IntRange(0, 1).Draw(t, "shard")] }
		arrive := func(t *rapid.T, f *sentFrame) {
			in := either(t)
			w.arrive(f, in, in == w.away || rapid.Bool().Draw(t, "damaged"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"live":    func(t *rapid.T) { arrive(t, w.hear(*holder(t))) },
			"spool":   func(t *rapid.T) { spooled = append(spooled, w.hear(*holder(t))) },
			"backlog": func(t *rapid.T) { arrive(t, takeAny(t, &spooled)) },
			"repair": func(t *rapid.T) {
				w.home.leader.Try(w.home.now, leader.Nobody, takeAny(t, &w.searching))
				w.wait(delays.Draw(t, "before its entry"))
			},
			"shed":        func(t *rapid.T) { takeAny(t, &w.searching) },
			"second pass": func(t *rapid.T) { w.readAgain(either(t)) },
			"erase":       func(t *rapid.T) { w.erase(ever[rapid.IntRange(0, len(ever)-1).Draw(t, "meter")]) },
			"register":    func(t *rapid.T) { w.home.put(*holder(t)) },
			"wait":        func(t *rapid.T) { w.wait(delays.Draw(t, "for")) },
			"hand over": func(t *rapid.T) {
				m := holder(t)
				w.wait(time.Millisecond) // so that no frame shares its time
				w.home.put(*m)
				w.home.removeForGood(*m)
				m.Meter = proto.CloneOf(m.Meter)
				m.DevEui = uint64(len(ever) + 1)
				ever = append(ever, *m)
				w.home.putNow(*m)
				w.dateHandover()
				for _, f := range w.sent {
					if f.meter.DevAddr == m.DevAddr {
						f.heirs = append(f.heirs, m.DevEui)
						f.eithers = f.eithers || f.in == nil && !f.erased
					}
				}
			},
			"restart": func(t *rapid.T) {
				r := either(t)
				r.appliedAt = r.now // so its clock loses the time since its last entry
				r.elect()
			},
			"suspend": func(*rapid.T) {
				for _, f := range w.sent {
					f.mayExpire = true
				}
				w.wait(4 * day)
				w.forget()
			},
		})
		for _, f := range spooled {
			arrive(t, f)
		}
		for _, m := range holders {
			w.home.put(m)
		}
		for range 3 {
			w.wait(timing.HoldAtMost)
		}
		w.readAgain(w.home)
		w.readAgain(w.away)
		for _, request := range w.searching {
			w.home.try(request)
		}
		w.home.run(time.Second)
		for _, f := range w.sent {
			if f.erased && f.eithers {
				continue
			}
			reading, verdict := w.serves(f)
			missing := !reading && (!f.underRepeat || !f.damaged) || !verdict && !f.underRepeat
			if f.erased && (reading || verdict && f.known) || !f.erased && !f.mayExpire && missing {
				t.Fatalf("frame %d was heard before an erasure: %v. Its reading is served: %v, and its verdict: %v", f.fcnt, f.erased, reading, verdict)
			}
		}
		w.home.checkFollower()
		w.away.checkFollower()
	})
}

func takeAny[T any](t *rapid.T, from *[]T) T {
	if len(*from) == 0 {
		t.Skip()
	}
	i := rapid.IntRange(0, len(*from)-1).Draw(t, "which")
	one := (*from)[i]
	*from = slices.Delete(*from, i, i+1)
	return one
}

// Such a step has no epoch. Its frame was delivered, so a replica that replays it must deliver that too.
func TestAStepFromBeforeEpochsStillSparesItsFrameFromAnOlderErasure(t *testing.T) {
	for since, want := range map[time.Duration][]uint32{erased.RememberFor - time.Hour: nil, erased.RememberFor + time.Hour: {0}} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.eraseAt(0, m)
		r.wait(since)
		r.inject(func(w *entry.Writer) {
			w.Step(&entry.Step{Code: entry.KeepAgain, Number: 1, Report: record.AppendReport(nil, r.heard(m, 0, 0), 1, r.now.Milliseconds())})
		})
		r.put(m)
		r.run(time.Second)
		r.wantCounters(m, want...)
	}
}
