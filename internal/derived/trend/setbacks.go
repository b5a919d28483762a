package trend

import (
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Setbacks are a replica's recent losses and unverified frames, and which of them have been made good since. Totals cannot say
// that, since a backlog or a late key also mends what came before the window. Nothing that is replicated may depend on them.
// A nil one ignores what it is told, and any other is safe for concurrent use.
type Setbacks struct{ losses, frames sampler }

// Lost notes a session's counters from first up to end. The shard had counted so many losses before them.
func (s *Setbacks) Lost(before, session uint64, first, end uint32) {
	if s != nil {
		s.losses.add(setback{number: before, key: session, first: first, size: end - first})
	}
}

// Found takes back a session's lost counters from first up to end.
func (s *Setbacks) Found(session uint64, first, end uint32) {
	if s != nil {
		s.losses.mend(session, first, end)
	}
}

// Unverified notes a verdict that AwaitsRegistry, after so many others.
func (s *Setbacks) Unverified(before uint64, frame []byte, reason api.Reason) {
	if s != nil {
		s.frames.add(setback{number: before, key: xxhash.Sum64(frame), size: 1, reason: uint8(reason)})
	}
}

// Verified takes back the verdicts of all copies of a frame, whose counter now has its reading.
func (s *Setbacks) Verified(frame []byte) {
	if s != nil {
		s.frames.mend(xxhash.Sum64(frame), 0, 1)
	}
}

// AwaitsRegistry reports whether a frame with this verdict is kept, and so may yet give a reading.
func AwaitsRegistry(reason api.Reason) bool {
	switch reason {
	case api.Reason_REASON_UNKNOWN_METER, api.Reason_REASON_BAD_TAG, api.Reason_REASON_WRONG_LENGTH, api.Reason_REASON_WRONG_PROFILE,
		api.Reason_REASON_SHARED_KEYS, api.Reason_REASON_UNCONFIRMED, api.Reason_REASON_KEY_IN_DOUBT:
		return true
	}
	return false
}

// setback is a run of lost counters, or one report.
type setback struct {
	number              uint64 // its place in the shard's total
	key                 uint64
	first, size, mended uint32
	// weight is how many like it it stands for.
	weight float32
	// earlier is the place, from 1, of the last setback before it with its key.
	earlier uint16
	reason  uint8
}

// draw is spread evenly from 0 to 1.
func (b *setback) draw() float64 {
	return float64(codec.Mix(codec.Mix(b.key)+uint64(b.first))>>11) / (1 << 53)
}

// mostSetbacks keeps the error of a shard's figure to a few percent, in 150 KB.
const mostSetbacks = 2048

// sampler has all setbacks while they are few. Beyond that it has each with the chance size ÷ threshold, so no long run is left to chance.
type sampler struct {
	mu        sync.Mutex
	all       []setback
	latest    map[uint64]uint16 // by key, as setback.earlier
	threshold float64
}

// weigh reports whether a setback is in the sample.
func (s *sampler) weigh(b *setback) bool {
	b.weight = max(b.weight, 1, float32(s.threshold/float64(b.size)))
	return b.weight == 1 || b.draw()*float64(b.weight) < 1
}

func (s *sampler) add(b setback) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.weigh(&b) {
		return
	}
	s.link(b)
	for len(s.all) > mostSetbacks {
		s.threshold = 2 * max(s.threshold, 1)
		s.retain(s.weigh)
	}
}

func (s *sampler) link(b setback) {
	if s.latest == nil {
		s.latest = map[uint64]uint16{}
	}
	b.earlier = s.latest[b.key]
	s.all = append(s.all, b)
	s.latest[b.key] = uint16(len(s.all))
}

func (s *sampler) retain(stays func(*setback) bool) {
	all := s.all
	s.all = all[:0]
	clear(s.latest)
	for _, b := range all {
		if stays(&b) {
			s.link(b)
		}
	}
}

func (s *sampler) mend(key uint64, first, end uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at := s.latest[key]; at > 0; at = s.all[at-1].earlier {
		b := &s.all[at-1]
		if from, to := max(first, b.first), min(end, b.first+b.size); from < to {
			b.mended += min(to-from, b.size-b.mended)
		}
	}
}

// forget drops the setbacks before a number.
func (s *sampler) forget(before uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.all, func(b setback) bool { return b.number < before }) {
		s.retain(func(b *setback) bool { return b.number >= before })
	}
	if len(s.all) < mostSetbacks/4 {
		s.threshold /= 2
	}
}

// standing returns how many of so many setbacks with a reason are not mended. They are those that it has before a number.
// It scales the count by the sample's share, so that it is exact if all are mended, or none.
func (s *sampler) standing(count, before uint64, reason api.Reason) uint64 {
	if count == 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var all, mended float64
	for _, b := range s.all {
		if b.number < before && b.reason == uint8(reason) {
			all, mended = all+float64(b.weight)*float64(b.size), mended+float64(b.weight)*float64(b.mended)
		}
	}
	return uint64(math.Round(float64(count) * (1 - mended/max(all, 1))))
}
