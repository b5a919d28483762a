package simulation

import (
	"context"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/vfs"
)

// The audit sees a fault only once it has harmed a consumer, which may take more luck than a run
// has. The checks here look inside the replicas, and fail at the entry that causes it.

const readKeptEvery, mendWithin = 2 * time.Second, 15 * time.Second

// replicas is what the first replica of each shard had at each index of its log.
type replicas struct {
	at map[position]*applied
	// latest is, by shard, the furthest at which a whole state has been looked at.
	latest map[int]*applied
	ages   map[int]*ages
	needs  map[int]needs
	// owing counts the entries during which a shard said that it was hours behind with its kept frames.
	owing map[afterLeap]arrears
	// flatOutAt is when each shard's leader was last seen to give its kept frames all the work that it may.
	flatOutAt map[int]time.Duration
	// stillOwes says which shards are hours behind. It is empty until one has been for longer than is usual.
	stillOwes map[int]bool
	// forgotten is the most open counters that any replica has counted as closed for want of room.
	forgotten uint64
	// forgottenAtSeal has the children whose parent closed some in its last entry, until their own first.
	forgottenAtSeal []uint32
	// behind is the most that any shard's clock has lagged the calendar, as it does while its nodes are stopped.
	behind time.Duration
	// harmed says that some disk has rotted or been filled, so that its feeds may lack something.
	harmed bool
	// forked says that a loss has been accepted, after which an index may be used again.
	forked bool
}

// needs are the first reading that is unconfirmed, and the first kept frame that waits, as of a shard's latest entry.
type needs struct{ reading, kept uint64 }

type position struct {
	shard int
	index uint64
}

type afterLeap struct {
	shard int
	at    time.Duration
}

type arrears struct {
	entries            uint64
	tries              int
	countedAt, triedAt time.Duration
}

type applied struct {
	node         uint32
	index, entry uint64
	// These are set at every compareEvery entries.
	totals *api.ShardTotals
	digest uint64
}

var entrySeed = maphash.MakeSeed()

func (l *life) inspect(in hosted.Inspection) {
	c := l.c
	if in.Entry == nil {
		l.Go(func() { l.checkSnapshot(in.Replica, in.Shard) })
		return
	}
	if l.gone || in.Index == 0 { // one that is gone runs on a disk of its own, and tells nobody
		return
	}
	if !slices.Contains(l.shards, in.Replica) {
		l.shards, l.numbers[in.Replica] = append(l.shards, in.Replica), in.Shard
	}
	if in.FlatOut {
		c.replicas.flatOutAt[in.Shard] = c.Now()
	}
	now, at := &applied{node: l.id, index: in.Index, entry: maphash.Bytes(entrySeed, in.Entry)}, position{in.Shard, in.Index}
	forgotten, _ := in.State.ForgottenCounters()
	forgetsMore := forgotten > l.forgotten[in.Replica]
	l.forgotten[in.Replica], c.replicas.forgotten = forgotten, max(c.replicas.forgotten, forgotten)
	if c.replicas.at[at] == nil || c.replicas.forked {
		c.excuseLostPlaces(in, forgetsMore)
		c.noteAges(in)
		if len(c.replicas.stillOwes) > 0 {
			c.replicas.stillOwes[in.Shard] = in.State.Kept().Behind > 0
		}
		c.replicas.needs[in.Shard] = needs{in.State.Needed(), in.State.Kept().First}
		if in.State.Children() != nil { // they have its kept frames
			c.replicas.needs[in.Shard] = needs{in.State.Needed(), math.MaxUint64}
		}
	}
	if in.Index%c.compareEvery == 0 || in.State.Children() != nil {
		now.totals, now.digest = in.State.Totals(), in.State.Digest()
		if c.replicas.at[at] == nil { // the others must have the same digest
			c.checkState(in)
			if _, bookmarks := derived.Of(in.State).Traces(); bookmarks > 0 {
				c.see(bookmarked)
			}
		}
		if latest := c.replicas.latest[in.Shard]; latest == nil || latest.index < in.Index {
			c.replicas.latest[in.Shard] = now
		}
	}
	switch first := c.replicas.at[at]; {
	case first == nil || first.entry != now.entry && c.replicas.forked:
		c.replicas.at[at] = now
	case first.entry != now.entry:
		c.fail("diverged: node %d applies another entry than node %d did at index %d of shard %d", l.id, first.node, in.Index, in.Shard)
	case first.digest != now.digest || !proto.Equal(first.totals, now.totals):
		c.fail("diverged: node %d has another state than node %d had at index %d of shard %d\nit has %v\nand not %v", l.id, first.node, in.Index, in.Shard, now.totals, first.totals)
	}
}

func (c *cluster) checkState(in hosted.Inspection) {
	if err := in.State.Check(); err != nil {
		c.fail("broken: at index %d of shard %d: %v", in.Index, in.Shard, err)
	}
	if k := in.State.Kept(); k.Added != k.Waiting+k.Delivered+k.Duplicates+k.Expired {
		c.fail("lost: at index %d of shard %d, the kept frames do not add up: %+v", in.Index, in.Shard, k)
	} else if k.Oldest > keptFor+max(keptOvertime, k.Behind)+time.Hour {
		c.fail("at index %d of shard %d, a frame has been kept for %v", in.Index, in.Shard, k.Oldest)
	} else if k.Behind > 0 {
		c.checkCatchesUp(in)
	}
}

// checkCatchesUp limits the excuse above, which is the shard's own word. Only a leap puts a shard hours behind, and not for long.
func (c *cluster) checkCatchesUp(in hosted.Inspection) {
	const mostEntries = 1280 // about 20 s with a leader
	after := afterLeap{in.Shard, c.leaptAt}
	owing := c.replicas.owing[after]
	if owing.countedAt == c.Now() { // a small EntryBytes cuts one moment's work into dozens of entries
		return
	}
	owing.entries, owing.countedAt = owing.entries+c.compareEvery, c.Now()
	if tries := in.State.Kept().Tries; tries != owing.tries {
		owing.tries, owing.triedAt = tries, c.Now()
	}
	if c.replicas.owing[after] = owing; owing.entries <= mostEntries {
		return
	}
	// A busy shard writes those entries sooner. It gets the rest of the time only while its tries go on.
	gainsGround := owing.triedAt > 0 && c.Now()-owing.triedAt < 5*time.Second && c.Now()-c.leaptAt < 20*time.Second
	// No time is enough while the operator's puts keep beginning the far searches again.
	flatOutAt := c.replicas.flatOutAt[in.Shard]
	if flatOut := flatOutAt > 0 && c.Now()-flatOutAt < 5*time.Second; !gainsGround && !flatOut {
		c.fail("stuck: at index %d of shard %d, keys from before the last leap are still owed a try", in.Index, in.Shard)
	}
	c.replicas.stillOwes[in.Shard] = true
}

// awaitArrears is for the end of a run, which must not hide that a shard has got nowhere in the further time that it was given.
func (c *cluster) awaitArrears() {
	const sixteenTries = 16 * 10 * time.Second
	c.await("the last try that keys are owed", sixteenTries, func() bool {
		return !slices.ContainsFunc(c.shardMap().Live(), func(shard int) bool { return c.replicas.stillOwes[shard] })
	})
}

// readKept requires every frame that waits to be on the node's disk, unless something has befallen that.
func (l *life) readKept(ctx context.Context) {
	for loop.Sleep(ctx, l, readKeptEvery) {
		for _, s := range l.shards {
			err, m := s.ReadKept(), l.c.machine(l.id)
			mending := l.c.Now() < m.mendedBy && l.numbers[s] >= l.c.shards && errors.Is(err, feed.ErrCorrupt)
			if err != nil && !errors.Is(err, feed.ErrClosed) && !vfs.Refused(err) && !l.gone && ctx.Err() == nil && !m.spoilt && !mending {
				l.c.fail("lost: node %d cannot read a frame that waits: %v", l.id, err)
			}
		}
	}
}

// checkComplaint requires damage to have a cause. A node mends itself so well that a bug which
// spoils its files would otherwise show only when all three replicas meet it at once.
func (l *life) checkComplaint(logged string) {
	c := l.c
	if c.nextFault == nil || c.replicas.forked || c.machine(l.id).spoilt { // only a random run's faults say what they spoil
		return
	}
	for _, complaint := range []string{"checkpoint is unusable", "log is older", "log is damaged", "topology is corrupt"} {
		if strings.Contains(logged, complaint) {
			c.fail("node %d has a sound disk, and says: %s", l.id, logged)
		}
	}
}

// checkSnapshot requires one to have brought all that is still needed, before the replica can fetch the rest from its peers.
func (l *life) checkSnapshot(s *hosted.Shard, shard int) {
	c := l.c
	reading, kept, err := s.Oldest()
	if need, known := c.replicas.needs[shard]; known && err == nil && !l.gone && c.nextFault != nil && !c.replicas.harmed && !c.replicas.forked && (reading > need.reading || kept > need.kept) {
		c.fail("lost: a snapshot leaves node %d with shard %d from reading %d and kept frame %d, and %+v are needed", l.id, shard, reading, kept, need)
	}
}

func (c *cluster) anySpoilt() bool {
	return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.spoilt })
}

// seeTotals counts what only the shards can tell of.
func (c *cluster) seeTotals() {
	for _, latest := range c.replicas.latest {
		t := latest.totals
		for event, n := range map[string]uint64{
			"kept frame: is delivered": t.KeptDelivered, "kept frame: expires": t.KeptExpired,
			"counter: loses its place": c.replicas.forgotten,
		} {
			if n > 0 {
				c.seen[event] += int(n)
			}
		}
	}
}
