package record

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Reading is what goes into a record of the reading feed:
//
//	| EUI (8) | session (8) | counter (4) | address (4) | profile (1) | flags (1) | port (1) |
//	| payload | standard frame | rebuilt frame | expected payload, if flagged |
//	| the AppSKey's fingerprint (3), if flagged | a Pause, if flagged |
//	| the Stores that have it (1), if it is in doubt | reports, to the end |
//
// The profile's top bit says that the reading came out of turn. The fields of bytes each follow their length (1). A clean reading has
// no rebuilt frame, and one report, whose own frame is left out.
// Every record of the third level has a fingerprint, which is zero if the network key was used.
// On any other port, a zero fingerprint and an empty payload say that the reading was not decrypted.
type Reading struct {
	Session Session
	Profile frame.Profile
	Uplink  *frame.Uplink // decrypted
	Pause   Pause
	Doubt   Doubt
	// OutOfTurn says that its session has a later reading, or has been replaced.
	OutOfTurn bool

	PHY, Rebuilt, Expected, Fingerprint, Reports []byte
}

// The flags of a reading, beside those of a usual header.
const (
	readingNoPort      = 4
	ReadingExpected    = 8
	ReadingFingerprint = 16
	readingErased      = 32
	ReadingAfterPause  = 64
	ReadingInDoubt     = 128
)

const readingOutOfTurn = 0x80

// ReadingProfile returns the profile in that byte of a reading's record.
func ReadingProfile(stored byte) frame.Profile { return frame.Profile(stored &^ readingOutOfTurn) }

// ErasedReading stands in for the record of a reading that is withheld. It must not be changed.
var ErasedReading = []byte{25: readingErased, 29: 0}

// IsErased reports whether a reading's record is only such a stand-in.
func IsErased(reading []byte) bool { return len(reading) > 25 && reading[25]&readingErased != 0 }

// FingerprintBytes is the size of a reading's.
const FingerprintBytes = len(frame.Fingerprint{})

// Append appends the record.
func (r *Reading) Append(dst []byte) []byte {
	m, u := r.Session, r.Uplink
	dst = le.AppendUint64(le.AppendUint64(dst, m.EUI()), m.ID())
	dst = le.AppendUint32(le.AppendUint32(dst, u.FCnt), uint32(m.Addr()))
	flags := UsualOf(u.Header.Confirmed, u.Header.ADR, 0)[0]
	if u.NoPort {
		flags |= readingNoPort
	}
	if len(r.Expected) > 0 {
		flags |= ReadingExpected
	}
	if len(r.Fingerprint) > 0 {
		flags |= ReadingFingerprint
	}
	if len(r.Pause) > 0 {
		flags |= ReadingAfterPause
	}
	if r.Doubt.Is {
		flags |= ReadingInDoubt
	}
	profile := byte(r.Profile)
	if r.OutOfTurn {
		profile |= readingOutOfTurn
	}
	dst = append(dst, profile, flags, u.Header.Port)
	dst = codec.AppendSmall(codec.AppendSmall(codec.AppendSmall(dst, u.Payload), r.PHY), r.Rebuilt)
	if len(r.Expected) > 0 {
		dst = codec.AppendSmall(dst, r.Expected)
	}
	dst = append(append(dst, r.Fingerprint...), r.Pause...)
	if r.Doubt.Is {
		dst = append(dst, byte(r.Doubt.StoredBy))
	}
	if r.Rebuilt == nil {
		return Report(r.Reports).appendWithoutFrame(dst)
	}
	return append(dst, r.Reports...)
}

// FlaggedFields reads those fields of a reading that only some have.
func FlaggedFields(c *codec.Cursor, flags byte) (expected, fingerprint []byte, pause Pause, storedBy []byte) {
	if flags&ReadingExpected != 0 {
		expected = c.Small()
	}
	if flags&ReadingFingerprint != 0 {
		fingerprint = c.Take(FingerprintBytes)
	}
	if flags&ReadingAfterPause != 0 {
		pause = c.Take(PauseBytes)
	}
	if flags&ReadingInDoubt != 0 {
		storedBy = c.Take(1)
	}
	return expected, fingerprint, pause, storedBy
}

// OriginOf returns that of a record of the reading feed.
func OriginOf(record []byte) Origin {
	c := codec.Cursor{Data: record}
	eui, session, _, addr := c.U64(), c.U64(), c.U32(), c.U32()
	return Origin{eui, session, frame.DevAddr(addr)}
}

// ReadingEUI returns the meter in a record of the reading feed.
func ReadingEUI(record []byte) uint64 {
	c := codec.Cursor{Data: record}
	return c.U64()
}

// ReadingTime returns when a record of the reading feed was heard, in Unix ms.
func ReadingTime(record []byte) int64 { return VerdictTime(ReadingReports(record)) }

// ReadingIs reports whether a record of the reading feed is a given one.
func ReadingIs(record []byte, session uint64, fcnt uint32) bool {
	ownSession, ownCounter := ReadingCounter(record)
	return ownSession == session && ownCounter == fcnt
}

// ReadingCounter returns the session and the counter in a record of the reading feed.
func ReadingCounter(record []byte) (session uint64, fcnt uint32) {
	c := codec.Cursor{Data: record}
	c.U64()
	return c.U64(), c.U32()
}

// ReadingReports returns the reports in a record of the reading feed, for Reports.
func ReadingReports(record []byte) []byte {
	_, reports := readingEnd(record)
	return reports
}

// ReadingPause returns the pause in a record of the reading feed, or nil.
func ReadingPause(record []byte) *api.Pause {
	pause, _ := readingEnd(record)
	return pause.Message()
}

func readingEnd(record []byte) (_ Pause, reports []byte) {
	const flagsAt, fixed = 25, 27
	c := codec.Cursor{Data: record}
	flags := c.Take(fixed)[flagsAt]
	c.Small()
	c.Small()
	c.Small()
	_, _, pause, _ := FlaggedFields(&c, flags)
	return pause, c.Data
}
