package meterlist

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

var errNeedsFingerprint = errors.New("with no AppSKey, frame_version 2 or 3 needs the key's fingerprint: write fingerprint: and its 6 hex digits in place of the key")

// parseAppSKey reads a key, or what says that the operator does not hold it. Only with mayLack does a missing key say so.
func parseAppSKey(text string, mayLack bool, m *api.Meter) error {
	const prefix = "fingerprint:"
	m.AppSKey, m.NoAppSKey, m.AppSKeyFingerprint, m.KeepAppSKey = m.AppSKey[:len(frame.Key{})], false, nil, false
	err := decodeKey(m.AppSKey, text)
	switch {
	case err == nil:
		return nil
	case strings.HasPrefix(strings.ToLower(text), prefix):
		var f frame.Fingerprint
		if f.UnmarshalText([]byte(strings.TrimSpace(text[len(prefix):]))) != nil {
			return errors.New("has a fingerprint that is not 6 hexadecimal digits")
		}
		m.AppSKeyFingerprint = f[:]
	case strings.EqualFold(text, "none"):
	case !slices.Contains([]string{"", Wrapped}, text) && !errors.Is(err, errPlaceholder):
		return err
	case !mayLack:
		return fmt.Errorf("%w (if you do not hold the key, see --no-app-s-key)", err)
	default: // it is only left out
		m.KeepAppSKey = true
	}
	m.AppSKey, m.NoAppSKey = m.AppSKey[:0], true
	return nil
}

// ParseAppSKey reads one as a list has it, and gives frame.Withheld for one that is missing.
func ParseAppSKey(text string) (frame.Key, error) {
	m := &api.Meter{AppSKey: make([]byte, len(frame.Key{}))}
	switch err := parseAppSKey(text, true, m); {
	case err != nil || !m.NoAppSKey:
		return frame.Key(m.AppSKey), err
	case m.AppSKeyFingerprint == nil:
		return frame.Withheld(nil), nil
	}
	return frame.Withheld((*frame.Fingerprint)(m.AppSKeyFingerprint)), nil
}
