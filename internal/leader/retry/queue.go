// Package retry tries a shard's kept frames again, for one term of leadership.
//
// A Queue has one job for each address at which there is work. The job says why its frames are
// tried, how far that has come, and what it waits for. Three workers take the jobs in turn: rounds reads
// and tries the frames of many addresses together, farSearches looks for counters that no Window had,
// and savings makes those searches again as the risk budget can pay for them.
//
// These must stay true:
//
//  1. A job's address stays among the shard's due ones until the job is done, or waits only for
//     savings. So whatever a Queue forgets, the next leader's does again.
//  2. No mistake here can remove a frame, since the shard does that only when the frame's counter has a reading.
//  3. No work is chosen by whether a tag has matched. The frames that match nothing get the same trials, and pay for them.
//     Only a thaw may follow from matches, for the reasons that thaw.go gives.
package retry

import (
	"cmp"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// Shard is what a Queue may read, as of the last entry that was applied.
type Shard struct {
	Format   *frame.Format
	Sessions *sessions.View
	Counters *counters.View
	Kept     *kept.View
	Cold     *cold.View
	Range    codec.Range
	// Dormant reports whether a session's device is disabled.
	Dormant func(table.Row) bool
}

// Leader is what a Queue needs of the one that runs it.
type Leader interface {
	// Clock turns the node's time into the shard's.
	Clock(now time.Duration) time.Duration
	// ClockBeganMs returns the time of day at which that clock would have begun, had it never stood still.
	ClockBeganMs(now time.Duration) int64
	// AgreedBeganMs is that by the time of day which dates the reports, so that one wrong clock cannot move a lapse.
	AgreedBeganMs(now time.Duration) int64
	// Execute adds an encoded command to the log.
	Execute(command []byte)
	// Troubled has the status name the meter of a frame that gives no reading.
	Troubled(addr frame.DevAddr, f *record.Finding, heardMs int64)
	// HasHadErasure reports whether an erased meter may have used an address, until some time on the shard's clock or later.
	HasHadErasure(_ frame.DevAddr, since time.Duration) bool
	// FollowsMarks reports whether an address has erasure marks, and some reports were surely heard after the times of all.
	FollowsMarks(addr frame.DevAddr, reports []byte) bool
	// Room is the disk for the kept frames, in bytes.
	Room() uint64
	Budget() *verify.Budget
	// SaveRisk must follow the trials of plain frames at once.
	SaveRisk(now time.Duration)
	// Write adds a step to the log. Steps returns the bytes of all those of the term, and of those that have been applied.
	Write(entry.Step)
	Steps() (written, applied uint64)
	// MetersAt returns each way in which a session may have sent a kept frame, and its proof
	// with no counter. They are valid until the leader next looks at any address.
	MetersAt(*frame.Layout, frame.DevAddr) ([]verify.Meter, []entry.Proof)
	// NoteMIC says that a frame has borne no more than a session's MIC, as it would under another AppSKey.
	NoteMIC(entry.Proof, record.Report)
	// WithPayloadTag adds to a frame's proof whether its payload begins with a conformant meter's tag.
	WithPayloadTag(p entry.Proof, layout *frame.Layout, data, reports []byte) entry.Proof
	// MayAwaitFleetKey reports whether an earlier leader may have kept a standard frame for want of the key that this one has.
	MayAwaitFleetKey(addr frame.DevAddr, data []byte) bool
	// Sources returns those of the searched reports that are copies of a rebuilt frame whose tag has held.
	Sources(p entry.Proof, layout *frame.Layout, rebuilt, searched []byte) []byte
}

// Limits bound a Queue's memory. A zero stands for the usual limit.
type Limits struct {
	// MostGathered kept frames are read for one Round, and MostResolved of one address are looked at together.
	MostGathered, MostResolved int
	// MostFarFrames are searched for their counters at a time.
	MostFarFrames int
	// FarWraps, if set, is how many wraps of the counter bits such a search goes.
	FarWraps int
}

func (l Limits) orUsual() Limits {
	return Limits{cmp.Or(l.MostGathered, 1<<17), cmp.Or(l.MostResolved, 4096), cmp.Or(l.MostFarFrames, 1<<16), l.FarWraps}
}

// Queue is the work on one shard's kept frames. Times are readings of the node's monotonic clock.
type Queue struct {
	*jobs
	rounds   rounds
	far      farSearches
	savings  savings
	renewals renewals

	work              float64 // trials that it may still make
	tendedAt, wroteAt time.Duration
	soughtAt          time.Duration // the last seekSilent, on the shard's clock
	shut              bool          // the last tick was a TickShut
	sayShutAt         time.Duration // when the next NoteShut is due
	told              uint64        // the last position of a due address that the log was told of
}

// New goes on from the shard's first due address.
func New(shard Shard, leader Leader, limits Limits, now time.Duration) *Queue {
	first, end := shard.Kept.DuePositions()
	all := &jobs{shard: shard, leader: leader, limits: limits.orUsual(), now: now, byAddr: map[frame.DevAddr]*job{}}
	q := &Queue{jobs: all, told: first, wroteAt: now, soughtAt: leader.Clock(now)}
	q.savings = savings{jobs: all, lanes: newLanes(), review: review{wanted: shard.Kept.Counts().Waiting > 0, at: now + reviewAfter}}
	q.renewals.left = lingering{true, true} // the last leader may have left some
	q.far = farSearches{jobs: all, savings: &q.savings, byStation: map[uint64]*stationSearches{}}
	q.rounds = rounds{jobs: all, far: &q.far, savings: &q.savings, renewals: &q.renewals, taken: first, ownFrom: end, retried: first, shutOut: resumeShutOut(shard.Kept.ShutOut(), now)}
	return q
}

// Search looks for the counter of a frame that has just been kept.
func (q *Queue) Search(addr frame.DevAddr, r record.Report) { q.far.begin(q.at(addr), r, onArrival) }

// Look has an address's frames tried in the next Round.
func (q *Queue) Look(addr frame.DevAddr) { q.markDue(addr, 0) }

// LookAsAfterPut is Look for a frame that came before a put, and was kept too late for that one's. It must not depend on a match.
func (q *Queue) LookAsAfterPut(addr frame.DevAddr) { q.markDue(addr, kept.Put|kept.Changed) }

// LookSoon has them tried after a brief pause, as if its sessions had changed.
func (q *Queue) LookSoon(addr frame.DevAddr) { q.postpone(q.at(addr), briefPause) }

// Found reports whether a far search has lately found a frame's counter.
func (q *Queue) Found(data []byte) bool { return q.far.found.Has(data, 0, 0) }

// Unread returns how many kept frames wait in blocks that this replica cannot read.
func (q *Queue) Unread() int { return q.rounds.unread.count }

// Busy reports whether Tick should be called soon. It leaves out the Rounds for savings, which can wait for the usual ticks.
func (q *Queue) Busy() bool {
	r := &q.rounds
	if q.shut {
		return r.unsorted()
	}
	return r.current != nil && !r.current.isForSavings() || r.taken < q.dueEnd() || r.unsorted() || len(q.far.turns) > 0 || q.savings.canStep()
}

// Behind reports whether the last Tick left work undone for want of time, so that more of them would get through it sooner.
func (q *Queue) Behind() bool { return q.work < 1 && q.Busy() }

// Tick does the work that the time since the last call has earned, at some trials a second.
// It may return a Round, which must be passed to Index.Gather, on any goroutine.
func (q *Queue) Tick(now time.Duration, rate float64) *Round {
	const (
		mostWork = 8000 // trials, which take about 4 ms
		// Beyond so many bytes of its own that wait to commit, the log is busy enough. Live
		// traffic's entries do not count: with long round trips there are always many.
		mostWaiting = 2 * entry.UsualBytes
	)
	before := q.rounds.current
	q.work, q.now, q.shut = min(q.work+rate*(now-q.now).Seconds(), mostWork), now, false
	if written, applied := q.leader.Steps(); q.work > 0 && written-applied <= mostWaiting {
		share := int(q.work) + 1
		if q.far.ofRounds > q.limits.MostFarFrames/8 { // it would only outrun them
			share = share/8 + 1
		} else if q.far.count > 0 || q.savings.canStep() {
			share = share/2 + 1
		}
		q.work -= float64(q.rounds.step(share))
		if share = int(q.work); q.far.count > 0 {
			share /= 2
		}
		q.work -= float64(q.savings.step(share))
		q.work -= float64(q.far.step(int(q.work)))
	}
	if now-q.tendedAt >= time.Second {
		q.tendedAt = now
		q.leader.Budget().ShareSurplus(now)
		q.leader.SaveRisk(now)
		q.seekSilent()
		q.renewals.seek(&q.savings)
		q.savings.saveUp()
		q.sayHowFar()
		q.far.forgetIdle()
	}
	if q.rounds.current == before {
		return nil
	}
	return q.rounds.current
}

// TickShut is Tick for a shard that must try no frame. It only sorts them for a split, which would otherwise wait
// until the shard is open, and says each hour that it is shut, so that the time for stations to send again does not run out meanwhile.
func (q *Queue) TickShut(now time.Duration) *Round {
	const work = 1000
	q.now, q.shut = now, true
	if now >= q.sayShutAt {
		q.sayShutAt = now + time.Hour
		q.leader.Write(entry.Step{Code: entry.NoteShut})
	}
	r, before := &q.rounds, q.rounds.current
	switch {
	case !r.unsorted():
	case before != nil:
		r.step(work)
	case now >= r.nextAt:
		r.gather(&Round{covers: r.retried})
	}
	if r.current == before {
		return nil
	}
	return r.current
}

// sayHowFar removes the due addresses that are done. That step also lets frames
// expire in a shard that has no other entry, and closes counters that are open to them.
func (q *Queue) sayHowFar() {
	done := min(q.rounds.retried, q.pausedFrom(), q.far.from())
	if done > q.told || q.shard.Kept.ExpiresBy(q.clock()) || q.now-q.wroteAt >= time.Hour && q.shard.Counters.AnyOpenToKept() {
		q.told, q.wroteAt = max(q.told, done), q.now
		q.leader.Write(entry.Step{Code: entry.Tried, Number: q.told})
	}
}

func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}
