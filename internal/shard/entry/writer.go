package entry

import (
	"bytes"
	"encoding/binary"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// UsualBytes is the size at which an entry is closed. None is longer than that and one operation, or than twice that.
const UsualBytes = 256 << 10

// Writer makes one term's entries.
type Writer struct {
	target  int
	frames  phraseWriter
	headers headerWriter
	open    []byte   // the entry so far, up to its operations; nil if there is none
	closed  [][]byte // those that come before it
	spare   []byte   // memory for the next
	scratch []byte
	full    fullLayouts
}

// NewWriter returns a Writer whose first entry follows the last that the Reader has read. It closes entries at target bytes.
func (r *Reader) NewWriter(target int) *Writer {
	return &Writer{target: target, frames: r.frames.newWriter()}
}

// begin starts an operation.
func (w *Writer) begin(code byte) []byte {
	if len(w.open)+len(w.frames.text)+len(w.headers.pending) >= w.target {
		w.closed = append(w.closed, w.close())
	}
	if w.open == nil {
		w.open, w.spare = append(w.spare[:0], codec.Zeros(headerBytes+4)...), nil
	}
	return append(w.open, code)
}

func (w *Writer) close() (entry []byte) {
	le.PutUint32(w.open[headerBytes:], uint32(len(w.open)-headerBytes-4))
	entry, w.open = w.headers.appendHeaders(w.frames.appendPhrases(w.open)), nil
	return entry
}

// Closed returns how many entries are full, and wait for Flush.
func (w *Writer) Closed() int { return len(w.closed) }

// Empty reports whether Flush would return nil.
func (w *Writer) Empty() bool { return w.open == nil }

// Flush returns the next entry, or nil if there is none.
func (w *Writer) Flush(level levels.Level, clock time.Duration) (entry []byte) {
	switch {
	case len(w.closed) > 0:
		entry, w.closed[0], w.closed = w.closed[0], nil, w.closed[1:]
	case w.open != nil:
		entry = w.close()
	default:
		return nil
	}
	entry[0] = level.Formats().Entry
	le.PutUint64(entry[1:], uint64(clock))
	return entry
}

// Recycle takes back an entry that the caller no longer needs.
func (w *Writer) Recycle(entry []byte) {
	if cap(entry) <= UsualBytes {
		w.spare = entry
	}
}

func (p Proof) append(dst []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Session)), uint64(p.FCnt)), p.Usual[0], p.Usual[1])
}

// Clean delivers an intact frame, and gives its report a verdict.
func (w *Writer) Clean(p Proof, r record.Report) {
	dst := p.append(w.begin(byte(Clean)))
	w.frames.put(r.Frame())
	w.open = w.appendReport(dst, r)
}

// Recovered delivers a frame that was rebuilt from some reports. expected may be empty.
func (w *Writer) Recovered(p Proof, rebuilt, reports, expected []byte, came Came) {
	var dst []byte
	if len(expected) == 0 {
		dst = came.append(w.begin(byte(Recovered)))
	} else {
		dst = codec.AppendSmall(came.append(w.begin(byte(inferred))), expected)
	}
	var count uint64
	for range record.Reports(reports) {
		count++
	}
	w.frames.put(rebuilt)
	dst = binary.AppendUvarint(p.append(dst), count)
	for r := range record.Reports(reports) {
		dst = appendHeard(w.appendReport(dst, r), r.Frame(), rebuilt)
	}
	w.open = dst
}

// Judged gives a report a verdict that no later entry could change.
func (w *Writer) Judged(r record.Report, f *record.Finding) {
	dst := w.begin(byte(Judged))
	if len(f.Frame) == 0 {
		dst[len(dst)-1] |= w.putFinding(f, r.Frame())
		w.open = w.appendReport(dst, r)
		return
	}
	dst[len(dst)-1] |= findingHasFrame | w.putFinding(f, f.Frame)
	w.open = appendHeard(w.appendReport(dst, r), r.Frame(), f.Frame)
}

// Hold stores a report whose verdict has the given reason if nothing explains it.
func (w *Writer) Hold(r record.Report, reason api.Reason) {
	w.open = w.appendReport(codec.AppendSmall(append(w.begin(byte(Hold)), byte(reason)), r.Frame()), r)
}

// Resolve gives a held copy its verdict.
func (w *Writer) Resolve(number uint64, f *record.Finding) {
	dst := w.begin(byte(Resolve))
	dst[len(dst)-1] |= findingHasFrame | w.putFinding(f, f.Frame)
	w.open = binary.AppendUvarint(dst, number)
}

// GiveUp gives the held copies before a number the verdicts that they were stored with.
func (w *Writer) GiveUp(before uint64) {
	w.plain(le.AppendUint64(append(w.scratch[:0], byte(GiveUp)), before), nil)
}

// CleanHeld is Clean for a held copy.
func (w *Writer) CleanHeld(p Proof, number uint64) {
	w.plain(le.AppendUint64(p.appendPlain(append(w.scratch[:0], byte(CleanHeld))), number), nil)
}

// Command runs an encoded commandpb.Command.
func (w *Writer) Command(command []byte) {
	w.plain(le.AppendUint32(append(w.scratch[:0], byte(Command)), uint32(len(command))), command)
}

// Step is a step of the kept frames. It returns its size.
func (w *Writer) Step(s *Step) int {
	op := s.append(append(w.scratch[:0], byte(Kept), 0, 0, 0, 0))
	le.PutUint32(op[1:], uint32(len(op)-5))
	w.plain(op, nil)
	return len(op) - 5
}

// plain writes an operation in its plain form, whose start lies in scratch.
func (w *Writer) plain(start, rest []byte) {
	w.open, w.scratch = append(append(le.AppendUint32(w.begin(plainCode), uint32(len(start)+len(rest))), start...), rest...), start
}

// putFinding adds the phrases of a frame as it was sent and of its finding. It returns the form of the standard frame, as the code has it.
func (w *Writer) putFinding(f *record.Finding, sent []byte) (form byte) {
	w.frames.put(sent)
	var identity [record.FindingHead]byte
	w.frames.put(f.AppendHead(identity[:0]))
	if len(f.Repeat) == 0 {
		return noRepeat
	}
	for i, p := range repeatProfiles {
		if w.putShortRepeat(frame.LayoutOf(p, len(sent)), sent, f.Repeat, false) {
			return byte(shortRepeat+i) << repeatShift
		}
	}
	if w.putShortRepeat(w.full.of(len(sent), len(f.Repeat)-record.StandardHeader-record.MICBytes), sent, f.Repeat, true) {
		return fullRepeat << repeatShift
	}
	w.frames.put(f.Repeat)
	return wholeRepeat << repeatShift
}

// putShortRepeat adds a standard frame without its payload, if that is the one that sent has in a layout.
func (w *Writer) putShortRepeat(l *frame.Layout, sent, repeat []byte, withLength bool) bool {
	if l == nil || len(repeat) != record.StandardHeader+l.ReadingLen()+record.MICBytes {
		return false
	}
	if w.scratch = l.AppendCipher(w.scratch[:0], sent); !bytes.HasPrefix(repeat[record.StandardHeader:], w.scratch) {
		return false
	}
	ends := w.scratch[:0]
	if withLength {
		ends = append(ends, byte(l.ReadingLen()))
	}
	w.frames.put(append(append(ends, repeat[:record.StandardHeader]...), repeat[len(repeat)-record.MICBytes:]...))
	return true
}

// appendReport leaves out the frame.
func (w *Writer) appendReport(dst []byte, r record.Report) []byte {
	w.headers.pending = append(w.headers.pending, r[:record.HeaderBytes]...)
	return append(dst, r[record.HeaderBytes+len(r.Frame()):]...)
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
	return codec.AppendSmall(append(dst, byte(start), byte(end)), heard[start:len(heard)-end])
}
