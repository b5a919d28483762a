package intake

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// stepped is a process whose time a test moves.
type stepped struct {
	loop.Process
	now time.Duration
}

func (p *stepped) Now() time.Duration   { return p.now }
func (p *stepped) Awake() time.Duration { return p.now }

// unevenRig has a shard 0 that stores at some pace, while the others answer at once. Its stations heed invitations.
type unevenRig struct {
	*rig
	clock    stepped
	pace     float64 // reports a second
	afforded float64
	delay    time.Duration // of each answer
	queue    []queuedRequest
	streams  []*stream
	reports  map[uint64]*api.Report
	held     map[*stream][]*api.Report
	invited  map[*stream][]*api.Report

	acked, refusals, expired int
	refused                  map[uint64]bool
	longestWait              time.Duration
}

type queuedRequest struct {
	at      time.Duration
	reports int
	done    func(Outcome)
}

const unevenPulse = 50 * time.Millisecond

func newUnevenRig(t *testing.T, stations int) *unevenRig {
	r := &unevenRig{
		rig: newRig(t, 1e9), clock: stepped{loop.System, time.Second}, pace: 1e9,
		reports: map[uint64]*api.Report{}, held: map[*stream][]*api.Report{}, invited: map[*stream][]*api.Report{}, refused: map[uint64]bool{},
	}
	r.cfg.Process = &r.clock
	r.cfg.Store = func(shard int, reports []byte, done func(Outcome)) {
		if shard != 0 {
			done(Outcome{})
			return
		}
		q := queuedRequest{at: r.clock.now, done: done}
		for range record.Reports(reports) {
			q.reports++
		}
		r.queue = append(r.queue, q)
	}
	for eui := range stations {
		r.streams = append(r.streams, r.connect(uint64(eui)))
	}
	return r
}

func (r *unevenRig) shardOf(report *api.Report) int {
	return codec.Spread(record.KindOf(r.cfg.Format, nil, report).Key(report), testShards)
}

// play has each station offer so many reports in each pulse.
func (r *unevenRig) play(lasts time.Duration, each int) {
	r.longestWait = 0
	for end := r.clock.now + lasts; r.clock.now < end; r.clock.now += unevenPulse {
		for _, s := range r.streams {
			batch := r.batch(each, 0)
			for _, report := range batch.Reports {
				r.reports[report.Id] = report
			}
			batch.Reports, batch.TakesInvitations, r.invited[s] = append(batch.Reports, r.invited[s]...), true, nil
			r.admit(s, batch)
		}
		r.Gather()
		r.store()
		for _, s := range r.streams {
			s.flush(r.now(), new(api.Receipt), func(receipt *api.Receipt) error {
				r.hear(s, receipt)
				return nil
			})
		}
	}
}

func (r *unevenRig) store() {
	for r.afforded += r.pace * unevenPulse.Seconds(); len(r.queue) > 0; r.queue = r.queue[1:] {
		switch q := r.queue[0]; {
		case r.clock.now-q.at >= timing.Store:
			r.expired += q.reports
			q.done(Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE})
		case float64(q.reports) <= r.afforded && r.clock.now-q.at >= r.delay:
			r.afforded, r.longestWait = r.afforded-float64(q.reports), max(r.longestWait, r.clock.now-q.at)
			q.done(Outcome{})
		default:
			return
		}
	}
	r.afforded = 0
}

func (r *unevenRig) hear(s *stream, receipt *api.Receipt) {
	r.acked += len(receipt.Acked)
	for _, refusal := range receipt.Refused {
		for _, id := range refusal.Ids {
			if refusal.Shard == nil || *refusal.Shard != 0 || r.shardOf(r.reports[id]) != 0 {
				r.t.Fatalf("a report of shard %d got %v", r.shardOf(r.reports[id]), refusal)
			}
			r.refusals, r.refused[id], r.held[s] = r.refusals+1, true, append(r.held[s], r.reports[id])
		}
	}
	for _, i := range receipt.Invitations {
		r.invited[s], r.held[s] = append(r.invited[s], r.held[s][:i.Reports]...), r.held[s][i.Reports:]
	}
}

func (r *unevenRig) requireAllAckedAfterOneRefusal() {
	r.t.Helper()
	if r.acked != len(r.reports) || len(r.refused) == 0 || r.refusals > len(r.refused)*105/100 {
		r.t.Errorf("%d of %d were acknowledged, and %d were refused %d times", r.acked, len(r.reports), len(r.refused), r.refusals)
	}
}

func TestASlowShardIsKeptBusyWithAShortQueueAndHoldsUpNoOther(t *testing.T) {
	r := newUnevenRig(t, 50) // 2,500 reports a second for each shard
	r.play(5*time.Second, 10)
	r.pace = 1000
	r.play(6*time.Second, 10)
	expired := r.expired
	if r.play(14*time.Second, 10); r.expired > expired || r.longestWait > timing.Queue*2 {
		t.Errorf("%d more reports ran out of time, and the longest wait was %v", r.expired-expired, r.longestWait)
	}
	r.play(time.Duration(1.1*float64(len(r.reports)-r.acked)/r.pace*float64(time.Second)), 0)
	r.requireAllAckedAfterOneRefusal()
}

func TestADeadShardHoldsUpNoOtherAndItsReportsReturnWithIt(t *testing.T) {
	r := newUnevenRig(t, 50)
	r.play(5*time.Second, 10)
	r.pace = 0
	if r.play(20*time.Second, 10); r.outboxes[0].inFlight > 2048 {
		t.Errorf("%d reports are in flight to it", r.outboxes[0].inFlight)
	}
	r.pace = 50_000
	r.play(8*time.Second, 10)
	r.requireAllAckedAfterOneRefusal()
}

func TestTheReportsOfAFailingShardAreInvitedOnceItIsSplit(t *testing.T) {
	r := newUnevenRig(t, 50)
	r.pace = 0
	r.play(5*time.Second, 10)
	r.play(timing.Store, 0)
	top := &api.Topology{MetadataGroup: testShards, Shards: slices.Repeat([]*api.Placement{{}}, testShards+1)}
	top.Shards[0] = &api.Placement{State: api.ShardState_SHARD_STATE_SEALED, Children: []uint32{testShards + 1, testShards + 2}}
	for part := range uint32(2) {
		top.Shards = append(top.Shards, &api.Placement{Parent: new(uint32(0)), Range: &api.HashRange{Part: part, Of: 2 * testShards}})
	}
	r.cfg.Shards = shardmap.Of(top).Fixed
	if r.play(3*time.Second, 0); r.acked != len(r.reports) {
		t.Errorf("%d of %d were acknowledged", r.acked, len(r.reports))
	}
}

func TestAFailoverUsesUpNoCredit(t *testing.T) {
	r := newUnevenRig(t, 50)
	r.play(5*time.Second, 10)
	r.pace = 0
	r.play(time.Second, 10)
	r.pace = 10_000
	if r.play(5*time.Second, 10); r.refusals > 0 {
		t.Errorf("%d reports were refused", r.refusals)
	}
}

func TestAGreedyStationLeavesTheOthersTheirPartOfASlowShard(t *testing.T) {
	r := newUnevenRig(t, 20) // 200 reports a second for each shard
	r.pace = 500
	greedy := r.connect(100)
	for pulses := range 400 {
		if pulses == 200 {
			r.refusals = 0
		}
		r.admit(greedy, r.batch(250, 0))
		r.play(unevenPulse, 2)
	}
	if r.refusals > 100 { // of 2,000
		t.Errorf("the others had %d refusals", r.refusals)
	}
}

func TestANewLeaderIsNotHeldToThePaceOfTheLast(t *testing.T) {
	r, leader := newUnevenRig(t, 50), uint32(1)
	r.cfg.Leader = func(int) uint32 { return leader }
	r.play(5*time.Second, 10)
	r.pace = 100
	r.play(1800*time.Millisecond, 10)
	r.pace, leader = 10_000, 2
	r.play(unevenPulse, 0)
	before := r.refusals
	if r.play(5*time.Second, 10); before == 0 || r.refusals > before {
		t.Errorf("it had %d refusals, after the last one's %d", r.refusals-before, before)
	}
	r.requireAllAckedAfterOneRefusal()
}

// A cluster that has just lost a node has little to spare, so its queue stands above the limit for backlog.
func TestReportsThatAreStillLiveAreInvitedBesideAStandingQueue(t *testing.T) {
	r := newUnevenRig(t, 50)
	r.play(5*time.Second, 10)
	r.pace = 0
	r.play(3*time.Second, 10)
	r.pace, r.delay = 1e9, 700*time.Millisecond
	r.play(5*time.Second, 10)
	if waiting := r.outboxes[0].waiting.reports; len(r.refused) == 0 || waiting > 0 {
		t.Errorf("of %d reports that were refused, %d still wait", len(r.refused), waiting)
	}
}
