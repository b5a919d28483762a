package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Witnessing takes the readings that forwarders' stores have had since a backup. It closes
// the counter of each, unless a station may bring it again for a consumer that lacks it.
type Witnessing struct {
	s Restoring
	// everyone is all the stores. If complete is false, some consumer has none of them, or some store has no bit to show what it has.
	everyone record.Stores
	complete bool
	// open has the readings that it has listed, oldest first. Stations remember only an hour, so it keeps no more than mostOpen.
	open     []table.Row
	mostOpen int
	repairs  repairs
}

// Witness follows Reopen. The lost cluster heard nothing after untilMs, and stores has the ones that the restore reads, by their consumers' names.
func (s Restoring) Witness(untilMs int64, stores map[string]record.Stores) *Witnessing {
	const perSession, least = 8, 1 << 20 // two hours of meters that send every 15 minutes
	w := &Witnessing{s: s, mostOpen: max(perSession*int(s.sessions.Live()), least)}
	s.repeats.BeginAppKeys()
	s.repeats.Begin(untilMs, s.clock)
	w.complete = !slices.ContainsFunc(s.Lags(), func(consumer *api.ConsumerLag) bool { return stores[consumer.Name] == 0 })
	for _, store := range stores {
		w.everyone |= store
		w.complete = w.complete && store != 0
	}
	return w
}

func (w *Witnessing) allHave(stores record.Stores) bool { return w.complete && w.everyone&^stores == 0 }

// Add takes one of a store's readings, which come in each meter's order. Its result is that of State.Close.
func (w *Witnessing) Add(d Delivery, store record.Stores) (rekeyed bool) {
	if w.allHave(store) {
		return w.s.Close(d)
	}
	rekeyed, reading := w.s.meet(d), d.by(store)
	for r := range w.s.rowsOf(reading) {
		if !w.s.isOpen(r, d.FCnt) {
			w.s.closeWitnessed(reading)
			return rekeyed
		}
	}
	if !w.noteAppKey(d) { // no reading is better than a garbled one
		w.s.closeWitnessed(reading)
		return rekeyed
	}
	row, isNew := w.s.repeats.Add(reading)
	if isNew {
		w.open = append(w.open, row)
	}
	if d.Evidence != nil {
		w.repairs.add(row, w.s.format, d.Evidence)
	}
	if len(w.open) > w.mostOpen {
		w.close(w.open[0])
		w.open = w.open[1:]
	}
	return rekeyed
}

// noteAppKey reports false if a reading has another AppSKey than the backup's, and there is no room to say so.
func (w *Witnessing) noteAppKey(d Delivery) bool {
	if !d.HasAppSKey || d.AppSKey == (frame.Fingerprint{}) {
		return true
	}
	for r := range w.s.rowsOf(d.by(0)) {
		if w.s.sessions.At(r).Live() {
			return new(w.s.sessions.BackedUpKey(r)).Fingerprint() == d.AppSKey || w.s.repeats.NoteAppKey(d.by(0), d.AppSKey)
		}
	}
	w.s.repeats.NoteAppKey(d.by(0), d.AppSKey) // a new session's key has hardly changed already
	return true
}

func (w *Witnessing) close(row table.Row) {
	w.s.closeWitnessed(w.s.repeats.At(row))
	w.s.repeats.Remove(row)
	w.repairs.drop(row)
}

// Finish closes the counters of the readings that every consumer has turned out to have, and keeps the rebuilt frames of the others.
func (w *Witnessing) Finish() {
	for _, row := range w.open {
		if w.allHave(w.s.repeats.At(row).By) {
			w.close(row)
		}
	}
	w.s.repeats.Shrink()
	w.repairs.keepIn(&w.s.parts)
}
