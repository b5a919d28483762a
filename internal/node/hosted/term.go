package hosted

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/node/feedserver"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// A leader declines requests while this many entries wait for the group.
const maxUnsent = 64

// term connects a leader.Leader to the requests, the log and the search, for as long as it leads.
type term struct {
	env    *env
	number int
	group  *replica.Group
	leader *leader.Leader
	order  *registry.Order
	riders *riders
	gather func(*retry.Round)
	// retryRate is this shard's part of the cluster's.
	retryRate float64
	sealed    func() bool
	// awaitsHold is for a sealed shard, and the base of its last loss.
	awaitsHold func(base uint64) bool
	// noteWait takes a wait that has just ended, by the shard's clock.
	noteWait func(time.Duration)
	// inquire brings a request back later, with what the archive has for it.
	inquire func(routing.Request, *leader.Inquiry)

	unanswered map[leader.RequestID]routing.Request
	riding     map[leader.RequestID]*feedserver.Rider
	mending    map[leader.RequestID]*search.Copy // referred copies whose frames are on their way into the log
	lastID     leader.RequestID
	unsent     [][]byte        // entries that the group has yet to take
	sentAt     []time.Duration // of each entry that is not applied
	commitTook time.Duration   // the last one that is
	diskFull   bool
	delivering bool // the open entry may bring readings
	splitting  bool // a split is among the commands that are not applied

	// Scratch.
	heard, told peerpb.Resolution
	referrals   [table.WarmBatch]peerpb.Stray
}

func (t *term) begin() {
	t.order, t.unanswered = registry.NewOrder(t.env.ID, t.env.ticketClock()), map[leader.RequestID]routing.Request{}
	t.riding, t.mending = map[leader.RequestID]*feedserver.Rider{}, map[leader.RequestID]*search.Copy{}
	t.carryOut(t.leader.Output())
	t.proposeFork()
}

func (t *term) applied() {
	t.commitTook, t.sentAt = t.commitWait(t.env.Process.Now()), t.sentAt[1:]
	t.leader.Applied()
	t.carryOut(t.leader.Output())
}

// end declines every request that waits. Some may still be stored.
func (t *term) end() {
	for _, id := range slices.Sorted(maps.Keys(t.unanswered)) {
		t.unanswered[id].Decline()
	}
	for _, id := range slices.Sorted(maps.Keys(t.mending)) {
		t.env.Pool.Add(t.mending[id])
	}
}

// followLevel tells the leader the cluster's level.
func (t *term) followLevel() { t.leader.Raise(levels.Level(min(t.env.Layout.Level(), levels.Newest))) }

// commitWait returns the age of the oldest entry that is not applied.
func (t *term) commitWait(now time.Duration) time.Duration {
	if len(t.sentAt) == 0 {
		return 0
	}
	return now - t.sentAt[0]
}

// inTime reports whether some reports would be stored, and their sender told, before it gives up. Otherwise they
// would be stored again, and the repeats would keep the leader behind for good. The entry and the answer each get
// the time that a commit now takes, and the sender may be late. A report that is taken while commits are late might also be resolved too late.
func (t *term) inTime(r routing.Request, now time.Duration) bool {
	wait := t.commitWait(now)
	return wait <= timing.CommitWait && r.TimeLeft(now) > min(2*max(wait, t.commitTook)+timing.Late, timing.CommitWait)
}

func (t *term) serve(r routing.Request) {
	t.followLevel()
	now := t.env.Process.Now()
	switch {
	case r.Kind != routing.Execute && (t.sealed() || t.env.Router.Map().Sealed(t.number)):
		r.Decline() // its sender then takes it to the children
	case (r.Kind == routing.Store || r.Kind == routing.Try) && topology.Shut(t.env.Layout.Get(), t.number):
		r.Decline() // it was admitted before the loss, or rebuilt from another shard's copies
	case r.Kind == routing.Store && t.diskFull:
		r.Reply(routing.EncodeOutcome(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_DISK_FULL}))
	case r.Kind == routing.Store && !t.inTime(r, now):
		r.Reply(routing.EncodeOutcome(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE}))
	case len(t.unsent)+t.leader.Full() > maxUnsent:
		r.Decline()
	case r.Kind == routing.Store:
		// Every node appends a dating by the time that a shard has marks.
		t.leader.Backdate(now, r.Body, record.DatingOf(r.Body).UnixMs+(now-r.DatedAt).Milliseconds(), t.env.Router.LatestUnixMs)
		t.leader.Admit(now, t.await(r), r.Body)
		t.delivering = true
	case r.Kind == routing.Try:
		t.try(now, r)
	case r.Kind == routing.Resolve:
		t.resolve(r.Body)
		r.Reply(nil)
	case r.Kind == routing.Notes:
		t.takeNotes(r)
	case r.Kind == routing.Execute:
		t.execute(r)
	default:
		r.Decline()
	}
}

func (t *term) execute(r routing.Request) {
	if inquiry := t.leader.Inquire(r.Body); inquiry != nil {
		t.inquire(r, inquiry)
	} else if refusal := t.order.Admit(t.env.ticketClock(), r.Body); refusal != nil {
		r.Reply(commandpb.Encode(refusal))
	} else {
		t.splitting = t.splitting || commandpb.IsSplit(r.Body)
		t.leader.Execute(t.await(r), r.Body)
	}
}

// await names a request that the leader is to answer.
func (t *term) await(r routing.Request) leader.RequestID {
	t.lastID++
	t.unanswered[t.lastID] = r
	return t.lastID
}

func (t *term) answer(a leader.Answer) {
	if rider := t.riding[a.To]; rider != nil {
		if delete(t.riding, a.To); a.Result != nil && a.Result.Code == uint32(codes.OK) {
			rider.Done(a.Result)
		}
		return
	}
	if c := t.mending[a.To]; c != nil {
		delete(t.mending, a.To)
		t.mended(c, a.Moved)
		return
	}
	r := t.unanswered[a.To]
	delete(t.unanswered, a.To)
	t.splitting = t.splitting && (r.Kind != routing.Execute || !commandpb.IsSplit(r.Body))
	switch {
	case a.Moved || a.Result == shard.Moved:
		r.Decline()
	case r.Kind == routing.Store:
		r.Reply(routing.EncodeOutcome(intake.Outcome{Some: a.Refused}))
	case a.Result == sessions.Stale:
		r.Decline() // so that it is sent again
	case r.Kind == routing.Execute:
		r.Reply(routing.EncodeResult(a.Result))
	default:
		r.Reply(a.Finding)
	}
}

func (t *term) carryOut(out *leader.Output) {
	env := t.env
	for _, a := range out.Answers {
		t.answer(a)
	}
	now := env.Process.Now()
	for _, request := range out.Searches {
		env.Pool.Add(&search.Copy{Shard: t.number, Number: request.Number, Report: request.Report, Origin: env.ID, Age: t.leader.AgeOf(now, request), Request: request})
	}
	for _, wait := range out.Waits {
		t.noteWait(wait)
	}
	if out.Retry != nil {
		t.gather(out.Retry)
	}
}

func (t *term) try(now time.Duration, r routing.Request) {
	candidates := peerpb.CandidatesFromVTPool()
	defer candidates.ReturnToVTPool()
	id := t.await(r)
	if candidates.UnmarshalVT(r.Body) != nil || !t.leader.Try(now, id, candidates) {
		t.answer(leader.Answer{To: id})
	} else {
		t.delivering = true
		t.env.rebuilt.Add(1)
	}
}

func (t *term) takeNotes(r routing.Request) {
	for kind, body := range routing.EachNote(r.Body) {
		if kind == routing.Resolve {
			t.resolve(body)
		}
	}
	t.considerAll(r.From, r.Body)
	r.Reply(nil)
}

func (t *term) resolve(body []byte) {
	heard := &t.heard
	*heard = peerpb.Resolution{Held: heard.Held[:0], Finding: heard.Finding[:0]}
	if heard.UnmarshalVT(body) == nil {
		if finding, err := record.ParseFinding(heard.Finding); err == nil {
			for _, number := range heard.Held {
				if r := t.leader.Resolve(number, &finding, heard.Vouched); r != nil {
					t.env.Pool.ReferTo(heard.Finding, t.number, number, r)
				}
			}
		}
	}
}

func (t *term) flush() bool {
	now := t.env.Process.Now()
	t.followLevel()
	t.paceRetries()
	t.leader.Tick(now)
	t.takeRiders()
	t.carryOut(t.leader.Output())
	for entry := t.leader.Flush(now); entry != nil; entry = t.leader.Flush(now) {
		t.unsent, t.sentAt = append(t.unsent, entry), append(t.sentAt, now)
	}
	for len(t.unsent) > 0 && t.group.Propose(t.unsent[0]) {
		t.leader.Recycle(t.unsent[0])
		t.unsent[0], t.unsent = nil, t.unsent[1:]
	}
	if len(t.unsent) > 0 || t.leader.RetriesBehind() {
		t.env.behindAt.Store(int64(now))
	}
	return len(t.sentAt) > 0 || t.leader.Retrying() || t.leader.Postponing()
}

func (t *term) paceRetries() {
	rate := t.retryRate
	if t.env.Strained() {
		rate /= strainedRetries
	}
	t.leader.RetryRate = max(rate, leastRetryRate)
}

// takeRiders takes none while commits are late, since their streams may end before this entry is applied.
func (t *term) takeRiders() {
	if t.delivering && len(t.unsent) == 0 && t.commitWait(t.env.Process.Now()) < timing.ShardTick {
		for _, rider := range t.riders.list() {
			if command := rider.Command(); command != nil {
				t.lastID++
				t.riding[t.lastID] = rider
				t.leader.Execute(t.lastID, commandpb.Encode(command))
			}
		}
	}
	t.delivering = false
}

// proposeFork begins a term. If the group has accepted a loss and its feeds have
// not forked since, they do so before anything else is stored. Every leader
// checks, because the first one's entry may not have been committed.
func (t *term) proposeFork() {
	base := t.env.baseOf(t.number, t.group.Status().Lineage)
	if t.sealed() && !t.awaitsHold(base) {
		return
	}
	if entry := t.leader.Fork(base); entry != nil {
		t.unsent, t.sentAt = append(t.unsent, entry), append(t.sentAt, t.env.Process.Now())
	}
}
