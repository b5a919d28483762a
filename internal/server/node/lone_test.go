package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/store/vfs"
)

// lone is node 1 of three, and the only member of the only shard. It has no
// network and runs no loops: the test makes each step.
type lone struct {
	*Node
	t     *testing.T
	shard *shardService
}

func newLone(t *testing.T) *lone {
	t.Parallel()
	top := must(topology.Genesis([]*api.Node{{Id: 1, Address: "one.invalid:1"}, {Id: 2, Address: "two.invalid:1"}, {Id: 3, Address: "three.invalid:1"}}, 1, 40))
	cfg := Config{
		Settings: Settings{Dir: t.TempDir(), StationRate: 1000}, ID: 1, SearchWorkers: 1,
		FS: vfs.System, Process: loop.System, Logger: slog.New(slog.DiscardHandler),
	}
	l := &lone{t: t}
	l.check(replica.Bootstrap(replica.Config{Dir: replicaDir(cfg.Dir)}, map[replica.GroupID][]replica.NodeID{0: {1}}))
	l.check(newLayout(vfs.System, cfg.Dir, cfg.ID).save(top))
	n := must(Join(t.Context(), cfg))
	l.Node = n
	l.check(n.Open())
	l.shard = n.startGroup(0).shard
	t.Cleanup(func() {
		l.shard.close()
		l.check(n.host.Close())
		loop.Await(n.Process, n.layout.writing)
	})
	l.pulseUntil("the shard has a leader", func() bool { return n.router.Leader(0).Node == n.ID })
	return l
}

func (l *lone) check(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lone) pulseUntil(what string, done func() bool) {
	l.t.Helper()
	await.Until(l.t, what, func() bool {
		l.router.Pulse()
		l.shard.pulse()
		return done()
	})
}

// inTurn runs f on the shard's goroutine, so that nothing commits meanwhile.
func (l *lone) inTurn(f func()) {
	done := make(chan struct{})
	if !l.shard.group.Do(func() { f(); close(done) }) {
		l.t.Fatal("the group has stopped")
	}
	<-done
}

func (l *lone) run(command *control.Command) {
	l.t.Helper()
	done := make(chan error, 1)
	go func() {
		_, err := l.router.Execute(context.Background(), 0, command)
		done <- err
	}()
	l.pulseUntil("a command's result", func() bool { return len(done) > 0 })
	l.check(<-done)
}

// offer hands the shard one report, and returns where its outcome will come.
func (l *lone) offer() chan intake.Outcome {
	outcome := make(chan intake.Outcome, 1)
	report := &api.Report{Id: rand.Uint64(), Frame: make([]byte, 55), DataRate: 9}
	l.router.Store(0, shard.AppendReport(nil, report, 1, 0), func(o intake.Outcome) { outcome <- o })
	return outcome
}

func (l *lone) requireOutcome(outcome chan intake.Outcome, want api.RefusalReason) {
	l.t.Helper()
	l.pulseUntil("an outcome", func() bool { return len(outcome) > 0 })
	if got := <-outcome; got.All != want || len(got.Some) > 0 {
		l.t.Errorf("the outcome is %+v, want %v", got, want)
	}
}

// resent reports whether a request that the shard has had its turn for comes to it again.
// It must be called in a turn.
func (l *lone) resent() bool {
	time.Sleep(timing.Resend)
	l.router.Pulse()
	return len(l.shard.inbox) > 0
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
