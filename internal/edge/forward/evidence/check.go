package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// Keys are a session's. With frame.Withheld for an AppSKey, only a reading that was not decrypted can be checked.
type Keys struct {
	NwkSKey, AppSKey frame.Key
	TagKey           *frame.TagKey // of a conformant meter, or nil
}

// Check verifies a recovered reading's tag again, and that its frame says what the reading does. It returns the tag's length in bits.
//
// Nothing stored says in which version and form the frame was sent, so all 18 are tried. That leaves a wrong frame 18 chances in the tag's range.
func Check(r *api.Reading, keys Keys) (tagBits int, _ error) {
	said, ok := frame.SplitPHYPayload(r.PhyPayload, r.Fcnt)
	s := frame.Session{Addr: frame.DevAddr(r.DevAddr), NwkSKey: keys.NwkSKey, AppSKey: keys.AppSKey, Profile: frame.Profile(r.Profile - api.Profile_PROFILE_PLAIN), Usual: said.Header}
	layout := layoutOf(s.Profile, len(r.RebuiltFrame))
	if !ok || layout == nil || !layout.Intact(r.RebuiltFrame) {
		return 0, errors.New("the stored frame is not an intact one of its profile")
	}
	if keys.AppSKey.IsWithheld() && !r.NoAppSKey {
		return 0, errors.New("the reading was decrypted, so checking it takes its AppSKey")
	}
	if given := keys.AppSKey.Fingerprint(); len(r.AppSKeyFingerprint) > 0 && !bytes.Equal(given[:], r.AppSKeyFingerprint) {
		return 0, fmt.Errorf("the AppSKey has the fingerprint %s, and the reading was decrypted with %x", given, r.AppSKeyFingerprint)
	}
	if record.SessionID(&api.Meter{DevEui: r.DevEui, DevAddr: r.DevAddr, NwkSKey: keys.NwkSKey[:]}) != r.Session {
		return 0, errors.New("the session's id is not that of this meter, address and NwkSKey: the keys are not this session's, or the row has been changed")
	}
	for s.Version = 1; s.Version <= frame.Version; s.Version++ {
		for s.Form = 0; s.Form <= frame.Explicit; s.Form++ {
			if layout.Verify(r.RebuiltFrame, &s, r.Fcnt) {
				if r.NoAppSKey && len(r.Payload)+len(r.AppSKeyFingerprint) > 0 {
					return 0, errors.New("the tag matches, but the row has been changed: it was not decrypted, and yet has a payload or names an AppSKey")
				} else if r.NoAppSKey {
					sent, _ := frame.SplitPHYPayload(layout.AppendPHYPayload(nil, r.RebuiltFrame, &s, r.Fcnt), r.Fcnt)
					return layout.TagBits(), agree(r, r.Ciphertext(), sent)
				}
				err := agree(r, r.Payload, layout.Decrypt(nil, r.RebuiltFrame, &s, r.Fcnt))
				if err == nil && s.Profile == frame.Conformant {
					return heardBits(r, &s, keys.TagKey)
				}
				return layout.TagBits(), err
			}
		}
	}
	return 0, errors.New("the tag does not match: the keys are not this session's, or the row has been changed")
}

func layoutOf(p frame.Profile, size int) *frame.Layout {
	switch {
	case !p.Valid():
		return nil
	case p.IsStandard():
		return frame.Default().Layout(p)
	case p == frame.Full:
		return frame.LayoutOf(frame.Lean, size) // whose code it shares
	}
	return frame.LayoutOf(p, size)
}

func agree(r *api.Reading, stored []byte, sent frame.Uplink) error {
	if r.Relayed && sent.Header.Port == frame.RelayPort {
		sent.Payload = nil
	}
	if !bytes.Equal(sent.Payload, stored) || sent.NoPort != (r.Fport == nil) || uint32(sent.Header.Port) != r.GetFport() || sent.Header.Confirmed != r.Confirmed {
		return fmt.Errorf("the tag matches, but the row has been changed: the meter sent the payload %x on port %d", sent.Payload, sent.Header.Port)
	}
	return nil
}
