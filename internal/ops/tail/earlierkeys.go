package tail

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// KeyName is an AppSKey's fingerprint in hexadecimal, or one of the two words below.
type KeyName string

const (
	allKeys    KeyName = "all"
	unknownKey KeyName = "unknown" // of a reading that has no fingerprint
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *KeyName) UnmarshalText(text []byte) error {
	if *k = KeyName(strings.ToLower(string(text))); *k == allKeys || *k == unknownKey {
		return nil
	}
	return new(frame.Fingerprint).UnmarshalText(text)
}

func keyNameOf(r *api.Reading) KeyName {
	return cmp.Or(KeyName(hex.EncodeToString(r.AppSKeyFingerprint)), unknownKey)
}

// WrongKeys is a set of them.
type WrongKeys map[KeyName]bool

// NewWrongKeys returns the set of some names.
func NewWrongKeys(names []KeyName) WrongKeys {
	keys := WrongKeys{}
	for _, name := range names {
		keys[name] = true
	}
	return keys
}

func (w WrongKeys) has(key KeyName) bool { return w[key] || w[allKeys] }

// EarlierKeys counts readings, and tells the first few keys that decrypted them apart.
type EarlierKeys struct {
	Readings int
	listed   []earlierKey
}

type earlierKey struct {
	eui             frame.EUI64
	name            KeyName
	readings        int
	firstMs, lastMs int64
}

func (e *EarlierKeys) add(r *api.Reading, name KeyName) {
	const mostListed = 20
	e.Readings++
	at := slices.IndexFunc(e.listed, func(k earlierKey) bool { return k.eui == frame.EUI64(r.DevEui) && k.name == name })
	if at >= 0 {
		k := &e.listed[at]
		k.readings, k.firstMs, k.lastMs = k.readings+1, min(k.firstMs, r.TimeUnixMs), max(k.lastMs, r.TimeUnixMs)
	} else if len(e.listed) < mostListed {
		e.listed = append(e.listed, earlierKey{frame.EUI64(r.DevEui), name, 1, r.TimeUnixMs, r.TimeUnixMs})
	}
}

// String has a line for each key, and is empty if there is none.
func (e *EarlierKeys) String() string {
	if e.Readings == 0 {
		return ""
	}
	var text strings.Builder
	stamp := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	fmt.Fprintf(&text, "Left %s as delivered, which these earlier keys decrypted:\n", english.Plural(e.Readings, "reading", ""))
	unlisted := e.Readings
	for _, k := range e.listed {
		fmt.Fprintf(&text, "  meter %s, key %s: %s, from %s to %s\n", k.eui, k.name, english.Plural(k.readings, "reading", ""), stamp(k.firstMs), stamp(k.lastMs))
		unlisted -= k.readings
	}
	if unlisted > 0 {
		fmt.Fprintf(&text, "  other keys: %s\n", english.Plural(unlisted, "reading", ""))
	}
	return text.String()
}
