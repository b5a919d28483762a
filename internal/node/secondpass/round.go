package secondpass

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/repair/unexplained"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
)

const (
	// A round reads passes until it has mostSeeds reports, or for readFor.
	mostSeeds, readFor = 1 << 15, 10 * time.Second
	// Keys usually come just after their meter's first frames, so they have the newest verdicts of every shard
	// searched without waiting for a sweep. Among the recent ones, siblings are sought whatever their times.
	newest, recent = 1 << 10, 1 << 16
	// At over fewAddrs, strangers' frames show one of a pass's addresses so often that those which look foreign are left out.
	fewAddrs = 1 << 12
	// A round asks as many shards at once as there are nodes, up to mostAsked, since it holds a page of each.
	mostAsked = 12
)

var (
	errHeld   = errors.New("a replica that may have more of the reports does not answer")
	errBroken = errors.New("the round before has failed")
)

// round is one of a Worker's.
type round struct {
	*Worker
	owed  []*owed
	began time.Duration
	ledBy map[int]uint32 // by group, as of the last survey
	// In begin, all cores together worked for second passes, those of other nodes too, and otherwise it waited.
	worked, waited time.Duration

	// Once begin has returned, read says that it has not failed. Once ended is closed, err is final.
	read  bool
	ended chan struct{}
	err   error
	// The search has been given the groups since before.
	groups []unexplained.Group
	before survey
	// These count the offers that were not taken whole, and the searches that had to be repeated.
	refusals map[uint32]int
	lost     int

	isNoise func(record.Report, *frame.Layout) bool
	// late has the reports that came late, which may lack a sibling, or lie behind their meters' counters. keyed has those that new keys may explain,
	// and newest those that are searched just for coming shortly before the keys. swept has all others that a sweep has read.
	late, keyed, newest, swept []*peerpb.Unexplained
	intact                     map[*owed][]*peerpb.Unexplained
	seeds                      int
}

// begin reads some of each pass, and gives it to the search.
func (r *round) begin(ctx context.Context) (err error) {
	if err = r.readSeeds(ctx); err == nil {
		r.groups, err = r.join(ctx)
	}
	if err == nil && len(r.groups) > 0 {
		r.before, err = r.offer(ctx, r.groups)
	}
	r.late, r.keyed, r.newest, r.swept, r.read = nil, nil, nil, nil, err == nil
	return err
}

// settle moves the passes on, once the search has had its time. It returns when that has been stored, or should have been.
func (r *round) settle(ctx context.Context) error {
	offered := true
	err := searchAll(ctx, r.groups, func(ctx context.Context, groups []unexplained.Group) (whole bool, err error) {
		if !offered {
			if r.before, err = r.offer(ctx, groups); err != nil {
				return false, err
			}
		}
		offered = false
		if whole, err = r.awaitSearches(ctx, r.before); !whole {
			r.lost++
		}
		return whole, err
	})
	if r.groups = nil; err != nil {
		return err
	}
	if !slices.ContainsFunc(r.owed, func(o *owed) bool { return o.moved || !o.held }) {
		err = errHeld
	}
	for _, o := range r.owed {
		if earlier := o.after; earlier != nil {
			if o.after = nil; !r.Process.Wait(ctx, earlier.ended, loop.Forever) || earlier.err != nil {
				err = errors.Join(err, errBroken)
				continue
			}
		}
		if o.moved || o.held {
			err = errors.Join(err, r.advance(ctx, o))
		}
	}
	loop.Sleep(ctx, r.Process, lookEvery) // or the next round would read them again
	return err
}

// log tells an operator why passes stay owed, if a round has been slow.
func (r *round) log(ctx context.Context, groups int) {
	const usual = 4 * timing.Hold
	level, took := slog.LevelDebug, r.Process.Now()-r.began
	if took > usual {
		level = slog.LevelInfo
	}
	r.Logger.Log(ctx, level, "a round of second passes", "passes", len(r.owed), "reports", r.seeds, "groups", groups, "took_s", took.Seconds(),
		"worked_s", r.worked.Seconds(), "waited_s", r.waited.Seconds(), "refusals_by_node", r.refusals, "searches_lost", r.lost, "error", r.err)
}

// work does a piece in spare time.
func (r *round) work(ctx context.Context, piece func(*sparetime.Turn)) {
	turn := r.Spare.Take(ctx, admit.SecondPass)
	defer turn.End()
	piece(&turn)
}

// readSeeds takes a page of each pass in turn, and asks for one on each core.
func (r *round) readSeeds(ctx context.Context) error {
	r.intact = map[*owed][]*peerpb.Unexplained{}
	if slices.ContainsFunc(r.owed, (*owed).isNews) {
		err := r.inAllShards(ctx, &peerpb.UnexplainedQuery{Wide: newest}, func(u *peerpb.Unexplained) {
			if !r.looksForeign(u) {
				r.newest = append(r.newest, u)
			}
		})
		if err == nil {
			err = r.callForSweeps(ctx)
		}
		if err != nil {
			return err
		}
	}
	for until, left := r.Process.Now()+readFor, slices.Clone(r.owed); len(left) > 0 && r.seeds < mostSeeds && r.Process.Now() < until; {
		pages, err := atOnce(r.Process, left[:min(max(1, r.Cores), len(left))], func(o *owed) (nextPage, error) { return r.nextPage(ctx, o) })
		if err != nil {
			return err
		}
		for _, page := range pages {
			if o := left[0]; r.seeds < mostSeeds {
				r.takePage(ctx, o, page)
				if r.turn, left = r.turn+1, left[1:]; o.hasMore() {
					left = append(left, o)
				}
			}
		}
	}
	return nil
}

// atOnce returns each item's answer, in order. A large cluster could not afford a round trip for each in turn.
func atOnce[Item, Answer any](p loop.Process, items []Item, ask func(Item) (Answer, error)) ([]Answer, error) {
	answers, asking := make([]Answer, len(items)), loop.NewGroup(p)
	for i, item := range items {
		asking.Try(func() (err error) {
			answers[i], err = ask(item)
			return err
		})
	}
	return answers, asking.Wait()
}

// nextPage is a pass's, or has none if the pass is for no verdicts.
type nextPage struct {
	*peerpb.UnexplainedPage
	source int
	more   bool // an absent replica may have
}

func (r *round) nextPage(ctx context.Context, o *owed) (next nextPage, err error) {
	if o.Cause == passes.LateCopies && o.To <= o.From { // a query within no verdicts would be for all
		return next, nil
	}
	shards := r.Router.Map()
	if next.source = o.shard.Number(); !shards.Has(next.source) {
		return next, fmt.Errorf("this node has yet to hear of shard %d", next.source)
	}
	for range o.Up {
		next.source, _ = shards.Parent(next.source)
	}
	next.UnexplainedPage, next.more, err = r.page(ctx, o.query(next.source))
	return next, err
}

// takePage moves a pass on by one, in memory.
func (r *round) takePage(ctx context.Context, o *owed, page nextPage) {
	if page.UnexplainedPage == nil {
		o.moved, o.done = true, true
		return
	}
	shards := r.Router.Map()
	r.each(ctx, page.Reports, func(u *peerpb.Unexplained) {
		if _, addr := r.shownBy(u); o.Up == 0 || shards.OfAddr(addr) == o.shard.Number() {
			r.addSeed(o, u)
		}
	})
	if o.held = page.more; o.held { // what there is of the page is searched, and the pass stays before it
		return
	}
	o.moved, o.To = true, page.From
	if _, split := shards.Parent(page.source); page.Last && split && o.Cause != passes.LateCopies {
		o.Up, o.To = o.Up+1, passes.End
	} else {
		o.done = page.Last
	}
}

// query asks a shard for the pass's next page.
func (o *owed) query(shard int) *peerpb.UnexplainedQuery {
	q := &peerpb.UnexplainedQuery{Shard: uint32(shard), To: o.To}
	if o.ForAll || o.Cause == passes.Sweep {
		q.Wide = passes.End
	}
	if o.Cause == passes.NewKeys {
		q.Addrs, q.IntactPrefixes = appendAddrs(q.Addrs, o.Addrs), o.dropped
	}
	if o.Cause == passes.LateCopies {
		q.Late, q.Within = true, o.To-o.From
	}
	return q
}

func appendAddrs[To, From ~uint32](dst []To, addrs []From) []To {
	for _, addr := range addrs {
		dst = append(dst, To(addr))
	}
	return dst
}

func (w *Worker) shownBy(u *peerpb.Unexplained) (*frame.Layout, frame.NwkAddr) {
	layout := record.Report(u.Report).Layout(w.Format)
	return layout, layout.NwkAddr(record.Report(u.Report).Frame())
}

func (r *round) addSeed(o *owed, u *peerpb.Unexplained) {
	r.seeds++
	layout, addr := r.shownBy(u)
	switch _, named := slices.BinarySearch(o.Addrs, addr); {
	case unexplained.IsIntact(u.Report, layout):
		r.intact[o] = append(r.intact[o], u)
	case o.Cause == passes.LateCopies:
		r.late = append(r.late, u)
	case o.Cause == passes.Sweep && !o.ForAll:
		if !named && !r.looksForeign(u) { // the keys' own pass has those that it names
			r.swept = append(r.swept, u)
		}
	case named && len(o.Addrs) <= fewAddrs || !r.looksForeign(u): // its address may speak for one that looks foreign
		r.keyed = append(r.keyed, u)
	}
}

func (r *round) looksForeign(u *peerpb.Unexplained) bool {
	if r.isNoise == nil {
		r.isNoise = r.Pool.NoiseTest()
	}
	layout, _ := r.shownBy(u)
	return r.isNoise(u.Report, layout) && len(r.sendersOf(u)) == 0
}

// sendersOf returns the addresses of the meters that history expects to have sent a report, the one that it shows included.
func (w *Worker) sendersOf(u *peerpb.Unexplained) []frame.NwkAddr {
	queries := search.Queries(make([]predict.Query, 0, 32), w.Index, w.Lengths(), arrivals.AllStyles, u.Report)
	for i := range queries {
		queries[i] = queries[i].AtAnyAddress()
	}
	return w.Index.Senders(nil, queries)
}

// join returns the groups that are worth a search, with the siblings that any shard has for them.
func (r *round) join(ctx context.Context) ([]unexplained.Group, error) {
	older := slices.Concat(r.keyed, r.late, r.swept)
	seeds := slices.Concat(r.newest, older)
	if len(seeds) == 0 {
		return nil, nil
	}
	var join *unexplained.Join
	r.work(ctx, func(turn *sparetime.Turn) { join = unexplained.NewJoin(r.Format, seeds, func() { turn.Yield(ctx) }) })
	if err := r.inAllShards(ctx, &peerpb.UnexplainedQuery{Bands: unexplained.SiblingsOf(seeds, 0).Bands, Within: recent}, join.Add); err != nil {
		return nil, err
	}
	if len(older) > 0 {
		nodes, err := r.survey(ctx)
		if err == nil {
			err = r.inAllShards(ctx, unexplained.SiblingsOf(older, nodes.skew), join.Add)
		}
		if err != nil {
			return nil, err
		}
	}
	alone := map[*peerpb.Unexplained]bool{}
	for _, u := range r.keyed {
		alone[u] = true
	}
	var groups []unexplained.Group
	r.work(ctx, func(turn *sparetime.Turn) {
		groups = slices.DeleteFunc(join.Groups(), func(g unexplained.Group) bool {
			return !turn.Yield(ctx) || !slices.ContainsFunc(g, func(u *peerpb.Unexplained) bool { return alone[u] || !r.looksForeign(u) })
		})
	})
	return r.sift(ctx, groups), ctx.Err()
}

// each visits some reports in spare time.
func (r *round) each(ctx context.Context, reports []*peerpb.Unexplained, visit func(*peerpb.Unexplained)) {
	r.work(ctx, func(turn *sparetime.Turn) {
		for _, u := range reports {
			visit(u)
			turn.Yield(ctx)
		}
	})
}

// inAllShards visits what a query finds in each, sealed or not. It asks a few at once, and visits one report at a time.
func (r *round) inAllShards(ctx context.Context, asked *peerpb.UnexplainedQuery, visit func(*peerpb.Unexplained)) error {
	shards, visiting := r.Router.Map().All(), loop.NewLock(1)
	asking, ctx := loop.WithGroup(ctx, r.Process)
	var next atomic.Int32
	for range min(max(2, r.Cores, min(len(r.Router.InReach()), mostAsked)), len(shards)) {
		asking.Try(func() error {
			for i := int(next.Add(1)); i <= len(shards); i = int(next.Add(1)) {
				q := &peerpb.UnexplainedQuery{To: passes.End, Within: asked.Within, Wide: asked.Wide, Bands: asked.Bands, Heard: asked.Heard}
				q.Shard = uint32(shards[(i+int(r.ID)*4)%len(shards)]) // so that the nodes do not all begin with the same
				for last := false; !last; {
					page, _, err := r.page(ctx, q)
					if err != nil {
						return err
					}
					loop.Await(r.Process, visiting)
					r.each(ctx, page.Reports, visit)
					visiting.Release()
					q.To, q.Within, last = page.From, q.Within-min(q.Within, page.To-page.From), page.Last
				}
			}
			return nil
		})
	}
	return asking.Wait()
}

// page asks this node's replica first, and the others if that has not all of it.
func (r *round) page(ctx context.Context, q *peerpb.UnexplainedQuery) (_ *peerpb.UnexplainedPage, more bool, _ error) {
	var placed []uint32
	if placements := r.Layout.Get().Shards; int(q.Shard) < len(placements) { // an accepted loss may have taken its split back
		placed = placements[q.Shard].GetNodes()
	}
	return fullest(r.ID, placed, func(id uint32) (*peerpb.UnexplainedPage, error) {
		return peers.Ask(ctx, r.Peers, id, peerpb.PeerClient.FindUnexplained, q)
	})
}

// fullest returns the best page that this node and a shard's replicas give. more says that it lacks a part, which a replica that
// gave no answer may have. This node counts for that only if it is placed: a shard's leader need not have the shard's parent.
func fullest(self uint32, placed []uint32, ask func(node uint32) (*peerpb.UnexplainedPage, error)) (best *peerpb.UnexplainedPage, more bool, err error) {
	others := slices.DeleteFunc(slices.Clone(placed), func(id uint32) bool { return id == self })
	for _, id := range append([]uint32{self}, others...) {
		page, failure := ask(id)
		switch {
		case failure != nil:
			err, more = failure, more || slices.Contains(placed, id)
		case !page.Partial:
			return page, false, nil
		case best == nil || page.From < best.From || page.From == best.From && len(page.Reports) > len(best.Reports):
			best = page
		}
	}
	if best == nil {
		return nil, false, err
	}
	return best, more, nil
}

// advance gives a pass's own leader the intact frames, and moves it on. All go into the log of one term,
// so no election stores the second without the first.
func (r *round) advance(ctx context.Context, o *owed) error {
	const offered = 256
	intact := r.intact[o]
	slices.SortStableFunc(intact, func(a, b *peerpb.Unexplained) int {
		return cmp.Compare(record.Report(a.Report).UnixMs(), record.Report(b.Report).UnixMs())
	})
	for some := range slices.Chunk(intact, offered) {
		if err := r.insist(ctx, func() (all bool, err error) {
			some, err = r.offerTo(ctx, o.shard, o.term, some, r.lastedS())
			return len(some) == 0, err
		}); err != nil {
			return err
		}
	}
	pass, moved, done, held := o.Pass, o.moved, o.done, o.held
	_, err := o.shard.SecondPass.Lead(ctx, o.term, func(l leader.SecondPass) {
		if done {
			l.Finish(pass.ID)
		} else if moved {
			l.Advance(pass.ID, pass.Cursor)
		}
		if held {
			l.GiveWay(pass)
		}
	})
	return err
}
