package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/repeats"
	"fernmoor.example/reweave/internal/shard/table"
)

const table1, topic1 record.Stores = 1, 2

// restoredAt is when the tests' restores are, by the time of day.
const restoredAt = time.Hour

func (r *rig) witness(consumers ...string) *Witnessing {
	for _, name := range consumers {
		r.execute(&commandpb.Command{Op: &commandpb.Command_Register{Register: name}})
	}
	r.state.Reopen()
	return Restoring{r.state}.Witness(restoredAt.Milliseconds(), map[string]record.Stores{"table": table1, "topic": topic1})
}

// doubts has that of each reading in the feed, by its counter.
func (r *rig) doubts() map[uint32]record.Doubt {
	all := map[uint32]record.Doubt{}
	for _, stored := range r.readings {
		_, fcnt := record.ReadingCounter(stored)
		all[fcnt] = record.DoubtOf(stored)
	}
	return all
}

func TestAReadingComesAgainJustIfSomeConsumerMayLackIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m := newRig(t), newMeter(1, frame.Strong, 0)
		if rapid.Bool().Draw(t, "the backup has the meter") {
			r.put(m)
		}
		consumers := rapid.SliceOfDistinct(rapid.SampledFrom([]string{"table", "topic", "broker"}), rapid.ID).Draw(t, "consumers")
		w, storedBy := r.witness(consumers...), map[uint32]record.Stores{}
		for _, store := range []record.Stores{table1, topic1} {
			for _, fcnt := range slices.Sorted(slices.Values(rapid.SliceOf(rapid.Uint32Range(0, 15)).Draw(t, "stored"))) {
				w.Add(deliveryOf(m, fcnt), store)
				storedBy[fcnt] |= store
			}
		}
		w.Finish()
		r.lead()
		if rapid.Bool().Draw(t, "the operator's list has a later counter") {
			m.NextFcnt, m.Handover = 21, false
		}
		if r.put(m); rapid.Bool().Draw(t, "split") {
			_, childOf := r.halve()
			r = childOf(m)
		}
		want := map[uint32]record.Doubt{}
		for _, fcnt := range rapid.SliceOfN(rapid.Uint32Range(0, 20), 1, 30).Draw(t, "sent again") {
			r.elect() // from an image
			r.offer(r.heard(m, fcnt, 0))
			if storedBy[fcnt] != table1|topic1 || slices.Contains(consumers, "broker") {
				want[fcnt] = record.Doubt{Is: true, StoredBy: storedBy[fcnt]}
			}
		}
		if got := r.doubts(); !maps.Equal(got, want) || len(r.readings) != len(want) {
			t.Fatalf("%d readings with the doubts %v, want %v", len(r.readings), got, want)
		}
		r.must(r.state.Check())
	})
}

func TestOnlyAReadingFromAfterTheRestoreIsBeyondDoubt(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	w := r.witness()
	w.Add(deliveryOf(m, 3), table1)
	w.Finish()
	r.now += 2 * restoredAt
	r.lead()
	r.offerHeard(restoredAt, m, 1)
	r.offerHeard(restoredAt+time.Millisecond, m, 2)
	r.offerHeard(2*restoredAt, m, 3) // a retransmission
	r.offerEdited(record.Report.DoubtTime, 2*restoredAt, m, 4)
	r.now += repeats.OpenFor
	r.offerEdited(record.Report.DoubtTime, 2*restoredAt, m, 5)
	r.offerHeard(restoredAt, m, 0)
	want := map[uint32]record.Doubt{0: {Is: true}, 1: {Is: true}, 2: {}, 3: {Is: true, StoredBy: table1}, 4: {Is: true}, 5: {}}
	if got := r.doubts(); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAStoreIsKnownToHaveAReadingUnderEitherEUI(t *testing.T) {
	typo, right := twins()
	for _, c := range []struct{ backedUp, stored, resent meter }{{typo, right, typo}, {typo, typo, right}} {
		r := newRig(t)
		r.put(c.backedUp)
		w := r.witness()
		w.Add(deliveryOf(c.stored, 11), table1)
		w.Finish()
		if r.lead(); c.resent.DevEui != c.backedUp.DevEui {
			r.remove(c.backedUp)
			r.put(c.resent)
		}
		if r.send(c.resent, 11); r.doubts()[11].StoredBy != table1 {
			t.Errorf("stored as %d and sent again as %d: %v", c.stored.DevEui, c.resent.DevEui, r.doubts())
		}
	}
}

func TestTheCountersThatNoStationBringsAreClosed(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 0)
	w := r.witness("broker")
	w.mostOpen = 3
	for fcnt := range uint32(5) {
		w.Add(deliveryOf(m, 1+fcnt), table1)
	}
	w.Finish()
	r.lead()
	r.send(m, 1, 2, 3, 6)
	r.now += repeats.OpenFor
	r.send(m, 7, 4, 5)
	r.wantCounters(m, 0, 3, 6, 7)
	if tally := tallyOf(r); tally.Witnessed != 4 || tally.Lost != 0 || r.state.repeats.Table().Rows() > 0 {
		t.Errorf("%d rows are left, with %v", r.state.repeats.Table().Rows(), tally)
	}
}

func TestTheSweepCopesWithMetersThatHaveGone(t *testing.T) {
	r, removed, erased := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(removed)
	r.put(erased)
	w := r.witness("broker")
	w.Add(deliveryOf(removed, 1), table1)
	w.Add(deliveryOf(erased, 1), table1)
	w.Finish()
	r.lead()
	r.remove(removed)
	r.removeForGood(erased)
	r.age()
	r.must(r.state.Check())
	for row := range r.state.repeats.Table().Rows() {
		if listed := r.state.repeats.At(table.Row(row)); listed.EUI != 0 {
			t.Errorf("%+v is still listed", listed)
		}
	}
	for _, m := range []meter{removed, erased} {
		r.put(m)
		r.send(m, 1)
	}
	for _, stored := range r.readings {
		if record.DoubtOf(stored).StoredBy != table1 {
			t.Error("the table would get a reading twice")
		}
	}
}

// BenchmarkWitnessing takes a quarter of an hour's readings of a million meters, which is half of a large shard.
func BenchmarkWitnessing(b *testing.B) {
	const meters = 1 << 20
	for name, consumers := range map[string][]string{"closed": {"table", "topic"}, "left open": {"broker"}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r := newRig(b)
				var deliveries []Delivery
				for len(deliveries) < meters {
					put := new(commandpb.Put)
					for range 1024 {
						m := newMeter(uint64(1+len(deliveries)), frame.Lean, 0)
						put.Meters, deliveries = append(put.Meters, m.Meter), append(deliveries, deliveryOf(m, 1))
					}
					r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
				}
				if live := r.state.sessions.Live(); live != meters {
					b.Fatalf("%d sessions", live)
				}
				b.StartTimer()
				w := r.witness(consumers...)
				for _, store := range []record.Stores{table1, topic1} {
					for _, d := range deliveries {
						w.Add(d, store)
					}
				}
				w.Finish()
			}
		})
	}
}

func TestAStoreWithNoBitTakesNoReadingFromAnotherAndLosesNone(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.state.Reopen()
	w := Restoring{r.state}.Witness(restoredAt.Milliseconds(), map[string]record.Stores{"table": table1, "ninth": 0})
	w.Add(deliveryOf(m, 1), table1)
	w.Add(deliveryOf(m, 2), 0)
	w.Finish()
	r.now += 2 * restoredAt
	r.elect()
	r.offerHeard(restoredAt, m, 1)
	r.offerHeard(2*restoredAt, m, 2) // a retransmission, which only the list puts in doubt
	if got, want := r.doubts(), (map[uint32]record.Doubt{1: {Is: true, StoredBy: table1}, 2: {Is: true}}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	r.must(r.state.Check())
}

func TestAShardThatWasCopiedBeforeItTookUpItsLevelRecalls(t *testing.T) {
	r, m := (&rig{t: t, upTo: levels.Oldest}).start(), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.state.Reopen()
	Restoring{r.state}.TakeUp(levels.Newest)
	w := r.witness()
	w.Add(deliveryOf(m, 1), table1)
	w.Finish()
	r.upTo = 0
	r.elect()
	if r.send(m, 1); r.doubts()[1] != (record.Doubt{Is: true, StoredBy: table1}) {
		t.Errorf("the reading that the topic lacks has the doubts %v", r.doubts())
	}
	r.must(r.state.Check())
}
