package registry

import (
	"bytes"
	"context"
	"errors"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
)

var errNeedsFingerprint = errors.New("with no AppSKey, frames of version 2 can be verified only by its fingerprint")

// standIn gives each meter that has no AppSKey the stand-in for one, which is all that a shard knows of the matter.
func (g Registry) standIn(ctx context.Context, meters []*api.Meter) error {
	some := false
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
		m.AppSKey, m.NoAppSKey, m.AppSKeyFingerprint, some = new(frame.Withheld(fingerprint))[:], false, nil, true
	}
	if !some {
		return nil
	}
	return g.requireLevel(ctx, uint32(levels.NoAppSKeys), "a meter with no AppSKey needs the upgrade to be final: run 'reweave cluster finalize' first")
}

// lacksFingerprint reports whether a session was given neither its AppSKey nor that key's fingerprint.
func lacksFingerprint(s *api.SessionInfo) bool {
	return s.NoAppSKey && bytes.Equal(s.AppSKeyFingerprint, noFingerprint[:])
}

var noFingerprint = new(frame.Withheld(nil)).Fingerprint()
