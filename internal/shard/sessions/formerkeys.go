package sessions

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A network server's answers are the same whether a meter has got a new AppSKey or a wrong one has been put right, and they do not
// say when. Only a tag of version 2 shows its key. So any other frame that may be from before a change waits until an operator has said.

// FormerKey is an AppSKey that a session had before another. A suspended session has its present key as a doubted one, for the time of the suspension.
type FormerKey struct {
	AppSKey frame.Key
	// The frames that were heard from UntilMs on have a later key. The others have this one, unless that is Doubted.
	UntilMs int64
	Doubted bool
	// Where no time decides, the counters under Below have this key, and those from LaterFrom on have a later one.
	Below, LaterFrom uint32
}

// undated is the UntilMs of a key whose counters alone decide. With none, it was a mistake, unless a tag of version 2 shows otherwise.
const undated = -2

// mostFormerKeys bounds a session's cold record, and the trials of its frames.
const mostFormerKeys = 8

// FormerKeys has those of a shard's live sessions, by row, each oldest first. Only this package changes it.
type FormerKeys map[table.Row][]FormerKey

// FormerKeys returns them.
func (v *View) FormerKeys() FormerKeys { return v.formerKeys }

// dates reports whether a frame's reports place it before the key's end. A guess may be years off, so it does not count.
func (f *FormerKey) dates(reports []byte) (before, dated bool) {
	for report := range record.Reports(reports) {
		if f.UntilMs > 0 && !report.TimeUncertain() {
			before, dated = before || report.UnixMs() < f.UntilMs, true
		}
	}
	return before, dated
}

// KeyOf returns the AppSKey of a live session's frame that cannot show its own. The key is nil if it is not known.
func (v *View) KeyOf(r table.Row, fcnt uint32, reports []byte) *frame.Key {
	if key, witnessed := v.WitnessedKey(r, fcnt); witnessed {
		return &key
	}
	present := v.At(r).AppSKey()
	for _, former := range v.formerKeys[r] {
		switch before, dated := former.dates(reports); {
		case dated && !before, !dated && fcnt >= former.LaterFrom, former.isNote(present):
		case dated && !former.Doubted, !dated && fcnt < former.Below, present.IsWithheld():
			return &former.AppSKey
		default:
			return nil
		}
	}
	return &present
}

// LacksKey reports whether a verified frame, whose counter is open, must wait until its AppSKey is known, or the key of its payload's tag.
func (v *View) LacksKey(r table.Row, usual record.Usual, fcnt uint32, layout *frame.Layout, reports []byte) bool {
	return usual.PayloadTag(layout) == record.TagInDoubt ||
		len(v.formerKeys[r]) > 0 && !ProvesAppSKey(layout, new(v.At(r).Keys(usual))) && v.KeyOf(r, fcnt, reports) == nil
}

func (f *FormerKey) isNote(present frame.Key) bool { return f.Doubted && f.AppSKey == present }

// UndecidedKey returns the last former key of a session that leaves some of its frames in doubt.
func (v *View) UndecidedKey(r table.Row) (_ FormerKey, has bool) {
	for _, former := range slices.Backward(v.formerKeys[r]) {
		if former.UntilMs > 0 && (former.Doubted || former.Below < former.LaterFrom) && !former.isNote(v.At(r).AppSKey()) {
			return former, true
		}
	}
	return FormerKey{}, false
}

// AppendHead appends each as | row (4) | AppSKey (16) | until, in Unix ms (8) | doubted (1) | below (4) | later from (4) |.
func (fs FormerKeys) AppendHead(head []byte) []byte {
	for _, r := range slices.Sorted(maps.Keys(fs)) {
		for _, former := range fs[r] {
			head = codec.AppendWords(append(le.AppendUint32(head, uint32(r)), former.AppSKey[:]...), uint64(former.UntilMs))
			if head = append(head, 0); former.Doubted {
				head[len(head)-1] = 1
			}
			head = le.AppendUint32(le.AppendUint32(head, former.Below), former.LaterFrom)
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (fs FormerKeys) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		r, former := table.Row(c.U32()), FormerKey{}
		copy(former.AppSKey[:], c.Take(len(former.AppSKey)))
		former.UntilMs, former.Doubted, former.Below, former.LaterFrom = int64(c.U64()), c.U8() != 0, c.U32(), c.U32()
		fs[r] = append(fs[r], former)
	}
}

func (fs FormerKeys) check(v *View) error {
	for r := range fs {
		if int(r) >= v.Rows() || !v.At(r).Live() {
			return fmt.Errorf("row %d has former keys, and no live session", r)
		}
	}
	return nil
}

func (fs FormerKeys) cold(r table.Row) (all []*commandpb.FormerKey) {
	for _, f := range fs[r] {
		all = append(all, &commandpb.FormerKey{AppSKey: f.AppSKey[:], UntilUnixMs: f.UntilMs, Doubted: f.Doubted, BelowFcnt: f.Below, LaterFromFcnt: f.LaterFrom})
	}
	return all
}

// SuspendedMs returns when a live session was suspended, or 0.
func (v *View) SuspendedMs(r table.Row) int64 {
	for _, former := range v.formerKeys[r] {
		if former.isNote(v.At(r).AppSKey()) {
			return former.UntilMs
		}
	}
	return 0
}

// Succession changes a Store's former keys.
type Succession struct{ s *Store }

// SuccessionOf returns a Store's.
func SuccessionOf(s *Store) Succession { return Succession{s} }

// NoteSuspension takes its time, or 0. A repeat changes nothing.
func (u Succession) NoteSuspension(r table.Row, unixMs int64) {
	if m := u.s.At(r); unixMs != 0 && m.Live() && u.s.SuspendedMs(r) == 0 {
		u.s.formerKeys[r] = append(u.s.formerKeys[r], doubted(m.AppSKey(), unixMs))
	}
}

func doubted(key frame.Key, untilMs int64) FormerKey {
	return FormerKey{AppSKey: key, UntilMs: untilMs, Doubted: true, LaterFrom: math.MaxUint32}
}

func (u Succession) forgetSuspension(r table.Row) {
	if all := u.s.formerKeys[r]; len(all) > 0 {
		if u.s.formerKeys[r] = slices.DeleteFunc(all, func(f FormerKey) bool { return f.isNote(u.s.At(r).AppSKey()) }); len(u.s.formerKeys[r]) == 0 {
			delete(u.s.formerKeys, r)
		}
	}
}

// Carry must follow the Start of a session, which had some cold form before.
func (u Succession) Carry(r table.Row, was *commandpb.ColdKeys) {
	delete(u.s.formerKeys, r)
	for _, stored := range was.FormerKeys {
		former := FormerKey{UntilMs: stored.UntilUnixMs, Doubted: stored.Doubted, Below: stored.BelowFcnt, LaterFrom: stored.LaterFromFcnt}
		if copy(former.AppSKey[:], stored.AppSKey); u.s.At(r).Suspended() || !former.Doubted || !slices.Equal(stored.AppSKey, was.Meter.AppSKey) {
			u.Add(r, former)
		}
	}
}

// Add reports whether it has. No former key may stand in for a withheld one, or the reverse.
func (u Succession) Add(r table.Row, former FormerKey) (added bool) {
	if added = former.AppSKey.IsWithheld() == new(u.s.At(r).AppSKey()).IsWithheld(); added {
		all := append(u.s.formerKeys[r], former)
		u.s.formerKeys[r] = all[max(0, len(all)-mostFormerKeys):]
	}
	return added
}

// Doubt takes the key that a session has just lost, and the time by which its meter had another. It reports whether frames may wait for that.
func (u Succession) Doubt(r table.Row, old frame.Key, untilMs int64) (waits bool) {
	return u.Add(r, doubted(old, untilMs)) && !old.IsWithheld()
}

// Decide takes an operator's word on a session's last change of key, and reports whether that is news. It leaves alone what an earlier word has decided.
func (u Succession) Decide(r table.Row, change *api.KeyChange, nowMs int64) (decided bool) {
	all := u.s.formerKeys[r]
	last := len(all) - 1
	for last >= 0 && all[last].isPassedOverBy(change) {
		last--
	}
	if last < 0 {
		return false
	}
	f, was := &all[last], all[last]
	switch at := change.GetAt().(type) {
	case *api.KeyChange_UnixMs:
		if f.Doubted {
			f.Doubted, f.UntilMs = false, max(1, min(at.UnixMs, nowMs))
		}
	case *api.KeyChange_Fcnt:
		if f.Doubted {
			f.Doubted, f.UntilMs, f.Below, f.LaterFrom = false, undated, at.Fcnt, at.Fcnt
		} else if f.Below < f.LaterFrom {
			f.Below = min(max(at.Fcnt, f.Below), f.LaterFrom)
			f.LaterFrom = f.Below
		}
	}
	return *f != was
}

// isPassedOverBy reports whether a word is for an earlier key: it has a counter under those that are known
// to have this one, or it says that some key was used, and this one was a mistake. No repeat reaches any further.
func (f *FormerKey) isPassedOverBy(change *api.KeyChange) bool {
	if f.UntilMs == undated && f.Below == 0 {
		return change.GetFcnt() > 0 || change.GetUnixMs() > 0
	}
	return f.UntilMs == BackedUp || change.GetFcnt() > 0 && change.GetFcnt() < f.Below
}

// Learn takes a reading, whose time may show the key of the counters on one side of its own. It reports whether that is news.
func (u Succession) Learn(r table.Row, fcnt uint32, reports []byte) (learnt bool) {
	all := u.s.formerKeys[r]
	for i := range all {
		f := &all[i]
		switch before, dated := f.dates(reports); {
		case !dated || fcnt < f.Below || fcnt >= f.LaterFrom:
		case !before:
			f.LaterFrom, learnt = fcnt, true
		case !f.Doubted:
			f.Below, learnt = fcnt+1, true
		}
	}
	return learnt
}

// ProvesAppSKey reports whether a frame's tag shows which AppSKey it has.
func ProvesAppSKey(layout *frame.Layout, keys *frame.Session) bool {
	return keys.Version > 1 && !layout.HasOnlyMIC()
}
