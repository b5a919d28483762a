package erased

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Epochs reads a list by its record.Epochs. The shard that has a report gives it one, and
// the shard that verifies its frame turns that into a time of its own with Date.
type Epochs struct{ l *List }

// Epochs returns that view.
func (l *List) Epochs() Epochs { return Epochs{l} }

// epochs has the latest that a numbered erasure has ended, and the latest of one that is no longer listed.
type epochs struct{ ended, forgotten record.Epoch }

// Now returns that of a report which comes now.
func (es Epochs) Now() record.Epoch { return max(es.l.epochs.ended, record.FirstEpoch) + 1 }

// nobody is no meter's EUI. Its erasure notes where in the shard's feeds and on its clock an epoch ended.
const nobody = 0

// Beginning returns the list of a shard that enters an epoch by no meter's erasure: after a handover, or because it has missed one. Resolved must follow.
func (es Epochs) Beginning(epoch record.Epoch, now Ends, clock time.Duration) *List {
	if epoch <= es.Now() {
		return es.l
	}
	return es.l.With([]uint64{nobody}, nil, now, clock, epoch-1)
}

// SpansHandover reports whether a recent handover has yet to end an epoch. A meter's erasure does not stand in for that, since a repeat moves it.
func (es Epochs) SpansHandover(clock time.Duration) bool {
	n := len(es.l.handovers)
	return n > 0 && es.Spans(es.l.handovers[n-1].at, clock)
}

// Spans is SpansHandover, for the one at some time.
func (es Epochs) Spans(handover, clock time.Duration) bool {
	return clock < handover+RememberFor && es.endedFor(handover) == nil
}

// EndedByNobody returns how many of the list's erasures only end an epoch.
func (es Epochs) EndedByNobody() (n int) {
	for i := range es.l.erasures {
		if es.l.erasures[i].onlyEndsEpoch() {
			n++
		}
	}
	return n
}

// Enders returns a test of whether the list has a meter's erasure that ended some epoch.
func (es Epochs) Enders(epoch record.Epoch) func(eui uint64) bool {
	euis := map[uint64]bool{}
	for i := range es.l.erasures {
		if e := &es.l.erasures[i]; e.numbered() && e.epoch == epoch {
			euis[e.eui] = true
		}
	}
	return func(eui uint64) bool { return euis[eui] }
}

// endedFor returns the first erasure of nobody since a handover, or nil.
func (es Epochs) endedFor(handover time.Duration) *erasure {
	for i := es.l.first(func(e *erasure) bool { return e.at >= handover }); i < len(es.l.erasures); i++ {
		if e := &es.l.erasures[i]; e.onlyEndsEpoch() {
			return e
		}
	}
	return nil
}

// Divides reports whether an epoch ended with a handover, so that reports can be told apart by theirs.
// None did below the fifth level, or if the call failed halfway.
func (es Epochs) Divides(handover time.Duration) bool {
	from, to := es.l.first(func(e *erasure) bool { return e.at >= handover }), es.l.first(func(e *erasure) bool { return e.at-handover > HandoverLasts })
	return slices.ContainsFunc(es.l.erasures[from:to], func(e erasure) bool { return e.onlyEndsEpoch() })
}

// HandoverLasts is how long after a handover its call may end an epoch, in two more steps.
const HandoverLasts = 2 * timing.Execute

// CoverUntil withholds the unexplained reports at an address up to the end of a handover's epoch, and
// reports false if none has ended. It changes the list, which Without must have just returned.
func (es Epochs) CoverUntil(addr frame.DevAddr, handover time.Duration) bool {
	e := es.endedFor(handover)
	if e != nil && !slices.Contains(e.addrs, addr) {
		e.addrs = append(slices.Clip(e.addrs), addr)
	}
	return e != nil
}

// At returns that of a copy which has been held since some time.
func (es Epochs) At(since time.Duration) record.Epoch {
	return es.before(func(e *erasure) bool { return e.at >= since })
}

// OfVerdict returns that of the report whose verdict lies at a position.
func (es Epochs) OfVerdict(position uint64, verdict []byte) record.Epoch {
	if record.FollowsErasures(verdict) {
		return es.before(func(e *erasure) bool { return position < e.judged })
	}
	return es.before(func(e *erasure) bool { return position < e.Verdicts })
}

// before returns the latest that is covered by all the erasures which pass a test, and by all that are yet to come.
func (es Epochs) before(later func(*erasure) bool) record.Epoch {
	if n := len(es.l.erasures); n == 0 || !later(&es.l.erasures[n-1]) {
		return es.Now()
	}
	return es.l.indexed().earliestFrom[es.l.first(later)]
}

// Date returns the time nearest to an estimate that lies within an epoch: after the erasures that spare it, and before those that cover it.
func (es Epochs) Date(epoch record.Epoch, estimate time.Duration) time.Duration {
	if epoch == record.NoEpoch {
		return estimate
	}
	covering := len(es.l.erasures)
	if epoch < es.Now() {
		covering, _ = slices.BinarySearch(es.l.indexed().latestTo, epoch)
	}
	if covering > 0 {
		estimate = max(estimate, es.l.erasures[covering-1].at+1)
	}
	if covering < len(es.l.erasures) {
		estimate = min(estimate, es.l.erasures[covering].at)
	}
	return estimate
}

// Forgot reports whether an erasure that covers an epoch is no longer listed. Only its Cutoff is then left.
func (es Epochs) Forgot(epoch record.Epoch) bool {
	return epoch != record.NoEpoch && epoch <= es.l.epochs.forgotten
}

func epochBounds(erasures []erasure) (latestTo, earliestFrom []record.Epoch) {
	n := len(erasures)
	latestTo, earliestFrom = make([]record.Epoch, n), make([]record.Epoch, n)
	latest, earliest := record.NoEpoch, record.Epoch(math.MaxUint32)
	for i := range n {
		latest, earliest = max(latest, erasures[i].epoch), min(earliest, erasures[n-1-i].epoch)
		latestTo[i], earliestFrom[n-1-i] = latest, earliest
	}
	return latestTo, earliestFrom
}

// AppendHead appends nothing before the first numbered erasure, and then these words (8):
//
//	| ended | forgotten | for each erasure, its epoch and judged |
func (es Epochs) AppendHead(head []byte) []byte {
	if es.l.epochs == (epochs{}) {
		return head
	}
	head = codec.AppendWords(head, uint64(es.l.epochs.ended), uint64(es.l.epochs.forgotten))
	for _, e := range es.l.erasures {
		head = codec.AppendWords(head, uint64(e.epoch), e.judged)
	}
	return head
}

// ReadHead reads what AppendHead wrote, into a list that has just been read.
func (es Epochs) ReadHead(c *codec.Cursor) {
	es.l.epochs = epochs{record.Epoch(c.U64()), record.Epoch(c.U64())}
	for i := range es.l.erasures {
		es.l.erasures[i].epoch, es.l.erasures[i].judged = record.Epoch(c.U64()), c.U64()
	}
}
