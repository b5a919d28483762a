package secondpass

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/repair/unexplained"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
)

// A copy whose address is damaged may lie in any shard, and nothing but its repair ties it to new keys. So a pass for
// keys does not move on until every shard's log says that it owes them a sweep. A sweep reads all of its own shard's
// unexplained reports, once for all the keys that have come since the last began.

// notedPerSecond bounds the addresses that a node has the shards store, at 4 bytes each. Every shard stores the whole
// list. All at once, that would put a slow disk seconds behind, and an election that needs that disk would wait as long.
const notedPerSecond = 1 << 16

var errNotStored = errors.New("a shard has not stored that it owes a sweep")

// isNews reports whether a pass is for keys that the other shards may not have heard of.
func (o *owed) isNews() bool { return o.Cause == passes.NewKeys && o.Advances == 0 }

// callForSweeps tells every shard of the round's new keys.
func (r *round) callForSweeps(ctx context.Context) error {
	var addrs []uint32
	forAll := false
	for _, o := range r.owed {
		if o.isNews() {
			addrs, forAll = appendAddrs(addrs, o.Addrs), forAll || o.ForAll
		}
	}
	// Keys fall evenly on all shards, so the other nodes' lists are as long, and a shard would forget them all for being too many.
	if forAll || len(addrs)*len(r.Router.InReach()) > passes.MostAddrs {
		addrs = nil
	} else if len(addrs) == 0 { // a split has given them to the other child
		return nil
	}
	if slices.ContainsFunc(r.Router.Map().Live(), func(shard int) bool { return !r.Router.Reachable(shard) }) {
		if _, err := r.survey(ctx); err != nil { // which finds the leaders behind a cut link
			return err
		}
	}
	var pause time.Duration
	for shards := range slices.Chunk(r.Router.Map().Live(), max(1, notedPerSecond/max(1, len(addrs)))) {
		if pause > 0 && !loop.Sleep(ctx, r.Process, pause) {
			return ctx.Err()
		}
		if err := r.tellLeaders(ctx, shards, addrs); err != nil {
			return err
		}
		pause = time.Duration(len(shards)*len(addrs)) * time.Second / notedPerSecond
	}
	return nil
}

func (r *round) tellLeaders(ctx context.Context, shards []int, addrs []uint32) error {
	led := map[uint32][]uint32{}
	for _, shard := range shards {
		id := r.leaderOf(shard)
		led[id] = append(led[id], uint32(shard))
	}
	_, err := atOnce(r.Process, slices.Sorted(maps.Keys(led)), func(id uint32) (*peerpb.SearchAgainReply, error) {
		return r.ask(ctx, id, &peerpb.SearchAgainRequest{SweepShards: led[id], SweepAddrs: addrs})
	})
	return err
}

// oweSweeps answers such a call once all of its shards have applied it.
func (w *Worker) oweSweeps(ctx context.Context, request *peerpb.SearchAgainRequest) (err error) {
	type note struct {
		shard *hosted.Shard
		term  hosted.Term
		mark  uint64
	}
	addrs, notes := appendAddrs([]frame.NwkAddr(nil), request.SweepAddrs), make([]note, len(request.SweepShards))
	for i, shard := range request.SweepShards {
		h, n := w.Replicas.Get(int(shard)), &notes[i]
		if h == nil {
			return errNotStored
		}
		n.shard = h.Shard
		if n.term, err = n.shard.SecondPass.Lead(ctx, hosted.Term{}, func(l leader.SecondPass) { n.mark = l.OweSweep(addrs) }); err != nil {
			return err
		}
	}
	for until := w.Process.Now() + timing.Hold; len(notes) > 0; {
		n, stored := notes[0], false
		if _, err := n.shard.SecondPass.Lead(ctx, n.term, func(l leader.SecondPass) { stored = l.Stored(n.mark) }); err != nil {
			return err
		}
		if stored {
			notes = notes[1:]
		} else if w.Process.Now() > until || !loop.Sleep(ctx, w.Process, offerAgain) {
			return errNotStored
		}
	}
	return nil
}

// sift leaves out the groups that only a sweep has come across, and that nothing ties to its
// keys. Their candidates would just fail again. It works on all cores.
func (r *round) sift(ctx context.Context, groups []unexplained.Group) []unexplained.Group {
	if len(r.swept) == 0 {
		return groups
	}
	var addrs []frame.NwkAddr
	for _, o := range r.owed {
		if o.Cause == passes.Sweep {
			addrs = append(addrs, o.Addrs...)
		}
	}
	wanted := map[string]bool{}
	for _, u := range slices.Concat(r.newest, r.keyed, r.late) {
		wanted[string(u.Report)] = true
	}
	suspects := unexplained.NewSuspects(addrs)
	mayBeKeys := func(g unexplained.Group, rebuiltAt func([]record.Report, func(frame.NwkAddr) bool) bool) bool {
		var copies []record.Report
		for _, u := range g {
			if _, shown := r.shownBy(u); wanted[string(u.Report)] || suspects.HasLike(shown) || slices.ContainsFunc(r.sendersOf(u), suspects.Has) {
				return true
			}
			copies = append(copies, u.Report)
		}
		return rebuiltAt(copies, suspects.Has)
	}
	sifting, cores := loop.NewGroup(r.Process), max(1, r.Cores)
	for first := range cores {
		sifting.Go(func() {
			r.work(ctx, func(turn *sparetime.Turn) {
				for i, rebuiltAt := first, r.Pool.AddressTest(); i < len(groups) && turn.Yield(ctx); i += cores {
					if !mayBeKeys(groups[i], rebuiltAt) {
						groups[i] = nil
					}
				}
			})
		})
	}
	_ = sifting.Wait() // none of them fails
	return slices.DeleteFunc(groups, func(g unexplained.Group) bool { return g == nil })
}
