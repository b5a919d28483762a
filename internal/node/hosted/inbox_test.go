package hosted

import (
	"cmp"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Its station would be refused before it commits, and send it again. So storing it would only keep the leader behind.
func TestAReportThatHasWaitedTooLongForItsLeaderIsNotStored(t *testing.T) {
	t.Parallel()
	for wait, want := range map[time.Duration]uint64{time.Second: 1, timing.Store - 100*time.Millisecond: 0} {
		clock := &stillClock{Process: loop.System}
		top, cfg := loneCluster(t)
		cfg.Process = clock
		cfg.Layout = must(bootstrap(cfg, top, true))
		l := startLone(t, cfg)
		await.Until(t, "the report has had its turn, with no commit late", func() (done bool) {
			l.inTurn(func() {
				now := clock.Now()
				if done = l.shard.term.commitWait(now) == 0; done {
					clock.at.Store(int64(now))
					defer clock.at.Store(0)
					l.offer()
					l.env.Router.Pulse()
					clock.at.Store(int64(now + wait))
					clock.ahead.Store(int64(wait))
					l.shard.turn()
				}
			})
			l.shard.pulse()
			return done
		})
		l.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
		l.inTurn(func() {
			if totals := l.shard.state.Totals(); totals.Held+totals.Verdicts != want {
				t.Errorf("after %v, %d reports are stored, want %d", wait, totals.Held+totals.Verdicts, want)
			}
		})
	}
}

// stillClock shows at, unless that is 0. So a slow machine adds nothing to a wait.
type stillClock struct {
	loop.Process
	at, ahead atomic.Int64
}

func (c *stillClock) Now() time.Duration {
	return cmp.Or(time.Duration(c.at.Load()), c.Process.Now()+time.Duration(c.ahead.Load()))
}
