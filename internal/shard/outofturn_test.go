package shard

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAReadingIsOutOfTurnBehindALaterOneOrItsSessionsReplacement(t *testing.T) {
	t.Parallel()
	for _, level := range []levels.Level{levels.Sixth, levels.Seventh} {
		r := (&rig{t: t, ample: true, upTo: level}).start()
		m := newMeter(1, frame.Lean, 0)
		expect := func(fcnt uint32, outOfTurn bool) {
			t.Helper()
			r.offer(r.heard(m, fcnt, 0))
			all := r.delivered()
			if last := all[len(all)-1]; last.Fcnt != fcnt || last.Profile != m.Profile || last.OutOfTurn != (outOfTurn && level == levels.Seventh) {
				t.Errorf("at level %d, counter %d gave %v", level, fcnt, last)
			}
		}
		r.put(m)
		expect(0, false)
		expect(3, false)
		expect(1, true)
		r.put(newMeter(1, frame.Lean, 100)) // which shows no frame
		expect(2, true)
		expect(5, false)
		expect(4, true)
		expect(100, false)
		r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
		expect(101, true)
		r.checkFollower()
	}
}
