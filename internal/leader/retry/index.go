package retry

import (
	"cmp"
	"iter"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
)

// Reader returns some records of the feed of kept frames, from an offset on.
// They are valid until the next call.
type Reader func(offset uint64) (iter.Seq2[uint64, []byte], error)

// Index finds kept frames by their address. It takes 4 bytes for each, and
// only a leader has one, from its first Round on. The zero value is empty.
type Index struct {
	first  uint64
	addrs  []frame.DevAddr
	unread []span
	cause  error // of the last of those
}

// Gather reads the frames that a Round wants, and gives it back to its Queue. After an error the Queue asks
// again later for what it lacks. No replica has the frames before lostBefore.
func (x *Index) Gather(r *Round, read Reader, lostBefore uint64) error {
	defer r.gathered.Store(true)
	r.first = min(max(r.first, lostBefore), r.end)
	x.cover(r, read)
	if x.hideUnread(r); r.unread == 0 {
		r.sides.find(x)
	}
	if bad, err := r.fetch(x.choose(r), read); err != nil {
		x.skip(span{bad, r.end}, read, err)
		r.failed, r.frames, r.vacant, r.rest, r.next = true, nil, nil, nil, nil
	}
	r.thaws.find(r.frames, r.waiting)
	for _, t := range r.turns {
		t.take(r)
	}
	if r.failed || r.unread > 0 {
		return x.cause
	}
	return nil
}

// cover makes the index that of a Round's offsets, which only ever move forward.
func (x *Index) cover(r *Round, read Reader) {
	x.first, x.addrs = r.first, x.addrs[min(r.first-x.first, uint64(len(x.addrs))):]
	if len(x.addrs) < cap(x.addrs)/4 || len(x.addrs) == 0 {
		x.addrs = append([]frame.DevAddr(nil), x.addrs...)
	}
	if r.reread {
		r.mended = x.reread(read)
	}
	if next := x.first + uint64(len(x.addrs)); next < r.end {
		x.addrs = append(x.addrs, make([]frame.DevAddr, r.end-next)...)
		x.learn(span{next, r.end}, read)
	}
}

// choose returns the offsets of the waiting frames at as many of a Round's
// addresses as fit, and leaves it the others.
func (x *Index) choose(r *Round) (offsets []uint64) {
	switch {
	case r.reviews > 0:
		return r.waitingFrom(r.reviewFrom, r.reviews)
	case r.turns != nil:
		return x.chooseForTurns(r)
	case r.tidy && r.unread > 0: // which gains nothing behind a frame that cannot be moved
		return nil
	case r.tidy:
		return r.waitingFrom(r.first, max(1, r.limits.MostGathered/4))
	}
	counts := make(map[frame.DevAddr]int, len(r.addrs))
	for _, addr := range r.addrs {
		counts[addr] = 0
	}
	for _, addr := range x.waitingAt(r, counts) {
		counts[addr]++
	}
	r.waiting = map[frame.DevAddr]int{}
	total := 0
	for _, addr := range r.addrs {
		switch count := counts[addr]; {
		case count == 0:
			r.vacant = append(r.vacant, addr)
		case total > 0 && total+count > r.limits.MostGathered:
			r.rest = append(r.rest, addr)
		default:
			r.waiting[addr], total = count, total+count
		}
	}
	for offset := range x.waitingAt(r, r.waiting) {
		offsets = append(offsets, offset)
	}
	return offsets
}

// waitingFrom returns the offsets of the first frames that wait from one on.
func (r *Round) waitingFrom(from uint64, most int) (offsets []uint64) {
	for offset := max(from, r.first); offset < r.end && len(offsets) < most; offset++ {
		if !r.gone.Has(offset) {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// waitingAt yields the waiting frames at some addresses. A sieve spares most others the visit to the map.
func (x *Index) waitingAt(r *Round, addrs map[frame.DevAddr]int) iter.Seq2[uint64, frame.DevAddr] {
	return func(yield func(uint64, frame.DevAddr) bool) {
		if len(addrs) == 0 {
			return
		}
		sieve := make([]bool, 1024+16*len(addrs))
		for addr := range addrs {
			sieve[codec.Spread(uint64(addr)|3<<32, len(sieve))] = true
		}
		for i, addr := range x.addrs[:r.end-r.first] {
			offset := r.first + uint64(i)
			if !sieve[codec.Spread(uint64(addr)|3<<32, len(sieve))] || r.gone.Has(offset) {
				continue
			}
			if _, wanted := addrs[addr]; wanted && !yield(offset, addr) {
				return
			}
		}
	}
}

// fetch reads the frames at some rising offsets. With an error, it returns the first that it cannot.
func (r *Round) fetch(offsets []uint64, read Reader) (uint64, error) {
	var overfull *pageReader
	if len(offsets) > r.limits.MostGathered { // which are then all at one address
		overfull = &pageReader{eachStation: 2 * r.limits.MostResolved, taken: map[uint64]int{}}
	}
	for len(offsets) > 0 {
		records, err := read(offsets[0])
		if err != nil {
			return offsets[0], err
		}
		left := len(offsets)
		for offset, stored := range records {
			if len(offsets) == 0 || offset != offsets[0] {
				continue
			}
			offsets = offsets[1:]
			f := keptFrame{offset: offset}
			f.addr, f.report = kept.Parse(stored)
			if overfull != nil && !overfull.takes(r, f) {
				continue
			}
			f.report, f.sources = slices.Clone(f.report), slices.Clone(kept.Sources(stored))
			r.frames = append(r.frames, f)
		}
		if len(offsets) == left {
			return offsets[0], codec.ErrMalformed
		}
	}
	if !r.tidy {
		slices.SortFunc(r.frames, func(a, b keptFrame) int { return cmp.Or(cmp.Compare(a.addr, b.addr), cmp.Compare(a.offset, b.offset)) })
	}
	return 0, nil
}

// find needs an index that covers a Round's frames.
func (s *sides) find(x *Index) {
	const atOnce = 8 * entry.UsualBytes
	if s.from < s.to {
		s.from = max(s.from, x.first)
		s.data = kept.AppendSides(nil, s.whole, x.addrs[s.from-x.first:][:min(max(s.to, s.from)-s.from, atOnce)])
	}
}
