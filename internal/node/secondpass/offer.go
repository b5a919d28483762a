package secondpass

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/repair/unexplained"
	"fernmoor.example/reweave/internal/shard/record"
)

const (
	// An offer has about offeredEach reports for each of the search's workers. One that is refused is repeated after offerAgain, and then less often.
	offeredEach, offerAgain, offerAtLeast = 64, 50 * time.Millisecond, 2 * time.Second
	// A round gives up on reports that have been refused for insistFor.
	insistFor = time.Minute
)

var (
	errRefused = errors.New("a leader has had no time, room or risk budget for a minute")
	errStale   = errors.New("the reports were read too long ago, and must be read again")
)

// awaitSearches gives the search its time for what has been offered, and reports false if any node may have lost a part of that work.
func (r *round) awaitSearches(ctx context.Context, before survey) (whole bool, err error) {
	// Strays that were slow to come set off searches of their own, which need their time too.
	for range 2 {
		loop.Sleep(ctx, r.Process, timing.Hold)
		held := r.Process.Now()
		if whole, err = r.awaitAnswers(ctx, before); !whole || r.Process.Now()-held < timing.Choked {
			break
		}
	}
	return whole, err
}

// awaitAnswers waits until all that the nodes' searches have sent so far has been answered, and reports false if any may have been lost.
func (r *round) awaitAnswers(ctx context.Context, before survey) (whole bool, err error) {
	for began := r.Process.Now(); ; loop.Sleep(ctx, r.Process, timing.Watch) {
		waited := r.Process.Now() - began
		after, err := r.survey(ctx)
		switch {
		case err != nil || !maps.Equal(before.epochs, after.epochs) || waited > 2*timing.Try:
			return false, err
		case after.unanswered <= waited:
			return true, nil
		}
	}
}

// searchAll goes on until each group has been in a search that was whole. After one that was
// not it takes half as many, so that a cluster which sheds a search now and then still gets through them.
// Each takes a hold, so the count grows ever faster while they are whole. Or a storm that shed them all would be followed by a minute of small ones.
func searchAll(ctx context.Context, groups []unexplained.Group, search func(context.Context, []unexplained.Group) (bool, error)) error {
	for count, growth := len(groups), 2; len(groups) > 0; {
		switch whole, err := search(ctx, groups[:count]); {
		case err != nil:
			return err
		case whole:
			groups, count, growth = groups[count:], min(growth*count, len(groups)-count), min(growth*growth, len(groups)+2)
		default:
			count, growth = (count+1)/2, 2
		}
	}
	return nil
}

// offer gives the groups to the search, a few at a time and as fast as the nodes take them. It returns how they were before.
func (r *round) offer(ctx context.Context, groups []unexplained.Group) (before survey, err error) {
	for before, err = r.survey(ctx); err == nil && len(groups) > 0; {
		most, count := offeredEach*r.Searchers, 0
		reports := 0
		for ; count < len(groups) && reports < most; count++ {
			reports += len(groups[count])
		}
		some := slices.Clone(groups[:count])
		err = r.insist(ctx, func() (bool, error) {
			refused := r.send(ctx, slices.Concat(some...))
			// A group goes again whole, since the search keeps a copy for only some seconds.
			some = slices.DeleteFunc(some, func(g unexplained.Group) bool {
				return !slices.ContainsFunc(g, func(u *peerpb.Unexplained) bool { return refused[string(u.Report)] })
			})
			return len(some) == 0, nil
		})
		groups = groups[count:]
	}
	return before, err
}

// insist repeats an offer until all of it is taken.
func (r *round) insist(ctx context.Context, offer func() (all bool, err error)) error {
	for pause, waited := offerAgain, time.Duration(0); waited < insistFor; pause, waited = min(2*pause, offerAtLeast), waited+pause {
		if r.Process.Now()-r.began > hosted.PageLasts {
			return errStale
		}
		if err := r.checkLeads(ctx); err != nil {
			return err
		}
		all, err := offer()
		if err != nil {
			return err
		}
		if all || !loop.Sleep(ctx, r.Process, pause) {
			return ctx.Err()
		}
	}
	return errRefused
}

// checkLeads fails once the terms of all the round's passes are over. It could then move none on, and the next leaders repeat its work.
func (r *round) checkLeads(ctx context.Context) (err error) {
	for _, o := range r.owed {
		if _, err = o.shard.SecondPass.Lead(ctx, o.term, func(leader.SecondPass) {}); err == nil {
			break
		}
	}
	return err
}

// lastedS is the most seconds since the round read any of its reports.
func (r *round) lastedS() uint32 { return uint32((r.Process.Now() - r.began) / time.Second) }

// send takes each report to the leader of the address that it shows, and returns those that were not taken.
func (r *round) send(ctx context.Context, reports []*peerpb.Unexplained) (refused map[string]bool) {
	byNode := map[uint32][]*peerpb.Unexplained{}
	for _, u := range reports {
		_, addr := r.shownBy(u)
		id := r.leaderOf(r.Router.Map().OfAddr(addr))
		byNode[id] = append(byNode[id], &peerpb.Unexplained{Report: u.Report, Epoch: u.Epoch, WaitedS: u.WaitedS + r.lastedS()})
	}
	nodes, asking := slices.Sorted(maps.Keys(byNode)), loop.NewGroup(r.Process)
	left := make([][]*peerpb.Unexplained, len(nodes))
	for i, id := range nodes {
		left[i] = byNode[id]
		asking.Go(func() {
			if reply, err := r.ask(ctx, id, &peerpb.SearchAgainRequest{Reports: left[i]}); err == nil {
				left[i] = reply.Refused
			}
		})
	}
	_ = asking.Wait() // none of them fails
	for i, id := range nodes {
		if len(left[i]) > 0 {
			r.refusals[id]++
		}
	}
	refused = map[string]bool{}
	for _, u := range slices.Concat(left...) {
		refused[string(u.Report)] = true
	}
	return refused
}

// SearchAgain gives this node's leaders the reports of any node's round.
func (w *Worker) SearchAgain(ctx context.Context, request *peerpb.SearchAgainRequest) (*peerpb.SearchAgainReply, error) {
	if request.ForNode != 0 && request.ForNode != w.ID {
		return peers.Ask(ctx, w.Peers, request.ForNode, peerpb.PeerClient.SearchAgain, request)
	}
	if err := w.oweSweeps(ctx, request); err != nil {
		return nil, err
	}
	unanswered := uint32(w.Router.Unanswered().Milliseconds()) // read first, since what ends meanwhile may count as dropped
	reply, byShard := &peerpb.SearchAgainReply{UnansweredMs: unanswered, Start: w.start, Dropped: w.Dropped(), InReach: w.Router.InReach()}, map[int][]*peerpb.Unexplained{}
	for _, lead := range w.Router.Claims() {
		reply.Leads = append(reply.Leads, lead.Group)
	}
	for _, u := range request.Reports {
		for r := range record.Reports(u.GetReport()) {
			if layout := r.Layout(w.Format); layout != nil {
				shard := w.Router.Map().OfAddr(layout.NwkAddr(r.Frame()))
				byShard[shard] = append(byShard[shard], &peerpb.Unexplained{Report: r, Epoch: u.Epoch, WaitedS: u.WaitedS})
			}
		}
	}
	hasTime := len(byShard) > 0 && w.awaitSearch(ctx, len(request.Reports))
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		refused := byShard[shard]
		if h := w.Replicas.Get(shard); h != nil && hasTime {
			refused, _ = w.offerTo(ctx, h.Shard, hosted.Term{}, refused, 0)
		}
		reply.Refused = append(reply.Refused, refused...)
	}
	return reply, nil
}

// offerTo returns the reports that a shard's leader has not taken, which after an error are all. They may have waited laterS longer than they say.
func (w *Worker) offerTo(ctx context.Context, s *hosted.Shard, in hosted.Term, reports []*peerpb.Unexplained, laterS uint32) ([]*peerpb.Unexplained, error) {
	var refused []*peerpb.Unexplained
	if _, err := s.SecondPass.Lead(ctx, in, func(l leader.SecondPass) {
		refused = slices.DeleteFunc(slices.Clone(reports), func(u *peerpb.Unexplained) bool {
			return l.Offer(w.Process.Now(), u.Report, record.Age{Epoch: record.Epoch(u.Epoch), WaitedS: u.WaitedS + laterS})
		})
	}); err != nil {
		return reports, err
	}
	w.searched.Add(uint64(len(reports) - len(refused)))
	return refused, nil
}
