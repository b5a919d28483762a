package sessions

import (
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// FormerKey is an AppSKey that a session had before it returned from a disabling with another. The frames of
// that time have waited, and most cannot show which key they have. Its network server still had this one at UntilMs.
type FormerKey struct {
	AppSKey frame.Key
	UntilMs int64
}

// Mistaken is the UntilMs of a key that was put right. Only a tag of version 2 can show that the meter used it after all.
const Mistaken = -2

// mostFormerKeys bounds a session's cold record, and the trials of its frames.
const mostFormerKeys = 8

// FormerKeys has those of a shard's live sessions, by row, each oldest first. Only this package changes it.
type FormerKeys map[table.Row][]FormerKey

// FormerKeys returns them.
func (v *View) FormerKeys() FormerKeys { return v.formerKeys }

// At returns the one that a session had when any of a frame's reports was heard. A guess may be years too early, so it does not count.
func (fs FormerKeys) At(r table.Row, reports []byte) (_ frame.Key, has bool) {
	for _, former := range fs[r] {
		for report := range record.Reports(reports) {
			if report.UnixMs() < former.UntilMs && !report.TimeUncertain() {
				return former.AppSKey, true
			}
		}
	}
	return frame.Key{}, false
}

// AppendHead appends each as | row (4) | AppSKey (16) | until, in Unix ms (8) |.
func (fs FormerKeys) AppendHead(head []byte) []byte {
	for _, r := range slices.Sorted(maps.Keys(fs)) {
		for _, former := range fs[r] {
			head = codec.AppendWords(append(le.AppendUint32(head, uint32(r)), former.AppSKey[:]...), uint64(former.UntilMs))
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (fs FormerKeys) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		r, former := table.Row(c.U32()), FormerKey{}
		copy(former.AppSKey[:], c.Take(len(former.AppSKey)))
		former.UntilMs = int64(c.U64())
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

func (fs FormerKeys) cold(r table.Row) (all []*control.FormerKey) {
	for _, former := range fs[r] {
		all = append(all, &control.FormerKey{AppSKey: former.AppSKey[:], UntilUnixMs: former.UntilMs})
	}
	return all
}

// CarryFormerKeys must follow the Start of a session, which had some cold form before. If it has another AppSKey now, the
// one before becomes a former key, unless seenMs is 0. No former key may stand in for a withheld one, or the reverse.
func (ch Chill) CarryFormerKeys(r table.Row, was *control.ColdKeys, seenMs int64) {
	all, key := was.FormerKeys, ch.s.At(r).AppSKey()
	if seenMs != 0 && !slices.Equal(was.Meter.AppSKey, key[:]) {
		all = append(slices.Clip(all), &control.FormerKey{AppSKey: was.Meter.AppSKey, UntilUnixMs: seenMs})
	}
	delete(ch.s.formerKeys, r)
	for _, stored := range all[max(0, len(all)-mostFormerKeys):] {
		former := FormerKey{UntilMs: stored.UntilUnixMs}
		if copy(former.AppSKey[:], stored.AppSKey); former.AppSKey.IsWithheld() == key.IsWithheld() {
			ch.s.formerKeys[r] = append(ch.s.formerKeys[r], former)
		}
	}
}

// ProvesAppSKey reports whether a frame's tag shows which AppSKey it has.
func ProvesAppSKey(layout *frame.Layout, keys *frame.Session) bool {
	return keys.Version > 1 && !layout.HasOnlyMIC()
}
