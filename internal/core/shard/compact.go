package shard

import (
	"encoding/binary"
	"slices"
)

// Most of an entry has been in the log shortly before: a further copy's frame and
// finding, a station, a channel. So at the second level the leader compacts each entry,
// and every replica expands it to the very same operations before it applies them.
//
//	| version (1) | clock (8) | operations, after their size (4) | phrases of each ring |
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
//	finding      reason, EUI, session and counter | flags (1) | standard frame, if flagged
//	report       channel | station | id's low bytes (2) | tmst (4) | ms since the last | marks | rssi | snr | radio
//	heard        bytes as in the frame at the start (1) and the end (1) | the rest, after its length (1)
//
// Numbers without a size are varints. Phrases take no room among the operations.
// One ring has the frames that have no length here, and a finding's first part.
// In the other are the channel, which is a report's flags, data rate and frequency,
// and the station with the high bytes of the id.
const (
	opVerbatim = 0

	findingHasFrame, findingHasRepeat = 1, 2

	// usualRSSI is left out, so that most take one byte.
	usualRSSI = -100
)

// vocabulary is what compact entries refer to. It is part of the replicated state.
type vocabulary struct {
	frames, stations phrases
	// Scratch.
	ops, sent []byte
	finding   [1 + identityBytes + 2*256]byte
}

// The frames' ring holds some 3,000 transmissions, and the other as many stations.
func newVocabulary() vocabulary {
	return vocabulary{frames: phrases{size: mostPhraseBytes, usual: 56}, stations: phrases{size: 64 << 10, usual: 14}}
}

// compactor writes a term's entries. It relies on their being applied in order, with none left out.
type compactor struct {
	frames, stations phraseWriter
	unixMs           int64
}

func (v *vocabulary) newCompactor() *compactor {
	return &compactor{frames: v.frames.newWriter(), stations: v.stations.newWriter()}
}

// compact appends the compact form of an entry.
func (k *compactor) compact(dst, entry []byte) []byte {
	dst = append(append(dst, modernEntryVersion), entry[1:entryHeader]...)
	dst = append(dst, 0, 0, 0, 0)
	start := len(dst)
	k.unixMs = 0
	for c := (cursor{data: entry[entryHeader:]}); len(c.data) > 0; {
		dst = k.appendOp(dst, &c)
	}
	le.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return k.stations.appendPhrases(k.frames.appendPhrases(dst))
}

const proofBytes = 10

func (k *compactor) appendOp(dst []byte, c *cursor) []byte {
	whole := c.data
	switch code := c.u8(); code {
	case opClean:
		proof, r := c.take(proofBytes), c.report()
		k.frames.put(r.Frame())
		return k.appendReport(append(append(dst, code), proof...), r)
	case opRecovered, opInferred:
		if code == opInferred {
			c.small()
		}
		c.take(proofBytes)
		start := whole[:len(whole)-len(c.data)]
		rebuilt, reports := c.small(), c.large()
		if count, ok := countReports(reports); ok {
			k.frames.put(rebuilt)
			dst = binary.AppendUvarint(append(dst, start...), count)
			for r := range Reports(reports) {
				dst = appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
			}
			return dst
		}
	case opJudged:
		r, identity, rebuilt, repeat := c.report(), c.take(1+identityBytes), c.small(), c.small()
		if len(rebuilt) == 0 {
			k.frames.put(r.Frame())
			return k.appendReport(k.appendFinding(append(dst, code), identity, nil, repeat), r)
		}
		k.frames.put(rebuilt)
		dst = k.appendFinding(append(dst, code), identity, rebuilt, repeat)
		return appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
	case opHold:
		reason, r := c.u8(), c.report()
		return k.appendReport(appendSmall(append(dst, code, reason), r.Frame()), r)
	case opResolve:
		number, identity, rebuilt, repeat := c.u64(), c.take(1+identityBytes), c.small(), c.small()
		k.frames.put(rebuilt)
		return k.appendFinding(binary.AppendUvarint(append(dst, code), number), identity, rebuilt, repeat)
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

func (k *compactor) appendFinding(dst, identity, rebuilt, repeat []byte) []byte {
	var flags byte
	if len(rebuilt) > 0 {
		flags = findingHasFrame
	}
	k.frames.put(identity)
	if len(repeat) == 0 {
		return append(dst, flags)
	}
	k.frames.put(repeat)
	return append(dst, flags|findingHasRepeat)
}

// appendReport leaves out the frame.
func (k *compactor) appendReport(dst []byte, r Report) []byte {
	k.stations.put([]byte{r[1], r[2], r[9], r[10], r[11], r[12]})
	k.stations.put(r[19:33])
	dst = append(dst, r[17], r[18], r[13], r[14], r[15], r[16])
	dst = binary.AppendUvarint(binary.AppendVarint(dst, r.unixMs()-k.unixMs), uint64(r.Marks()))
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(r.RSSI())-usualRSSI), int64(r.snrQuarters()))
	k.unixMs = r.unixMs()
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
	frames, stations phraseReader
	scratch          *vocabulary
	unixMs           int64
}

// expand leaves c at the operations, for next to take.
func (v *vocabulary) expand(c *cursor) expansion {
	ops := c.large()
	e := expansion{cursor: c, frames: v.frames.newReader(c), stations: v.stations.newReader(c), scratch: v}
	c.data = ops
	if c.short || e.frames.failed || e.stations.failed {
		c.data, c.short = nil, true
	}
	return e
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
	if e.short || e.frames.failed || e.stations.failed {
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
	code := e.u8()
	dst = append(dst, code)
	switch code {
	case opClean:
		dst = append(dst, e.take(proofBytes)...)
		return e.appendReport(dst, e.frames.next(), false)
	case opRecovered, opInferred:
		if code == opInferred {
			dst = appendSmall(dst, e.small())
		}
		dst = append(dst, e.take(proofBytes)...)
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
		finding, rebuilt := e.appendFinding(e.scratch.finding[:0], sent)
		return append(e.appendReport(dst, sent, rebuilt), finding...)
	case opHold:
		dst = append(dst, e.u8())
		return e.appendReport(dst, e.small(), false)
	case opResolve:
		dst = le.AppendUint64(dst, e.uvarint())
		dst, _ = e.appendFinding(dst, e.frame())
		return dst
	}
	e.short = true
	return dst
}

func (e *expansion) appendFinding(dst, sent []byte) (_ []byte, rebuilt bool) {
	dst = append(dst, e.frames.next()...)
	flags := e.u8()
	if flags&findingHasFrame == 0 {
		sent = nil
	}
	dst = appendSmall(dst, sent)
	if flags&findingHasRepeat == 0 {
		return append(dst, 0), sent != nil
	}
	return appendSmall(dst, e.frames.next()), sent != nil
}

// appendReport gives the report a frame, or if it differs, the one that follows it.
func (e *expansion) appendReport(dst, sent []byte, differs bool) []byte {
	at := len(dst)
	dst = slices.Grow(dst, reportHeader)[:at+reportHeader]
	r := (*[reportHeader]byte)(dst[at:])
	channel := e.stations.next()
	if len(channel) != 6 {
		e.short = true
		return dst
	}
	r[1], r[2], *(*[4]byte)(r[9:]) = channel[0], channel[1], [4]byte(channel[2:])
	station, counters := e.stations.next(), e.take(6)
	if len(station) != 14 {
		e.short = true
		return dst
	}
	*(*[14]byte)(r[19:]), *(*[2]byte)(r[17:]), *(*[4]byte)(r[13:]) = [14]byte(station), [2]byte(counters), [4]byte(counters[2:])
	e.unixMs += e.varint()
	le.PutUint64(r[33:], uint64(e.unixMs))
	le.PutUint16(r[3:], uint16(e.uvarint()))
	le.PutUint16(r[5:], uint16(e.varint()+usualRSSI))
	le.PutUint16(r[7:], uint16(e.varint()))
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
