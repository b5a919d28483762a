package leader

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

type troubledRig struct {
	troubled
	now       time.Duration
	standings map[uint64]standing
}

func newTroubledRig() *troubledRig {
	r := &troubledRig{standings: map[uint64]standing{}}
	r.troubled = newTroubled(func() time.Duration { return r.now }, func(_ frame.NwkAddr, eui uint64, _ time.Duration) standing { return r.standings[eui] })
	return r
}

func (r *troubledRig) doubt(eui uint64, fcnt uint32, heardMs int64) {
	r.note(1, &record.Finding{Reason: api.Reason_REASON_KEY_IN_DOUBT, EUI: eui, FCnt: fcnt}, heardMs)
}

func TestATroubledMeterIsNamedUntilItsTroubleIsOver(t *testing.T) {
	for name, end := range map[string]func(*troubledRig){
		"a reading":  func(r *troubledRig) { r.standings[7] = standing{sessions: map[uint64]progress{1: {next: 1}}} },
		"its end":    func(r *troubledRig) { r.standings[7] = standing{} },
		"an erasure": func(r *troubledRig) { r.standings[7] = standing{r.standings[7].sessions, true} },
		"silence":    func(r *troubledRig) { r.now += kept.AtMost + 1 },
	} {
		r := newTroubledRig()
		r.standings[7] = standing{sessions: map[uint64]progress{1: {}}}
		r.doubt(7, 5, 2000)
		r.doubt(7, 5, 2001) // another station's copy
		r.doubt(7, 4, 1000)
		if got := r.list(); len(got) != 1 || got[0].DevEui != 7 || got[0].Frames != 2 || got[0].LastUnixMs != 2001 {
			t.Fatalf("named %v", got)
		}
		if end(r); len(r.list()) != 0 {
			t.Errorf("it is still named after %s", name)
		}
	}
}

func TestAFloodOfOneTroubleIsBoundedAndHidesNoOther(t *testing.T) {
	r := newTroubledRig()
	for eui := range uint64(10 * mostTroubled) {
		r.doubt(eui, 0, 0)
	}
	r.note(1, &record.Finding{Reason: api.Reason_REASON_COUNTER_RESET, EUI: 9}, 0)
	if n := len(r.meters[api.Reason_REASON_KEY_IN_DOUBT]); n != mostTroubled {
		t.Errorf("%d meters are remembered", n)
	}
	if got := r.list(); len(got) != api.TroubledListed+1 || got[0].Reason != api.Reason_REASON_COUNTER_RESET {
		t.Errorf("named %d, of which the first is %v", len(got), got[0])
	}
}
