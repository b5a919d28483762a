package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/table"
)

// One shard keeps all rescues in its ledgers, one has the latest in its rows, and one is raised on the way.
func TestRescuesCountAlikeWhereverTheyLie(t *testing.T) {
	t.Parallel()
	const meters, steps = 3, 600
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		rigs := []*rig{(&rig{t: t, ample: true, upTo: levels.Sixth}).start(), (&rig{t: t, ample: true}).start(), (&rig{t: t, ample: true, upTo: levels.Sixth}).start()}
		var fleet []meter
		for _, r := range rigs {
			fleet = r.putFleet(meters)
		}
		next := make([]uint32, meters)
		for step := range steps {
			if step == steps/2 {
				rigs[2].upTo = levels.Newest
				rigs[2].elect()
			}
			i, luck := random.IntN(meters), random.IntN(100)
			m, fcnt := fleet[i], next[i]+uint32(random.IntN(12)*random.IntN(10)/80)
			if luck >= 70 { // a gap is filled, or a clean copy comes
				fcnt = next[i] - min(next[i], uint32(1+random.IntN(14)))
			}
			for _, r := range rigs {
				switch {
				case luck < 2:
					moved := newMeter(m.DevEui, frame.Strong, fcnt+5)
					r.put(moved)
				case luck < 45:
					r.rebuild(m, fcnt, 1, 100)
				default:
					r.bring(m, fcnt, 2, 100)
				}
				r.wait(200 * time.Millisecond)
			}
			next[i] = max(next[i], fcnt+1, rigs[0].state.sessions.At(table.Row(i)).Next())
			want := rigs[0].state.accounts.Trouble(table.Row(i), new(api.MeterTrouble))
			for k, r := range rigs[1:] {
				if got := r.state.accounts.Trouble(table.Row(i), new(api.MeterTrouble)); !proto.Equal(got, want) || !proto.Equal(tallyOf(r), tallyOf(rigs[0])) {
					t.Fatalf("seed %d, step %d: shard %d has %v and %v, and level 6 has %v and %v", seed, step, 1+k, got, tallyOf(r), want, tallyOf(rigs[0]))
				}
			}
		}
		if all := tallyOf(rigs[1]); all.Rescued < 100 || rigs[1].state.Totals().RescuesTakenBack == 0 {
			t.Errorf("seed %d tried too little: %v", seed, all)
		}
		rigs[2].checkFollower()
	}
}

func TestANewLeaderListsTheWorstServedAtOnce(t *testing.T) {
	r := newRig(t)
	fleet := r.putFleet(2000)
	StandByForWorst(r.state)
	for i := range 30 { // the later ones lie in pages that have more rescues and no losses
		r.bring(fleet[i], 0, 1, 100)
		r.rebuild(fleet[i], uint32(2+i), 1, 100)
		r.rebuild(fleet[1999-i], 0, 1, 100)
		StandByForWorst(r.state)
	}
	r.must(r.state.Check())
	if worst := Worst(r.state); len(worst) != 20 || worst[0].Lost != 30 || worst[19].Lost != 11 || worst[0].Recovered != 1 {
		t.Errorf("the worst served are %v", worst)
	}
}

// A tombstone, a cold session and a restore each raise a session's next counter with no reading.
func TestRescuesStayWithTheirCountersThroughAJump(t *testing.T) {
	for name, jump := range map[string]func(*counters.Sets){
		"a join":    func(s *counters.Sets) { s.CloseBelow(0, 10, false, 0) },
		"a raise":   func(s *counters.Sets) { s.Raise(0, 11, 0) },
		"a witness": func(s *counters.Sets) { s.Close(0, 12, 0) },
	} {
		r := newRig(t)
		m := r.putFleet(1)[0]
		r.rebuild(m, 0, 1, 100)
		r.rebuild(m, 1, 1, 100)
		jump(r.state.counters)
		if err := r.state.accounts.Check(&r.state.totals); err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}
