package shard

import (
	"bytes"
	"encoding/binary"

	"fernmoor.example/reweave/frame"
)

// Most of an entry has been in the log shortly before: a further copy's frame and
// finding, a station, a channel. So at the second level the leader compacts each entry,
// and every replica expands it to the very same operations before it applies them.
//
//	| version (1) | clock (8) | operations, after their size (4) | phrases | headers |
//
// Each operation keeps its code, and has these in place of its fields:
//
//	opClean      proof | frame | report
//	opRecovered  proof | frame | count of reports | for each, report | heard
//	opInferred   the expected reading, after its length (1) | as opRecovered
//	opJudged     frame as sent | finding | report | heard, if the finding has a frame
//	opHold       reason (1) | frame, after its length (1) | report
//	opResolve    held copy's number | frame, or an empty one | finding
//	opVerbatim   any other operations, after their length (4)
//
//	proof        session row | counter | usual header (2)
//	finding      reason, EUI, session and counter | standard frame, if any
//	report       radio, if it has one
//	heard        bytes as in the frame at the start (1) and the end (1) | the rest, after its length (1)
//
// Numbers without a size are varints. Reports' headers and phrases take no room among the
// operations. The frames that have no length here are phrases, and so are both parts of a finding.
const (
	opVerbatim = 0

	// The rest of the code's byte describes a finding.
	codeBits        = 0x0f
	findingHasFrame = 0x10
	// It may have a standard frame: whole, or less the payload that the frame has in one of the repeatProfiles.
	repeatShift                        = 5
	noRepeat, wholeRepeat, shortRepeat = 0, 1, 2
	// fullRepeat is a short one for the full profile. It begins with the payload's length (1).
	fullRepeat = 5

	// standardHeader and micBytes are what a standard frame has around such a payload.
	standardHeader, micBytes = 9, 4
)

var repeatProfiles = [...]frame.Profile{frame.Lean, frame.Spread, frame.Strong}

// vocabulary is what compact entries refer to. It is part of the replicated state.
type vocabulary struct {
	frames  phrases
	headers headers
	// Scratch.
	ops, sent, reports []byte
}

// The ring holds some 3,000 transmissions.
func newVocabulary() vocabulary { return vocabulary{frames: phrases{size: mostPhraseBytes, usual: 56}} }

func (v *vocabulary) appendImage(head []byte) []byte {
	return v.headers.appendImage(v.frames.appendImage(head))
}

func (v *vocabulary) readImage(c *cursor) {
	v.frames.readImage(c)
	v.headers.readImage(c)
}

// compactor writes a term's entries. It relies on their being applied in order, with none left out.
type compactor struct {
	frames  phraseWriter
	headers headerWriter
	scratch []byte
}

func (v *vocabulary) newCompactor() *compactor { return &compactor{frames: v.frames.newWriter()} }

// compact appends the compact form of an entry.
func (k *compactor) compact(dst, entry []byte) []byte {
	dst = append(dst, entry[:entryHeader]...)
	dst = append(dst, 0, 0, 0, 0)
	start := len(dst)
	for c := (cursor{data: entry[entryHeader:]}); len(c.data) > 0; {
		dst = k.appendOp(dst, &c)
	}
	le.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return k.headers.appendHeaders(k.frames.appendPhrases(dst))
}

const proofBytes = 10

func (p proof) appendCompact(dst []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.session)), uint64(p.fcnt)), p.usual[:]...)
}

func (c *cursor) compactProof() proof {
	return proof{row(c.uvarint()), uint32(c.uvarint()), usual(c.take(2))}
}

func (k *compactor) appendOp(dst []byte, c *cursor) []byte {
	whole := c.data
	switch code := c.u8(); code {
	case opClean:
		p, r := c.proof(), c.report()
		k.frames.put(r.Frame())
		return k.appendReport(p.appendCompact(append(dst, code)), r)
	case opRecovered, opInferred:
		if code == opInferred {
			c.small()
		}
		start := whole[:len(whole)-len(c.data)]
		p, rebuilt, reports := c.proof(), c.small(), c.large()
		if count, ok := countReports(reports); ok {
			k.frames.put(rebuilt)
			dst = binary.AppendUvarint(p.appendCompact(append(dst, start...)), count)
			for r := range Reports(reports) {
				dst = appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
			}
			return dst
		}
	case opJudged:
		r, identity, rebuilt, repeat := c.report(), c.take(1+identityBytes), c.small(), c.small()
		if len(rebuilt) == 0 {
			k.frames.put(r.Frame())
			return k.appendReport(append(dst, code|k.putFinding(identity, r.Frame(), repeat)), r)
		}
		k.frames.put(rebuilt)
		dst = append(dst, code|findingHasFrame|k.putFinding(identity, rebuilt, repeat))
		return appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
	case opHold:
		reason, r := c.u8(), c.report()
		return k.appendReport(appendSmall(append(dst, code, reason), r.Frame()), r)
	case opResolve:
		number, identity, rebuilt, repeat := c.u64(), c.take(1+identityBytes), c.small(), c.small()
		k.frames.put(rebuilt)
		return binary.AppendUvarint(append(dst, code|findingHasFrame|k.putFinding(identity, rebuilt, repeat)), number)
	case opGiveUp:
		c.u64()
	case opCleanHeld:
		c.take(proofBytes + 8)
	case opCommand, opKept:
		c.large()
	default:
		c.data = nil
	}
	return appendLarge(append(dst, opVerbatim), whole[:len(whole)-len(c.data)])
}

func countReports(reports []byte) (count uint64, whole bool) {
	c := cursor{data: reports}
	for ; len(c.data) > 0; count++ {
		c.report()
	}
	return count, !c.short
}

// putFinding returns the form of its standard frame, as the code has it.
func (k *compactor) putFinding(identity, sent, repeat []byte) (form byte) {
	k.frames.put(identity)
	if len(repeat) == 0 {
		return noRepeat
	}
	for i, p := range repeatProfiles {
		l := frame.LayoutOf(p, len(sent))
		if l == nil || len(repeat) != standardHeader+l.ReadingLen()+micBytes {
			continue
		}
		k.scratch = l.AppendCipher(k.scratch[:0], sent)
		if bytes.HasPrefix(repeat[standardHeader:], k.scratch) {
			k.frames.put(append(append(k.scratch[:0], repeat[:standardHeader]...), repeat[len(repeat)-micBytes:]...))
			return byte(shortRepeat+i) << repeatShift
		}
	}
	if l := frame.FullLayout(len(sent), len(repeat)-standardHeader-micBytes, 0); l != nil {
		k.scratch = l.AppendCipher(k.scratch[:0], sent)
		if bytes.HasPrefix(repeat[standardHeader:], k.scratch) {
			k.frames.put(append(append(append(k.scratch[:0], byte(l.ReadingLen())), repeat[:standardHeader]...), repeat[len(repeat)-micBytes:]...))
			return fullRepeat << repeatShift
		}
	}
	k.frames.put(repeat)
	return wholeRepeat << repeatShift
}

// appendReport leaves out the frame.
func (k *compactor) appendReport(dst []byte, r Report) []byte {
	k.headers.reports = append(k.headers.reports, r)
	return append(dst, r[r.frameEnd():]...)
}

// appendHeard leaves out the ends of a copy that are as they were sent.
func appendHeard(dst, heard, sent []byte) []byte {
	start, end, most := 0, 0, min(len(heard), len(sent))
	for start < most && heard[start] == sent[start] {
		start++
	}
	for start+end < most && heard[len(heard)-1-end] == sent[len(sent)-1-end] {
		end++
	}
	return appendSmall(append(dst, byte(start), byte(end)), heard[start:len(heard)-end])
}

// expansion reads one compact entry, from after its clock.
type expansion struct {
	*cursor
	frames  phraseReader
	headers []byte // of the reports to come
	scratch *vocabulary
}

// expand leaves c at the operations, for next to take.
func (v *vocabulary) expand(c *cursor) expansion {
	ops, frames := c.large(), v.frames.newReader(c)
	v.reports = v.headers.read(v.reports[:0], c)
	c.data = ops
	if c.short || frames.failed {
		c.data, c.short = nil, true
	}
	return expansion{cursor: c, frames: frames, headers: v.reports, scratch: v}
}

// next returns some more of the operations, which are valid until the next call, or none if they are malformed.
func (e *expansion) next() []byte {
	if e.data[0] == opVerbatim {
		e.u8()
		return e.large()
	}
	ops := e.scratch.ops[:0]
	for n := 0; n < warmBatch && len(e.data) > 0 && e.data[0] != opVerbatim; n++ {
		ops = e.appendOp(ops)
	}
	e.scratch.ops = ops
	if e.short || e.frames.failed {
		e.data, e.short = nil, true
		return nil
	}
	return ops
}

// frame reads one that outlasts the phrases after it.
func (e *expansion) frame() []byte {
	e.scratch.sent = append(e.scratch.sent[:0], e.frames.next()...)
	return e.scratch.sent
}

func (e *expansion) appendOp(dst []byte) []byte {
	flags := e.u8()
	code := flags & codeBits
	dst = append(dst, code)
	switch code {
	case opClean:
		dst = e.compactProof().append(dst)
		return e.appendReport(dst, e.frames.next(), false)
	case opRecovered, opInferred:
		if code == opInferred {
			dst = appendSmall(dst, e.small())
		}
		dst = e.compactProof().append(dst)
		rebuilt := e.frames.next()
		dst = append(appendSmall(dst, rebuilt), 0, 0, 0, 0)
		start := len(dst)
		for count := e.uvarint(); count > 0 && !e.short; count-- {
			dst = e.appendReport(dst, rebuilt, true)
		}
		le.PutUint32(dst[start-4:], uint32(len(dst)-start))
		return dst
	case opJudged:
		sent := e.frame()
		return e.appendFinding(e.appendReport(dst, sent, flags&findingHasFrame != 0), sent, flags)
	case opHold:
		dst = append(dst, e.u8())
		return e.appendReport(dst, e.small(), false)
	case opResolve:
		dst = le.AppendUint64(dst, e.uvarint())
		return e.appendFinding(dst, e.frame(), flags)
	}
	e.short = true
	return dst
}

func (e *expansion) appendFinding(dst, sent []byte, flags byte) []byte {
	dst = append(dst, e.frames.next()...)
	if flags&findingHasFrame == 0 {
		dst = append(dst, 0)
	} else {
		dst = appendSmall(dst, sent)
	}
	form := int(flags >> repeatShift)
	switch form {
	case noRepeat:
		return append(dst, 0)
	case wholeRepeat:
		return appendSmall(dst, e.frames.next())
	}
	l, ends := frame.LayoutOf(repeatProfiles[min(form-shortRepeat, len(repeatProfiles)-1)], len(sent)), e.frames.next()
	if form == fullRepeat && len(ends) > 0 {
		l, ends = frame.FullLayout(len(sent), int(ends[0]), 0), ends[1:]
	}
	if l == nil || len(ends) != standardHeader+micBytes {
		e.short = true
		return dst
	}
	dst = append(append(dst, byte(len(ends)+l.ReadingLen())), ends[:standardHeader]...)
	return append(l.AppendCipher(dst, sent), ends[standardHeader:]...)
}

// appendReport gives the report a frame, or if it differs, the one that follows it.
func (e *expansion) appendReport(dst, sent []byte, differs bool) []byte {
	if len(e.headers) == 0 {
		e.short = true
		return dst
	}
	at, r := len(dst), e.headers[:reportHeader]
	dst, e.headers = append(dst, r...), e.headers[reportHeader:]
	var radio []byte
	if r[1]&hasRadio != 0 {
		radio = e.small()
	}
	if differs {
		start, end := min(int(e.u8()), len(sent)), min(int(e.u8()), len(sent))
		dst = append(append(append(dst, sent[:start]...), e.small()...), sent[len(sent)-end:]...)
	} else {
		dst = append(dst, sent...)
	}
	dst[at] = byte(len(dst) - at - reportHeader)
	if r[1]&hasRadio != 0 {
		dst = appendSmall(dst, radio)
	}
	return dst
}

func (c *cursor) uvarint() uint64 {
	if len(c.data) > 0 && c.data[0] < 0x80 {
		return uint64(c.u8())
	}
	v, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.data, c.short = nil, true
		return 0
	}
	c.data = c.data[size:]
	return v
}

func (c *cursor) varint() int64 {
	v := c.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}
