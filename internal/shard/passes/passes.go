// Package passes has the second passes that a shard is owed.
//
// A report whose verdict names no meter stays in the verdict feed. It is worth searching again when its meter's keys
// have come since, or a sibling copy has. A Pass says which reports those are, and how far they have been read,
// from the newest back. It writes no verdict, and its readings take their counters like any others. These must stay true:
//
//  1. A pass goes only when an entry says that it is done, so a new leader goes on where the last one stopped.
//  2. A Queue is bounded. What does not fit makes a pass wider, and is never dropped.
//  3. Both children of a split are owed all that their parent was.
package passes

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Reach is the furthest that a pass looks back, if the history is so long.
const Reach = 72 * time.Hour

// End stands for the end of a feed, and for all of its verdicts.
const End = math.MaxUint64

// MostAddrs is a tenth of a shard's addresses, in a cluster of 48. A pass for more is for all.
const MostAddrs = 1 << 16

// mostBegun passes of a Cause run side by side, so that a long one does not hold up the next. All sweeps are long.
var mostBegun = [causes]int{NewKeys: 2, LateCopies: 2, Sweep: 1}

// Cause says why a pass is owed.
type Cause uint8

const (
	// NewKeys is for sessions of the shard's that have been added or changed.
	NewKeys Cause = iota + 1
	// LateCopies is for reports that have come late and stayed unexplained.
	LateCopies
	// Sweep is for the new keys of any shard, since a copy whose address is damaged lies where its meter does not.
	Sweep
	causes
)

// Pass is one reading of a shard's verdicts, and unless it is for LateCopies then of those of the shards that it was split from.
type Pass struct {
	ID    uint64 // from 1, once it has begun
	Cause Cause
	// Addrs are those of the new keys, and sorted once it has begun. They never change after that.
	Addrs []frame.NwkAddr
	// ForAll says that there were too many to list. A pass for LateCopies is then for the live ones between them too.
	ForAll bool
	// From is the position of the first of the LateCopies.
	From uint64
	// Held is the number before which all held copies must have their verdicts before it reads any. Those
	// may have been searched without its keys, and no later ones. Bound sets it.
	Held uint64
	// Advances counts how often it has been moved on.
	Advances uint64
	Cursor
}

// Cursor is what a pass has yet to read.
type Cursor struct {
	// Up counts the splits between the shard and the one whose verdicts it is at, and To is the position before which those lie.
	Up, To uint64
}

// View reads a shard's passes.
type View struct {
	open   [causes]Pass // by Cause; each gathers what comes, until it begins
	begun  []Pass
	lastID uint64
	// droppedUntil has, by prefix, the hour of the shard's clock until which a pass may find intact frames that were not kept.
	droppedUntil [1 << frame.PrefixBits]uint32
}

// Queue holds them. The zero value is empty.
type Queue struct{ View }

func (p *Pass) owed() bool { return p.Cause != 0 }

// Owed counts the passes, begun or not.
func (v *View) Owed() int {
	count := len(v.begun)
	for cause := range v.open {
		if v.open[cause].owed() {
			count++
		}
	}
	return count
}

// Ready returns those that have begun, and wait for no held copy from a number on.
func (v *View) Ready(oldestHeld uint64) []Pass {
	return slices.DeleteFunc(slices.Clone(v.begun), func(p Pass) bool { return p.Held > oldestHeld })
}

// LastID returns that of the last pass that has begun.
func (v *View) LastID() uint64 { return v.lastID }

// MayBegin reports whether Begin has work.
func (v *View) MayBegin() bool { return v.mayBegin(NewKeys) || v.mayBegin(LateCopies) }

// GathersAll reports whether NoteSpoilt is still in force.
func (v *View) GathersAll() bool { return v.open[LateCopies].ForAll }

// MaySweep reports whether BeginSweep has.
func (v *View) MaySweep() bool { return v.mayBegin(Sweep) }

func (v *View) mayBegin(cause Cause) bool {
	running := 0
	for _, p := range v.begun {
		if p.Cause == cause {
			running++
		}
	}
	return v.open[cause].owed() && running < mostBegun[cause]
}

// DroppedPrefixes lists those of which intact frames have lately found no room.
func (v *View) DroppedPrefixes(clock time.Duration) (prefixes []byte) {
	for prefix, until := range v.droppedUntil {
		if uint32(clock/time.Hour) < until {
			prefixes = append(prefixes, byte(prefix))
		}
	}
	return prefixes
}

// NoteDropped says that an intact frame has.
func (q *Queue) NoteDropped(addr frame.DevAddr, clock time.Duration) {
	q.droppedUntil[addr.Prefix()] = uint32((clock+Reach)/time.Hour) + 1
}

// NoteKeys says that a session may now verify frames that it did not.
func (q *Queue) NoteKeys(addr frame.NwkAddr) {
	p := &q.open[NewKeys]
	if !p.ForAll {
		p.Addrs = append(p.Addrs, addr)
	}
	p.reopen(NewKeys, p.Addrs)
}

// NoteSweep says so of sessions in any shard. No addresses stand for all. It may be told of the same ones again.
func (q *Queue) NoteSweep(addrs []frame.NwkAddr) {
	p := &q.open[Sweep]
	if len(addrs) > 0 && !p.ForAll {
		addrs = slices.Concat(p.Addrs, addrs)
		slices.Sort(addrs)
	}
	p.reopen(Sweep, slices.Compact(addrs))
}

// reopen has a pass that has not begun read all the verdicts so far, for some addresses.
func (p *Pass) reopen(cause Cause, addrs []frame.NwkAddr) {
	p.Cause, p.Held, p.Up, p.To, p.Addrs = cause, justNoted, 0, End, addrs
	if p.ForAll || len(addrs) == 0 || len(addrs) > MostAddrs {
		p.Addrs, p.ForAll = nil, true
	}
}

// NoteLate says that a report which came late stays unexplained, and where its verdict lies.
func (q *Queue) NoteLate(position uint64) {
	if p := &q.open[LateCopies]; !p.owed() {
		p.Cause, p.From = LateCopies, position
	}
}

// NoteSpoilt says that all reports which stay unexplained are worth another search, from a position on until their pass begins.
func (q *Queue) NoteSpoilt(position uint64) {
	q.NoteLate(position)
	q.open[LateCopies].ForAll = true
}

// Ends are the position of a shard's next verdict, and the numbers of its oldest held copy and of its next.
type Ends struct{ Verdicts, OldestHeld, Held uint64 }

func (p *Pass) unbounded() bool {
	return (p.Cause == NewKeys || p.Cause == Sweep) && p.Up == 0 && p.To == End
}

// Unbounded reports whether Bound may have work.
func (v *View) Unbounded() bool {
	return v.open[NewKeys].unbounded() || v.open[Sweep].unbounded() || slices.ContainsFunc(v.begun, func(p Pass) bool { return p.unbounded() })
}

// Bound spares the passes the reports that come after their keys, however long they wait to be read.
func (q *Queue) Bound(now Ends) {
	q.open[NewKeys].bound(now)
	q.open[Sweep].bound(now)
	for i := range q.begun {
		q.begun[i].bound(now)
	}
}

// These stand for Held until it is known. That takes two calls of Bound, since the leader may have written the first before it saw the last keys.
const justNoted, seenByLeader = End, End - 1

func (p *Pass) bound(now Ends) {
	switch {
	case !p.unbounded():
	case p.Held == justNoted:
		p.Held = seenByLeader
	case p.Held == seenByLeader:
		p.Held = now.Held
		fallthrough
	default:
		if p.Held <= now.OldestHeld {
			p.To = now.Verdicts
		}
	}
}

// Begin begins the passes that have room. It takes the position of the next verdict.
func (q *Queue) Begin(verdicts uint64) {
	if q.mayBegin(NewKeys) {
		q.begin(NewKeys)
	}
	if q.mayBegin(LateCopies) {
		q.open[LateCopies].To = verdicts
		q.begin(LateCopies)
	}
}

// BeginSweep begins that pass, if it has room.
func (q *Queue) BeginSweep() {
	if q.MaySweep() {
		q.begin(Sweep)
	}
}

func (q *Queue) begin(cause Cause) {
	q.lastID++
	p := q.open[cause]
	p.ID, p.Addrs = q.lastID, slices.Compact(slices.Sorted(slices.Values(p.Addrs)))
	q.begun, q.open[cause] = append(q.begun, p), Pass{}
}

// HoldsUpNext reports whether a pass that has begun takes a place that another waits for, and could go Again with that one.
func (v *View) HoldsUpNext(p Pass) bool {
	return v.open[p.Cause].owed() && !v.mayBegin(p.Cause) && (p.Cause != LateCopies || p.Up == 0)
}

// Again is the cursor of a pass that gives up its place, and is read afresh as part of the next.
var Again = Cursor{Up: End}

// Advance moves a pass on.
func (q *Queue) Advance(id uint64, to Cursor) {
	switch at := slices.IndexFunc(q.begun, func(p Pass) bool { return p.ID == id }); {
	case at < 0:
	case to == Again:
		q.merge(q.begun[at])
		q.Finish(id)
	default:
		q.begun[at].Cursor = to
		q.begun[at].Advances++
	}
}

// merge makes the pass that has yet to begin cover one that has.
func (q *Queue) merge(p Pass) {
	next := &q.open[p.Cause]
	next.ForAll = next.ForAll || p.ForAll
	if p.Cause == LateCopies {
		q.NoteLate(p.From)
		next.From = min(next.From, p.From)
		return
	}
	next.reopen(p.Cause, slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.Addrs, p.Addrs)))))
}

// Finish removes one.
func (q *Queue) Finish(id uint64) {
	q.begun = slices.DeleteFunc(q.begun, func(p Pass) bool { return p.ID == id })
}

// Split moves the passes into two empty queues. The shard's verdicts end at some position.
func (q *Queue) Split(whole codec.Range, verdicts uint64, lower, upper *Queue) {
	if q.open[LateCopies].owed() { // its positions are the parent's
		q.open[LateCopies].To = verdicts
		q.begin(LateCopies)
	}
	for side, child := range [...]*Queue{codec.Lower: lower, codec.Upper: upper} {
		half := func(p Pass) Pass {
			if p.owed() && p.To != End { // or it may be for held copies, whose verdicts the child gives
				p.Up++
			}
			p.Addrs = slices.DeleteFunc(slices.Clone(p.Addrs), func(addr frame.NwkAddr) bool {
				return p.Cause == NewKeys && whole.SideOf(uint64(addr)) != codec.Side(side)
			})
			return p
		}
		child.open[NewKeys], child.open[Sweep] = half(q.open[NewKeys]), half(q.open[Sweep])
		child.lastID, child.droppedUntil = q.lastID, q.droppedUntil
		for _, p := range q.begun {
			child.begun = append(child.begun, half(p))
		}
	}
	*q = Queue{}
}
