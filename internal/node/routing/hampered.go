package routing

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// A search that finds nothing proves nothing unless its strays have met, and the meter's shard has answered.
// A failover delays those only briefly, and they are sent again. Anything longer hampers the search.

const (
	// unsettledFor is how long after a change of the ways the next one belongs to the same trouble.
	unsettledFor = 10 * time.Second
	// hamperLasts lets every leader see it, though some tick late.
	hamperLasts = time.Second
)

// unanswered counts the search's calls that wait, by the timing.Watch in which each was sent. None waits for longer than timing.Try.
type unanswered [2 * timing.Try / timing.Watch]atomic.Int32

func (u *unanswered) sentAt(at time.Duration) *atomic.Int32 {
	return &u[int(at/timing.Watch)%len(u)]
}

func (u *unanswered) longestWait(now time.Duration) time.Duration {
	for wait := min(now.Truncate(timing.Watch), time.Duration(len(u)-1)*timing.Watch); wait > 0; wait -= timing.Watch {
		if u.sentAt(now-wait).Load() > 0 {
			return wait
		}
	}
	return 0
}

// hampers remembers what the search has lately been up against. Only until is for other goroutines.
type hampers struct {
	until atomic.Int64 // a time.Duration

	lookedAt, allLedAt time.Duration
	reroutes           uint32
	// firstChange and lastChange are those of the ways' latest trouble.
	firstChange, lastChange time.Duration
}

// outlook is how the search stands at one moment.
type outlook struct {
	unanswered       time.Duration
	leaderless, shut bool
	reroutes         uint32
}

func (h *hampers) look(now time.Duration, o outlook) {
	if !o.leaderless || h.lookedAt == 0 {
		h.allLedAt = now
	}
	flapping := false
	if o.reroutes != h.reroutes {
		if h.lastChange == 0 || now-h.lastChange > unsettledFor {
			h.firstChange = now
		}
		h.reroutes, h.lastChange = o.reroutes, now
		flapping = now-h.firstChange > timing.Patience // by when all nodes have noticed a death
	}
	if h.lookedAt = now; o.shut || flapping || max(o.unanswered, now-h.allLedAt) > timing.Unanswered {
		h.until.Store(int64(now + hamperLasts))
	}
}

func (h *hampers) inForce(now time.Duration) bool { return now < time.Duration(h.until.Load()) }

// watchSearch is for Pulse's goroutine.
func (r *Router) watchSearch(now time.Duration) {
	if now-r.hampers.lookedAt >= timing.Watch {
		// No beacon tells of a leader behind a cut link, so only a go-between's word shows that there is one.
		leaderless := slices.ContainsFunc(r.Map().Live(), func(shard int) bool { return !r.Reachable(shard) }) && !r.vouched.Load()
		r.hampers.look(now, outlook{unanswered: r.Unanswered(), leaderless: leaderless, shut: r.AnyShut(), reroutes: r.Reroutes()})
	}
}

// Hampered reports whether the copies that are held now may stay unexplained only for want of an answer.
func (r *Router) Hampered() bool { return r.hampers.inForce(r.cfg.Process.Now()) }

// Unanswered returns the longest that any of the search's calls or strays has been on its way.
func (r *Router) Unanswered() time.Duration {
	longest := r.unanswered.longestWait(r.cfg.Process.Now())
	for _, way := range r.reach.Load().ways {
		trip, _ := r.mesh.RoundTrip(way.Node)
		longest = max(longest, trip)
	}
	return longest
}

// LostNotes counts the requests with notes that no leader has answered.
func (r *Router) LostNotes() uint64 { return r.lostNotes.Load() }

// AnyShut reports whether some shard declines candidates until its operator opens it.
func (v *View) AnyShut() bool {
	top := v.topology()
	return slices.ContainsFunc(v.Map().Live(), func(shard int) bool { return topology.Shut(top, shard) })
}
