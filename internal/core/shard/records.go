package shard

import (
	"errors"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// ErrMalformed reports stored or passed bytes that do not parse.
var ErrMalformed = errors.New("malformed record")

// Finding says which transmission a frame is, and what became of it.
//
//	| reason (1) | EUI (8) | session (8) | counter (4) | frame | standard frame |
//
// Each frame follows its length (1).
type Finding struct {
	Reason       api.Reason // why it has no reading; 0 if it has one
	EUI, Session uint64
	FCnt         uint32
	Frame        []byte // as it was sent
	Repeat       []byte // the standard frame, if confirmed and delivered earlier
}

// Append appends the finding's stored form.
func (f *Finding) Append(dst []byte) []byte {
	const fixed = 23
	dst = slices.Grow(dst, fixed+len(f.Frame)+len(f.Repeat))
	dst = le.AppendUint64(append(dst, byte(f.Reason)), f.EUI)
	dst = le.AppendUint32(le.AppendUint64(dst, f.Session), f.FCnt)
	return appendSmall(appendSmall(dst, f.Frame), f.Repeat)
}

func (c *cursor) finding() Finding {
	return Finding{c.reason(), c.u64(), c.u64(), c.u32(), c.small(), c.small()}
}

// ParseFinding reads what Append wrote. The result shares data.
func ParseFinding(data []byte) (Finding, error) {
	c := cursor{data: data}
	return c.finding(), c.err()
}

func (c *cursor) err() error {
	if c.short {
		return ErrMalformed
	}
	return nil
}

// ParseVerdict reads a record of the verdict feed, which is a report and then
// a finding, whose frame is left out if it is the report's own.
func ParseVerdict(record []byte) (Report, Finding, error) {
	c := cursor{data: record}
	return c.report(), c.finding(), c.err()
}

// verdict reads a whole record of the verdict feed.
func (c *cursor) verdict() (record []byte, reason api.Reason) {
	record = c.data
	c.report()
	reason = c.reason()
	c.take(identityBytes)
	c.small()
	c.small()
	return record[:len(record)-len(c.data)], reason
}

// VerdictStation returns the station in a record of the verdict feed, or 0.
func VerdictStation(record []byte) uint64 {
	if len(record) < reportHeader {
		return 0
	}
	return Report(record).Station()
}

// A record of the reading feed:
//
//	| EUI (8) | session (8) | counter (4) | address (4) | profile (1) | flags (1) | port (1) |
//	| payload | standard frame | rebuilt frame | expected payload, if flagged |
//	| the AppSKey's fingerprint (3), if flagged | reports, to the end |
//
// The fields of bytes each follow their length (1). A clean reading has
// no rebuilt frame, and one report, whose own frame is left out.
// Every record of the third level has a fingerprint, which is zero if the network key was used.
const readingNoPort, readingExpected, readingFingerprint = 4, 8, 16 // flags, beside those of a usual header

const fingerprintBytes = len(frame.Fingerprint{})

// flaggedFields reads those fields of a reading that only some have.
func (c *cursor) flaggedFields(flags byte) (expected, fingerprint []byte) {
	if flags&readingExpected != 0 {
		expected = c.small()
	}
	if flags&readingFingerprint != 0 {
		fingerprint = c.take(fingerprintBytes)
	}
	return expected, fingerprint
}

func appendReading(dst []byte, m session, p frame.Profile, u *frame.Uplink, phy, rebuilt, expected, fingerprint, reports []byte) []byte {
	dst = le.AppendUint64(le.AppendUint64(dst, m.eui()), m.id())
	dst = le.AppendUint32(le.AppendUint32(dst, u.FCnt), uint32(m.addr()))
	flags := headerFlags(u.Header.Confirmed, u.Header.ADR)
	if u.NoPort {
		flags |= readingNoPort
	}
	if len(expected) > 0 {
		flags |= readingExpected
	}
	if len(fingerprint) > 0 {
		flags |= readingFingerprint
	}
	dst = append(dst, byte(p), flags, u.Header.Port)
	dst = appendSmall(appendSmall(appendSmall(dst, u.Payload), phy), rebuilt)
	if len(expected) > 0 {
		dst = appendSmall(dst, expected)
	}
	dst = append(dst, fingerprint...)
	if rebuilt == nil {
		return Report(reports).appendWithoutFrame(dst)
	}
	return append(dst, reports...)
}

// ReadingIs reports whether a record of the reading feed is a given one.
func ReadingIs(record []byte, session uint64, fcnt uint32) bool {
	c := cursor{data: record}
	c.u64()
	return c.u64() == session && c.u32() == fcnt
}

// ReadingReports returns the reports in a record of the reading feed, for Reports.
func ReadingReports(record []byte) []byte {
	const flagsAt, fixed = 25, 27
	c := cursor{data: record}
	flags := c.take(fixed)[flagsAt]
	c.small()
	c.small()
	c.small()
	c.flaggedFields(flags)
	return c.data
}

func (c *cursor) reason() api.Reason { return api.Reason(c.u8()) }
