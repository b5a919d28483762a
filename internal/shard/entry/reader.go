package entry

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Reader reads a shard's entries, one after another.
type Reader struct {
	// What entries refer to.
	frames  phrases
	headers headers

	// The entry that is being read.
	ops, plain codec.Cursor
	phrases    phraseReader
	reports    headerReader
	batch      [table.WarmBatch]Op
	memory     []byte // of the batch
	sent       []byte // scratch
	full       fullLayouts
}

// NewReader returns one for an empty log. Its ring holds some 3,000 transmissions.
func NewReader() *Reader { return &Reader{frames: phrases{size: mostPhraseBytes, usual: 56}} }

// AppendHead appends what later entries may refer to.
func (r *Reader) AppendHead(head []byte) []byte {
	return r.headers.appendImage(r.frames.appendImage(head))
}

// ReadHead reads what AppendHead wrote.
func (r *Reader) ReadHead(c *codec.Cursor) {
	r.frames.readImage(c)
	r.headers.readImage(c)
}

// Open begins an entry, which must not change until Next has returned all of it.
func (r *Reader) Open(entry []byte) (Header, error) {
	c := codec.Cursor{Data: entry}
	version, word := c.U8(), c.U64()
	r.ops, r.plain, r.phrases, r.reports = codec.Cursor{}, codec.Cursor{}, phraseReader{}, headerReader{}
	level, known := levels.Find(func(f levels.Formats) bool { return f.Entry == version })
	h := Header{Level: level, Clock: time.Duration(word)}
	switch {
	case version == forkVersion:
		return Header{Fork: true, Base: word}, c.Err()
	case !known:
		return h, levels.Unreadable("a log entry", version, func(f levels.Formats) byte { return f.Entry })
	}
	r.ops.Data, r.phrases, r.reports = c.Large(), r.frames.newReader(&c), r.headers.newReader(&c)
	if r.phrases.failed {
		c.Fail()
	}
	return h, c.Err()
}

// Next returns some more of the entry's operations, or none after the last.
func (r *Reader) Next() ([]Op, error) {
	r.memory = r.memory[:0]
	r.phrases.warmNext(2 * len(r.batch))
	r.reports.warmNext(len(r.batch))
	n := 0
	for n < len(r.batch) && len(r.ops.Data)+len(r.plain.Data) > 0 {
		if len(r.plain.Data) > 0 {
			r.batch[n].readPlain(&r.plain)
			n++
		} else if flags := r.ops.U8(); flags != plainCode {
			r.read(&r.batch[n], flags)
			n++
		} else {
			r.plain.Data = r.ops.Large()
		}
	}
	if r.ops.Short || r.plain.Short || r.phrases.failed || r.reports.rest.Short || n == 0 && len(r.reports.names) > 0 {
		return nil, codec.ErrMalformed
	}
	if n == 0 {
		clear(r.batch[:]) // which would keep the entry in memory
		r.ops, r.plain, r.phrases, r.reports = codec.Cursor{}, codec.Cursor{}, phraseReader{}, headerReader{}
	}
	return r.batch[:n], nil
}

func (r *Reader) proof() Proof {
	var v [2]uint64
	r.ops.Uvarints(v[:])
	return Proof{table.Row(v[0]), uint32(v[1]), record.Usual(r.ops.Take(2))}
}

// read sets only the fields that the operation's code has.
func (r *Reader) read(op *Op, flags byte) {
	dst, start := r.memory, len(r.memory)
	switch op.Code = Code(flags & codeBits); op.Code {
	case Clean:
		op.Proof = r.proof()
		dst = r.appendReport(dst, r.phrases.next(), false)
		op.Reports = dst[start:]
	case Recovered, inferred:
		op.Came, op.Expected = readCame(&r.ops, flags), nil
		if op.Code == inferred {
			op.Code, op.Expected = Recovered, r.ops.Small()
		}
		op.Proof = r.proof()
		dst = append(dst, r.phrases.next()...)
		op.Frame = dst[start:]
		for count := r.ops.Uvarint(); count > 0 && !r.ops.Short; count-- {
			dst = r.appendReport(dst, op.Frame, true)
		}
		op.Reports = dst[start+len(op.Frame):]
	case Judged:
		if flags&findingHasFrame == 0 { // then the report's own frame outlasts the phrases after it
			dst = r.appendReport(dst, r.phrases.next(), false)
			op.Reports = dst[start:]
			dst = r.appendFinding(dst, record.Report(op.Reports).Frame(), flags)
		} else {
			r.sent = append(r.sent[:0], r.phrases.next()...)
			dst = r.appendReport(dst, r.sent, true)
			op.Reports = dst[start:]
			dst = r.appendFinding(dst, r.sent, flags)
		}
		op.Data = dst[start:]
	case Hold:
		op.Reason = api.Reason(r.ops.U8())
		dst = r.appendReport(dst, r.ops.Small(), false)
		op.Reports = dst[start:]
	case Resolve:
		op.Number, r.sent = r.ops.Uvarint(), append(r.sent[:0], r.phrases.next()...)
		dst = r.appendFinding(dst, r.sent, flags)
		op.Data = dst[start:]
	default:
		r.ops.Fail()
	}
	r.memory = dst
}

func (r *Reader) appendFinding(dst, sent []byte, flags byte) []byte {
	head := r.phrases.next()
	if len(head) != record.FindingHead {
		r.ops.Fail()
	}
	dst = append(dst, head...)
	if flags&findingHasFrame == 0 {
		dst = append(dst, 0)
	} else {
		dst = codec.AppendSmall(dst, sent)
	}
	form := int(flags >> repeatShift)
	switch form {
	case noRepeat:
		return append(dst, 0)
	case wholeRepeat:
		return codec.AppendSmall(dst, r.phrases.next())
	}
	var l *frame.Layout
	ends := r.phrases.next()
	if form == fullRepeat && len(ends) > 0 {
		l, ends = r.full.of(len(sent), int(ends[0])), ends[1:]
	} else {
		l = frame.LayoutOf(repeatProfiles[min(form-shortRepeat, len(repeatProfiles)-1)], len(sent))
	}
	if l == nil || len(ends) != record.StandardHeader+record.MICBytes {
		r.ops.Fail()
		return dst
	}
	dst = append(append(dst, byte(len(ends)+l.ReadingLen())), ends[:record.StandardHeader]...)
	return append(l.AppendCipher(dst, sent), ends[record.StandardHeader:]...)
}

// appendReport gives the next report a frame, or if it differs, the one that follows it.
func (r *Reader) appendReport(dst, sent []byte, differs bool) []byte {
	at := len(dst)
	dst = r.reports.appendNext(dst)
	hasRadio := record.Report(dst[at:]).HasRadio()
	var radio []byte
	if hasRadio {
		radio = r.ops.Small()
	}
	if differs {
		start, end := min(int(r.ops.U8()), len(sent)), min(int(r.ops.U8()), len(sent))
		dst = append(append(append(dst, sent[:start]...), r.ops.Small()...), sent[len(sent)-end:]...)
	} else {
		dst = append(dst, sent...)
	}
	size := len(dst) - at - record.HeaderBytes
	if size > api.MaxFrameBytes || r.reports.rest.Short {
		r.ops.Fail()
	}
	dst[at] = byte(size)
	if hasRadio {
		dst = codec.AppendSmall(dst, radio)
	}
	return dst
}
