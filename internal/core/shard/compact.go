package shard

import (
	"encoding/binary"
	"slices"
)

// Most of an entry has been in the log shortly before: a further copy's frame and
// finding, a station, a channel. So at the second level the leader compacts each entry,
// and every replica expands it to the very same operations before it applies them.
//
//	| version (1) | clock (8) | where the two rings of phrases end (4, 4) | operations |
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
// Numbers without a size are varints. Frames and a finding's first part are phrases of one ring.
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
	ops, sent        []byte // scratch
}

// The frames' ring holds some 3,000 transmissions, and the other as many stations.
func newVocabulary() vocabulary {
	return vocabulary{frames: phrases{size: mostPhraseBytes}, stations: phrases{size: 64 << 10}}
}

// compactor writes a term's entries. It relies on their being applied in order, with none left out.
type compactor struct {
	frames, stations phraseWriter
	unixMs           int64
	phrase           [14]byte // scratch
}

func (v *vocabulary) newCompactor() *compactor {
	return &compactor{frames: v.frames.newWriter(), stations: v.stations.newWriter()}
}

// compact appends the compact form of an entry.
func (k *compactor) compact(dst, entry []byte) []byte {
	dst = append(append(dst, modernEntryVersion), entry[1:entryHeader]...)
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(k.frames.end)), uint32(k.stations.end))
	k.unixMs = 0
	for c := (cursor{data: entry[entryHeader:]}); len(c.data) > 0; {
		dst = k.appendOp(dst, &c)
	}
	return dst
}

const proofBytes = 10

func (k *compactor) appendOp(dst []byte, c *cursor) []byte {
	whole := c.data
	switch code := c.u8(); code {
	case opClean:
		proof, r := c.take(proofBytes), c.report()
		return k.appendReport(k.frames.append(append(append(dst, code), proof...), r.Frame()), r)
	case opRecovered, opInferred:
		if code == opInferred {
			c.small()
		}
		c.take(proofBytes)
		start := whole[:len(whole)-len(c.data)]
		rebuilt, reports := c.small(), c.large()
		if count, ok := countReports(reports); ok {
			dst = binary.AppendUvarint(k.frames.append(append(dst, start...), rebuilt), count)
			for r := range Reports(reports) {
				dst = appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
			}
			return dst
		}
	case opJudged:
		r, identity, rebuilt, repeat := c.report(), c.take(1+identityBytes), c.small(), c.small()
		if len(rebuilt) == 0 {
			return k.appendReport(k.appendFinding(k.frames.append(append(dst, code), r.Frame()), identity, nil, repeat), r)
		}
		dst = k.appendFinding(k.frames.append(append(dst, code), rebuilt), identity, rebuilt, repeat)
		return appendHeard(k.appendReport(dst, r), r.Frame(), rebuilt)
	case opHold:
		reason, r := c.u8(), c.report()
		return k.appendReport(appendSmall(append(dst, code, reason), r.Frame()), r)
	case opResolve:
		number, identity, rebuilt, repeat := c.u64(), c.take(1+identityBytes), c.small(), c.small()
		return k.appendFinding(k.frames.append(binary.AppendUvarint(append(dst, code), number), rebuilt), identity, rebuilt, repeat)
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
	dst = k.frames.append(dst, identity)
	if len(repeat) == 0 {
		return append(dst, flags)
	}
	return k.frames.append(append(dst, flags|findingHasRepeat), repeat)
}

// appendReport leaves out the frame.
func (k *compactor) appendReport(dst []byte, r Report) []byte {
	dst = k.stations.append(dst, append(append(k.phrase[:0], r[1:3]...), r[9:13]...))
	dst = append(append(k.stations.append(dst, r[19:33]), r[17:19]...), r[13:17]...)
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
	*vocabulary
	*cursor
	unixMs int64
}

func (v *vocabulary) expand(c *cursor) expansion {
	if frames, stations := c.u32(), c.u32(); int64(frames) != int64(v.frames.end) || int64(stations) != int64(v.stations.end) {
		c.data, c.short = nil, true
	}
	return expansion{vocabulary: v, cursor: c}
}

// next returns some more of the operations, which are valid until the next call, or none if they are malformed.
func (e *expansion) next() []byte {
	if e.data[0] == opVerbatim {
		e.u8()
		return e.large()
	}
	e.ops = e.ops[:0]
	for n := 0; n < warmBatch && len(e.data) > 0 && e.data[0] != opVerbatim; n++ {
		e.ops = e.appendOp(e.ops)
	}
	if e.short {
		e.data = nil
		return nil
	}
	return e.ops
}

// frame reads one that outlasts the phrases after it.
func (e *expansion) frame() []byte {
	e.sent = append(e.sent[:0], e.frames.read(e.cursor)...)
	return e.sent
}

func (e *expansion) appendOp(dst []byte) []byte {
	code := e.u8()
	dst = append(dst, code)
	switch code {
	case opClean:
		dst = append(dst, e.take(proofBytes)...)
		return e.appendReport(dst, e.frames.read(e.cursor), false)
	case opRecovered, opInferred:
		if code == opInferred {
			dst = appendSmall(dst, e.small())
		}
		dst = append(dst, e.take(proofBytes)...)
		rebuilt := e.frames.read(e.cursor)
		dst = append(appendSmall(dst, rebuilt), 0, 0, 0, 0)
		start := len(dst)
		for count := e.uvarint(); count > 0 && !e.short; count-- {
			dst = e.appendReport(dst, rebuilt, true)
		}
		le.PutUint32(dst[start-4:], uint32(len(dst)-start))
		return dst
	case opJudged:
		var space [1 + identityBytes + 2*256]byte
		sent := e.frame()
		finding, rebuilt := e.appendFinding(space[:0], sent)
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
	dst = append(dst, e.frames.read(e.cursor)...)
	flags := e.u8()
	if flags&findingHasFrame == 0 {
		sent = nil
	}
	dst = appendSmall(dst, sent)
	if flags&findingHasRepeat == 0 {
		return append(dst, 0), sent != nil
	}
	return appendSmall(dst, e.frames.read(e.cursor)), sent != nil
}

// appendReport gives the report a frame, or if it differs, the one that follows it.
func (e *expansion) appendReport(dst, sent []byte, differs bool) []byte {
	at := len(dst)
	dst = slices.Grow(dst, reportHeader)[:at+reportHeader]
	r := dst[at:]
	var channel [6]byte
	copy(channel[:], e.stations.read(e.cursor))
	copy(r[1:3], channel[:])
	copy(r[9:13], channel[2:])
	e.short = copy(r[19:33], e.stations.read(e.cursor)) != 14 || e.short
	counters := e.take(6)
	copy(r[17:19], counters)
	copy(r[13:17], counters[2:])
	e.unixMs += e.varint()
	le.PutUint64(r[33:], uint64(e.unixMs))
	le.PutUint16(r[3:], uint16(e.uvarint()))
	le.PutUint16(r[5:], uint16(e.varint()+usualRSSI))
	le.PutUint16(r[7:], uint16(e.varint()))
	var radio []byte
	if channel[0]&hasRadio != 0 {
		radio = e.small()
	}
	if differs {
		start, end := min(int(e.u8()), len(sent)), min(int(e.u8()), len(sent))
		dst = append(append(append(dst, sent[:start]...), e.small()...), sent[len(sent)-end:]...)
	} else {
		dst = append(dst, sent...)
	}
	dst[at] = byte(len(dst) - at - reportHeader)
	if channel[0]&hasRadio != 0 {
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
