package verify

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
)

// refuted remembers tag trials that Resolvers have made in vain. At a crowded address each look takes more than
// a bucket earns between two. Without this, all of that would go to the same trials, and few frames would get new ones.
type refuted struct {
	trials map[uint64]struct{}
	usedAt time.Duration
}

const (
	// Those of all looks are remembered once one has starved, or has had leastRefuted. The most take about 9 MB.
	leastRefuted, mostRefuted = 1 << 12, 1 << 18
	// refutedFor outlasts the longest pause between two looks.
	refutedFor = 2 * savingTime
)

// nameOfTrial covers all that a trial's outcome depends on.
func nameOfTrial(f Frame, g guess) uint64 {
	var space [frame.MaxSize + 48]byte
	s := f.Meters[g.meter].Session
	name := append(append(space[:0], s.NwkSKey[:]...), byte(f.Layout.Profile()), byte(s.Profile), byte(s.Form), s.Usual.Port)
	for i, set := range [...]bool{s.Usual.Confirmed, s.Usual.ADR, s.Usual.ACK} {
		if set {
			name[len(s.NwkSKey)] |= 0x80 >> i
		}
	}
	name = append(append(name, s.Version), s.AppSKey[:]...)
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint32(name, g.fcnt), f.Data...))
}

func (r *refuted) has(f Frame, g guess) (known bool) {
	if r.trials != nil {
		_, known = r.trials[nameOfTrial(f, g)]
	}
	return known
}

// learn takes the guesses of the frames that a Resolver has left unknown.
func (r *refuted) learn(s *Resolver) {
	tagged := func(i int) []guess {
		if s.frames[i].Layout.HasOnlyMIC() {
			return nil
		}
		return s.guesses[i]
	}
	count := 0
	for _, i := range s.result.Unknown {
		count += len(tagged(i))
	}
	if count >= leastRefuted || s.result.Starved {
		r.usedAt = s.now
	} else if r.trials == nil {
		return
	}
	if r.trials == nil || len(r.trials) == mostRefuted && count < mostRefuted {
		r.trials = map[uint64]struct{}{}
	}
	for _, i := range s.result.Unknown {
		for _, g := range tagged(i) {
			if len(r.trials) < mostRefuted {
				r.trials[nameOfTrial(s.frames[i], g)] = struct{}{}
			}
		}
	}
}

func (r *refuted) expire(now time.Duration) {
	if now-r.usedAt > refutedFor {
		r.trials = nil
	}
}
