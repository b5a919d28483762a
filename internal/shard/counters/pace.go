package counters

import (
	"math/bits"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// pace gives the gap table room for a fleet that passes the counters of its rings in less than OpenFor.
//
// Each block that leaves a ring while it is still wanted earns a gap, provided that its meter has had readings in it. So the table
// grows with the readings of a week, as the rings would if more meters sent them. Counters that only leap earn nothing.
type pace struct {
	// The gaps that were earned in a period, and in the one before it.
	period, earned, earnedBefore uint64
}

const (
	// pacePeriod is the longest for which a block's gap is wanted.
	pacePeriod     = OpenFor + record.HeardUnit
	readingsToEarn = blockCounters / 8
)

func (p pace) at(clock time.Duration) pace {
	switch period := uint64(clock / pacePeriod); period {
	case p.period:
		return p
	case p.period + 1:
		return pace{period: period, earnedBefore: p.earned}
	default:
		return pace{period: period}
	}
}

// note takes the open counters of such a block.
func (p *pace) note(open uint64, clock time.Duration) {
	if blockCounters-bits.OnesCount64(open) >= readingsToEarn {
		*p = p.at(clock)
		p.earned++
	}
}

func (p pace) gaps(clock time.Duration) int {
	p = p.at(clock)
	return int(p.earned + p.earnedBefore)
}

// AppendPace appends | period | earned | earned before | in words of 8 bytes, or nothing if no gap was ever earned.
func (s *Sets) AppendPace(head []byte) []byte {
	if s.pace == (pace{}) {
		return head
	}
	return codec.AppendWords(head, s.pace.period, s.pace.earned, s.pace.earnedBefore)
}

// ReadPace reads what AppendPace wrote.
func (s *Sets) ReadPace(c *codec.Cursor) {
	c.Words(&s.pace.period, &s.pace.earned, &s.pace.earnedBefore)
}
