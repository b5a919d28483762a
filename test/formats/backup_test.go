package formats

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
)

// restore puts a cluster from the stored backup in the stored cluster's place.
func (s *site) restore() {
	dir := provision.Dir(s.path("restored"))
	args := []string{"restore", s.path("backup"), string(dir), "--accept-repeats"}
	for _, lost := range s.Nodes() {
		lost.Kill()
		args = append(args, lost.Address)
	}
	s.reweave(args...)
	for i, lost := range s.Nodes() {
		id := uint32(101 + i)
		p := &localcluster.Process{Log: dir.Node(id) + ".log", Argv: []string{
			clustertest.Binary(s), "serve", "--credential", dir.NodeCredential(id), "--data", dir.NodeData(id), "--listen", lost.Address, longHistory,
		}}
		s.check(p.Start())
		s.Cleanup(p.Kill)
	}
}

// The backup was taken between the rounds, which are of equal size.
func TestTheStoredBackupRestores(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !hasLaterMeters(golden) {
			t.Skip("that release had no backups")
		}
		s := openStored(t, golden)
		s.restore()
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
