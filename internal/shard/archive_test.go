package shard

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func newArchivingRig(t rapid.TB) *rig { return (&rig{t: t, archiveAt: 1}).start() }

// Two meters take turns with two keys at one address. A shard that archives must deliver what one that does not delivers.
func TestTheArchiveClosesWhatMemoryWould(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		plain, archiving := newRig(t), (&rig{t: t, archiveAt: rapid.Uint32Range(1, 2).Draw(t, "archive at")}).start()
		for range rapid.IntRange(1, 8).Draw(t, "lives") {
			m := newMeter(1, frame.Lean, 0)
			m.DevEui, m.session.NwkSKey[5] = rapid.Uint64Range(1, 2).Draw(t, "meter"), rapid.ByteRange(0, 1).Draw(t, "key")
			m.NwkSKey = m.session.NwkSKey[:]
			counters := rapid.SliceOfN(rapid.Uint32Range(0, 20), 0, 4).Draw(t, "counters")
			freed, elected := rapid.IntRange(0, 3).Draw(t, "freed") > 0, rapid.Bool().Draw(t, "elected")
			for _, r := range []*rig{plain, archiving} {
				r.put(m)
				r.send(m, counters...)
				r.remove(m)
				if freed {
					r.wait(sessions.KeepEnded)
				}
				if elected {
					r.elect()
				}
			}
			if !slices.EqualFunc(plain.readings, archiving.readings, slices.Equal) {
				t.Fatalf("delivered %v, and not %v", archiving.delivered(), plain.delivered())
			}
		}
	})
}

func TestTheArchiveKeepsTheHighestCounterClosed(t *testing.T) {
	r, m := newArchivingRig(t), newMeter(1, frame.Lean, math.MaxUint32)
	for range 3 {
		r.put(m)
		r.offer(r.heard(m, math.MaxUint32, 0))
		r.remove(m)
		r.wait(sessions.KeepEnded)
	}
	if len(r.readings) != 1 || r.state.tombstones.Count() != 0 || r.state.tombstones.Batches != 3 {
		t.Fatalf("%d readings, %d tombstones in memory, and %d batches archived", len(r.readings), r.state.tombstones.Count(), r.state.tombstones.Batches)
	}
}

func TestAPutThatArchivingHasOvertakenDoesNothing(t *testing.T) {
	r, m := newArchivingRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 0, 1)
	r.remove(m)
	early := r.prepare(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}})
	r.wait(sessions.KeepEnded)
	r.leader.Execute(mustTake+1, early)
	r.commit()
	if answer := pop(&r.answers); answer.Result != sessions.Stale || r.state.sessions.Used() != 0 {
		t.Fatalf("the result is %v, and %d rows are in use", answer.Result, r.state.sessions.Used())
	}
	r.put(m)
	if got := r.send(m, 0, 1, 2); !slices.Equal(got, [][2]uint64{{1, 2}}) {
		t.Fatalf("delivered %v", got)
	}
}

func TestASessionThatCameBackFromTheArchiveIsNotOutdated(t *testing.T) {
	r, m := newArchivingRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.remove(m)
	r.wait(sessions.KeepEnded)
	r.put(m)
	r.remove(m)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}, Replaces: []bool{true}}}})
	if got := r.send(m, 0); len(got) != 1 {
		t.Fatalf("delivered %v", got)
	}
}

func TestASessionThatCameBackFromTheArchiveKeepsItsGaps(t *testing.T) {
	r, m := newArchivingRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 0, 1)
	r.remove(m)
	r.wait(sessions.KeepEnded)
	r.put(m)
	r.send(m, 3, 100, 200)
	r.remove(m)
	r.put(m)
	r.elect()
	if got := r.send(m, 0, 1, 2, 3); !slices.Equal(got, [][2]uint64{{1, 2}}) {
		t.Fatalf("delivered %v", got)
	}
}

// A restore gives the session a row that knows only what was delivered after the backup.
func TestTheArchiveClosesTheGapsOfARestoredSession(t *testing.T) {
	for _, last := range []uint32{2, 200} {
		r, m := newArchivingRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.send(m, 0, 1)
		r.remove(m)
		r.wait(sessions.KeepEnded)
		r.state.Close(Delivery{EUI: m.DevEui, Session: record.SessionID(m.Meter), Addr: m.DevAddr, FCnt: last})
		r.elect()
		r.put(m)
		if got := r.send(m, 0, 1, last, last+1); !slices.Equal(got, [][2]uint64{{1, uint64(last) + 1}}) {
			t.Fatalf("delivered %v", got)
		}
	}
}
