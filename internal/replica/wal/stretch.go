package wal

import "fernmoor.example/reweave/internal/store/seal"

// On a disk that is short of operations, a sync in a spare file takes two or three.
// Elsewhere it takes about nine, and a new file twenty. Spares come back only with
// checkpoints, which such a disk has no time for. So it can be told to stretch its
// segment, and to keep the spares for the moments when it is waited for.

const (
	// A stretched segment grows by stretchBy segments at a time, up to mostStretched.
	stretchBy, mostStretched = 4, 16
)

// stretch is guarded by the log's mu.
type stretch struct {
	// start and sealedBy are those of the segment which takes new records.
	sealedBy          seal.KeyID
	start             uint64
	lastRecord        uint64 // its size
	stretching, hurry bool
}

// Stretch says whether to lengthen a full segment, rather than begin the next.
func (l *Log) Stretch(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stretching = on
}

// Hurry moves a log that is stretching on to a spare file, unless much of the last is left.
func (l *Log) Hurry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hurry = l.stretching && len(l.spares) > 0 && l.head > l.start+uint64(l.opts.SegmentSize*3/4)
	// What is queued has its positions, so the new header takes the last ones of the record before.
	if b := &l.queued; l.hurry && len(b.buf) > 0 && len(b.cuts) == 0 {
		s := l.opts.Keys.NewSeal()
		if b.after <= recordsAt(s) {
			return
		}
		l.start, l.sealedBy, l.hurry = l.head-uint64(len(b.buf))-recordsAt(s), s.KeyID(), false
		l.limit = max(l.start+uint64(l.opts.SegmentSize), l.head)
		b.cuts = append(b.cuts, cut{start: l.start, seal: s})
	}
}

// makeRoom begins a segment for the record at offset in the queue, or stretches the last, if it must.
func (l *Log) makeRoom(offset int, size uint64) {
	segment, room := uint64(l.opts.SegmentSize), size
	if offset == 0 { // a batch that runs into a second segment takes two syncs
		room = max(size, min(2*l.lastBatch, segment/4))
	}
	hurried := l.hurry && offset == 0
	switch {
	case hurried || l.outdated(l.start, l.sealedBy):
		l.limit = l.head
	case l.head+room <= l.limit:
		return
	case l.stretching && l.start < l.head && l.head+room <= l.start+mostStretched*segment:
		l.limit = l.head + room
		return
	}
	s := l.opts.Keys.NewSeal()
	l.queued.cuts = append(l.queued.cuts, cut{offset, l.limit, l.stretching && !hurried && len(l.spares) <= minSpares, s})
	l.start, l.head, l.sealedBy, l.hurry = l.limit, l.limit+recordsAt(s), s.KeyID(), false
	l.limit += max(segment, recordsAt(s)+size)
}

// reserve makes room in a stretched file in few large steps. If that fails, the write finds out why.
func (l *Log) reserve(s segment, end int64, stretching bool) {
	if end > l.reserved && stretching {
		l.reserved = end + stretchBy*l.opts.SegmentSize
		_ = s.file.Reserve(l.reserved)
	}
}
