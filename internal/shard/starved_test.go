package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/verify"
)

// spendCleanBudget leaves the usual station nothing to pay for any guess, and then gives the shard an income.
func (r *rig) spendCleanBudget(perSecond float64) {
	budget, stranger := verify.NewBudget(r.now, 0), newMeter(1, frame.Lean, 0)
	data, other := r.heard(stranger, 0, 0).Frame, newMeter(2, frame.Lean, 0)
	for starved := false; !starved; {
		starved = budget.Clean(r.now, 1, frame.Default().Layout(frame.Lean), data, []verify.Meter{{Session: &other.session}}).Starved
	}
	budget.SetRate(r.now, perSecond)
	r.leader.Budget = budget
}

// The searches find frames with closed counters first, and each find calls for a Retry. The budget
// cannot pay for so many in a row, and the searches must not begin again from the first when it runs out.
func TestWhatTheSearchesFoundOutlastsAStarvedRetry(t *testing.T) {
	const imported, closed = 100_000, 12
	r, m := (&rig{t: t, limits: view.Limits{MostResolved: 2*closed + 2, FarWraps: 64}}).start(), newMeter(1, frame.Lean, imported)
	r.put(m)
	r.remove(m)
	r.offer(r.heard(m, imported+10_000, 0))
	r.offer(r.heard(m, imported+10_001, 0))
	for i := range uint32(closed) {
		r.offer(r.heard(m, imported-300*(i+1), 0))
		r.offer(r.heard(m, imported-300*(i+1)+1, 0))
	}
	r.offer(r.heard(newMeter(1, frame.Plain, 0), 7, 0)) // so that the address's last part needs no trial that could be starved
	r.run(10 * time.Second)
	r.spendCleanBudget(100)
	r.put(m)
	r.run(time.Minute)
	r.wantCounters(m, imported+10_000, imported+10_001)
}

func TestAnAddressThatIsStarvedForLongDelaysNoOther(t *testing.T) {
	r := (&rig{t: t, limits: view.Limits{MostGathered: 16, MostResolved: 4}}).start()
	starved, paged := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.offer(r.heard(starved, 0, 0))
	r.run(10 * time.Second)
	r.spendCleanBudget(0)
	r.put(starved)
	r.run(5 * time.Minute)

	r.put(paged)
	r.remove(paged)
	for fcnt := range uint32(100) {
		r.offerFrom(2, r.heard(paged, fcnt, 0))
	}
	r.put(paged)
	r.run(3 * time.Second)
	r.wantCounters(paged, count(0, 100)...)
	r.wantCounters(starved)
}
