//go:build faults && linux

package faults

import (
	"context"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

// splitAll splits every shard, and runs each step of during once one more has been sealed.
func (r *rig) splitAll(during ...func()) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 2*patience)
	defer cancel()
	start := time.Now()
	parents, err := r.operator().Split(ctx, nil)
	r.must(err)
	for i, step := range during {
		r.must(r.operator().AwaitSplits(ctx, parents[:i+1], nil))
		step()
	}
	r.must(r.operator().AwaitSplits(ctx, parents, nil))
	r.note("after %v: %d shards are split", time.Since(start).Round(time.Millisecond), len(parents))
}

// subscribeInOrder adds a subscription of one holder, whose order the audit can therefore judge.
func (r *rig) subscribeInOrder() {
	record := r.history.Reader("that subscribes")
	r.follow("the subscription in order", func(ctx context.Context) error {
		return r.consumer.NewSubscription("test/ordered", client.SubscribeOptions{Concurrent: true}).Run(ctx, func(b *api.ReadingBatch) error {
			record.Readings(time.Now(), b)
			return nil
		})
	})
}

func (r *rig) wantNoRefusalAnd(shards int) {
	r.Helper()
	r.awaitService(audit.Deadline)
	t, err := r.admin.Topology(r.ctx)
	r.must(err)
	if got := len(topology.LiveShards(t)); got != shards || len(r.refusalCounts()) > 0 {
		r.Errorf("there are %d shards, want %d; refused: %v", got, shards, r.refusalCounts())
	}
}

// TestSplitsThroughAKillAndAPause loses a node in the middle of each of two rounds of splits.
func TestSplitsThroughAKillAndAPause(t *testing.T) {
	run(t, setup{shards: 6, agents: 2}, func(r *rig) {
		r.subscribeInOrder()
		dead, frozen, _ := r.three()
		r.splitAll(func() {
			r.kill(dead)
			time.Sleep(3 * time.Second)
			dead.start()
		})
		r.awaitMoves()
		r.splitAll(func() {}, func() {
			frozen.pause()
			time.Sleep(3 * time.Second)
			frozen.resume()
		})
		r.awaitMoves()
		r.wantNoRefusalAnd(24)
	})
}

// TestGrowing goes from three nodes and six shards to six and 24, as the manual says.
func TestGrowing(t *testing.T) {
	run(t, setup{shards: 6, lives: 30}, func(r *rig) {
		r.subscribeInOrder()
		for _, nodes := range []int{4, 6} {
			for len(r.nodes) < nodes {
				r.addNode()
			}
			r.awaitMoves()
			if said, _ := r.reweave("status"); !strings.Contains(said, "reweave cluster split") {
				r.Errorf("status advises no split:\n%s", said)
			}
			r.splitAll()
			r.awaitMoves()
		}
		r.await("every node leads four shards", patience, func() bool {
			for _, n := range r.nodes {
				if n.leads() != 4 {
					return false
				}
			}
			return true
		})
		r.wantNoRefusalAnd(24)
	})
}

var programBeforeSplits = flag.String("before-splits", "", "the program of release 0.3, which knows no splits, as an absolute `path`")

// TestReadersThatKnowNoSplitsMissNoneInSilence runs such a program against nodes of this release.
func TestReadersThatKnowNoSplitsMissNoneInSilence(t *testing.T) {
	if *programBeforeSplits == "" {
		t.Skip("needs -before-splits")
	}
	run(t, setup{shards: 4, rate: 300}, func(r *rig) {
		dir, present := t.TempDir(), r.program
		readers := map[string][]string{
			"cursors": {"tail", "--cursors", dir + "/place.json"}, "audit": {"tail", "--audit"}, "named": {"tail", "--subscription", "named"},
		}
		r.program = *programBeforeSplits
		defer func() { r.program = present }()
		for name, args := range readers {
			p := r.spawn(dir, pki.Identity{Role: pki.Consumer, Name: name}, args...)
			r.await("it reads", patience, func() bool { return strings.Contains(p.LogTail(), `"offset"`) })
			defer p.Kill()
			r.wantRefusal("consumer:"+name, "cluster", "split")
			r.must(p.Stop(r.ctx))
		}
		r.await("the split is allowed", patience, func() bool {
			_, ok := r.reweave("cluster", "split", "2")
			return ok
		})
		for name, args := range readers {
			p := r.spawn(dir, pki.Identity{Role: pki.Consumer, Name: name}, args...)
			r.await("it ends", patience, func() bool { return !p.Running() })
			if said, _ := os.ReadFile(p.Log); !strings.Contains(string(said), "shards have been split") {
				r.Errorf("%v ended with %v", args, p.Crash())
			}
		}
	})
}
