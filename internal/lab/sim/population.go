package sim

import (
	"errors"
	"math"
)

// Population says what a scenario's meters send. It stores nothing for each meter:
// any reading is worked out from the seed, the meter and the reading's turn.
// Without Sources, meters have no type, and send the Fleet's random bytes.
type Population struct {
	// Sources share the meters equally.
	Sources []Source
	// Unnamed keeps the meters' types from the service.
	Unnamed bool
	// Earlier is how many readings of each meter arrived clean before the log began.
	Earlier int
	// Missed is the share of readings that no station hears, on top of a file's own gaps.
	Missed float64
	// Gap is how many readings each meter has sent, unheard, between its Earlier ones and the log.
	Gap uint32
}

// The usual values for a Population that has Sources. A type's model learns from
// a meter's second reading on.
const (
	DefaultEarlier = 2
	DefaultMissed  = 0.03
)

func (p Population) validate() error {
	if len(p.Sources) == 0 && (p.Earlier != 0 || p.Missed != 0) {
		return errors.New("earlier and missed readings need payloads, even if random ones")
	}
	return errors.Join(within("number of earlier readings", p.Earlier, 0, 1000), within("missed share", p.Missed, 0, 0.9))
}

// Digest differs between populations whose meters differ. It is 0 without Sources.
func (p Population) Digest() uint64 {
	digest := uint64(p.Earlier) ^ uint64(p.Gap)<<16 ^ math.Float64bits(p.Missed)
	for i, s := range p.Sources {
		digest = digestOf(digest^s.digest+uint64(s.ReadingBytes), []byte(p.typeName(&p.Sources[i])))
		digest = digestOf(digest, []byte(s.Name))
	}
	return digest
}

func (p Population) typeName(s *Source) string {
	if p.Unnamed {
		return ""
	}
	return s.Name
}

// Source is a meter's. It is nil if the population has none.
func (p Population) Source(seed uint64, meter uint32) *Source {
	if len(p.Sources) == 0 {
		return nil
	}
	return &p.Sources[streamSource.draw(seed, uint64(meter))%uint64(len(p.Sources))]
}

// Reading gives the reading that is heard in a meter's turn, counted from 0. The
// first Earlier turns are before the log. Without Sources it has no payload.
func (p Population) Reading(seed uint64, meter, turn uint32) Sent {
	first, source := FirstCounter(seed, meter), p.Source(seed, meter)
	if source == nil {
		return Sent{FCnt: first + turn}
	}
	key, payload := streamMeter.draw(seed, uint64(meter)), make([]byte, source.ReadingBytes)
	n := turn + p.missedBefore(key, turn)
	if turn >= uint32(p.Earlier) {
		n += p.Gap
	}
	return Sent{FCnt: first + source.reading(payload, key, n), Payload: payload}
}

// Readings gives n of a meter's readings, from a turn on.
func (p Population) Readings(seed uint64, meter, turn uint32, n int) (all []Sent) {
	for i := range uint32(n) {
		all = append(all, p.Reading(seed, meter, turn+i))
	}
	return all
}

// Sender describes a meter as a log would, but for its Earlier readings.
func (p Population) Sender(seed uint64, meter uint32) Sender {
	s := Sender{Lowest: FirstCounter(seed, meter)}
	if source := p.Source(seed, meter); source != nil {
		s.Type, s.ReadingBytes = p.typeName(source), source.ReadingBytes
	}
	return s
}

// missedBefore counts the readings that nobody heard between turn 0 and this one.
// Meters differ widely, and a third of the misses prolong an outage. Each block of
// a meter's turns has as many misses as the next, so none before it need be drawn.
func (p Population) missedBefore(key uint64, turn uint32) uint32 {
	const block = 128
	d := dice(streamMissed.draw(key, 0))
	perBlock := uint32(-math.Log(1-d.unit())*block*p.Missed/(1-p.Missed) + d.unit())
	missed, at := turn/block*perBlock, 0
	d = dice(streamMissed.draw(key, 1+uint64(turn/block)))
	for i := range perBlock {
		if i == 0 || d.below(3) != 0 {
			at = d.below(block)
		}
		if at < int(turn%block) {
			missed++
		}
	}
	return missed
}
