package retry

import (
	"slices"
	"sort"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/kept"
)

// A bad block of kept frames holds up only its own. Nobody knows their addresses, so while any of them waits,
// each address that is tried also stays due, and no counter is closed to kept frames on the leader's word.

// span is the offsets from one up to another.
type span struct{ from, to uint64 }

// learn reads the addresses of a span that the index has room for, and notes the parts that it cannot read.
// It reports whether it could read any.
func (x *Index) learn(s span, read Reader) (some bool) {
	for next := s.from; next < s.to; {
		count, err := x.readAddrs(span{next, s.to}, read)
		if err != nil {
			count = x.skip(span{next, s.to}, read, err) - next
		}
		next, some = next+count, some || err == nil
	}
	return some
}

// readAddrs reads some from the start of a span, and returns how many.
func (x *Index) readAddrs(s span, read Reader) (count uint64, err error) {
	records, err := read(s.from)
	if err != nil {
		return 0, err
	}
	for offset, stored := range records {
		if offset != s.from+count || offset >= s.to {
			break
		}
		x.addrs[offset-x.first], _ = kept.Parse(stored)
		count++
	}
	if count == 0 {
		return 0, codec.ErrMalformed
	}
	return count, nil
}

// skip notes that a span's first frame cannot be read, and returns the offset at which that damage ends.
// It goes in growing steps, since much may be missing.
func (x *Index) skip(s span, read Reader, cause error) uint64 {
	readable := func(offset uint64) bool {
		_, err := read(offset)
		return err == nil
	}
	bad, step := s.from, uint64(1)
	for bad+step < s.to && !readable(bad+step) {
		bad, step = bad+step, 2*step
	}
	between := int(min(step, s.to-bad) - 1)
	end := bad + 1 + uint64(sort.Search(between, func(i int) bool { return readable(bad + 1 + uint64(i)) }))
	x.unread, x.cause = append(x.unread, span{s.from, end}), cause
	return end
}

// reread tries the spans again, and reports whether any part has been mended.
func (x *Index) reread(read Reader) (mended bool) {
	spans := x.unread
	x.unread = nil
	for _, s := range spans {
		mended = x.learn(span{max(s.from, x.first), s.to}, read) || mended
	}
	return mended
}

// hideUnread has a Round pass over the frames that cannot be read, and counts those that wait.
func (x *Index) hideUnread(r *Round) {
	x.unread = slices.DeleteFunc(x.unread, func(s span) bool { return s.to <= r.first })
	for _, s := range x.unread {
		for offset := max(s.from, r.first); offset < min(s.to, r.end); offset++ {
			if !r.gone.Has(offset) {
				r.gone.Add(offset)
				r.unread++
			}
		}
	}
}

// unread is what a Queue knows of the waiting frames that it cannot read.
type unread struct {
	count    int
	rereadAt time.Duration
}

// rereadDue reports whether a Round should see if they have been mended.
func (u *unread) rereadDue(now time.Duration) bool { return u.count > 0 && now >= u.rereadAt }

// noteUnread takes note of the frames that a Round has passed over.
func (k *rounds) noteUnread(r *Round) {
	if r.mended || r.unread == 0 && k.unread.count > 0 {
		k.wakeDamaged()
		k.savings.noteMended()
	}
	if k.unread.count = r.unread; r.unread == 0 {
		return
	}
	r.vacant = nil
	k.postponeAll(r, damagePause)
}
