package fitness

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// A wait for a core shows no slow machine: in an overload the queue gathers at any node. So it counts only beside one of two other signs.
// The machine offers less than its peers' do, which shows at once, and under any load. Or the node is full while they have room, which takes
// seconds to show, but sees every cause: a neighbour in its caches, a busy host, or more work than the others. See journal/room.md.

// equalFrom is the part of its peers' speed, or of their room, from which a node counts as their equal.
const equalFrom = 0.8

// Batches grow with the load, so peers that use four fifths of their cores can take half as much again. So beside
// peers that are prompt, a node is cramped under roomyFrom already. It tries more work only from half way between that and theirs.
const roomyFrom = (1 + equalFrom) / 2

// standing is a node's processor beside its peers'.
type standing struct {
	// speed is a part of theirs.
	speed float64
	// room is the part of its work that would leave it as much unused speed as they have, or less by as much as it is slower.
	room float64
	// spared is as in the Observations, and idle and full as in the coreMeter.
	spared     float64
	idle, full bool
	// prompt says that most peers have time to spare.
	prompt bool
}

func (m *coreMeter) standing(o *Observations) standing {
	s := standing{speed: 1, room: 1, spared: o.Spared, idle: m.idle(), full: m.full()}
	if own, usual := m.lasting(o.Supply), usualOf(o.Alive, (*peerpb.Beacon).GetSpeed); own > 0 && usual > 0 {
		s.speed = own / usual
	}
	if usual, known := usualWait(o, math.MaxInt64); known {
		s.prompt = usual.CPU < roomUnder
	}
	// Nodes that share their processors have the same room, whichever of them is the busiest.
	if m.taken > 0 {
		s.room = 1 - (min(s.speed, 1)*usualOf(o.Alive, roomOffered)-m.room())/m.taken
	}
	return s
}

// roomOffered is none at a node that has given up work itself. Otherwise one busy shard would drive out each node in turn.
func roomOffered(peer *peerpb.Beacon) float32 {
	if peer.Relief != nil {
		return 0
	}
	return peer.Room
}

// usualOf returns a figure that most peers reach, and two at least, or the last of them would be left with everything.
// It returns 0 if there is none to go by. Release 0.7 tells neither speed nor room.
func usualOf(alive map[uint32]*peerpb.Beacon, figure func(*peerpb.Beacon) float32) float64 {
	figures := make([]float32, 0, len(alive))
	for _, peer := range alive {
		if !peer.Unfit {
			figures = append(figures, figure(peer))
		}
	}
	if len(figures) < 2 {
		return 0
	}
	return float64(lowerMedian(figures))
}

func (s standing) slower() bool { return s.speed < equalFrom }

func (s standing) cramped() bool {
	return s.full && (s.room < equalFrom || s.room < roomyFrom && s.prompt)
}

// lateness is over 1 if a wait for a core counts against the node. One that is cramped acts before its receipts suffer,
// but not at the wait up to which it spends its spare time.
func (s standing) lateness(wait time.Duration) float64 {
	switch {
	case s.cramped():
		return float64(wait) / float64(2*roomUnder)
	case s.slower():
		return float64(wait) / float64(timing.Late)
	}
	return 0
}

// evidence says how many times over a late look counts. Equal nodes that share a processor dip to 0.7 of
// the others' speed for a look or two, which counts a quarter. At 0.4 a look counts four times.
func (s standing) evidence() float64 {
	deficit := max(equalFrom-s.speed, 0) / (1 - equalFrom)
	if s.cramped() {
		return max(deficit*deficit, 0.5)
	}
	return deficit * deficit
}

// carries returns the weight that the node's speed is enough for, with the replicas that it holds.
func (s standing) carries() int { return weightAt(s.speed / (1 - s.spared)) }

// mayTakeBack says whether the node should try to do with a step less. Its wait is short because it has shed the work, so that is no guide.
// No share of the replicas lessens the last step's stations and searches.
func (s standing) mayTakeBack(r Relief) bool {
	if s.room < (1+roomyFrom)/2 {
		return false
	}
	return !s.slower() || r.Steps > 1 && s.carries() > r.Weight()
}

// weightAt returns what a node can lead at a part of its peers' speed. Following is half of its work, and stays, so at half speed that is nothing.
func weightAt(speed float64) int {
	if speed >= equalFrom {
		return FullWeight
	}
	return int(max(FullWeight*(2*speed-1), 0))
}

// PartCarried returns the part of a node's usual replicas that is right for one with a part of its peers' speed.
func PartCarried(speed float64) float64 { return min(speed/equalFrom, 1) }
