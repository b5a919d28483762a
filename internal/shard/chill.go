package shard

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// chill has the rules by which sessions go cold, and thaw. Which session a meter uses is only
// ever a guess, so no guess destroys keys: only a removal does. The journal's cold-sessions.md has the options that lost.
type chill struct{ *lifecycle }

// Cold returns what a shard has of its cold sessions.
func Cold(s *State) *cold.View { return &s.cold.View }

// Labeller is the one part of a State that other goroutines may read.
type Labeller interface {
	HasLabels() bool
	Labels(euis []uint64) ([]cold.Label, error)
	IndexIsDue() bool
	MakeIndex(goesOn func() bool) error
}

// LabelsIn returns a shard's.
func LabelsIn(s *State) Labeller { return s.cold }

// ChillInto gives a State its archive of cold sessions, which must be as it was when the State's image was captured.
func ChillInto(s *State, a cold.Archive) { s.cold.ArchiveInto(a) }

// execute returns nil for a command that is not about cold sessions.
func (c chill) execute(command *commandpb.Command) *commandpb.Result {
	if c.cold.Concerns(command, c.level) && command.Exhumed.GetColdBatches() != c.cold.Batches() {
		for _, ref := range command.GetThaw().GetRefs() { // nobody awaits its result
			c.kept.TryAgain(kept.Due(ref.DevAddr))
		}
		return sessions.Stale
	}
	result := &commandpb.Result{}
	switch op := command.Op.(type) {
	case *commandpb.Command_Recall:
		c.cold.Recall(op.Recall, c.clock)
	case *commandpb.Command_Thaw:
		for _, ref := range op.Thaw.GetRefs() {
			c.thaw(ref)
		}
	case *commandpb.Command_Reprieve:
		for _, ref := range op.Reprieve.GetRefs() {
			c.reprieve(ref)
		}
	case *commandpb.Command_DescribeFormer:
		for _, ref := range op.DescribeFormer.GetRefs() {
			result.Former = append(result.Former, c.describeFormer(ref))
		}
	case *commandpb.Command_NoteOffers:
		for _, ref := range op.NoteOffers.GetRefs() {
			c.cold.NoteOffer(ref, c.clock)
		}
	case *commandpb.Command_DestroyKeys:
		c.destroyKeys(op.DestroyKeys)
	case *commandpb.Command_ReadIds:
		result.ExternalIds = readIDs(c.cold, op.ReadIds)
	case *commandpb.Command_WriteIds:
		writeIDs(c.parts, op.WriteIds)
	default:
		return nil
	}
	return result
}

// freezesPerSecond paces the ends of graces. An archive holds its new batches in memory until the next checkpoint,
// and a whole fleet's would take gigabytes.
const freezesPerSecond = 500

// freezeExpired ends the sessions whose grace is over, as many as the time since the last entry allows.
func (c chill) freezeExpired(since time.Duration) {
	const each = time.Second / freezesPerSecond
	for range c.clock/each - since/each {
		r, at, ok := c.sessions.NextExpired(c.clock, true)
		if !ok {
			return
		}
		c.freeze(r, at)
	}
}

// freeze ends a superseded session that has no twin. DropExpiries must follow, unless its grace is over.
func (c chill) freeze(r table.Row, lapsedAt time.Duration) {
	if c.sessions.Lapses().IsRemoved(r) {
		(&ending{lifecycle: c.lifecycle, early: map[table.Row]bool{}}).remove(r)
		return
	}
	fingerprint := sessions.FingerprintOf(c.sessions.At(r))
	c.saveKeys(r, &commandpb.ColdKeys{Lapsed: &commandpb.ColdKeys_Clock{Clock: int64(lapsedAt)}})
	if !c.dormant.Has(r) {
		c.endSession(r, sessions.KeepEnded)
		return
	}
	c.endSession(r, keepDisabled)
	c.sessions.Doubts().Remember(r, fingerprint)
}

// saveKeys must come just before a live session ends. It lapses as given, unless it has already.
func (c chill) saveKeys(r table.Row, otherwise *commandpb.ColdKeys) {
	keys := sessions.ChillOf(c.sessions).Keys(r)
	if keys.Lapsed == nil {
		keys.Lapsed = otherwise.Lapsed
	}
	c.cold.AddKeys(keys, c.clock)
	c.kept.TryAgain(kept.Due(keys.Meter.DevAddr)) // some of its frames may still wait
}

// endUnused disables a session that has just started, as of some time, or of the beginning of time if that is 0.
func (c chill) endUnused(ref *commandpb.SessionRef, sinceMs int64) {
	r, _ := c.sessions.LookUp(ref)
	c.dormant.Add(c.sessions, r)
	(&ending{lifecycle: c.lifecycle}).disableSince(r, sinceMs)
}

func pairOf(m *api.Meter) cold.Pair {
	return cold.Pair{Addr: frame.DevAddr(m.DevAddr), Print: sessions.PrintOfKey(frame.DevAddr(m.DevAddr), m.NwkSKey)}
}

// afterEnd makes sure that each row which has a claim to its keys has all their counters, even if its twins end in the same command.
func (c chill) afterEnd(r table.Row, parted []twinRows) {
	for _, pair := range parted {
		c.join(r, pair.other)
	}
	if len(parted) == 0 && (c.counters.HasPassedUnused(r) || c.cold.KeysOf(refTo(c.sessions.At(r))) != nil) { // or its tombstone will do
		c.saveCounters(r)
	}
}

// saveCounters is for the last session of an address and network key, once it has ended. Its tombstone will
// close all below its next counter. The value is | first delivered counter plus 1, or 0 (uvarint) | horizon (uvarint) | the set |.
func (c chill) saveCounters(r table.Row) {
	var first uint64
	if fcnt, found := c.accounts.FirstDelivered(r); found {
		first = uint64(fcnt) + 1
	}
	m := c.sessions.At(r)
	accounts := binary.AppendUvarint(binary.AppendUvarint(nil, first), uint64(c.accounts.Horizon(r)))
	c.cold.SetCounters(cold.Pair{Addr: m.Addr(), Print: sessions.PrintOf(m)}, counters.Store(accounts, c.counters, r, math.MaxInt), c.clock) // a live session's are bounded
}

// takeOver gives a session that is about to start all that is cold of its address and network key.
// It reports whether that included their counters, which then stand for the tombstones.
func (c chill) takeOver(r table.Row, m *api.Meter, p *past) (hasCounters bool) {
	if !c.cold.MayHave(p.Addr) {
		return false
	}
	for _, keys := range c.cold.Keys(p.Addr) {
		if bytes.Equal(keys.Meter.NwkSKey, m.NwkSKey) {
			c.cold.PassKeys(keys, p.EUI, c.clock)
		}
	}
	stored := codec.Cursor{Data: c.cold.Counters(pairOf(m))}
	if len(stored.Data) == 0 {
		return false
	}
	c.cold.SetCounters(pairOf(m), nil, c.clock)
	first, horizon, set := stored.Uvarint(), stored.Uvarint(), counters.ReadStored(&stored)
	// While the row that they were saved from lasts, it has them, and also those that are open to kept frames.
	if !c.stillClaims(r) && !slices.ContainsFunc(p.endedOthers, c.stillClaims) {
		c.accounts.Ledgers.SetHorizon(r, uint32(horizon))
		stats.JoinFrom(c.accounts, r, uint32(first-1), first > 0, func() { set.JoinInto(c.counters, r, c.clock) })
	}
	return !slices.ContainsFunc([]sessions.Tombstone{p.archived, p.recent}, func(t sessions.Tombstone) bool { return t != nil && t.Next() > set.Next() })
}

// revive makes a cold session live and current, unless its frames may be another meter's, or the shard has no room.
func (c chill) revive(keys *commandpb.ColdKeys) (r table.Row, revived bool) {
	m := keys.Meter
	p := c.pastOf(m, sessions.NewTombstones()) // its counters were saved with its keys
	if p.live || len(p.liveOthers) > 0 || slices.ContainsFunc(p.endedOthers, c.stillClaims) || c.sessions.Used() >= sessions.Most || len(c.cold.Counters(pairOf(m))) == 0 {
		return 0, false
	}
	room := sessions.Correction(func(bool) bool { return true }) // its kind was accepted once, and nobody would hear of a refusal
	kind, ok := room.KindFor(c.sessions, nil, m, sessions.Keeps{})
	if !ok {
		return 0, false
	}
	if r = p.row; !p.stored {
		r = sessionRows{c.parts}.add(p.Origin, 0)
	}
	c.joinPast(r, m, &p)
	c.start(r, m, kind, false, nil)
	sessions.ChillOf(c.sessions).Resume(r, keys)
	return r, true
}

// thaw lets a cold session deliver the frames that were heard before its reference's time.
func (c chill) thaw(ref *commandpb.SessionRef) {
	keys := c.cold.KeysOf(ref)
	if keys == nil {
		return
	}
	lapse := sessions.Lapse{Cause: sessions.Thawed, UnixMs: ref.ExpectedUntilUnixMs, Clock: time.Duration(keys.GetClock())}
	r, revived := c.revive(keys)
	if !revived {
		return
	}
	if c.dormant.Has(r) {
		lapse.Cause = sessions.Disabled
		c.dormant.LendDoubt(c.sessions, r)
	}
	c.sessions.Supersede(r, c.clock)
	sessions.ChillOf(c.sessions).SetLapse(r, lapse)
}

// wake makes a dormant session current, and reports whether it could.
func (c chill) wake(r table.Row) (woken bool) {
	if m := c.sessions.At(r); m.Live() {
		c.start(r, sessions.ChillOf(c.sessions).Keys(r).Meter, m.Kind(), true, nil)
		return true
	} else if keys := c.cold.KeysOf(refTo(m)); keys != nil {
		_, woken = c.revive(keys)
	}
	return woken
}

// lapseOnReturn lets a session that has woken deliver what its meter has sent until now, and nothing later.
func (c chill) lapseOnReturn(r table.Row) {
	sessions.ChillOf(c.sessions).SetLapse(r, sessions.Lapse{Cause: sessions.Returned, UnixMs: c.nowMs, KeptBefore: c.kept.End()})
}

// reprieve is for a replaced session that a put has named.
func (c chill) reprieve(ref *commandpb.SessionRef) {
	if r, ok := c.sessions.LookUp(ref); ok && (c.dormant.Has(r) || c.sessions.Lapses().IsRemoved(r)) {
		return
	}
	if ref.Contested {
		c.thaw(ref)
	}
	if r, ok := c.sessions.LookUp(ref); ok && sessions.ChillOf(c.sessions).Reprieve(r) {
		c.sessionChanged(r)
	}
}

// describeThawed has a session that has thawed look as it did while it was cold.
func (c chill) describeThawed(r table.Row, info *api.SessionInfo) {
	switch c.sessions.Lapses()[r].Cause {
	case sessions.Thawed:
		info.State, info.AppSKeyFingerprint = api.SessionState_SESSION_STATE_ENDED, nil
	case sessions.Disabled, sessions.Removed:
		info.State = api.SessionState_SESSION_STATE_ENDED
	default:
	}
}

func (c chill) describeFormer(ref *commandpb.SessionRef) *commandpb.Former {
	former := &commandpb.Former{Ref: &commandpb.SessionRef{DevEui: ref.DevEui, DevAddr: ref.DevAddr, ShortId: ref.ShortId, Beside: c.cold.OfferedBeside(ref)}}
	r, stored := c.sessions.LookUp(ref)
	former.Ended = stored && !c.sessions.At(r).Live() && sessions.NeedsListing(c.sessions.At(r))
	switch keys := c.cold.KeysOf(ref); {
	case stored && c.dormant.Has(r):
		former.Dormant = true
	case stored && c.sessions.Lapses().IsRemoved(r):
		former.Ended = true
	case keys != nil:
		former.Cold, former.LastDay = true, keys.LastDay
	case stored:
		_, former.Thawed = c.sessions.Lapses()[r]
		former.LastDay = uint32(c.sessions.At(r).LastDay())
	}
	return former
}

// makeWay freezes the thawed sessions whose address and network key a put gives to other meters. To users those have ended.
// A removed one ends for its own meter too, and so returns as any other would.
func (c chill) makeWay(meters []*api.Meter) {
	if len(c.sessions.Lapses()) == 0 {
		return
	}
	frozen := map[table.Row]bool{}
	for _, m := range meters {
		if live, _ := c.sessions.SharingKeys(m.DevEui, frame.DevAddr(m.DevAddr), m.NwkSKey); len(live) == 1 && c.sessions.Lapses().IsThawed(live[0]) {
			c.freeze(live[0], c.clock)
			frozen[live[0]] = true
		}
		if r, stored := c.sessions.RowOf(record.OriginOfMeter(m)); stored && c.sessions.Lapses().IsRemoved(r) {
			c.freeze(r, c.clock)
			frozen[r] = true
		}
	}
	c.sessions.DropExpiries(frozen)
}

// destroyKeys ends a removal. A meter's home may no longer list the sessions that are cold, or have been.
// So one that is repeated after a restore, and leaves them live for a grace, keeps the pointers for the next.
func (c chill) destroyKeys(removed *commandpb.Meters) {
	unlisted := commandpb.SessionRefs{AtUnixMs: removed.GetAtUnixMs()}
	for _, eui := range removed.GetDevEuis() {
		for _, addr := range c.cold.Addresses(eui) {
			if unlisted.AtUnixMs != 0 {
				c.thawAll(eui, addr)
			} else {
				c.cold.ForgetAddress(eui, addr, c.clock)
			}
			c.cold.Destroy(eui, addr, c.clock)
			for _, r := range slices.Sorted(c.sessions.Find(addr)) {
				if m := c.sessions.At(r); m.EUI() == eui && m.Is(record.Superseded) {
					unlisted.Refs = append(unlisted.Refs, refTo(m))
				}
			}
		}
	}
	c.end(&unlisted)
}

func (c chill) addRemovalStamps(result *commandpb.Result, euis []uint64) {
	for _, eui := range euis {
		if stamp := c.cold.RemovalStamp(eui); stamp > result.LastErasures[eui] {
			if result.LastErasures == nil {
				result.LastErasures = map[uint64]uint64{}
			}
			result.LastErasures[eui] = stamp
		}
	}
}

func (c chill) thawAll(eui uint64, addr frame.DevAddr) {
	for _, keys := range c.cold.Keys(addr) {
		if ref := record.RefOf(keys.Meter); ref.DevEui == eui {
			ref.ExpectedUntilUnixMs = sessions.LapseOf(keys, c.nowMs-c.clock.Milliseconds()).UnixMs
			c.thaw(ref)
		}
	}
}
