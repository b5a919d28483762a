package frame

import (
	"errors"
	"fmt"
	"strings"
)

// Profile is a way of putting an uplink on the air. The values are stored and
// sent, so they never change.
type Profile uint8

const (
	// Plain is unmodified LoRaWAN 1.0.x, with the radio CRC on.
	Plain Profile = iota
	// Lean is as long on the air as Plain.
	Lean
	// Strong is nine bytes longer, and recovers the most.
	Strong
	// Spread is Lean with its tag and checks sent among the reading's bits, which
	// suits repair from a meter's history. Only its session tells it from Lean.
	Spread
	// Full takes the airtime of Lean, and fills the last LoRa block with more checks.
	// It also carries the uplinks that the others leave to Plain.
	Full
	// Conformant is Plain, with a tag that the application puts before the reading.
	Conformant
)

var profileNames = [...]string{Plain: "plain", Lean: "lean", Strong: "strong", Spread: "spread", Full: "full", Conformant: "conformant"}

// ParseProfile reads a profile's name, in any letter case.
func ParseProfile(s string) (Profile, error) {
	for p, name := range profileNames {
		if strings.EqualFold(s, name) {
			return Profile(p), nil
		}
	}
	return 0, errors.New("a profile must be plain, conformant, full, lean, spread or strong")
}

// Valid reports whether p is one of the profiles.
func (p Profile) Valid() bool { return int(p) < len(profileNames) }

func (p Profile) String() string {
	if !p.Valid() {
		return fmt.Sprintf("profile(%d)", uint8(p))
	}
	return profileNames[p]
}

// MarshalText implements encoding.TextMarshaler.
func (p Profile) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Profile) UnmarshalText(text []byte) (err error) {
	*p, err = ParseProfile(string(text))
	return err
}
