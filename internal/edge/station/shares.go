package station

import (
	"cmp"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/store/vfs"
)

// sharedRoom divides a shared agent's disk. Half is set aside for the gateways in equal parts, and half by what each has lately
// heard, so that no flood takes another's place. A restart forgets what they have heard, and that half is then set aside only
// as they hear more. Meanwhile each spool may keep what it has, and grow into a part of what nobody has or is due.
//
// Only add may be called beside another call.
type sharedRoom struct {
	dir       string
	fixed     int64 // or 0 to go by the free space
	last      int64
	dividedAt time.Time
	// The overflow may take a quarter of the room, as far as that is free. It keeps overflowed up to date.
	overflowLimit, overflowed atomic.Int64

	mu     sync.Mutex
	shares []*share // only ever appended to
}

// share is one gateway's.
type share struct {
	counts *counters
	most   int64
	bytes  atomic.Int64
	known  atomic.Bool // bytes takes into account what an earlier run left
	frames uint64      // as last seen
	weight float64     // of frames, fading over a day
}

var errUndivided = errors.New("the room has yet to be divided")

func (r *sharedRoom) add(counts *counters) *share {
	s := &share{counts: counts, most: cmp.Or(r.fixed, mostSpoolBytes)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shares = append(r.shares, s)
	return s
}

func (s *share) allowance() allowance {
	return allowance{most: s.most, measure: func() (int64, error) {
		if !s.known.Load() {
			return 0, errUndivided
		}
		return s.bytes.Load(), nil
	}}
}

// divide goes by the last room that it knew, if the disk cannot be measured.
func (r *sharedRoom) divide(now time.Time) error {
	r.mu.Lock()
	shares := r.shares
	r.mu.Unlock()
	kept, used := math.Exp(-now.Sub(cmp.Or(r.dividedAt, now)).Hours()/24), int64(0)
	for _, s := range shares {
		frames := s.counts.reported.Load()
		s.weight, s.frames = s.weight*kept+float64(frames-s.frames), frames
		used += s.counts.onDisk()
	}
	r.dividedAt = now
	overflowed := r.overflowed.Load()
	room, err := r.measure(used+overflowed, len(shares))
	r.overflowLimit.Store(min(room/4, overflowed+max(room-used-overflowed, 0)/2))
	apportion(max(room-overflowed, 0), shares)
	return err
}

// apportion divides some room among the gateways' spools.
func apportion(room int64, shares []*share) {
	type claim struct {
		opened      bool
		has, earned int64 // earned is what its traffic adds to that, or to its equal part
		weight      float64
	}
	claims, equal := make([]claim, len(shares)), room/2/int64(max(len(shares), 1))
	spare, free, weights, earned := room, room, 0.0, int64(0)
	for i, s := range shares {
		counts := &s.counts.cluster
		c := claim{opened: counts.opened.Load()} // first, since it is set last
		c.has = max(counts.spoolBytes.Load(), counts.spoolClaim.Load()) + s.counts.server.spoolBytes.Load()
		// What a spool holds shows how busy its gateway was before this run.
		c.weight = max(s.weight, float64(c.has+counts.shelfBytes.Load())/spool.UsualReportBytes, 1)
		claims[i], spare, free, weights = c, spare-max(c.has, equal), free-c.has, weights+c.weight
	}
	for i, s := range shares {
		c := &claims[i]
		c.earned = max(equal+int64(float64(room/2)*s.weight/weights)-max(c.has, equal), 0)
		earned += c.earned
	}
	// Some may still hold more than they are due. The others then get the same part of what they have earned.
	granted := min(earned, max(spare, 0))
	for i, c := range claims {
		more := float64(granted)*float64(c.earned)/float64(max(earned, 1)) + float64(max(spare-granted, 0))*c.weight/weights
		// After the room has shrunk, even the equal parts may not be there.
		shares[i].bytes.Store(min(max(c.has, equal)+int64(more), c.has+max(free, 0)))
		shares[i].known.Store(c.opened)
	}
}

func (r *sharedRoom) measure(used int64, gateways int) (int64, error) {
	if r.fixed > 0 {
		return r.fixed, nil
	}
	_ = os.MkdirAll(r.dir, 0o700) // or else Space fails
	free, _, err := vfs.System.Space(r.dir)
	if err == nil {
		r.last = min(lessReserve(int64(free)+used), mostSpoolBytes*int64(gateways))
	}
	return r.last, err
}
