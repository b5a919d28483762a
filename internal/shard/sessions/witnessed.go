package sessions

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A reading that a restore has found in a store shows what the lost cluster made of its frame:
// its meter was enabled, and had one AppSKey. When a station sends that frame again, both hold again.

// Witness reports whether a store has a session's reading. appKey is nil if that had the backup's key.
type Witness func(m record.Session, fcnt uint32) (appKey *frame.Fingerprint, listed bool)

// BackedUp is the UntilMs of a key that a restored session had before it was put again. No time selects it.
const BackedUp = -1

// Recovery is what a Store does after a restore or an accepted loss.
type Recovery struct{ *Store }

// RecoveryOf returns a Store's.
func RecoveryOf(s *Store) Recovery { return Recovery{s} }

// Consult gives a Store its shard's Witness.
func (s Recovery) Consult(w Witness) { s.witness = w }

// Unput leaves an ended session's row with no settings, and no sign of a removal, which would keep it from returning beside a live one.
func (s Recovery) Unput(r table.Row) {
	m := s.edit(r)
	le.PutUint64(m[freeAt:], 0)
	clear(m[record.AppSKeyAt : rememberedAt+1])
	m.Configure(frame.Plain, record.Usual{})
	m.SetKind(0)
}

// WitnessedKey returns the AppSKey with which the lost cluster decrypted a frame. If the session does not have that key, it
// may have been a mistake, or right for a while. The result is then a stand-in, and the frame comes as ciphertext.
func (v *View) WitnessedKey(r table.Row, fcnt uint32) (appKey frame.Key, witnessed bool) {
	if v.witness == nil {
		return appKey, false
	}
	m := v.At(r)
	wanted, listed := v.witness(m, fcnt)
	if !listed {
		return appKey, false
	} else if wanted == nil {
		return v.BackedUpKey(r), true
	}
	for _, former := range append(slices.Clip(v.formerKeys[r]), FormerKey{AppSKey: m.AppSKey()}) {
		if former.AppSKey.Fingerprint() == *wanted {
			return former.AppSKey, true
		}
	}
	return frame.Withheld(wanted), true
}

// BackedUpKey returns the AppSKey that a live session had when it was restored.
func (v *View) BackedUpKey(r table.Row) frame.Key {
	for _, former := range v.formerKeys[r] {
		if former.UntilMs == BackedUp {
			return former.AppSKey
		}
	}
	return v.At(r).AppSKey()
}

// DropBackedUpKeys is for when no witnessed reading can come any more.
func (s Recovery) DropBackedUpKeys() {
	for r, all := range s.formerKeys {
		if s.formerKeys[r] = slices.DeleteFunc(all, func(former FormerKey) bool { return former.UntilMs == BackedUp }); len(s.formerKeys[r]) == 0 {
			delete(s.formerKeys, r)
		}
	}
}

// WhyNot returns the reason for which a usable session may not deliver a frame that it has verified, if there is one.
func (v *View) WhyNot(r table.Row, fcnt uint32, reports []byte, keptAt uint64) api.Reason {
	if _, witnessed := v.WitnessedKey(r, fcnt); witnessed && v.lapses[r].Cause == Disabled {
		return api.Reason_REASON_UNSPECIFIED
	}
	return v.lapses.whyNot(r, reports, keptAt)
}
