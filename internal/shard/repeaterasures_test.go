package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestARepeatedErasureCoversWhatTheBackupHasAndWhatIsSentAgain(t *testing.T) {
	m := newMeter(1, frame.Lean, 0)
	twin := meter{proto.CloneOf(m.Meter), m.session}
	twin.DevEui, twin.InUse = 2, true
	for name, test := range map[string]struct {
		backedUp, witnessed func(*rig)
		after               meter
	}{
		"it was live":              {func(r *rig) { r.put(m); r.offerHeard(r.now, m, 7) }, nil, m},
		"it had a twin":            {func(r *rig) { r.put(m); r.put(twin) }, nil, twin},
		"it was cold":              {func(r *rig) { r.put(m); r.execute(m.replacement()); r.age() }, nil, twin},
		"it had been erased":       {func(r *rig) { r.put(m); r.eraseAt(0, m) }, nil, m},
		"it came after the backup": {func(*rig) {}, nil, m},
		"only a witness knows it": {func(*rig) {}, func(r *rig) {
			r.state.Close(Delivery{EUI: m.DevEui, Session: record.SessionID(m.Meter), Addr: m.DevAddr})
		}, m},
	} {
		for _, keptFirst := range []bool{false, true} {
			r := (&rig{t: t, archiveAt: 1}).start()
			test.backedUp(r)
			had, at := len(r.readings), r.now+time.Hour
			if r.state.Reopen(); test.witnessed != nil {
				test.witnessed(r)
			}
			erasure := func(at time.Duration) *backuppb.ErasureRecord {
				return &backuppb.ErasureRecord{UnixMs: at.Milliseconds(), DevEuis: []uint64{m.DevEui}, Addresses: []*commandpb.SessionRef{{DevEui: m.DevEui, DevAddr: m.DevAddr}}}
			}
			records := []*backuppb.ErasureRecord{erasure(at - time.Minute), erasure(at)}
			if test.after.DevEui != m.DevEui { // its frames are the twin's from the first erasure on
				records = records[1:]
			}
			r.must(Restoring{r.state}.RepeatErasures(records))
			r.must(r.state.Check())
			if had > 0 && (!r.state.Erased().HasReading(0, r.readings[0]) || bytes.Contains(imageBytes(t, r.state), payload(7, 0))) {
				t.Errorf("%s: its reading is served, or its trace is left", name)
			}
			if slices.ContainsFunc(slices.Collect(Restoring{r.state}.LiveSessions()), func(ref *commandpb.SessionRef) bool { return ref.DevEui == m.DevEui }) {
				t.Errorf("%s: it is still registered", name)
			}
			// A shard's clock stands still while its cluster is lost.
			r.now, r.appliedAt = r.now+2*time.Hour, r.now+2*time.Hour
			if r.elect(); !keptFirst {
				r.put(test.after)
			}
			if r.offerHeard(at-time.Second, m, 1); r.servesLastVerdict() {
				t.Errorf("%s, kept first %v: its verdict is served", name, keptFirst)
			}
			r.put(test.after)
			if r.offerHeard(at+time.Second, m, 2); !r.servesLastVerdict() || len(r.readings) != had+1 || r.delivered()[had].Fcnt != 2 {
				t.Errorf("%s, kept first %v: it has the counters %v", name, keptFirst, r.countersOf(test.after))
			}
		}
	}
}

// Stations send everything again at once, while the copies that the backup had are still held.
func TestARepeatedErasureSparesWhatIsSentAgainWhileOlderCopiesAreHeld(t *testing.T) {
	w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
	r := w.home
	r.put(m)
	w.arrive(w.hear(m), r, true)
	r.must(Restoring{r.state}.RepeatErasures([]*backuppb.ErasureRecord{{UnixMs: r.now.Milliseconds(), DevEuis: []uint64{m.DevEui}, Epoch: uint32(r.epoch()) + 1}}))
	r.elect()
	r.put(m)
	w.arrive(w.hear(m), r, false)
	w.arrive(w.hear(m), r, true)
	r.run(time.Minute)
	w.searching = w.searching[:1] // so that only a second pass repairs the last
	w.readAgain(r)
	for _, request := range w.searching {
		r.try(request)
	}
	for i, f := range w.sent {
		if reading, verdict := w.serves(f); reading != (i > 0) || verdict != (i > 0) {
			t.Errorf("frame %d: its reading is served: %v, and its verdict: %v", i, reading, verdict)
		}
	}
}

func TestARepeatedErasureDestroysColdKeys(t *testing.T) {
	r, m := newColdRig(t, frame.Lean)
	r.state.Reopen()
	r.must(Restoring{r.state}.RepeatErasures([]*backuppb.ErasureRecord{{UnixMs: 1, DevEuis: []uint64{m.DevEui}}}))
	r.elect()
	r.age()
	if r.offerHeard(time.Second, m, 0); len(r.readings) != 2 || Cold(r.state).PurgeBefore() == 0 {
		t.Errorf("its keys still give readings, or the archive is not purged: %v", r.delivered())
	}
}

func TestARepeatedErasureTakesTheExternalID(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		r, ids := (&rig{t: t, archiveAt: 1}).start(), &commandpb.WriteIDs{}
		for eui := range uint64(30_000) { // which are several pages
			ids.Ids = append(ids.Ids, &commandpb.ExternalID{DevEui: eui + 1, Id: fmt.Sprintf("%040d", eui)})
			ids.AddBearers = append(ids.AddBearers, &commandpb.ExternalID{DevEui: eui + 1, Hash: uint32(eui+1) << 17})
		}
		if writeIDs(&r.state.parts, ids); onDisk {
			r.state.cold.Spill()
		}
		r.state.Reopen()
		r.must(Restoring{r.state}.RepeatErasures([]*backuppb.ErasureRecord{{UnixMs: 1, DevEuis: []uint64{1, 30_000}}}))
		asked := &commandpb.ReadIDs{DevEuis: []uint64{1, 2, 30_000}, Hashes: []uint32{1 << 17, 2 << 17, 30_000 << 17}}
		search := r.state.cold.Search(r.state.Range(), cold.Sought{IDs: asked})
		r.must(search.Run())
		search.RecallInto(r.state.cold, 0)
		if left := readIDs(r.state.cold, asked); len(left) != 2 || left[0].DevEui != 2 || left[1].DevEui != 2 {
			t.Errorf("on disk %v: it has %v", onDisk, left)
		}
	}
}
