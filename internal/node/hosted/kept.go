package hosted

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// keptFrames returns nil for a sealed shard, whose children have the frames, and may still be linking to its files.
func (s *Shard) keptFrames(ctx context.Context) (*kept.Snapshot, error) {
	const patience = 2 * time.Second
	var frames *kept.Snapshot
	done := make(chan struct{})
	if !s.Visit(func(state *shard.State) {
		if state.Children() == nil {
			frames = shard.KeptFrames(state)
		}
		close(done)
	}) || !s.env.Process.Wait(ctx, done, patience) {
		return nil, status.Errorf(codes.Unavailable, "shard %d is busy on node %d", s.number, s.env.ID)
	}
	return frames, nil
}

// blankMoved gives a frame that was moved no longer on the disk than any other. Nobody knows whose it is, so it may be an erased meter's.
func blankMoved(ctx context.Context, set *Set) {
	loop.Every(ctx, set.env.Process, time.Hour, func() {
		for _, s := range set.Shards() {
			if err := s.blankMoved(ctx); err != nil && !errors.Is(err, feed.ErrClosed) {
				set.env.Logger.Warn("cannot take expired frames off the disk", "shard", s.number, "error", err)
			}
		}
	})
}

func (s *Shard) blankMoved(ctx context.Context) error {
	if s.summary.Load().kept.End == 0 {
		return nil
	}
	generation := s.generation.Load()
	frames, err := s.keptFrames(ctx)
	// A backup that began before the snapshot may need what is spent now. One that begins after this test cannot.
	if frames == nil || frames.MovedAndSpentBefore() == 0 || s.kept.TrimHeld() {
		return err
	}
	before := frames.MovedAndSpentBefore()
	return s.kept.Redact(ctx, before, func(offset uint64, stored []byte) bool {
		return offset < before && frames.Spent(offset) && generation == s.generation.Load() && kept.Blank(stored)
	})
}

// ListKept returns a page of at most so many addresses. It fails rather than leave out frames that it cannot read.
func (s *Shard) ListKept(ctx context.Context, r *api.ListKeptRequest, most int) (*api.KeptPage, error) {
	defer s.kept.HoldTrim()()
	generation := s.generation.Load()
	frames, err := s.keptFrames(ctx)
	if children := s.Children(); children != nil {
		return &api.KeptPage{Children: children}, nil
	} else if err != nil {
		return nil, err
	}
	unreadable := status.Errorf(codes.Unavailable, "node %d cannot read all the kept frames of shard %d", s.env.ID, s.number)
	if frames == nil {
		return nil, unreadable
	}
	atLeast, tally := time.Duration(r.WaitedS)*time.Second, keptTally{most: most, last: math.MaxUint32, byAddr: map[uint32]*api.KeptAddress{}}
	from, to := frames.Older(atLeast)
	whole, err := s.kept.Scan(from, to, nil, func(run feed.Run) bool {
		for offset, stored := range run.All() {
			addr, report := kept.Parse(stored)
			if waited, waits := frames.Waited(offset); waits && waited >= atLeast && uint32(addr) >= r.FromDevAddr {
				tally.add(uint32(addr), report, max(kept.For-waited, 0))
			}
		}
		return ctx.Err() == nil
	})
	if !whole || err != nil || ctx.Err() != nil || generation != s.generation.Load() {
		return nil, unreadable
	}
	return tally.page(), nil
}

// keptTally counts the frames at the lowest addresses, in bounded memory.
type keptTally struct {
	most   int
	last   uint32 // higher addresses are left to the next page
	byAddr map[uint32]*api.KeptAddress
}

func (t *keptTally) add(addr uint32, r record.Report, left time.Duration) {
	if addr > t.last {
		return
	}
	a := t.byAddr[addr]
	if a == nil {
		a = &api.KeptAddress{DevAddr: addr, ExpiresInS: math.MaxUint32, LastHeardUnixMs: math.MinInt64}
		t.byAddr[addr] = a
	}
	a.Frames, a.ExpiresInS = a.Frames+1, min(a.ExpiresInS, uint32(left/time.Second))
	if r.UnixMs() >= a.LastHeardUnixMs {
		a.LastHeardUnixMs, a.Station = r.UnixMs(), r.Station()
	}
	if len(t.byAddr) > 2*t.most {
		t.cut()
	}
}

// cut keeps only the lowest addresses, and returns them in order.
func (t *keptTally) cut() []uint32 {
	addrs := slices.Sorted(maps.Keys(t.byAddr))
	if len(addrs) > t.most {
		addrs, t.last = addrs[:t.most], addrs[t.most-1]
		maps.DeleteFunc(t.byAddr, func(addr uint32, _ *api.KeptAddress) bool { return addr > t.last })
	}
	return addrs
}

func (t *keptTally) page() *api.KeptPage {
	page := new(api.KeptPage)
	for _, addr := range t.cut() {
		page.Addresses = append(page.Addresses, t.byAddr[addr])
	}
	page.More = t.last < math.MaxUint32
	return page
}
