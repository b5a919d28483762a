package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

var fiveVoters = []NodeID{1, 2, 3, 4, 5}

type nobodyLost struct{ unsyncedDisk }

func (*nobodyLost) Lost(NodeID) bool { return false }

// givesWayTo reports what one of five voters does with a majority of pre-votes, if its log has
// so many entries now. It has granted its own to some rivals, who asked with so many.
func givesWayTo(opts Options, entries uint64, rivals map[NodeID]uint64) bool {
	const lastTerm = 1
	c := &Core{opts: opts, env: new(nobodyLost), members: votersOnly(EntryID{}, fiveVoters), peers: map[NodeID]*peer{}}
	c.attachParts()
	for index := range entries {
		c.fetcher.join(c.log.last(), []*pb.Entry{newEntry(EntryID{Term: lastTerm, Index: index + 1}, pb.EntryNormal, nil)}, 0)
	}
	for id, theirs := range rivals {
		p := c.peer(id)
		p.trust, p.rivalFor, p.candidacy = quorum.Trusted, lastTerm+1, EntryID{Term: lastTerm, Index: theirs}
	}
	return c.givesWay(&Message{Kind: PreVoteReply, Term: lastTerm + 1})
}

func TestNobodyGivesWayToARequestThatItsLogHasOutgrown(t *testing.T) {
	for _, c := range []struct {
		rival   NodeID
		entries uint64
		want    bool
	}{{1, 4, false}, {1, 5, true}, {1, 6, true}, {3, 4, false}, {3, 5, false}, {3, 6, true}} {
		if got := givesWayTo(Options{ID: 2}, 5, map[NodeID]uint64{c.rival: c.entries}); got != c.want {
			t.Errorf("node 2 has 5 entries, and node %d asked with %d: giving way is %v, want %v", c.rival, c.entries, got, c.want)
		}
	}
}

func TestRivalsNeverGiveWayInARing(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		standing, spread, entries := fiveVoters[:2+random.IntN(4)], random.Uint32(), map[NodeID]uint64{}
		for _, id := range standing {
			entries[id] = 1 + random.Uint64N(3)
		}
		goesOn := func(id NodeID) bool {
			rivals := map[NodeID]uint64{}
			for _, rival := range standing {
				rivals[rival] = 1 + random.Uint64N(entries[rival]) // its log may have grown since
			}
			delete(rivals, id)
			return !givesWayTo(Options{ID: id, Spread: spread}, entries[id], rivals)
		}
		if !slices.ContainsFunc(standing, goesOn) {
			t.Fatalf("seed %d: all gave way, with logs of %v", seed, entries)
		}
	}
}

func TestALeaderWithSlowCommitsWaitsLongerToHandOverUnlessItsNodeIsPrompt(t *testing.T) {
	c := &Core{now: second}
	c.attachParts()
	c.sluggishAt = c.now
	for _, prompt := range []bool{false, true} {
		if c.SetPrompt(prompt); c.steward.settled() != prompt {
			t.Errorf("on a node that is prompt: %t, it has settled: %t", prompt, !prompt)
		}
	}
}
