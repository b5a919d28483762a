package repeats

import (
	"cmp"
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// mostAppKeys bounds the head that has them at 1.2 MB.
const mostAppKeys = 1 << 16

// listing names a row of the table, whichever number that has.
type listing struct{ key, session uint64 }

func (reading Witnessed) listing() listing {
	return listing{keyOf(reading.Addr, reading.FCnt), reading.Session}
}

// BeginAppKeys comes before Begin, in a restore that calls NoteAppKey. One of an earlier level could not, so while its readings are listed, no note means nothing.
func (w *Watch) BeginAppKeys() { w.allNoted = w.allNoted || !w.Awaits() }

// NoteAppKey is for a listed reading that was not decrypted with the backup's AppSKey. It reports false if there is no room.
func (w *Watch) NoteAppKey(reading Witnessed, appKey frame.Fingerprint) bool {
	if _, has := w.appKeys[reading.listing()]; !has && len(w.appKeys) >= mostAppKeys {
		return false
	}
	w.appKeys[reading.listing()] = appKey
	return true
}

// Awaits reports whether any listed reading may still come.
func (w *Watch) Awaits() bool { return w.closesAt != 0 && w.rows.Used() > 0 }

// Lists reports whether some store has a session's reading. appKey is nil if that had the backup's, and is the session's own if nothing says which it had.
func (w *Watch) Lists(m record.Session, fcnt uint32) (appKey *frame.Fingerprint, listed bool) {
	if !w.Awaits() {
		return nil, false
	}
	var least uint64 // since the order of the rows may differ between replicas
	for r := range w.rows.Find(keyOf(m.Addr(), fcnt)) {
		reading := w.At(r)
		if !reading.IsOf(m) {
			continue
		}
		listed = true
		if noted, has := w.appKeys[reading.listing()]; has && (appKey == nil || reading.Session < least) {
			appKey, least = &noted, reading.Session
		}
	}
	if listed && appKey == nil && !w.allNoted {
		appKey = new(new(m.AppSKey()).Fingerprint())
	}
	return appKey, listed
}

// AppendAppKeys appends | all noted (1) |, and then each as | address (4) | counter (4) | session (8) | fingerprint (3) |.
func (w *Watch) AppendAppKeys(head []byte) []byte {
	switch {
	case w.allNoted:
		head = append(head, 1)
	case len(w.appKeys) > 0:
		head = append(head, 0)
	}
	inOrder := func(a, b listing) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.session, b.session)) }
	for _, l := range slices.SortedFunc(maps.Keys(w.appKeys), inOrder) {
		appKey := w.appKeys[l]
		head = append(codec.AppendWords(head, l.key, l.session), appKey[:]...)
	}
	return head
}

// ReadAppKeys reads what AppendAppKeys wrote.
func (w *Watch) ReadAppKeys(c *codec.Cursor) {
	w.allNoted = len(c.Data) > 0 && c.U8() != 0
	for len(c.Data) > 0 {
		l, appKey := listing{c.U64(), c.U64()}, frame.Fingerprint{}
		copy(appKey[:], c.Take(len(appKey)))
		w.appKeys[l] = appKey
	}
}
