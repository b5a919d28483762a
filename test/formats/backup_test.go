package formats

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
)

func restoredIn(lost provision.Dir) provision.Dir {
	return provision.Dir(filepath.Join(string(lost), "restored"))
}

// restoreCommand makes a cluster at a stored one's addresses, from its "backup" or its "shelf".
func restoreCommand(program string, lost provision.Dir, name string) []string {
	from := filepath.Join(string(lost), name)
	argv := append([]string{program, "restore", from, string(restoredIn(lost)), "--accept-repeats"}, must(client.LoadCredential(lost.Admin())).Servers()...)
	if name == "shelf" {
		return append(argv, "--backup-key", from+".key")
	}
	return argv
}

// restoreStored puts a cluster from a stored backup in the stored cluster's place, and returns what the restore printed.
func restoreStored(t *testing.T, golden, name string) (*site, []byte) {
	t.Parallel()
	var lost provision.Dir
	var said []byte
	if failure.Contain(t); needsMigration(golden) {
		lost = provision.Dir(onFreePorts(t, migrated(t, golden+"/"+name)))
		said = must(os.ReadFile(filepath.Join(string(lost), "restored.txt")))
	} else {
		lost = provision.Dir(onFreePorts(t, unpackStored(t, golden)))
		said = must(run(restoreCommand(clustertest.Binary(t), lost, name)...))
	}
	s := startedSite(t, lost, restoredIn(lost))
	s.admitAll(restoredIn(lost))
	return s, said
}

// startedSite runs the nodes of one directory, for the credentials in another. It has no Nodes, since only a local cluster leaves a record of them.
func startedSite(t *testing.T, credentials, nodes provision.Dir) *site {
	s := siteOf(t, &localcluster.Cluster{Dir: credentials, Admin: must(client.LoadCredential(credentials.Admin()))})
	s.processes = nodesOf(clustertest.Binary(t), nodes, s.Admin.Servers())
	for _, p := range s.processes {
		s.check(p.Start())
		s.Cleanup(p.Kill)
	}
	return s
}

// nodesOf returns the processes that would serve a directory's nodes.
func nodesOf(program string, dir provision.Dir, addresses []string) (nodes []*localcluster.Process) {
	for i, node := range must(filepath.Glob(filepath.Join(string(dir), "node*[0-9]"))) {
		nodes = append(nodes, &localcluster.Process{Log: node + ".log", Argv: []string{
			program, "serve", "--credential", filepath.Join(node, "credential.pem"), "--data", filepath.Join(node, "data"), "--listen", addresses[i], longHistory,
		}})
	}
	return nodes
}

// admitAll admits the lost cluster's credentials to a restored one.
func (s *site) admitAll(dir provision.Dir) {
	await.Until(s, "the old credentials' admission", func() bool {
		return exec.CommandContext(s.ctx, clustertest.Binary(s), "credential", "admit", "--all", "--credential", dir.Admin()).Run() == nil
	})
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
		s, _ := restoreStored(t, golden, "backup")
		test(t, golden, s)
	})
}

func TestAHolderThatBeganAfterTheStoredBackupResumes(t *testing.T) {
	inEachRestoredVersion(t, func(_ *testing.T, _ string, s *site) {
		later := must(s.admin.Register(s.ctx, consumerOf(0)))
		resume := &api.SubscribeRequest{Name: later.Name, Holder: later.Holder, Resume: []*api.Cursor{{Offset: later.Unconfirmed[0].From}}, Keeps: true}
		conn := must(grpc.NewClient(s.Admin.Servers()[0], grpc.WithTransportCredentials(credentials.NewTLS(s.Admin.ClientTLS()))))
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
