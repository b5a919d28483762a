package feed

import "errors"

// Scan visits the records from one position up to another, in order, until visit returns false. If there are
// keys, it leaves out the packs that have none of them. It passes over what is damaged or gone, and reports whether nothing was.
func (f *Feed) Scan(from, to uint64, keys []uint64, visit func(Run) bool) (whole bool, err error) {
	reader := f.impatientReader()
	defer reader.Pause()
	skips := skips{feed: f, keys: keys}
	whole = true
	for step := uint64(1); from < to; {
		run, err := reader.Read(from)
		if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrExpired) {
			whole, from, step = false, from+step, 2*step
			continue
		}
		if err != nil || run.End <= from {
			return whole, err
		}
		if run.End = min(run.End, to); !visit(run) {
			break
		}
		from, step = run.End, 1
		if len(keys) > 0 && reader.window != nil {
			from, reader.next = skips.from(reader.next, from, to)
		}
	}
	return whole, nil
}

// skips finds the packs that a Scan can leave out.
type skips struct {
	feed    *Feed
	keys    []uint64
	start   uint64 // of the segment that lacking is for
	lacking []bool
}

// from takes a block and its first position, and returns those at which a key may next be found, or some from a position on.
func (s *skips) from(number, position, to uint64) (_, _ uint64) {
	f := s.feed
	f.mu.Lock()
	written := f.written // the rest of a pack may be from before a crash
	f.mu.Unlock()
	for each := f.files.packBlocks(); position < to; {
		if start := number - number%f.SegmentBlocks; s.lacking == nil || start != s.start {
			s.start, s.lacking = start, f.files.lacking(start, s.keys)
		}
		next := number - number%each + each
		if !s.lacking[number-s.start] || next > written {
			break
		}
		end, err := f.files.packedEnd(number)
		if err != nil { // its reader will say why
			break
		}
		number, position = next, end
	}
	return position, number
}
