package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica"
)

const (
	// smallDisk makes a few megabytes of entries enough to cause checkpoints.
	smallDisk = 8 << 20
	largeDisk = 256 << 20
)

func votersAre(ids ...replica.NodeID) func(replica.Status) bool {
	return func(s replica.Status) bool { return slices.Equal(s.Voters, ids) }
}

func leaderIs(id replica.NodeID) func(replica.Status) bool {
	return func(s replica.Status) bool { return s.Leader == id }
}

func waitsFor(words string) func(replica.Status) bool {
	return func(s replica.Status) bool { return strings.Contains(s.Waiting, words) }
}

// outgrowLog writes until the nodes have checkpoints and have released the start of their logs.
func (c *cluster) outgrowLog() {
	c.write(512, 4<<10)
	for _, n := range c.nodes {
		c.await("the log is trimmed", func() bool { h := n.Health(); return h.Checkpoints > 0 && h.LogBytes <= smallDisk*3/8 })
	}
}

func flipByte(c *cluster, path string, offset int) {
	b, err := os.ReadFile(path)
	c.must(err)
	b[offset] ^= 1
	c.must(os.WriteFile(path, b, 0o600))
}

func TestWholeClusterRestartsFromCheckpointsAndLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallDisk, 1, 2, 3)
	c.outgrowLog()
	c.write(10, 100)
	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	if got := c.nodes[2].Stored(); !slices.Equal(got, []replica.GroupID{0, 1, 2}) {
		t.Errorf("stored groups: %v", got)
	}
	c.check(1, 2, 3)
}

func TestEntriesFromBeforeAStartAreAsOldAsItsLoadingTook(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	quiet := func() time.Duration {
		got, g := make(chan time.Duration), c.nodes[1].groups[0]
		c.await("a turn", func() bool { return g.Do(func() { got <- loop.System.Now() - g.GrewAt() }) })
		return <-got
	}
	c.write(1, 100)
	c.stop(1)
	c.loading = 2 * time.Second
	c.start(1)
	if got := quiet(); got < c.loading {
		t.Errorf("the last entry is said to be %v old, after loading for %v", got, c.loading)
	}
	before := time.Now()
	c.write(1, 100)
	if got := quiet(); got > time.Since(before) {
		t.Errorf("a new entry is said to be %v old", got)
	}
}

// A late turn brings two ticks in quick succession.
func TestAnEntryFromALateTurnIsNoOlderThanItIs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	c.write(1, 100)
	g := c.nodes[1].groups[0]
	inTurn := func(f func()) {
		done := make(chan struct{})
		c.await("a turn", func() bool { return g.Do(func() { f(); close(done) }) })
		<-done
	}
	for late := timing.Tick; late < 2*timing.Tick; late += timing.Tick / 8 {
		var before time.Time
		inTurn(func() {
			time.Sleep(late)
			before = time.Now()
			if !g.Propose(make([]byte, 100)) {
				t.Error("the only replica took no proposal")
			}
		})
		for time.Since(before) < 2*timing.Tick && !t.Failed() {
			inTurn(func() {
				if got, age := loop.System.Now()-g.GrewAt(), time.Since(before); got > age {
					t.Errorf("an entry of %v ago is said to be %v old", age, got)
				}
			})
			time.Sleep(time.Millisecond)
		}
	}
}

func TestBrieflyAbsentNodeCatchesUpWithoutSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, largeDisk, 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(3)
	c.write(200, 16<<10) // far more than stays in memory
	c.start(3)
	c.check(1, 2, 3)
	if n := c.nodes[3].Health().SnapshotsReceived; n != 0 {
		t.Errorf("took %d snapshots", n)
	}
}

func TestBadDiskIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *cluster, restore func()){
		"empty":              func(c *cluster, _ func()) { c.must(os.RemoveAll(c.path(2))) },
		"old":                func(_ *cluster, restore func()) { restore() },
		"log missing":        func(c *cluster, _ func()) { c.must(os.RemoveAll(c.path(2, "log"))) },
		"checkpoint missing": func(c *cluster, _ func()) { c.must(os.Remove(c.path(2, "checkpoints", "0"))) },
		"checkpoint damaged": func(c *cluster, _ func()) { flipByte(c, c.path(2, "checkpoints", "0"), 60) },
		"log damaged": func(c *cluster, _ func()) {
			files, err := filepath.Glob(c.path(2, "log", "*.log"))
			c.must(err)
			for i := 0; i < len(files); i += 2 {
				flipByte(c, files[i], 20+1000*i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, smallDisk, 1, 2, 3)
			c.check(1, 2, 3)
			c.stop(2)
			restore := c.backUp(2)
			c.start(2)
			c.check(1, 2, 3)
			c.outgrowLog()
			c.stop(1, 2, 3) // so that the bad disk's vote is needed
			spoil(c, restore)
			c.start(1, 2, 3)
			c.check(1, 2, 3)
			c.stop(1, 2, 3)
			c.start(1, 2, 3)
			c.check(1, 2, 3)
		})
	}
}

func TestFullNodeTakesOnlyWhatItMust(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1, 2, 3)
	c.place(1, 1, 2, 3)
	c.write(5, 100)
	c.check(1, 2, 3)
	c.nodes[3].Full(true)
	c.awaitStatus("waits for room", waitsFor("room"), 3)
	c.await("it has made checkpoints, so that all it holds can be trimmed", func() bool { return c.nodes[3].Health().Checkpoints >= 2 })
	c.write(512, 4<<10)
	if l := c.nodes[3].recorders[0].all(); len(l) > 256 {
		t.Errorf("it took %d entries", len(l))
	}
	c.nodes[3].Full(false)
	c.check(1, 2, 3)
}

func TestRestartWithAnotherNodeLongDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, largeDisk, 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(3)
	c.awaitStatus("has demoted node 3", votersAre(1, 2), 1, 2)
	for _, id := range []replica.NodeID{1, 2} {
		c.stop(id)
		c.start(id)
		c.check(1, 2)
	}
}

func TestRestoredDiskWaitsForTheNodeThatKnowsMore(t *testing.T) {
	t.Parallel()
	const a, b, x = 1, 2, 3
	c := newCluster(t, 1, largeDisk, a, b, x)
	c.check(a, b, x)
	restore := c.backUp(b)
	c.stop(x)
	c.write(20, 100)
	c.stop(a, b)
	restore()
	c.start(b, x)
	c.awaitStatus("waits for node 1", waitsFor("waiting for node 1: node 2 and node 3 restarted"), b, x)
	c.start(a)
	c.check(a, b, x)
}

func TestCutOffLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, largeDisk, 1, 2, 3)
	c.place(2, 1, 2, 3)
	c.check(1, 2, 3)
	c.awaitStatus("follows node 2", leaderIs(2), 1, 2, 3)
	c.isolate(2)
	c.write(5, 100)
	c.awaitStatus("has stepped down", leaderIs(0), 2)
	c.isolate(0)
	c.check(1, 2, 3)
	c.awaitStatus("follows node 2 again", leaderIs(2), 1, 2, 3)
}

func TestShedHandsOverEveryGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, largeDisk, 1, 2, 3)
	c.place(1, 1, 2, 3)
	c.awaitStatus("follows node 1", leaderIs(1), 1, 2, 3)
	c.nodes[1].Shed(true)
	c.awaitStatus("follows another", func(s replica.Status) bool { return s.Leader > 1 }, 1, 2, 3)
	c.check(1, 2, 3)
	c.nodes[1].Shed(false)
	c.awaitStatus("follows node 1 again", leaderIs(1), 1, 2, 3)
}

func TestGroupMovesAwayAndBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1, 2, 3)
	c.place(1, 1, 2, 3)
	c.outgrowLog()
	c.start(4, 5)
	c.place(4, 3, 4, 5)
	c.awaitStatus("is removed", func(s replica.Status) bool { return s.Removed }, 1, 2)
	c.check(3, 4, 5)
	c.must(c.nodes[1].Drop(0))
	if left := c.nodes[1].recorders[0].all(); len(left) > 0 {
		t.Errorf("the dropped machine still has %d entries", len(left))
	}
	c.stop(1)
	h, err := replica.Open(replica.Config{ID: 1, Dir: c.path(1), Transport: link{c, 1}})
	c.must(err)
	if got := h.Stored(); !slices.Equal(got, []replica.GroupID{1}) {
		t.Errorf("stored after dropping group 0: %v", got)
	}
	c.must(h.Close())
	c.start(1)
	c.place(1, 1, 2, 3)
	c.awaitStatus("has the old voters", votersAre(1, 2, 3), 1, 2, 3)
	c.check(1, 2, 3)
}

func TestSingleNodeGrowsToThree(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1)
	c.outgrowLog()
	c.stop(1)
	c.start(1)
	c.check(1)
	c.start(2, 3)
	c.place(0, 1, 2, 3)
	c.check(1, 2, 3)
}

func TestForceGoesOnWithoutTheMissingNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, largeDisk, 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(1, 2, 3)
	c.start(2, 3)
	c.awaitStatus("waits for node 1", waitsFor("waiting for node 1:"), 2, 3)
	c.nodes[3].groups[0].Force()
	c.check(2, 3)
	c.start(1)
	c.check(1, 2, 3)
	if s := c.nodes[1].groups[0].Status(); s.Lineage == 0 {
		t.Errorf("the returning node kept the old lineage: %+v", s)
	}
	if aside, err := os.ReadDir(c.path(1, "set-aside")); err != nil || len(aside) != 1 {
		t.Errorf("set aside: %v, %v", aside, err)
	}
}

func TestCheckpointIsKeptUntilThereIsSomethingToReplaceIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1)
	c.outgrowLog()
	c.stop(1)
	flipByte(c, c.path(1, "checkpoints", "0"), 60)
	c.start(1)
	c.await("the group gives up", func() bool { return waitsFor("is empty")(c.nodes[1].groups[0].Status()) })
	l := c.nodes[1].recorders[0]
	c.stop(1)
	if _, err := os.Stat(c.path(1, "checkpoints", "0")); err != nil || l.resets > 0 {
		t.Errorf("the only copy was erased: %v, %d resets", err, l.resets)
	}
}

func TestAnotherReleasesCheckpointIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1)
	c.outgrowLog()
	c.stop(1)
	h, err := replica.Open(replica.Config{ID: 1, Dir: c.path(1), Transport: link{c, 1}})
	c.must(err)
	h.Start(0, (&recorder{loadError: errors.ErrUnsupported}).machine)
	if err := <-h.Failed(); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("failed with %v", err)
	}
	c.must(h.Close())
	c.start(1)
	c.check(1)
}

func TestDirectoryIsGuarded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	if _, err := replica.Open(replica.Config{ID: 1, Dir: c.path(1), Transport: link{c, 1}}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second Open: %v", err)
	}
	c.stop(1)
	if err := replica.Bootstrap(replica.Config{Dir: c.path(1)}, map[replica.GroupID][]replica.NodeID{0: {1}}); err == nil || !strings.Contains(err.Error(), "already holds") {
		t.Errorf("a second Bootstrap: %v", err)
	}
	if err := replica.Bootstrap(replica.Config{Dir: c.path(2)}, map[replica.GroupID][]replica.NodeID{0: {1, 1}}); err == nil {
		t.Error("Bootstrap took a repeated member")
	}
}

func TestBlockedReplicaStopsSayingThatItIsCurrent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, largeDisk, 1, 2, 3)
	c.place(1, 1, 2, 3)
	c.check(1, 2, 3)
	c.awaitStatus("follows node 1", leaderIs(1), 1, 2, 3)
	unblock := make(chan struct{})
	defer close(unblock)
	c.nodes[1].groups[0].Do(func() { <-unblock })
	c.awaitStatus("has given up its claims", func(s replica.Status) bool {
		return !s.Current && !s.Ready && !s.Leading && waitsFor("blocked")(s)
	}, 1)
	c.write(5, 100)
	unblock <- struct{}{}
	c.check(1, 2, 3)
}
