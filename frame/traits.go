package frame

// Plain differs from the other profiles in several ways that have nothing to do with one
// another. Callers ask for the one that they mean, so that each can change by itself.

// IsStandard reports whether a frame is LoRaWAN's own, byte for byte. It then spells out
// its header, may have any length, and has no version, so a session reads it in one way only.
func (p Profile) IsStandard() bool { return p == Plain || p == Conformant }

// IsStandard is that of the layout's profile.
func (l *Layout) IsStandard() bool { return l.profile.IsStandard() }

// HasChecks reports whether a frame has chunk checks and a checksum, and so marks and a syndrome.
func (l *Layout) HasChecks() bool { return l.spec.Chunks > 0 }

// HasRadioCRC reports whether a frame is sent with the radio's CRC on.
func (p Profile) HasRadioCRC() bool { return p.IsStandard() }

// HasRadioCRC is that of the layout's profile.
func (l *Layout) HasRadioCRC() bool { return l.profile.HasRadioCRC() }

// HasOnlyMIC reports whether Verify checks just LoRaWAN's 32-bit MIC, which is too short to prove a frame by itself.
func (l *Layout) HasOnlyMIC() bool { return l.IsStandard() }
