package registry

import (
	"bytes"
	"errors"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

var errNeedsFingerprint = errors.New("with no AppSKey, frames of version 2 or 3 can be verified only by its fingerprint")

// standIn gives each meter that has no AppSKey the stand-in for one, which is all that a shard knows of the matter.
func standIn(meters []*api.Meter) error {
	for _, m := range meters {
		var fingerprint *frame.Fingerprint
		switch given := m.AppSKeyFingerprint; {
		case len(m.AppSKey) == len(frame.Key{}) && (*frame.Key)(m.AppSKey).IsWithheld():
			return invalid(m, errors.New("its AppSKey is no real one: set no_app_s_key"))
		case !m.NoAppSKey && len(given) == 0:
			continue
		case !m.NoAppSKey || len(m.AppSKey) > 0:
			return invalid(m, errors.New("no_app_s_key and a fingerprint go only with an empty app_s_key"))
		case len(given) == len(frame.Fingerprint{}):
			fingerprint = (*frame.Fingerprint)(given)
		case len(given) > 0:
			return invalid(m, errors.New("a fingerprint must have 3 bytes"))
		case m.FrameVersion > 1:
			return invalid(m, errNeedsFingerprint)
		default:
			m.KeysChangeTogether = false // nothing shows whether its AppSKey has changed
		}
		m.AppSKey, m.NoAppSKey, m.AppSKeyFingerprint = new(frame.Withheld(fingerprint))[:], false, nil
	}
	return nil
}

// keepAppKeys leaves keep_app_s_key set only where a session has something to keep. The
// stand-in then gets that key's fingerprint, so that all steps before the shard's see no change.
func keepAppKeys(meters []*api.Meter, known knownMeters) {
	for _, m := range meters {
		if !m.KeepAppSKey {
			continue
		}
		own := record.SessionID(m)
		at := slices.IndexFunc(known[m.DevEui], func(s *api.SessionInfo) bool {
			return s.Session == own && isLive(s) && !s.Suspended && !lacksFingerprint(s)
		})
		if m.KeepAppSKey = false; at < 0 || (*frame.Key)(m.AppSKey).HasFingerprint() {
			continue
		}
		m.AppSKey, m.KeepAppSKey = new(frame.Withheld((*frame.Fingerprint)(known[m.DevEui][at].AppSKeyFingerprint)))[:], true
	}
}

// lacksFingerprint reports whether a session was given neither its AppSKey nor that key's fingerprint.
func lacksFingerprint(s *api.SessionInfo) bool {
	return s.NoAppSKey && bytes.Equal(s.AppSKeyFingerprint, noFingerprint[:])
}

var noFingerprint = new(frame.Withheld(nil)).Fingerprint()
