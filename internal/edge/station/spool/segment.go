package spool

import (
	"errors"
	"io"
	"math/big"
	"math/bits"
	"os"
	"strings"
	"time"
)

const (
	// A segment is sealed at a 256th of what the spool holds, within these bounds. Small ones
	// are soon deleted, and little is sent again after a restart. Large ones take little memory.
	leastSegmentBytes, mostSegmentBytes = 128 << 10, 1 << 20
	// The ids of a segment's reports differ by less than idSpan.
	idSpan = 128 << 10
	// Backlog is read one chunk at a time.
	chunkBytes = 8 * pageBytes
)

// chunks has a bit for each of some of a segment's chunks.
type chunks uint64

const allChunks = ^chunks(0)

// from returns the first chunk from one on, or else the first of all. There must be some.
func (c chunks) from(chunk int) int {
	if later := c >> chunk << chunk; later != 0 {
		c = later
	}
	return bits.TrailingZeros64(uint64(c))
}

// idSet holds some of a segment's ids. It takes no memory while it is empty.
type idSet struct {
	first uint64
	bits  big.Int
}

func (s *idSet) has(id uint64) bool { return id-s.first < 2*idSpan && s.bits.Bit(int(id-s.first)) == 1 }

// add leaves out an id that no sound segment can have. That report may then be sent twice.
func (s *idSet) add(id uint64) {
	if s.bits.Sign() == 0 {
		s.first = id
	} else if id < s.first && s.first-id < idSpan {
		s.bits.Lsh(&s.bits, uint(s.first-id))
		s.first = id
	}
	if id-s.first < idSpan {
		s.bits.SetBit(&s.bits, int(id-s.first), 1)
	}
}

func (s *idSet) remove(id uint64) {
	if s.has(id) && s.bits.SetBit(&s.bits, int(id-s.first), 0).Sign() == 0 {
		*s = idSet{}
	}
}

// A segment's reports are each held by the caller, settled, or else parked.
type segment struct {
	number  uint64
	path    string
	bytes   int64
	shift   time.Duration // what its times lack, since the wall clock has jumped
	firstID uint64        // or 0 until it is needed, if an earlier run made it

	held, settled idSet
	// heldBacklog counts those of the held reports that are from Backlog.
	heldCount, heldBacklog, settledCount int
	// Every parked report is in a due chunk. The deferred ones are due too, and wait behind all others.
	due, deferred chunks
	deferredAt    time.Time
	cursor        int  // the chunk to read next, so that none holds up the rest
	rewritten     bool // so a handle may name the wrong chunk
	// census covers the counted chunks.
	census  census
	counted chunks
	// writtenOff are those whose damage has been counted as lost.
	writtenOff chunks
	vanished   bool // someone has deleted its file

	reading, rewriting backoff

	made     time.Time // zero if an earlier run made it
	progress bool      // some report in it has been settled
	dirty    time.Time // since when it has had unsynced records, or zero
}

// backoff rests for longer after each failure, so that files which always fail leave turns for the others.
type backoff struct {
	until time.Time
	next  time.Duration
}

func (b *backoff) allows(now time.Time) bool { return !now.Before(b.until) }

func (b *backoff) failed(now time.Time) {
	const longest = 10 * time.Minute
	b.until, b.next = now.Add(b.next), min(2*b.next+time.Second, longest)
}

func (g *segment) hasParked() bool { return g.due != 0 }

// lingers reports whether a report in it has missed its prompt answer.
func (g *segment) lingers() bool { return g.hasParked() || g.heldBacklog > 0 }

// load returns the intact records of so many bytes from an offset on, and whether the file ends within them.
// A file of the first format is small, and is read whole. An error may come with records.
func (g *segment) load(offset, size int64) (records []record, damaged int, ends bool, err error) {
	if strings.HasSuffix(g.path, firstSuffix) {
		data, err := os.ReadFile(g.path)
		records, damaged = scanFirst(data)
		return records, damaged, true, err
	}
	file, err := os.Open(g.path)
	if err != nil {
		return nil, 0, true, err
	}
	defer file.Close()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, 0, false, err
	}
	data := make([]byte, size)
	n, err := io.ReadFull(file, data)
	if ends = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); ends {
		err = nil
	}
	records, damaged = scanChunks(data[:n])
	return records, damaged, ends, err
}

// Handle is all that the caller need keep of an entry, to Settle, Park or Defer it once.
type Handle struct {
	id       uint64
	seg      *segment // nil if the report is not on disk
	chunk    uint8
	backlog  bool // it is from Backlog
	deferred bool
}

// WasDeferred reports whether the entry is from a chunk that has had a turn already.
func (h Handle) WasDeferred() bool { return h.deferred }

// AsBacklog is for a report that has missed its prompt answer, and that the caller goes on holding. Tidy then has it synced.
func (h Handle) AsBacklog() Handle {
	if h.seg == nil {
		return h
	}
	h.release()
	h.backlog = true
	return h.hold()
}

func (h Handle) hold() Handle {
	h.seg.held.add(h.id)
	if h.seg.heldCount++; h.backlog {
		h.seg.heldBacklog++
	}
	return h
}

func (h Handle) release() {
	h.seg.held.remove(h.id)
	if h.seg.heldCount--; h.backlog {
		h.seg.heldBacklog--
	}
}

// within returns the chunks in which its report may be.
func (h Handle) within() chunks {
	if h.seg.rewritten {
		return allChunks
	}
	return 1 << h.chunk
}
