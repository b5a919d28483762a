package shard

import (
	"os"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// TestFreezeShard wrote 6699bf9.shard. It runs in that commit's internal/shard.
func TestFreezeShard(t *testing.T) {
	r := newRig(t)
	gapped, buried, owed, unknown := newMeter(1, frame.Spread, 0), newMeter(2, frame.Strong, 0), newMeter(3, frame.Lean, 10), newMeter(4, frame.Plain, 0)
	send := func(m meter, counters ...uint32) {
		for _, fcnt := range counters {
			r.offerFrom(m.DevEui, r.heard(m, fcnt, 0))
		}
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Register{Register: "billing"}})
	gapped.Type = new("water")
	r.put(gapped)
	r.put(buried)
	send(buried, 0, 1)
	r.remove(buried)
	r.wait(KeepEnded)
	r.wait(time.Hour)
	send(gapped, 0, 60, 120, 160)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "billing", Offset: 2}}})

	refs := gapped.refs()
	refs.Refs = append(refs.Refs, &commandpb.SessionRef{DevEui: 1, DevAddr: 99, ShortId: 99, Pending: true})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Enrol{Enrol: refs}})

	// Counter 2 is paid under one port, and then waits again under the other, with two that are still owed.
	mistaken := newMeter(3, frame.Lean, 10)
	mistaken.Fport, mistaken.session.Usual.Port = 8, 8
	send(mistaken, 2)
	send(owed, 2, 5, 6)
	send(unknown, 0, 1)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{mistaken.Meter}, Replaces: []bool{true}}}})
	r.run(time.Minute)
	r.wantCounters(owed, 2)
	r.offerFrom(1, damaged(r.heard(gapped, 161, 0)))
	if r.state.tombstones.used() != 1 || len(r.state.kept.arrears) != 1 || r.state.gaps.used() == 0 {
		t.Fatal("a part is empty")
	}

	accounts, err := r.state.Accounts(0).MarshalVT()
	r.must(err)
	file := appendLarge(appendLarge(nil, imageBytes(t, r.state)), accounts)
	for _, feed := range []memoryFeed{r.readings, r.verdicts, r.kept} {
		file = appendWords(file, uint64(len(feed)))
		for _, record := range feed {
			file = appendLarge(file, record)
		}
	}
	r.must(os.WriteFile("6699bf9.shard", file, 0o644))
}
