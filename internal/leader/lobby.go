package leader

import (
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A copy that is like no meter at its address is noise, or has a damaged address. A look-up finds the sender of such a copy far more often
// than a search does, and that meter's leader then explains or mends nearly all. So it waits in the lobby, where it costs
// no senders, no group and no search. It goes on to the search if that brings nothing, unless it is faint.

// A Look is what a leader wants to have looked up.
type Look uint8

const (
	// LookEverywhere is for the latest deliveries and the index of senders, and for other nodes' if this one lacks some shards.
	LookEverywhere Look = iota
	// LookHere is for a faint copy, which is not worth the other nodes' time.
	LookHere
	// LookAgain is for a faint copy that the latest deliveries seem to have.
	LookAgain
)

// A Lead is what a look-up has given.
type Lead uint8

// The leads, from the least.
const (
	NotLookedUp Lead = iota
	NoLead
	// Advertised copies are being looked up by other nodes.
	Advertised
	// A Referred copy has gone to the leader of a meter that may have sent it, and a Claimed one to a leader that seems to have delivered its frame.
	Referred
	Claimed
)

// LookUp refers a copy to the shards that may explain it. It must not block, or call the leader.
type LookUp func(*SearchRequest, record.Age, Look) Lead

// lobbyWaits are when a copy's turns come: once nearly all its siblings have, once a pressed cluster has answered, and once the latest siblings have come.
var lobbyWaits = [...]time.Duration{timing.SiblingsCome, timing.Hold / 3, timing.UplinkLag + timing.SiblingsCome/2}

// lobbyShare is the part of MaxHeld that the lobby has places for. If it is crowded, the oldest get their turns early.
const lobbyShare = 8

// lobby has the copies that wait for each turn, oldest first.
type lobby [len(lobbyWaits)][]visitor

func (l *lobby) count() (n int) {
	for _, queue := range l {
		n += len(queue)
	}
	return n
}

// A visitor has all that the turn of a faint copy takes, since the copy itself has long left the cache.
type visitor struct {
	*SearchRequest
	hashes  [2]uint64 // for the arrivals
	sinceMs uint32    // on the shard's clock; it may wrap
	faint   bool
}

// lookUp reports whether the copy now waits in the lobby, as a faint one always does.
func (s *searches) lookUp(r *SearchRequest, look Look, clock time.Duration) (waits bool) {
	if s.LookUp != nil {
		r.Lead = s.LookUp(r, record.Age{Epoch: s.shard.EpochAt(r.Since)}, look)
	}
	v := visitor{SearchRequest: r, sinceMs: uint32(clock.Milliseconds()), faint: look == LookHere}
	if !v.faint && r.Lead <= NoLead {
		return false
	}
	if r.passage = inLobby; !v.faint {
		r.passage = awaitingAnswer
	} else if r.Lead == Claimed {
		return true
	}
	arrivals.AppendHashes(v.hashes[:0], r.Report.Frame())
	s.lobby[0] = append(s.lobby[0], v)
	return true
}

// tendLobby gives at most mostPassedOn copies of each queue their turns.
func (s *searches) tendLobby(clock time.Duration, pace Pace) {
	for i := len(s.lobby) - 1; i >= 0; i-- {
		queue, due := s.lobby[i], 0
		excess := s.lobby.count() - max(s.MaxHeld/lobbyShare, mostPassedOn)
		for due < min(len(queue), mostPassedOn) && (due < excess || int64(int32(uint32(clock.Milliseconds())-queue[due].sinceMs)) >= lobbyWaits[i].Milliseconds()) {
			due++
		}
		for from := 0; from < due; from += table.WarmBatch {
			batch := queue[from:min(from+table.WarmBatch, due)]
			s.warmVisitors(batch)
			for _, v := range batch {
				if s.takeTurn(v, i == 0 && (pace.Choosy || !v.faint && v.Lead == Advertised)) && i+1 < len(s.lobby) {
					s.lobby[i+1] = append(s.lobby[i+1], v)
				}
			}
		}
		clear(queue[:due])
		s.lobby[i] = queue[due:]
	}
}

func (s *searches) warmVisitors(batch []visitor) {
	hashes := make([]uint64, 0, 2*table.WarmBatch)
	for i := range batch {
		if v := &batch[i]; v.faint {
			hashes = append(hashes, v.hashes[:]...)
		} else {
			s.warmed += byte(v.passage)
		}
	}
	s.warmed += s.shard.Arrivals.Warm(hashes)
}

// takeTurn reports whether the copy needs another. It is patient with one whose answer may be late, as any is in an overload.
// An advertised copy's takes four or five pulses even on a calm cluster: to a replica, to its leader, through the log, and back.
func (s *searches) takeTurn(v visitor, patient bool) (again bool) {
	switch {
	case v.faint && !s.shard.Arrivals.Has(v.hashes[:]):
		return true
	case !v.waits():
	case v.faint:
		return s.LookUp != nil && s.LookUp(v.SearchRequest, record.Age{Epoch: s.shard.EpochAt(v.Since)}, LookAgain) != Claimed
	case patient:
		return true
	default:
		s.searchWithNeighbours(v.SearchRequest)
	}
	return false
}
