package hosted

import (
	"cmp"
	"context"
	"errors"
	"sort"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair/unexplained"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// SecondPass is a replica's part in searching reports again.
type SecondPass struct {
	s        *Shard
	owed     atomic.Int32
	ledSince atomic.Int64 // a time of the Process, or 0
	// reading lets one query read at a time, so that the others find its extracts.
	reading loop.Lock
	// These belong to the group's goroutine.
	finder     *unexplained.Finder
	generation uint64 // of the feed that finder knows
}

// visit runs f on the group's goroutine. If it fails, f may still run later.
func (p *SecondPass) visit(ctx context.Context, f func()) error {
	const patience = 2 * time.Second
	done := make(chan struct{})
	if !p.s.Replica.Do(func() { f(); close(done) }) || !p.s.env.Process.Wait(ctx, done, patience) {
		return status.Errorf(codes.Unavailable, "shard %d is busy on node %d", p.s.number, p.s.env.ID)
	}
	return nil
}

// Term names one of a replica's terms as leader. The zero one stands for whichever it is in.
type Term struct{ term *term }

var errNotLeading = errors.New("the shard has another leader")

// Lead gives f the shard's leader, if this replica is still that in some term, and returns the term.
func (p *SecondPass) Lead(ctx context.Context, in Term, f func(leader.SecondPass)) (Term, error) {
	var led Term
	if err := p.visit(ctx, func() {
		if t := p.s.term; t != nil && (in.term == nil || in.term == t) {
			led.term = t
			f(t.leader.SecondPass())
			t.carryOut(t.leader.Output())
			p.s.wanted.Store(true)
		}
	}); err != nil {
		return Term{}, err
	}
	if led.term == nil {
		return led, errNotLeading
	}
	return led, nil
}

// Owed counts the shard's passes, if this replica leads it.
func (p *SecondPass) Owed() int { return int(p.owed.Load()) }

// Settled reports whether this replica has led for a hold. Until then its node has the last leader's copies to search.
func (p *SecondPass) Settled() bool {
	since := time.Duration(p.ledSince.Load())
	return since > 0 && p.s.env.Process.Now()-since >= timing.Hold
}

// past is what a replica knows of the ages of its verdicts.
type past struct {
	finder     *unexplained.Finder
	generation uint64
	ages       ages
	ageStep    time.Duration
	now        time.Duration // on the shard's clock
	unixMs     int64
}

func (p *SecondPass) past(ctx context.Context) (*past, error) {
	s, known := p.s, new(past)
	return known, p.visit(ctx, func() {
		if generation := s.Generation(); p.finder == nil || p.generation != generation {
			p.finder, p.generation = unexplained.NewFinder(s.env.Format, s.env.extracts), generation
		}
		*known = past{finder: p.finder, generation: p.generation, ages: append(ages(nil), s.ages...), now: s.state.Clock() + s.env.Process.Now() - s.appliedAt}
		known.ageStep, known.unixMs = ageStep(s.env.Retention), s.env.Process.Wall().UnixMilli()
	})
}

// since returns a position before which all verdicts are older than some age.
func (k *past) since(age time.Duration) uint64 { return k.ages.storedBy(k.now - age).Verdicts }

// waitedS returns the most seconds for which the report at a position can have had its verdict. Another shard's clock
// may have run while this one's stood still, so it goes by the time of day if that makes it longer.
// Even a time that is a guess serves for that, since none is later than its report's coming.
func (k *past) waitedS(position uint64, r record.Report) uint32 {
	const longest = 365 * 24 * time.Hour
	stored := k.now
	if i := sort.Search(len(k.ages), func(i int) bool { return k.ages[i].Ends.Verdicts > position }); i < len(k.ages) {
		stored = k.ages[i].Clock.Truncate(k.ageStep)
	}
	return uint32(min(max(0, k.now-stored, time.UnixMilli(k.unixMs).Sub(time.UnixMilli(r.UnixMs()))), longest) / time.Second)
}

// Since returns a position before which all verdicts are older than some age.
func (p *SecondPass) Since(ctx context.Context, age time.Duration) (uint64, error) {
	known, err := p.past(ctx)
	if err != nil {
		return 0, err
	}
	return known.since(age), nil
}

func (p *SecondPass) fullReach() time.Duration { return min(p.s.env.Retention, passes.Reach) }

// Reach returns how far back this replica can read. That is less than usual if history has given way, or has not been fetched.
func (p *SecondPass) Reach(ctx context.Context) (time.Duration, error) {
	known, err := p.past(ctx)
	if err != nil {
		return 0, err
	}
	known.finder.Forget(known.since(p.fullReach()))
	oldest, err := p.s.Verdicts.Oldest()
	if err != nil || oldest <= known.since(p.fullReach()) {
		return p.fullReach(), err
	}
	for _, m := range known.ages {
		if m.Ends.Verdicts >= oldest {
			return known.now - m.Clock, nil
		}
	}
	return 0, nil
}

// PageLasts is how long after Unexplained its reports may be offered. Any later, an erasure from before the fifth level, which leaves no mark, might be forgotten.
const PageLasts = 12 * time.Hour

// Unexplained answers a query. It withholds what a consumer would not be given.
func (p *SecondPass) Unexplained(ctx context.Context, q *peerpb.UnexplainedQuery) (*peerpb.UnexplainedPage, error) {
	const (
		clocksDiffer = time.Minute
		// The shard that verifies a frame must still list those erasures, though the two clocks may have stood still at different times.
		erasuresListed = erased.RememberFor - PageLasts - 12*time.Hour
	)
	s, age := p.s, p.fullReach()
	known, err := p.past(ctx)
	if err != nil {
		return nil, err
	}
	if len(q.Heard) > 0 { // no report comes before it is heard
		age = min(age, s.env.Process.Wall().Sub(time.UnixMilli(max(0, q.Heard[0])))+clocksDiffer)
	}
	oldest, err := s.Verdicts.Oldest()
	if err != nil && !errors.Is(err, feed.ErrCorrupt) {
		return nil, status.Errorf(codes.Unavailable, "shard %d: %v", s.number, err)
	}
	floor := known.since(age)
	page, err := p.page(ctx, known.finder, q, max(floor, oldest))
	if err != nil || known.generation != s.Generation() {
		return nil, status.Errorf(codes.Unavailable, "shard %d cannot be read on node %d: %v", s.number, s.env.ID, err)
	}
	reply := &peerpb.UnexplainedPage{From: page.From, To: page.To, Last: page.Last, Partial: !page.Whole || page.From <= oldest && floor < oldest}
	list, listedFrom := s.Erased(), known.since(erasuresListed-ageStep(s.env.Retention))
	for _, f := range page.Found {
		r, _, _ := record.ParseVerdict(f.Verdict) // as the finder has
		epoch := list.Epochs().OfVerdict(f.Position, f.Verdict)
		if !list.BarsSearch(f.Position, f.Verdict, s.env.Format) && (epoch > record.FirstEpoch || f.Position >= listedFrom) {
			reply.Reports = append(reply.Reports, &peerpb.Unexplained{Report: r, Epoch: uint32(epoch), WaitedS: known.waitedS(f.Position, r)})
		}
	}
	return reply, nil
}

// page reads one in spare time.
func (p *SecondPass) page(ctx context.Context, finder *unexplained.Finder, q *peerpb.UnexplainedQuery, floor uint64) (unexplained.Page, error) {
	if !p.s.env.Process.Wait(ctx, p.reading, loop.Forever) {
		return unexplained.Page{}, ctx.Err()
	}
	defer p.reading.Release()
	turn := p.s.env.Spare.Take(ctx, admit.SecondPass)
	defer turn.End()
	return finder.Page(q, floor, p.s.Verdicts.End(), func(from, to uint64, keys []uint64, visit func(uint64, []byte)) (bool, error) {
		whole, err := p.s.Verdicts.Scan(from, to, keys, func(run feed.Run) bool {
			for position, verdict := range run.All() {
				visit(position, verdict)
			}
			return turn.Yield(ctx)
		})
		return whole, cmp.Or(err, ctx.Err())
	})
}

// count must follow each entry of a leader's, and each change of role.
func (p *SecondPass) count() {
	owed := 0
	if p.s.term == nil {
		p.ledSince.Store(0)
	} else if owed = p.s.term.leader.SecondPass().Owed(); p.ledSince.Load() == 0 {
		p.ledSince.Store(int64(p.s.env.Process.Now()))
	}
	p.owed.Store(int32(owed))
}
