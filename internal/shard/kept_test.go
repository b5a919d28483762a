package shard

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

func (f *memoryFeed) read(offset uint64) (iter.Seq2[uint64, []byte], error) {
	const block = 50
	return func(yield func(uint64, []byte) bool) {
		for at := offset; at < min(offset/block*block+block, uint64(len(*f))) && yield(at, (*f)[at]); {
			at++
		}
	}, nil
}

func (r *rig) keepSettings() leader.KeepSettings {
	return leader.KeepSettings{
		KeptRoom: 1 << 30, RetryRate: 60_000,
		InFleet: func(frame.DevAddr) bool { return r.ample || r.state.sessions.Live() == 0 },
	}
}

// run lets time pass a pulse at a time, as on a node.
func (r *rig) run(d time.Duration) {
	const pulse = 20 * time.Millisecond
	for ; d > 0; d -= pulse {
		r.wait(min(d, pulse))
	}
}

func (r *rig) offerFrom(station uint64, report *api.Report) {
	r.reports++
	report.Id = r.reports
	r.leader.Admit(r.now, mustTake, record.AppendReport(nil, report, station, 0))
	r.commit()
}

// countersOf returns a meter's readings in the feed's order, and checks their payloads.
func (r *rig) countersOf(m meter) (counters []uint32) {
	for _, reading := range r.delivered() {
		if reading.DevEui != m.DevEui {
			continue
		}
		counters = append(counters, reading.Fcnt)
		if !bytes.Equal(reading.Payload, payload(reading.Fcnt, 0)) || reading.Recovered {
			r.t.Fatalf("the reading %v is wrong", reading)
		}
	}
	return counters
}

func (r *rig) wantCounters(m meter, want ...uint32) {
	r.t.Helper()
	if got := r.countersOf(m); !slices.Equal(got, want) {
		r.t.Fatalf("the counters %v were delivered, want %v; %+v", got, want, r.state.Kept())
	}
}

func (r *rig) checkFollower() {
	r.t.Helper()
	var readings, kept memoryFeed
	follower := New(frame.Default(), &readings, new(memoryFeed))
	follower.KeepIn(&kept)
	for _, entry := range r.log {
		r.must(applyAsFollower(follower, entry))
	}
	if !bytes.Equal(imageBytes(r.t, follower), imageBytes(r.t, r.state)) || !slices.EqualFunc(kept, r.kept, bytes.Equal) || !slices.EqualFunc(readings, r.readings, bytes.Equal) {
		r.t.Fatal("a follower differs")
	}
}

func count(from, to uint32) (all []uint32) {
	for ; from < to; from++ {
		all = append(all, from)
	}
	return all
}

var allProfiles = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread}

func TestAFrameThatOutrunsItsRekeyHasACleanVerdict(t *testing.T) {
	for name, rekey := range map[string]func(r *rig, m meter){
		"the re-key follows":           func(r *rig, m meter) { r.run(3 * time.Second); r.put(m) },
		"the re-key is in its entry":   func(r *rig, m meter) { r.put(m) },
		"the re-key is a new leader's": func(r *rig, m meter) { r.commit(); r.elect(); r.put(m) },
		"an election follows it":       func(r *rig, m meter) { r.put(m); r.elect() },
	} {
		for i := range 2 {
			r, m := newRig(t), newMeter(1, frame.Lean, 0)
			if i > 0 {
				other := newMeter(2, frame.Lean, 0)
				other.DevAddr = m.DevAddr
				r.put(other)
			}
			reports := []*api.Report{r.heard(m, 0, 0), r.heard(m, 0, 0)}
			r.admit(reports[0])
			r.admit(reports[1])
			rekey(r, m)
			r.run(timing.HoldAtMost)
			for _, report := range reports {
				if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN || len(r.verdicts) != 2 {
					t.Errorf("%s, case %d: the verdict is %v", name, i, v)
				}
			}
			r.wantCounters(m, 0)
			r.checkFollower()
		}
	}
}

func TestARekeyThatIsAheadInTheLogIsNotMissed(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	command, err := (&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}}).MarshalVT()
	r.must(err)
	r.leader.Execute(leader.Nobody, command)
	r.admit(r.heard(m, 0, 0))
	r.run(time.Second)
	r.wantCounters(m, 0)
}

func TestKeptFramesAreDeliveredOnceWhatWasMissingArrives(t *testing.T) {
	for name, before := range map[string]func(r *rig, m meter){
		"the cluster had no meters": func(*rig, meter) {},
		"the meter was unknown":     func(r *rig, _ meter) { r.put(newMeter(2, frame.Lean, 0)) },
		"it had been removed":       func(r *rig, m meter) { r.put(m); r.remove(m) },
		"its key was wrong":         func(r *rig, m meter) { m = m.clone(); m.NwkSKey[5] = 1; r.put(m) },
		"its header was wrong":      func(r *rig, m meter) { m = m.clone(); m.Fport++; m.NwkSKey[5] = byte(plainness(m)); r.put(m) },
	} {
		for _, p := range allProfiles {
			t.Run(name+"/"+p.String(), func(t *testing.T) {
				r, m := newRig(t), newMeter(1, p, 1000)
				before(r, m)
				for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(280) {
					r.offerFrom(1, r.heard(m, 1000+uint32(i), 0))
					r.offerFrom(2, r.heard(m, 1000+uint32(i), 0))
				}
				r.run(9 * time.Second)
				if len(r.verdicts) != 560 || len(r.readings) != 0 || r.state.Totals().KeptWaiting < 280 {
					t.Fatalf("%d verdicts, and %v", len(r.verdicts), r.state.Totals())
				}
				r.wait(kept.For - time.Minute)
				r.elect()
				r.put(m)
				r.run(3 * time.Second)
				r.wantCounters(m, count(1000, 1280)...)
				if k := r.state.Kept(); k.Waiting != 0 || k.Delivered != 280 || k.Bytes != 0 || len(r.verdicts) != 560 || r.due() != 0 {
					t.Errorf("%+v, with %d verdicts and %d addresses due", k, len(r.verdicts), r.due())
				}
				r.checkFollower()
			})
		}
	}
}

func (m meter) clone() meter { return meter{proto.CloneOf(m.Meter), m.session} }

// plainness is 1 for plain, whose frames carry their header, and otherwise 0.
func plainness(m meter) int {
	if m.session.Profile == frame.Plain {
		return 1
	}
	return 0
}

// Whatever the order of frames, imports, elections and failing disks, each
// frame of a run is delivered once, and nothing else is.
func TestEveryKeptFrameIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		var fleet []meter
		first, sent, imported := map[uint64]uint32{}, map[uint64]uint32{}, map[uint64]bool{}
		for eui := range uint64(5) {
			m := newMeter(1+eui, rapid.SampledFrom(allProfiles).Draw(t, "profile"), rapid.Uint32Range(0, 50).Draw(t, "next"))
			m.session.Addr = 0x26000000 + frame.DevAddr(eui%2)
			m.DevAddr, first[m.DevEui] = uint32(m.session.Addr), m.NextFcnt+rapid.SampledFrom([]uint32{0, 16, 100, 5000, 200_000}).Draw(t, "jump")
			fleet = append(fleet, m)
		}
		send := func(m meter) {
			for station := range rapid.Uint64Range(1, 3).Draw(t, "copies") {
				r.reports++
				r.leader.Admit(r.now, leader.Nobody, record.AppendReport(nil, r.heard(m, first[m.DevEui]+sent[m.DevEui], 0), station, 0))
			}
			sent[m.DevEui]++
		}
		some := rapid.SampledFrom(fleet[1:]) // the first stays unknown
		t.Repeat(map[string]func(*rapid.T){
			"send":     func(t *rapid.T) { send(rapid.SampledFrom(fleet).Draw(t, "sender")) },
			"import":   func(t *rapid.T) { m := some.Draw(t, "meter"); r.put(m); imported[m.DevEui] = true },
			"wait":     func(t *rapid.T) { r.run(time.Duration(rapid.IntRange(1, 300).Draw(t, "ms")) * time.Millisecond) },
			"election": func(*rapid.T) { r.commit(); r.elect() },
			"bad read": func(*rapid.T) {
				gather := r.gather
				r.gather = func(round *retry.Round) {
					r.gather = gather
					_ = new(retry.Index).Gather(round, func(uint64) (iter.Seq2[uint64, []byte], error) { return nil, errors.ErrUnsupported }, 0)
				}
			},
		})
		for _, m := range fleet[1:] {
			for sent[m.DevEui] < 2 {
				send(m)
			}
			if !imported[m.DevEui] {
				r.put(m)
			}
		}
		r.commit()
		limit := r.now + time.Minute
		wantAllOnceAfter := func(working func() bool) {
			for working() && r.now < limit {
				r.run(time.Second)
			}
			r.wantCounters(fleet[0])
			for _, m := range fleet[1:] {
				if got, want := slices.Sorted(slices.Values(r.countersOf(m))), count(first[m.DevEui], first[m.DevEui]+sent[m.DevEui]); !slices.Equal(got, want) {
					t.Fatalf("meter %d delivered %v, want %v", m.DevEui, got, want)
				}
			}
		}
		wantAllOnceAfter(func() bool { return r.due() > 0 })
		wantAllOnceAfter(func() bool { return r.due() > 0 || r.leader.Retrying() }) // a search from savings keeps no address due
		if r.leader.Retrying() || r.due() > 0 {
			t.Fatalf("the leader is still at work, with %d addresses due", r.due())
		}
		r.checkFollower()
	})
}

func TestAnExportsCounterClosesNoKeptFrame(t *testing.T) {
	for _, p := range allProfiles {
		for _, rekey := range []bool{false, true} {
			r, m, want := newRig(t), newMeter(1, p, 200), count(0, 202)
			again := func() {
				r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}, Replaces: []bool{rekey}}}})
			}
			send := func() {
				for fcnt := range uint32(202) {
					r.offerFrom(1, r.heard(m, fcnt, 0))
				}
				r.elect() // so that the next copies are kept too
			}
			send()
			send()
			again()
			r.elect()
			r.run(timing.HoldAtMost)
			r.wantCounters(m, want...)
			r.remove(m)
			send()
			again()
			send()
			r.run(timing.HoldAtMost)
			r.wantCounters(m, want...)
			r.checkFollower()
		}
	}
}

func TestARetryThatAnImportOvertakesLeavesItsAddressToTheNext(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 12)
	r.offer(r.heard(m, 11, 0))
	gather := r.gather
	var slow *retry.Round
	r.gather = func(round *retry.Round) { slow = round }
	r.put(neighbourOf(m, 2)) // which makes the address due
	r.run(time.Second)
	r.offer(r.heard(m, 10, 0))
	r.put(m)
	r.gather = gather
	gather(slow)
	r.run(time.Second)
	r.wantCounters(m, 10, 11)
}

func TestKeptFramesKeepTheirCountersUntilTheyAreDelivered(t *testing.T) {
	r, m, idle := newRig(t), newMeter(1, frame.Lean, 400), newMeter(2, frame.Lean, 400)
	r.offer(r.heard(m, 100, 0))
	wrong := m.clone()
	wrong.Fport++
	r.put(wrong)
	r.put(idle)
	r.run(timing.HoldAtMost)
	r.wait(48 * time.Hour)
	r.elect()
	if got := [2]uint32{r.state.counters.OpenToKeptBelow(0), r.state.counters.OpenToKeptBelow(1)}; got != [2]uint32{400, 0} {
		t.Errorf("the counters below %v are open to kept frames", got)
	}
	r.put(m)
	r.run(time.Second)
	if v := r.offer(r.heard(m, 399, 0)); v.Reason != api.Reason_REASON_ONLY_IF_KEPT {
		t.Errorf("a frame from before the handover, which came after it, got %v", v)
	}
	r.wantCounters(m, 100)
}

func TestALoneOldFrameIsDeliveredWhenFarGuessesCannotBePaidFor(t *testing.T) {
	r, m, unrelated := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
	unrelated.session.NwkSKey[9] = 1
	r.leader.Budget = verify.NewBudget(0, 0)
	r.put(m)
	for _, fcnt := range append(count(0, 10), count(11, 400)...) {
		r.offer(r.heard(m, fcnt, 0))
	}
	for salt := range byte(40) {
		r.offer(r.heard(unrelated, 20, salt))
	}
	old, jump := r.heard(m, 10, 0), r.heard(m, 5000, 0)
	r.offer(old)
	r.run(timing.HoldAtMost)
	r.offer(jump)
	r.run(timing.HoldAtMost)
	if got := r.countersOf(m); len(got) != 400 || r.verdictOf(old).Outcome != api.Outcome_OUTCOME_CLEAN {
		t.Errorf("%d readings, and the verdict %v", len(got), r.verdictOf(old))
	}
	if v := r.verdictOf(jump); v.Reason != api.Reason_REASON_UNCONFIRMED {
		t.Errorf("a frame that waits for a second got %v", v)
	}
	r.elect() // which forgets the recent frames
	r.leader.Budget = verify.NewBudget(r.now, 0)
	if v := r.offer(r.heard(m, 11, 0)); v.GetFcnt() != 11 {
		t.Errorf("an old copy got %v", v)
	}
}

// With round trips of 400 ms, twenty entries of live traffic are on their way at any time.
func TestKeptFramesAreDeliveredBehindSlowCommits(t *testing.T) {
	r, live, late := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(live)
	r.offer(r.heard(late, 0, 0))
	r.run(timing.HoldAtMost)
	command, err := (&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{late.Meter}}}}).MarshalVT()
	r.must(err)
	r.leader.Execute(leader.Nobody, command)
	var onTheirWay [][]byte
	for fcnt := range uint32(100) {
		r.now += 20 * time.Millisecond
		r.admit(r.heard(live, fcnt, 0))
		onTheirWay = append(onTheirWay, r.nextEntry())
		if len(onTheirWay) > 20 {
			r.applyEntry(pop(&onTheirWay))
		}
	}
	r.wantCounters(late, 0)
}

func TestOnlyNewOtherMetersAreNews(t *testing.T) {
	t.Parallel()
	r, others := newRig(t), uint64(20)
	var news []int
	for hour := range 13 * 24 {
		if hour == 7*24 {
			others = 30
		}
		for eui := range others {
			r.offer(r.heard(newMeter(1+eui, frame.Plain, 0), uint32(hour), 0))
		}
		r.wait(time.Hour)
		if k := r.state.Kept(); k.Expiry.IsNews() {
			news = append(news, hour)
		} else if hour == 71 || hour == 7*24+71 {
			t.Errorf("at hour %d new frames expire unannounced: %+v", hour, k)
		}
	}
	if slices.ContainsFunc(news, func(hour int) bool { return hour%(7*24) < 48 || hour%(7*24) > 96 }) || news[0] != 48 {
		t.Errorf("the alert was on at the hours %v", news)
	}
}

func TestKeptFramesExpireAfter72HoursOfAnIdleShard(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.offer(r.heard(m, 0, 0))
	r.wait(time.Hour)
	r.offer(r.heard(m, 1, 0))
	r.wait(10 * time.Second)
	r.wait(kept.For - 30*time.Minute)
	if k := r.state.Kept(); k.Waiting != 1 || k.Expired != 1 || k.First != 1 || k.Oldest < kept.For-time.Hour {
		t.Errorf("%+v", k)
	}
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, 1)
}

func TestOneStationCannotTakeAnothersRoom(t *testing.T) {
	const room, flood = 100_000, 3000
	r, forged, honest := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.leader.KeptRoom = room
	refused := 0
	forge := func(fcnt uint32) { refused += r.refusals(record.AppendReport(nil, r.heard(forged, fcnt, 0), 1, 0)) }
	for fcnt := range uint32(flood) {
		forge(fcnt)
	}
	if k := r.state.Kept(); k.Bytes > room/2 || k.Bytes < room/2-200 || int(k.Waiting)+refused != flood || k.Heaviest != 1 || k.Claimed() < room-400 {
		t.Fatalf("%+v", k)
	}
	if held := r.state.held.Count(); held != r.leader.MaxHeld/4 || held+len(r.verdicts)+refused != flood {
		t.Errorf("%d are held beside damaged copies, and %d judged", held, len(r.verdicts))
	}
	for fcnt := range uint32(200) {
		r.offerFrom(2, r.heard(honest, fcnt, 0))
		forge(flood + fcnt)
	}
	r.put(honest)
	r.run(time.Second)
	r.wantCounters(honest, count(0, 200)...)
}

func TestDeliveredFramesGiveBackTheirRoomBehindAnUnknownOne(t *testing.T) {
	t.Parallel()
	const stretchFrames = 4096
	r, unrelated, late := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.leader.KeptRoom = 4 << 20
	r.offer(r.heard(unrelated, 0, 0))
	for fcnt := range uint32(3 * stretchFrames) {
		r.offer(r.heard(late, fcnt, 0))
	}
	r.put(late)
	r.run(10 * time.Second)
	r.wantCounters(late, count(0, 3*stretchFrames)...)
	if k := r.state.Kept(); k.Waiting != 1 || k.Bytes > 1000 {
		t.Errorf("%+v", k)
	}
	r.put(unrelated)
	r.run(time.Second)
	r.wantCounters(unrelated, 0)
}

// One shard of 48, with its real budget. Year-old meters were imported with no
// counter, and send every 15 minutes. The budget alone would take over 6 hours for them.
func TestMetersWithNoCounterAreFoundByTheirSecondFrame(t *testing.T) {
	const meters = 3000
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	r.leader.Budget = verify.NewBudget(0, 30_000.0/48)
	var fleet []meter
	for eui := range uint64(meters) {
		m := newMeter(1+eui, frame.Lean, 0)
		m.CounterUnknown = true
		r.put(m)
		m.NextFcnt = 30_000 + random.Uint32N(10_000)
		fleet = append(fleet, m)
	}
	for round := range uint32(2) {
		for i, m := range fleet {
			r.offerFrom(uint64(i%1800), r.heard(m, m.NextFcnt+round, 0))
			r.wait(15 * time.Minute / (3_000_000 / 48))
		}
		r.run(time.Second)
	}
	if len(r.readings) != 2*meters {
		t.Errorf("%d readings of %d: %+v", len(r.readings), 2*meters, r.state.Kept())
	}
}

func TestAHopelessFloodOfSearchesHoldsUpNoOtherStation(t *testing.T) {
	r, m, forger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Lean, 0)
	r.put(m)
	for eui := range uint64(500) {
		r.put(newMeter(1000+eui, frame.Lean, 0))
		forger.session.Addr = 0x26000000 + 1000 + frame.DevAddr(eui)
		r.offerFrom(1, r.heard(forger, 7, 0))
	}
	r.offerFrom(2, r.heard(m, 500_000, 0))
	r.offerFrom(2, r.heard(m, 500_001, 0))
	r.run(time.Second)
	r.wantCounters(m, 500_000, 500_001)
	if !r.leader.Retrying() {
		t.Error("the flood was no test")
	}
}
