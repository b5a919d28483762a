package shard

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// anySession draws from few EUIs, addresses and keys, so that sessions often meet.
func anySession(t *rapid.T) meter {
	m := newMeter(rapid.Uint64Range(1, 6).Draw(t, "key"), rapid.SampledFrom([]frame.Profile{frame.Plain, frame.Lean}).Draw(t, "profile"), rapid.SampledFrom([]uint32{0, 5, 9000, 70_000}).Draw(t, "next"))
	m.DevEui, m.session.Addr = rapid.Uint64Range(1, 8).Draw(t, "EUI"), 0x26000000+frame.DevAddr(rapid.IntRange(0, 3).Draw(t, "address"))
	m.DevAddr, m.Type, m.IntervalS = uint32(m.session.Addr), new(rapid.SampledFrom([]string{"", "gas"}).Draw(t, "type")), new(900*rapid.Uint32Range(0, 1).Draw(t, "interval"))
	for _, flag := range []*bool{&m.Handover, &m.Reopen, &m.Pending, &m.InUse, &m.CounterUnknown} {
		*flag = rapid.IntRange(0, 3).Draw(t, "flag") == 3
	}
	return m
}

func TestTheShortWayForNewcomersLeavesTheSameStateAndResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		short, long := (&rig{t: t, ample: true}).start(), (&rig{t: t, ample: true}).start()
		both := func(build func(r *rig) *commandpb.Command) {
			var results []*commandpb.Result
			for _, r := range []*rig{short, long} {
				command := build(r)
				command.UnixMs = newYear.Add(r.now).UnixMilli()
				r.leader.Execute(2, r.prepare(command))
				r.commit()
				results = append(results, r.answers[len(r.answers)-1].Result)
			}
			if !proto.Equal(results[0], results[1]) {
				t.Fatalf("the short way gives %v, and the long one %v", results[0], results[1])
			}
		}
		known := []meter{anySession(t)}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				put := &commandpb.Put{OneIn: 1}
				for _, m := range rapid.SliceOfN(rapid.Custom(anySession), 1, 4).Draw(t, "meters") {
					known, put.Meters = append(known, m), append(put.Meters, m.Meter)
					put.Replaces, put.Resumed = append(put.Replaces, rapid.Bool().Draw(t, "replaces")), append(put.Resumed, rapid.Bool().Draw(t, "resumed"))
				}
				both(func(r *rig) *commandpb.Command {
					put := proto.CloneOf(put)
					for r == long && len(put.Arrears) < len(put.Meters) { // empty ones mean nothing, but bar the short way
						put.Arrears = append(put.Arrears, &api.Arrears{})
					}
					return &commandpb.Command{Op: &commandpb.Command_Put{Put: put}}
				})
			},
			"end": func(t *rapid.T) {
				refs := rapid.SampledFrom(known).Draw(t, "session").refs()
				refs.KeepSettings = rapid.Bool().Draw(t, "disabled")
				command := rapid.SampledFrom([]*commandpb.Command{
					{Op: &commandpb.Command_End{End: refs}}, {Op: &commandpb.Command_Supersede{Supersede: refs}},
					{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{refs.Refs[0].DevEui}, Sessions: refs.Refs}}},
				}).Draw(t, "how")
				both(func(*rig) *commandpb.Command { return command })
			},
			"hear": func(t *rapid.T) {
				m := anySession(t)
				for _, r := range []*rig{short, long} {
					r.admit(r.heard(m, m.NextFcnt, 0))
					r.commit()
				}
			},
			"wait": func(t *rapid.T) {
				d := rapid.SampledFrom([]time.Duration{time.Minute, sessions.KeepEnded, sessions.Grace}).Draw(t, "for")
				for range 3 {
					short.wait(d)
					long.wait(d)
				}
			},
			"": func(t *rapid.T) {
				if !bytes.Equal(imageBytes(t, short.state), imageBytes(t, long.state)) {
					t.Fatal("the states differ")
				}
			},
		})
	})
}

func TestAFirstImportTakesTheShortWay(t *testing.T) {
	r, first, neighbour := newRig(t), newMeter(1, frame.Lean, 7), newMeter(2, frame.Lean, 7)
	neighbour.DevAddr = first.DevAddr
	put := &commandpb.Put{Meters: []*api.Meter{first.Meter, neighbour.Meter, first.Meter}, OneIn: 1}
	for i, want := range []bool{true, true, false} {
		got := putNewcomer(&r.state.lifecycle, put, i, sessions.NewTombstones(), nil)
		if _, stored := r.state.sessions.RowOf(record.OriginOfMeter(put.Meters[i])); got != want || !stored {
			t.Errorf("session %d: the short way says %t, and it is stored: %t", i, got, stored)
		}
	}
}

func TestASpillMakesAPutStaleOnlyIfTheArchiveMayHaveMoreThanLabels(t *testing.T) {
	label := &commandpb.Command{Op: &commandpb.Command_WriteIds{WriteIds: &commandpb.WriteIDs{Ids: []*commandpb.ExternalID{{DevEui: 9, Id: "serial"}}}}}
	erase := &commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{1}}}, UnixMs: newYear.UnixMilli()}
	for _, between := range []*commandpb.Command{label, erase} {
		r, spill := newRig(t), &commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{SpillCold: true}}}
		r.execute(label)
		r.execute(spill)
		put := r.prepare(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{newMeter(1, frame.Lean, 0).Meter}}}})
		r.execute(between)
		r.execute(spill)
		r.leader.Execute(2, put)
		r.commit()
		if stale := r.answers[len(r.answers)-1].Result == sessions.Stale; stale != (between == erase) {
			t.Errorf("after %v, the put is stale: %t", between, stale)
		}
	}
}
