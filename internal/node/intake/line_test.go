package intake

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// Shard 0 stores 4,000 reports a second, and is offered 1,000 live ones. The others answer at once.
func TestLiveReportsPassABacklogThatKeepsTheirShardBusy(t *testing.T) {
	const stations, pace, lasts = 10, 4000, 10 * time.Second
	r := newUnevenRig(t, stations)
	r.pace = pace
	r.play(2*time.Second, 5*testShards)
	var longest time.Duration
	stored, store := 0, r.cfg.Store
	r.cfg.Store = func(shard int, reports []byte, done func(Outcome)) {
		if store(shard, reports, done); shard == 0 && longest > 0 {
			stored += r.queue[len(r.queue)-1].reports
		}
	}
	for began := r.clock.now; r.clock.now < began+lasts; {
		if waiting := r.outboxes[0].line.reports; waiting < pace/4 {
			r.admit(r.streams[0], r.batch(min(pace/4-waiting, pace/10)*testShards, aMinuteMs))
		}
		if r.play(unevenPulse, 5*testShards); r.clock.now > began+lasts/2 {
			longest = max(longest, r.longestWait)
		}
		for shard := 1; shard < testShards && r.clock.now > began+lasts/2; shard++ {
			if waiting := r.outboxes[shard].line.reports; waiting > pace/10 {
				t.Fatalf("%d reports wait for shard %d, which has room", waiting, shard)
			}
		}
	}
	if used := float64(stored) / pace / (lasts / 2).Seconds(); longest > 200*time.Millisecond || used < 0.95 || r.refusals > 0 {
		t.Errorf("live reports waited %v, the shard worked at %.2f of its pace, and %d reports were refused", longest, used, r.refusals)
	}
	r.pace = 0
	r.admit(r.streams[0], r.batch(500*testShards, aMinuteMs))
	if r.play(admit.LongestLine+2*unevenPulse, 0); r.outboxes[0].line.reports > 0 {
		t.Error("backlog stays in its line though the shard has stopped")
	}
}
