package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/numbering"
)

// Witness is a consumer that outlived the cluster, and knows what was delivered after the backup.
type Witness interface {
	// Delivered visits its readings of a shard from an offset on, each meter's in order, and returns its cursor.
	// It fails with forward.ErrIncomplete, after all the rest, if it has passed some that it does not have.
	Delivered(ctx context.Context, shard uint32, from uint64, visit func(offset uint64, d shard.Delivery)) (cursor uint64, err error)
	// Samples gives the shard, offset and address of one reading in each era of each shard. For
	// a shard whose readings it has had but not kept, that is the cursor, with no address.
	Samples(ctx context.Context) ([]*api.Reading, error)
	// Consumer returns its name in the cluster, or "" if it does not know.
	Consumer() string
	// Place returns its cursors.
	Place() client.Place
	// String names it for the operator, and holds no secret.
	String() string
}

// Witnesses are all that a restore can ask.
type Witnesses struct {
	All []Witness
	// AcceptRepeats lets a restore go on with the readings that they still have.
	AcceptRepeats bool
}

// name begins the history of a restored topology.
func (ws Witnesses) name(t *api.Topology) {
	history := topology.NextHistory(t, rand.Uint64())
	for _, w := range ws.All {
		place, names := w.Place().Clone(), map[uint64]bool{}
		place.Adopt(&api.Topology{Histories: append(slices.Clip(t.Histories), history)}) // as its forwarder will
		for shard := range place.Eras {
			names[place.History(shard)] = true
		}
		if w.Consumer() != "" && len(names) > 0 {
			history.Witnesses = append(history.Witnesses, &api.Witness{Consumer: w.Consumer(), Histories: slices.Sorted(maps.Keys(names))})
		}
	}
	t.Histories = append(slices.Clip(t.Histories), history)
}

// stores returns the witnesses', by their consumers' names.
func (r *restorer) stores() map[string]record.Stores {
	stores := map[string]record.Stores{}
	for _, w := range r.witnesses.All {
		stores[w.Consumer()] = record.Stores(topology.WitnessBit(r.Topology, w.Consumer()))
	}
	return stores
}

// closeCounters tells a shard of those of a stretch's readings that are its own, and returns the witness's cursor.
// The witness may lack some if the operator allows it.
func (r *restorer) closeCounters(ctx context.Context, state *shard.Witnessing, number uint32, s stretch, seen func(offset uint64)) (cursor uint64, err error) {
	others, store := map[uint32]bool{}, r.stores()[r.witnesses.All[s.witness].Consumer()]
	cursor, err = r.witnesses.All[s.witness].Delivered(ctx, s.number, s.from, func(offset uint64, d shard.Delivery) {
		if owner := r.shardOf(d.Addr); owner == number {
			if state.Add(d, store) {
				r.Rekeyed[d.EUI] = true
			}
			r.Witnessed++
			r.recovery.Stored[s.witness].Count++
		} else {
			others[owner] = true
		}
		r.rowsEnd[s.witness][s.number] = max(r.rowsEnd[s.witness][s.number], offset+1)
		seen(offset)
	})
	err = cmp.Or(err, r.passOn(s, number, others))
	switch {
	case !errors.Is(err, forward.ErrIncomplete) && !errors.Is(err, errNotClosed):
		return cursor, err
	case r.witnesses.AcceptRepeats:
		return cursor, nil
	}
	return cursor, fmt.Errorf("%w. Those may be delivered again: to go ahead, add --accept-repeats", err)
}

// catchUp closes the counters that the witnesses have seen used, and returns an era that none has seen.
func (r *restorer) catchUp(ctx context.Context, replica hosted.RestoredShard, number uint32) (era uint64, err error) {
	state := shard.Restoring{State: replica.State()}
	end, resume := state.Reopen(), replica.End()
	state.TakeUp(r.level)
	r.endUnlisted(state, number)
	witnessing := state.Witness(topology.HeardUntilMs(r.recovery), r.stores())
	for len(r.recovery.BackupEnds) <= int(number) {
		r.recovery.BackupEnds = append(r.recovery.BackupEnds, 0)
	}
	r.recovery.Recalls, r.recovery.BackupEnds[number] = true, end
	for _, lag := range state.Lags() {
		r.Consumers[lag.Name] = true
	}
	forks, _ := state.Forks()
	reached := map[uint64]uint64{} // the furthest cursor under each base
	reach := func(cursor uint64) {
		base := numbering.BaseNear(cursor)
		reached[base] = max(reached[base], cursor)
	}
	parted := make([]uint64, len(r.witnesses.All))
	for i, w := range r.witnesses.All {
		if err := r.checkReach(w, replica, number); err != nil {
			return 0, err
		}
		// Two restores of one backup begin the same era, so another history's offsets may lie on either side of the end.
		parted[i] = r.parting(i, replica, number)
		from, passedEnd := parted[i], false
		for _, sample := range r.samples[i] {
			if sample.GetShard() == number && !forks.Shares(sample.Offset, replica.End()) {
				from = min(from, beforeEraOf(sample.Offset))
			}
		}
		cursor, err := r.closeCounters(ctx, witnessing, number, stretch{i, number, from}, func(offset uint64) {
			reach(offset + 1)
			passedEnd = passedEnd || numbering.Continues(end, offset)
		})
		if err != nil {
			return 0, err
		}
		reach(cursor)
		if strayed := !forks.Shares(cursor, replica.End()) || cursor > end && !numbering.Continues(end, cursor); strayed && !passedEnd {
			owed, err := r.firstOwed(ctx, w, replica, number)
			if err != nil {
				return 0, err
			}
			resume = min(resume, owed)
		}
	}
	if err := r.closeStrays(ctx, witnessing, number, parted); err != nil {
		return 0, err
	}
	witnessing.Finish()
	history, cursors := topology.OwnHistory(r.Topology), slices.Sorted(maps.Values(reached))
	for _, cursor := range cursors {
		if history != nil && !forks.Shares(cursor, replica.End()) {
			from, to := forks.Around(cursor, replica.End())
			history.Foreign = append(history.Foreign, &api.ForeignOffsets{Shard: number, From: from, To: to})
		}
	}
	taken := max(history.GetEra(), r.takenEra+1) - 1
	return max(state.Rejoin(cursors, resume, taken), r.laterEra) + 1, nil
}

// parting returns the offset from which a witness's readings of a shard are not the backup's. That is the backup's end, unless the
// witness has never followed the backup's cluster. That may be a rehearsal, beside which the witness went on in the live one.
func (r *restorer) parting(witness int, replica hosted.RestoredShard, number uint32) uint64 {
	forks, _ := replica.State().Forks()
	end, place := forks.Offset(replica.End()), r.witnesses.All[witness].Place()
	if r.backedUp == nil || hasEntered(place, r.backedUp) {
		return end
	}
	var furthest uint64
	for _, sample := range append(slices.Clip(r.samples[witness]), &api.Reading{Shard: &number, Offset: place.Cursors[number]}) {
		if sample.GetShard() == number && forks.Shares(sample.Offset, replica.End()) {
			furthest = max(furthest, sample.Offset)
		}
	}
	if parting, left := forks.Parting(furthest); left {
		return parting
	}
	return end
}

// hasEntered goes by the era for a cursor that has no history's name, as those of release 0.5.
func hasEntered(place client.Place, h *api.History) bool {
	for shard, cursor := range place.Cursors {
		if place.History(shard) == 0 && cursor>>api.EraShift >= h.Era || slices.ContainsFunc(place.Eras[shard], func(e client.Era) bool { return e.History == h.Name }) {
			return true
		}
	}
	return false
}

func beforeEraOf(offset uint64) uint64 { return max(offset>>api.EraShift<<api.EraShift, 1) - 1 }

// firstOwed is for a witness that has gone on in a history that the backup does not know. That may have begun from an
// older backup, so its cursor does not show that it has had this one's readings. It returns the position from which it must get them.
func (r *restorer) firstOwed(ctx context.Context, w Witness, replica hosted.RestoredShard, number uint32) (uint64, error) {
	state := replica.State()
	forks, _ := state.Forks()
	had := state.Needed()
	for _, lag := range state.Lags() {
		if lag.Name == w.Consumer() {
			had = max(had, lag.Confirmed)
		}
	}
	_, err := w.Delivered(ctx, number, forks.Offset(had), func(offset uint64, _ shard.Delivery) {
		if position, known := forks.Position(offset); known && position < replica.End() && forks.Offset(position) == offset {
			had = max(had, position+1)
		}
	})
	if err != nil && !errors.Is(err, forward.ErrIncomplete) { // older readings may have been deleted
		return 0, err
	}
	switch owed := replica.PassErased(had); {
	case owed == replica.End():
		return owed, nil
	case r.witnesses.AcceptRepeats:
		r.Resent += replica.End() - owed
		return owed, nil
	default:
		return 0, fmt.Errorf("a forwarder has gone on in another restored cluster, and its table or topic lacks the last %d readings of this backup. "+
			"To have those delivered, add --accept-repeats. Every reader with stored cursors may then get them again", replica.End()-owed)
	}
}
