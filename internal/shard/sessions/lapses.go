package sessions

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Lapse limits a superseded session to the frames that were heard before some time. A session lapses when
// its grace is over or its meter is disabled. So its old keys stay good for a backlog of any age, and for nothing new.
type Lapse struct {
	Cause  Cause
	UnixMs int64
	// Clock, unless it is 0, is the time on the shard's clock from which a leader has worked that out. Its time of day may have been wrong.
	Clock time.Duration
	// The kept frames before this offset had come by then, whatever times they bear.
	KeptBefore uint64
}

// Cause says why a session that has lapsed is live.
type Cause byte

const (
	// Returned means that its meter was disabled, and has come back with another session.
	Returned Cause = 1 + iota
	// Thawed means that it was cold, and frames wait at its address. Users still see it as ended.
	Thawed
	// Disabled is Thawed for a session whose meter is disabled. One that a restored cluster disables stays so for a grace.
	Disabled
	// Removed means that its meter was removed after a backup, and stations have yet to send what they had heard by then.
	// Its keys may have leaked, so nothing lifts this lapse or moves it later, and they never go cold.
	Removed
)

// LapseOf returns a cold session's, given the time of day at which the shard's clock began.
func LapseOf(keys *commandpb.ColdKeys, beganMs int64) Lapse {
	if at, ok := keys.Lapsed.(*commandpb.ColdKeys_Clock); ok {
		return Lapse{UnixMs: beganMs + time.Duration(at.Clock).Milliseconds()}
	}
	return Lapse{UnixMs: keys.GetUnixMs()}
}

// Covers reports whether one of a frame's reports was surely heard in time.
func (l Lapse) Covers(reports []byte) bool {
	for r := range record.Reports(reports) {
		if !r.TimeUncertain() && r.UnixMs() < l.UnixMs {
			return true
		}
	}
	return false
}

// Lapses has those of a shard's sessions, by row. Only this package changes it.
type Lapses map[table.Row]Lapse

// Lapses returns them.
func (v *View) Lapses() Lapses { return v.lapses }

// NotKept is the offset of a frame that has none.
const NotKept = ^uint64(0)

func (ls Lapses) whyNot(r table.Row, reports []byte, keptAt uint64) api.Reason {
	switch l, has := ls[r]; {
	case !has || keptAt < l.KeptBefore || l.Covers(reports):
		return api.Reason_REASON_UNSPECIFIED
	case l.Cause >= Disabled:
		return api.Reason_REASON_UNKNOWN_METER
	}
	return api.Reason_REASON_KEY_IN_DOUBT
}

// IsThawed reports whether a session is live only for the sake of a backlog.
func (ls Lapses) IsThawed(r table.Row) bool { return ls[r].Cause >= Thawed }

// IsRemoved reports whether a session's lapse has that cause.
func (ls Lapses) IsRemoved(r table.Row) bool { return ls[r].Cause == Removed }

func (ls Lapses) thawed() (count uint64) {
	for r := range ls {
		if ls.IsThawed(r) {
			count++
		}
	}
	return count
}

// AppendHead appends each as | row (4) | cause (1) | Unix ms (8) | clock (8) | kept before (8) |.
func (ls Lapses) AppendHead(head []byte) []byte {
	for _, r := range slices.Sorted(maps.Keys(ls)) {
		head = codec.AppendWords(append(le.AppendUint32(head, uint32(r)), byte(ls[r].Cause)), uint64(ls[r].UnixMs), uint64(ls[r].Clock), ls[r].KeptBefore)
	}
	return head
}

func (ls Lapses) check(v *View) error {
	for r := range ls {
		if int(r) >= v.Rows() || !v.At(r).Is(record.Superseded) {
			return fmt.Errorf("row %d has a lapse, and no superseded session", r)
		}
	}
	return nil
}

// Chill takes a Store's sessions to and from their cold form.
type Chill struct{ s *Store }

// ChillOf returns a Store's.
func ChillOf(s *Store) Chill { return Chill{s} }

// ReadHead reads what Lapses.AppendHead wrote.
func (ch Chill) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		r := table.Row(c.U32())
		ch.s.lapses[r] = Lapse{Cause(c.U8()), int64(c.U64()), time.Duration(c.U64()), c.U64()}
	}
}

// SetLapse is for a superseded session.
func (ch Chill) SetLapse(r table.Row, l Lapse) { ch.s.lapses[r] = l }

// Reprieve ends a session's lapse, if it has one, and gives it at least a whole Grace.
func (ch Chill) Reprieve(r table.Row) (had bool) {
	if _, had = ch.s.lapses[r]; had {
		delete(ch.s.lapses, r)
		ch.s.edit(r).SetReadingsWhileReplaced(1)
	}
	return had
}

func isContested(superseded record.Session) bool {
	return superseded[record.ProfileAt]&record.ContestedBit != 0
}

// Contest says whether a superseded session is to outlast its graces, since it may be its meter's true one.
func (ch Chill) Contest(r table.Row, contested bool) {
	if m := ch.s.At(r); m.Is(record.Superseded) && isContested(m) != contested && !ch.s.lapses.IsThawed(r) {
		ch.s.edit(r)[record.ProfileAt] ^= record.ContestedBit
	}
}

// Keys returns the cold form of a live session. That has a time only if the session has lapsed.
func (ch Chill) Keys(r table.Row) *commandpb.ColdKeys {
	m := ch.s.At(r)
	info := ch.s.Info(m)
	keys := &commandpb.ColdKeys{LastDay: uint32(m.LastDay()), Sends: info.Sends, FormerKeys: ch.s.formerKeys.cold(r), Meter: &api.Meter{
		DevEui: m.EUI(), DevAddr: info.DevAddr, NwkSKey: slices.Clone(m.NwkSKey()), AppSKey: new(m.AppSKey())[:],
		NextFcnt: m.Next(), CounterUnknown: m.Is(record.CounterUnknown),
		Profile: info.Profile, Fport: info.Fport, Confirmed: info.Confirmed, Adr: info.Adr,
		Type: &info.Type, ReadingBytes: info.ReadingBytes, OtherFormats: listed(ch.s.kindOf(m).otherFormats()...), IntervalS: &info.IntervalS, FrameVersion: uint32(m.Version()),
	}}
	if l, has := ch.s.lapses[r]; l.Clock != 0 {
		keys.Lapsed = &commandpb.ColdKeys_Clock{Clock: int64(l.Clock)}
	} else if has {
		keys.Lapsed = &commandpb.ColdKeys_UnixMs{UnixMs: l.UnixMs}
	}
	if m.Suspended() {
		keys.Doubt = new(uint32(ch.s.doubts[r]))
	}
	return keys
}

// Resume must follow the Start of a session from its cold form.
func (ch Chill) Resume(r table.Row, keys *commandpb.ColdKeys) {
	if keys.Doubt != nil {
		ch.s.edit(r).SetSuspended(true)
		ch.s.doubts[r] = doubt(*keys.Doubt)
	}
	SuccessionOf(ch.s).Carry(r, keys)
	NoteVersion(ch.s, r, uint8(keys.Meter.FrameVersion))
	if keys.Sends > api.Profile_PROFILE_PLAIN {
		ch.s.NoteProfile(r, frame.Profile(keys.Sends-api.Profile_PROFILE_PLAIN))
	}
}

// Alone returns a View that has just one cold session, in row 0.
func Alone(format *frame.Format, keys *commandpb.ColdKeys, readsEarly bool) *View {
	s := New(format)
	s.readsEarly = readsEarly
	r := s.Add(record.OriginOfMeter(keys.Meter))
	kind, _ := s.KindFor(nil, keys.Meter, Keeps{})
	s.Start(r, keys.Meter, kind, false)
	ChillOf(s).Resume(r, keys)
	return &s.View
}
