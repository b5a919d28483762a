package hosted

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/vfs"
)

// lone is node 1 of three, and the only member of the only shard. It has no
// network and runs no loops: the test makes each step.
type lone struct {
	*Set
	t     *testing.T
	shard *Shard
}

type noPeers struct{ replica.Transport }

func (noPeers) Flush() {}

func newLone(t *testing.T) *lone {
	t.Parallel()
	top, cfg := loneCluster(t)
	cfg.Layout = must(bootstrap(cfg, top, true))
	return startLone(t, cfg)
}

func loneCluster(t *testing.T) (*api.Topology, Config) {
	top := must(topology.Genesis([]*api.Node{{Id: 1, Address: "one.invalid:1"}, {Id: 2, Address: "two.invalid:1"}, {Id: 3, Address: "three.invalid:1"}}, 1, 40))
	top.Shards[0].Nodes = []uint32{1}
	return top, Config{ID: 1, Dir: t.TempDir(), Format: frame.Default(), WaitingBytes: 1 << 26, FS: vfs.System, Process: loop.System, Logger: slog.New(slog.DiscardHandler), Strained: func() bool { return false }}
}

func startLone(t *testing.T, cfg Config) *lone {
	l := &lone{t: t}
	cfg.Metrics, cfg.Applied = metrics.New(nil), func(int) {}
	cfg.Router = routing.New(routing.Config{
		Process: cfg.Process, Mesh: mesh.New(mesh.Config{Process: cfg.Process}), Self: 1, Topology: cfg.Layout.Get,
		Accept: func(r routing.Request, group int) bool { return l.Accept(r, group, false) },
	})
	cfg.Predictor = predictor.New(predictor.Config{FS: cfg.FS, Process: cfg.Process, Path: filepath.Join(cfg.Dir, "models"), Logger: cfg.Logger})
	cfg.Pool = search.New(search.Config{Format: cfg.Format, Shards: cfg.Router.Map, Node: 1, Workers: 1, MaxBytes: 1 << 20, Now: cfg.Process.Now, Wake: func() {}, Dropped: func() {},
		Level: func() admit.Level { return admit.Calm }})
	l.Set = must(Open(cfg, replica.Config{Transport: noPeers{}}))
	l.shard = l.Start(0).Shard
	t.Cleanup(func() {
		l.CloseFeeds()
		l.check(l.Host().Close())
	})
	l.pulseUntil("the shard has a leader", func() bool { return cfg.Router.Leader(0).Node == 1 })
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
		l.env.Router.Pulse()
		l.shard.pulse()
		return done()
	})
}

// inTurn runs f on the shard's goroutine, so that nothing commits meanwhile.
func (l *lone) inTurn(f func()) {
	done := make(chan struct{})
	if !l.shard.Replica.Do(func() { f(); close(done) }) {
		l.t.Fatal("the group has stopped")
	}
	<-done
}

func (l *lone) run(command *commandpb.Command) (result *commandpb.Result) {
	l.t.Helper()
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = l.env.Router.Execute(context.Background(), 0, command)
		done <- err
	}()
	l.pulseUntil("a command's result", func() bool { return len(done) > 0 })
	l.check(<-done)
	return result
}

// offer hands the shard one report, and returns where its outcome will come.
func (l *lone) offer() chan intake.Outcome {
	outcome := make(chan intake.Outcome, 1)
	report := &api.Report{Id: rand.Uint64(), Frame: make([]byte, 55), DataRate: 9}
	l.env.Router.Store(0, record.Dating{At: l.env.Process.Now()}.Append(record.AppendReport(nil, report, 1, 0)), func(o intake.Outcome) { outcome <- o })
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
	l.env.Router.Pulse()
	return len(l.shard.inbox) > 0
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (l *lone) trim() error {
	room, _ := retentionParts(l.env, l.Shards())
	return l.shard.trim(room)
}
