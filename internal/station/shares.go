package station

import (
	"cmp"
	"math"
	"os"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/store/vfs"
)

// sharedRoom divides a shared agent's disk. Half goes to the gateways in equal parts, so that no flood takes
// another's place. The rest goes by what each has lately heard, so that all last about equally long.
type sharedRoom struct {
	dir       string
	fixed     int64 // or 0 to go by the free space
	last      int64
	shares    []*share
	dividedAt time.Time
}

// share is one gateway's.
type share struct {
	counts *counters
	bytes  atomic.Int64
	frames uint64  // as last seen
	weight float64 // of frames, fading over a day
}

func (r *sharedRoom) add(counts *counters) *share {
	s := &share{counts: counts}
	r.shares = append(r.shares, s)
	return s
}

func (s *share) allow(quarters int64) allowance {
	return allowance{s.bytes.Load() / 4 * quarters, func() (int64, error) { return s.bytes.Load() / 4 * quarters, nil }}
}

// divide goes by the last room that it knew, if the disk cannot be measured.
func (r *sharedRoom) divide(now time.Time) error {
	kept, used, weights := math.Exp(-now.Sub(cmp.Or(r.dividedAt, now)).Hours()/24), int64(0), 0.0
	for _, s := range r.shares {
		frames := s.counts.reported.Load() + s.counts.passed.Load()
		s.weight, s.frames = s.weight*kept+float64(frames-s.frames), frames
		used, weights = used+s.counts.spooled(), weights+s.weight
	}
	r.dividedAt = now
	room, err := r.measure(used)
	// Some may still hold more than has since become their share. So nobody grows into what another has or is due equally.
	equal, spare := room/2/int64(max(len(r.shares), 1)), room
	for _, s := range r.shares {
		spare -= max(s.counts.spooled(), equal)
	}
	for _, s := range r.shares {
		part := 1 / float64(len(r.shares))
		if weights > 0 {
			part = (part + s.weight/weights) / 2
		}
		has := s.counts.spooled()
		s.bytes.Store(min(int64(part*float64(room)), max(has, equal)+max(spare, 0), has+max(room-used, 0)))
	}
	return err
}

func (r *sharedRoom) measure(used int64) (int64, error) {
	if r.fixed > 0 {
		return r.fixed, nil
	}
	_ = os.MkdirAll(r.dir, 0o700) // or else Space fails
	free, _, err := vfs.System.Space(r.dir)
	if err == nil {
		r.last = min(lessReserve(int64(free)+used), mostSpoolBytes*int64(len(r.shares)))
	}
	return r.last, err
}
