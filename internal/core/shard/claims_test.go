package shard

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/store/archive"
)

// estate is a registry with its shards, in which one address and key pass from meter to meter.
// Its home is the live shard of that address, and away is the other that it began with.
type estate struct {
	*twoShards
	topology *api.Topology
	number   int          // of the home
	sealed   []*rig       // oldest first
	byNumber map[int]*rig // the same
	holders  []meter
	records  []*control.ErasureRecord
}

func newEstate(t rapid.TB) *estate {
	e := &estate{twoShards: newTwoShards(t), topology: &api.Topology{MetadataGroup: 2, Shards: []*api.Placement{{}, {}, {}}}, byNumber: map[int]*rig{}}
	e.holders = []meter{newMeter(1, frame.Lean, 0)}
	e.number = shardmap.Of(e.topology).OfAddr(e.holder().session.Addr.NwkAddr())
	e.register()
	return e
}

func (e *estate) holder() meter { return e.holders[len(e.holders)-1] }
func (e *estate) all() []*rig   { return append(e.both(), e.sealed...) }

func (e *estate) pass(d time.Duration) {
	now := e.home.now + d
	for _, r := range e.all() {
		r.wait(now - r.now)
	}
}

func (e *estate) registry() registry.Registry {
	var one sync.Mutex
	e.pass(time.Millisecond)
	e.byNumber[e.number] = e.home
	shards := control.Shards{Map: shardmap.Of(e.topology), Execute: func(_ context.Context, number int, command *control.Command) (*control.Result, error) {
		one.Lock()
		defer one.Unlock()
		r, has := e.byNumber[number]
		if !has {
			r = e.away
		}
		r.answers = nil
		r.leader.Execute(mustTake+1, r.prepare(command))
		r.commit()
		result := r.answers[0].Result
		return result, status.Error(codes.Code(result.Code), result.Error)
	}}
	return registry.Registry{Shards: shards.Under(nil, time.UnixMilli(e.home.now.Milliseconds()))}
}

func (e *estate) register() {
	_, err := e.registry().PutMeters(context.Background(), &api.PutMetersRequest{Meters: []*api.Meter{proto.CloneOf(e.holder().Meter)}})
	e.home.must(err)
}

func (e *estate) handOver() {
	_, err := e.registry().RemoveMeters(context.Background(), &api.RemoveMetersRequest{DevEuis: []uint64{e.holder().DevEui}})
	e.home.must(err)
	e.holders = append(e.holders, meter{proto.CloneOf(e.holder().Meter), e.holder().session})
	e.holder().DevEui++
	e.register()
}

func (e *estate) eraseMeter(m meter) {
	g, euis := e.registry(), []uint64{m.DevEui}
	g.OnErased = func(addrs []*control.SessionRef, epoch uint32) {
		e.records = append(e.records, &control.ErasureRecord{UnixMs: e.home.now.Milliseconds(), DevEuis: euis, Addresses: addrs, Epoch: epoch})
	}
	_, err := g.EraseMeters(context.Background(), &api.RemoveMetersRequest{DevEuis: euis})
	e.home.must(err)
	for _, f := range e.sent {
		f.erased = f.erased || f.meter.DevEui == m.DevEui
	}
}

func (e *estate) split() {
	parent, first := e.home, uint32(len(e.topology.Shards))
	part, of := shardmap.Of(e.topology).Range(e.number)
	whole := codec.Range{Part: part, Of: of}
	for e.pass(time.Millisecond); !parent.state.sealed(); e.pass(100 * time.Millisecond) {
		parent.execute(splitOf(whole, first, first+1))
	}
	e.topology.Shards[e.number].State, e.topology.Shards[e.number].Children = api.ShardState_SHARD_STATE_SEALED, []uint32{first, first + 1}
	for _, half := range []codec.Range{whole.Half(codec.Lower), whole.Half(codec.Upper)} {
		e.topology.Shards = append(e.topology.Shards, &api.Placement{Parent: new(uint32(e.number)), Range: &api.HashRange{Part: uint32(half.Part), Of: uint32(half.Of)}})
	}
	e.sealed, e.byNumber[e.number] = append(e.sealed, parent), parent
	for side, half := range parent.state.TakeHalves() {
		r := &rig{
			t: e.t, ample: true, now: parent.now, appliedAt: parent.appliedAt, kept: slices.Clone(parent.kept),
			archive: copyOf(e.t, parent.archive, archive.New(nil, "")), cold: copyOf(e.t, parent.cold, archive.NewMap(nil, "")),
		}
		r.state = half.State(&r.readings, &r.verdicts)
		r.elect()
		e.byNumber[int(first)+side] = r
	}
	e.number = shardmap.Of(e.topology).OfAddr(e.holder().session.Addr.NwkAddr())
	e.home = e.byNumber[e.number]
	for id, f := range e.sent {
		if f.in == parent && parent.verdictOf(&api.Report{Id: uint64(id)}) == nil { // it was still held
			f.in = e.home
		}
	}
}

// outage lets some time pass that no shard's clock sees, and starts each from an image.
func (e *estate) outage(d time.Duration) {
	now := e.home.now + d
	for _, r := range e.all() {
		r.now, r.appliedAt = now, now
		r.elect()
	}
}

func (e *estate) age(d time.Duration, forgetting []*rig) {
	e.pass(d)
	for _, r := range forgetting {
		r.forgetErasures()
	}
	e.pass(time.Second)
}

// check has a second pass search all that is left, and holds what it gives against the model.
func (e *estate) check() {
	e.pass(timing.HoldAtMost)
	e.searching = nil
	for _, r := range e.all() {
		e.readAgain(r)
	}
	for _, request := range e.searching {
		e.home.try(request)
	}
	for _, f := range e.sent {
		reading, verdict := e.serves(f)
		if f.erased && !f.eithers && (reading || verdict && f.known) {
			e.t.Fatalf("frame %d is erased. Its reading is served: %v, and its verdict: %v", f.fcnt, reading, verdict)
		}
		if f.meter.DevEui == e.holder().DevEui && !f.mayExpire && e.home.now-f.heardAt < 3*day && (!reading || !verdict) {
			e.t.Fatalf("frame %d is the heir's. Its reading is served: %v, and its verdict: %v", f.fcnt, reading, verdict)
		}
	}
}

func TestAnErasureEndsWhereItsMetersKeysPassedOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e, spooled := newEstate(t), []*sentFrame(nil)
		arrive := func(t *rapid.T, f *sentFrame) {
			e.arrive(f, e.both()[rapid.IntRange(0, 1).Draw(t, "shard")], true)
			f.known, f.eithers = f.in == e.home, !f.erased && f.meter.DevEui != e.holder().DevEui || f.eithers
		}
		t.Repeat(map[string]func(*rapid.T){
			"live":      func(t *rapid.T) { arrive(t, e.hear(e.holder())) },
			"spool":     func(*rapid.T) { spooled = append(spooled, e.hear(e.holder())) },
			"backlog":   func(t *rapid.T) { arrive(t, takeAny(t, &spooled)) },
			"hand over": func(*rapid.T) { e.handOver() },
			"erase": func(t *rapid.T) {
				m := takeAny(t, new(slices.Clone(e.holders[:len(e.holders)-1])))
				_, known := e.home.state.sessions.LookUp(m.refs().Refs[0])
				for _, f := range e.sent { // a removal forgets whose the keys were, but not within three days
					f.eithers = f.eithers || f.meter.DevEui == m.DevEui && !f.erased && !known && e.home.now-f.heardAt > 3*day
				}
				e.eraseMeter(m)
			},
			"split": func(t *rapid.T) {
				if len(e.sealed) == 3 {
					t.Skip()
				}
				e.split()
			},
			"wait":   func(*rapid.T) { e.pass(time.Minute) },
			"outage": func(*rapid.T) { e.outage(time.Hour) },
			"age": func(t *rapid.T) {
				e.age(37*time.Hour, slices.DeleteFunc(e.all(), func(*rig) bool { return rapid.Bool().Draw(t, "has more history") }))
			},
			"accept a loss": func(*rapid.T) {
				for _, f := range e.sent {
					f.mayExpire = f.mayExpire || f.in == e.away
				}
				e.loseAway()
				away := 1 - slices.Min(shardmap.Of(e.topology).Lineage(e.number))
				e.away.must(registry.NewCensus(away, CensusOwed(e.away.state)).Take(context.Background(), e.registry().Shards))
			},
		})
		for _, f := range spooled {
			arrive(t, f)
		}
		e.check()
	})
}

func TestAnErasureDaysAfterAHandoverSparesTheHeirsReports(t *testing.T) {
	for _, rowStays := range []bool{false, true} {
		e := newEstate(t)
		if rowStays { // for the sake of the counters that it has left open
			e.home.send(e.holder(), 9)
			e.home.execute(&control.Command{Op: &control.Command_Register{Register: "billing"}})
			e.home.execute(&control.Command{Op: &control.Command_Confirm{Confirm: &control.Position{Name: "billing", Offset: 1}}})
		}
		e.handOver()
		e.age(3*day+time.Hour, e.all())
		if _, has := e.home.state.sessions.LookUp(e.holders[0].refs().Refs[0]); has != rowStays || e.home.state.Erased().Len() > 0 {
			t.Fatalf("its row stays: %v, and %d erasures are listed", has, e.home.state.Erased().Len())
		}
		live, backlog := e.hear(e.holder()), e.hear(e.holder())
		live.fcnt, backlog.fcnt = 10, 11
		e.arrive(live, e.home, true)
		e.outage(time.Hour)
		e.eraseMeter(e.holders[0])
		e.arrive(backlog, e.home, true)
		e.check()
	}
}

func TestAnErasureThatARestoreRepeatsEndsWhereTheKeysPassedOn(t *testing.T) {
	for _, backupHasHeir := range []bool{false, true} {
		e := newEstate(t)
		backup := imageBytes(t, e.home.state)
		e.hear(e.holder()).known = true
		if e.handOver(); backupHasHeir {
			backup = imageBytes(t, e.home.state)
		}
		e.hear(e.holder())
		e.pass(time.Hour)
		e.eraseMeter(e.holders[0])

		e.home.state = New(frame.Default(), &e.home.readings, &e.home.verdicts)
		e.home.must(e.home.state.Read(bytes.NewReader(backup)))
		e.home.state.Reopen()
		e.home.must(Restoring{e.home.state}.RepeatErasures(e.records))
		e.outage(time.Hour)
		e.register()
		for _, f := range e.sent {
			e.arrive(f, e.home, true)
		}
		e.check()
	}
}

func TestAnErasureThatIsRepeatedDaysLaterSparesTheHeirsReports(t *testing.T) {
	e := newEstate(t)
	e.hear(e.holder()).known = true
	e.arrive(e.sent[0], e.home, true)
	e.eraseMeter(e.holder())
	e.age(4*day, nil)
	e.handOver()
	e.arrive(e.hear(e.holder()), e.home, true)
	e.eraseMeter(e.holders[0])
	e.check()
}

func TestAHandoverOfTheFourthLevelEndsAnEpochAtTheUpgrade(t *testing.T) {
	r := (&rig{t: t, ample: true, upTo: levels.Fourth}).start()
	gone, heir := twins()
	r.put(gone)
	r.remove(gone)
	r.put(heir)
	r.upTo = levels.Fifth
	r.elect()
	r.offer(damaged(r.heard(heir, 10, 0)))
	r.wait(time.Minute)
	if r.eraseAt(0, gone); !r.servesLastVerdict() {
		t.Error("the heir's report is withheld")
	}
}
