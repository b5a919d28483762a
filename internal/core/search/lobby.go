package search

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/core/shard/arrivals"
	"fernmoor.example/reweave/internal/core/timing"
)

// Most noise is faint: it lacks the fleet's prefix, is like no meter at its address, and has no better copy beside it. The few real
// copies among it have lost both their ends, and a look-up finds their senders far more often than a search does. So its leader
// sends such a copy to the lobby, where it gets no group, no search and no journey to a gatherer.
//
// What the pool would have made of them has a price like any search. The leaders let them all in while that pays, and otherwise some as probes.

// lobbyLooks are when the deliveries are asked about a copy again: once nearly all its siblings have come, and once the latest have.
var lobbyLooks = [...]time.Duration{patience, timing.UplinkLag + patience/2}

const (
	// The lobby has places for so small a part of the pool's room. Its copies have no group and no senders, and so take under half the bytes.
	lobbyShare, lobbyCopiesEach = 8, 2
	// poolWork is what a copy takes in the pool beside its searches, and senderWork what each meter at its address adds.
	poolWork, senderWork = 8_000, 4_000
)

type lobby struct {
	fresh   []*Copy                  // the inbox's lock guards it
	waiting [len(lobbyLooks)][]*Copy // for each look, oldest first; the pool's lock guards them
	count   atomic.Int64
}

func (p *Pool) lobbyPlaces() int64 { return int64(p.room() / lobbyShare) }

// addToLobby leaves a copy out only if the workers are far behind, since they keep a quarter of the places free.
func (p *Pool) addToLobby(c *Copy) {
	p.prices.faint.skipped.Add(1)
	p.inboxMu.Lock()
	defer p.inboxMu.Unlock()
	if p.lobby.count.Load() < p.lobbyPlaces() && p.taken() < p.room() {
		p.lobby.count.Add(1)
		p.lobby.fresh = append(p.lobby.fresh, c)
	}
}

// tendLobby looks up the fresh copies, and those whose next look is due. A crowded lobby gives the oldest their last look early. p.mu must be held.
func (p *Pool) tendLobby(fresh []*Copy, now time.Duration) {
	l, pressed := &p.lobby, p.Wait() > timing.SearchOverdue
	for c := range p.unclaimed(fresh) {
		if !pressed {
			p.cfg.Seek(p.stray(c))
		}
	}
	l.waiting[0] = append(l.waiting[0], fresh...)
	excess := int(l.count.Load() - p.lobbyPlaces()*3/4)
	for i, waiting := range slices.Backward(l.waiting[:]) {
		leaving := min(max(excess, 0), len(waiting))
		due := leaving
		for due < len(waiting) && now-waiting[due].arrived >= lobbyLooks[i] {
			due++
		}
		if due == 0 {
			continue
		}
		stays := 0
		for range p.unclaimed(waiting[:leaving]) {
		}
		for c := range p.unclaimed(waiting[leaving:due]) {
			if i+1 < len(l.waiting) {
				l.waiting[i+1], stays = append(l.waiting[i+1], c), stays+1
			}
		}
		clear(waiting[:due])
		l.waiting[i], excess = waiting[due:], excess-(due-stays)
		l.count.Add(int64(stays - due))
	}
}

// unclaimed refers the copies whose transmissions have been delivered, and yields the others that are still unexplained.
func (p *Pool) unclaimed(copies []*Copy) func(func(*Copy) bool) {
	return func(yield func(*Copy) bool) {
		for some := range slices.Chunk(copies, warmBatch) {
			for _, c := range some {
				p.index.warmer.add(c)
			}
			p.index.warmer.read(true)
			hashes := make([]uint64, 0, 2*warmBatch)
			for _, c := range some {
				hashes = arrivals.AppendHashes(hashes, c.Report.Frame())
			}
			p.cfg.Arrivals.Warm(hashes)
			for _, c := range some {
				if c.finding() == nil && !p.claim(c) && !yield(c) {
					return
				}
			}
		}
	}
}

// owesFindToFaint reports whether the lobby would have missed what a task finds: it has a faint copy, and neither a look-up nor a better copy has given its sender.
func (t *task) owesFindToFaint() bool {
	faint := func(c *Copy) bool { return c.faint }
	return !t.referred && slices.ContainsFunc(t.voters, faint) && (!t.match.Certain() || !slices.ContainsFunc(t.voters, func(c *Copy) bool { return !c.faint }))
}
