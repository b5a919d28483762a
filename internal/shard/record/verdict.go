package record

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Feed takes the records that a shard puts out. It must copy them.
type Feed interface{ Append(record []byte) }

// Finding says which transmission a frame is, and what became of it.
//
//	| reason (1) | EUI (8) | session (8) | counter (4) | frame | standard frame |
//
// Each frame follows its length (1). The reason's top bit stands for Presumed,
// and in a stored verdict the next two for FollowsErasures and IsLateCleanCopy.
type Finding struct {
	Reason       api.Reason // why it has no reading; 0 if it has one
	Presumed     bool       // as in api.Verdict
	EUI, Session uint64
	FCnt         uint32
	Frame        []byte // as it was sent
	Repeat       []byte // the standard frame, if confirmed and delivered earlier
}

// The sizes of a finding's EUI, session and counter, and of all before its frames.
const (
	IdentityBytes = 20
	FindingHead   = 1 + IdentityBytes
)

const (
	presumedBit        = 0x80
	followsErasuresBit = 0x40
	lateCleanCopyBit   = 0x20
	reasonBits         = lateCleanCopyBit - 1
)

// StandardHeader and MICBytes are what a standard frame with no options has around its payload.
const (
	StandardHeader = 9
	MICBytes       = 4
)

// AppendHead appends all but its frames.
func (f *Finding) AppendHead(dst []byte) []byte {
	reason := byte(f.Reason)
	if f.Presumed {
		reason |= presumedBit
	}
	return le.AppendUint32(le.AppendUint64(le.AppendUint64(append(dst, reason), f.EUI), f.Session), f.FCnt)
}

// Append appends the finding's stored form.
func (f *Finding) Append(dst []byte) []byte {
	dst = f.AppendHead(slices.Grow(dst, FindingHead+2+len(f.Frame)+len(f.Repeat)))
	return codec.AppendSmall(codec.AppendSmall(dst, f.Frame), f.Repeat)
}

// NextFinding reads what Append wrote. The result shares the cursor's data.
func NextFinding(c *codec.Cursor) Finding {
	head := c.Take(FindingHead)
	return Finding{api.Reason(head[0] & reasonBits), head[0]&presumedBit != 0, le.Uint64(head[1:]), le.Uint64(head[9:]), le.Uint32(head[17:]), c.Small(), c.Small()}
}

// ParseFinding is NextFinding for bytes that have only that.
func ParseFinding(data []byte) (Finding, error) {
	c := codec.Cursor{Data: data}
	return NextFinding(&c), c.Err()
}

// Peek reads some fields of a stored finding that is known to be whole.
func Peek(finding []byte) (reason api.Reason, session uint64, fcnt uint32, hasFrame bool) {
	head := (*[FindingHead + 1]byte)(finding)
	return api.Reason(head[0] & reasonBits), le.Uint64(head[9:]), le.Uint32(head[17:]), head[FindingHead] != 0
}

// ParseVerdict reads a record of the verdict feed, which is a report and then
// a finding, whose frame is left out if it is the report's own.
func ParseVerdict(record []byte) (Report, Finding, error) {
	c := codec.Cursor{Data: record}
	return NextReport(&c), NextFinding(&c), c.Err()
}

// FollowsErasures reports whether a verdict says that its report came after every erasure before it in the log.
// It need say so only where it lies among those of copies that were held since before one.
func FollowsErasures(verdict []byte) bool {
	at := reportSize(verdict)
	return at < len(verdict) && verdict[at]&followsErasuresBit != 0
}

// FollowingErasures returns a copy that says so.
func FollowingErasures(verdict []byte) []byte {
	verdict = slices.Clone(verdict)
	verdict[reportSize(verdict)] |= followsErasuresBit
	return verdict
}

// IsLateCleanCopy reports whether a verdict's report is the first clean copy of a reading that was rebuilt before it came.
func IsLateCleanCopy(verdict []byte) bool {
	at := reportSize(verdict)
	return at < len(verdict) && verdict[at]&lateCleanCopyBit != 0
}

// AppendAsLateCleanCopy appends a copy that says so.
func AppendAsLateCleanCopy(dst, verdict []byte) []byte {
	at := len(dst) + reportSize(verdict)
	dst = append(dst, verdict...)
	dst[at] |= lateCleanCopyBit
	return dst
}

// VerdictStation returns the station in a record of the verdict feed, or 0.
func VerdictStation(record []byte) uint64 {
	if len(record) < HeaderBytes {
		return 0
	}
	return Report(record).Station()
}

// VerdictTime returns when a record of the verdict feed was heard, in Unix ms.
func VerdictTime(record []byte) int64 { return NextReport(&codec.Cursor{Data: record}).UnixMs() }
