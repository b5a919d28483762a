package formats

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
)

// restore puts a cluster from the stored backup in the stored cluster's place.
func (s *site) restore() {
	dir := provision.Dir(s.path("restored"))
	for _, lost := range s.Nodes() {
		lost.Kill()
	}
	s.reweave(append([]string{"restore", s.path("backup"), string(dir), "--accept-repeats"}, s.Servers()...)...)
	s.startRestored(dir, s.Servers())
}

func (s *site) startNodes(dir provision.Dir, firstID int, addresses []string) (nodes []*localcluster.Process) {
	for i, address := range addresses {
		id := uint32(firstID + i)
		p := &localcluster.Process{Log: dir.Node(id) + ".log", Argv: []string{
			clustertest.Binary(s), "serve", "--credential", dir.NodeCredential(id), "--data", dir.NodeData(id), "--listen", address, longHistory,
		}}
		s.check(p.Start())
		s.Cleanup(p.Kill)
		nodes = append(nodes, p)
	}
	return nodes
}

// startRestored runs the nodes that a restore has made, and admits the lost cluster's credentials.
func (s *site) startRestored(dir provision.Dir, addresses []string) (nodes []*localcluster.Process) {
	nodes = s.startNodes(dir, 101, addresses)
	await.Until(s, "the old credentials' admission", func() bool {
		return exec.CommandContext(s.ctx, clustertest.Binary(s), "credential", "admit", "--all", "--credential", dir.Admin()).Run() == nil
	})
	return nodes
}

// The backup was taken between the rounds, which are of equal size.
func TestTheStoredBackupRestores(t *testing.T) {
	inEachRestoredVersion(t, func(t *testing.T, golden string, s *site) {
		backedUp := delivered(s.storedTotals()) / 2
		await.Until(s, "the backup's readings", func() bool { return delivered(s.totals()) == backedUp })
		for shard, totals := range s.totals() {
			var stored api.ReadingBatch
			s.storedAnswer(fmt.Sprint("readings-", shard), &stored)
			end := totals.ReadingsClean + totals.ReadingsRecovered
			var from uint64
			if atLevel3(golden) { // its backup left out what had been confirmed
				from = confirmedEach
			}
			if !slices.EqualFunc(s.readingsFrom(shard, from, end), stored.Readings[from:end], func(a, b *api.Reading) bool { return proto.Equal(a, b) }) {
				t.Errorf("shard %d's readings have changed", shard)
			}
		}
		if spans := must(s.admin.GetConsumer(s.ctx, consumerOf(0))).InDoubt; len(spans) != shards {
			t.Errorf("in doubt: %v", spans)
		}

		// At every level the cluster is shut.
		if top := must(s.admin.Topology(s.ctx)); !topology.Shut(top, 0) {
			t.Error("the restored cluster is open")
		}
		s.reweave("cluster", "recovered", "--yes", "--force", "--credential", s.Dir.Admin())

		// Used counters are closed, skipped ones open, and kept frames still wait.
		sessions := sessionsOf(0)[removed+1:]
		for _, one := range sessions {
			s.offer(one.report(skipped-1), one.report(skipped))
		}
		s.put(laterMetersOf(0).unknown)
		want := backedUp + len(sessions) + keptFrames + len(s.reviveBuried())
		await.Until(s, "the new readings", func() bool { return delivered(s.totals()) >= want })
		if got := delivered(s.totals()); got != want {
			t.Errorf("%d readings, want %d", got, want)
		}
	})
}

func inEachRestoredVersion(t *testing.T, test func(t *testing.T, golden string, s *site)) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !hasLaterMeters(golden) {
			t.Skip("that release had no backups")
		}
		s := openStored(t, golden)
		s.restore()
		test(t, golden, s)
	})
}

func TestAHolderThatBeganAfterTheStoredBackupResumes(t *testing.T) {
	inEachRestoredVersion(t, func(_ *testing.T, _ string, s *site) {
		later := must(s.admin.Register(s.ctx, consumerOf(0)))
		resume := &api.SubscribeRequest{Name: later.Name, Holder: later.Holder, Resume: []*api.Cursor{{Offset: later.Unconfirmed[0].From}}, Keeps: true}
		conn := must(grpc.NewClient(s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(s.Admin.ClientTLS()))))
		defer conn.Close()
		var err error
		await.Until(s, "an answer", func() bool {
			_, err = must(api.NewFeedClient(conn).Subscribe(s.ctx, resume, grpc.WaitForReady(true))).Recv()
			return status.Code(err) != codes.Unavailable
		})
		s.check(err)
	})
}

func TestAnImportIntoAShutClusterClosesNoCounterThatAStationHolds(t *testing.T) {
	inEachRestoredVersion(t, func(_ *testing.T, _ string, s *site) {
		joined := newSession(4, 1, 0)
		joined.Profile = frame.Strong
		row := joined.meter()
		row.NextFcnt = 5
		if added := must(s.admin.PutMeters(s.ctx, row)); added.Added+added.Known+added.PerhapsNew != 1 {
			s.Errorf("the put gave %v", added)
		}
		s.reweave("cluster", "recovered", "--yes", "--force", "--credential", s.Dir.Admin())
		before := delivered(s.totals())
		s.offer(joined.report(4))
		await.Until(s, "its reading", func() bool { return delivered(s.totals()) > before })
	})
}
