package intake

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/shard/record"
)

const (
	// A batch's reports go to several shards. Their answers wait this long for
	// one another, since a receipt costs far more than an id in it.
	gatherFor = 8 * time.Millisecond
	// Nobody waits for an acknowledgement, and it costs as much as the reports in it.
	// So one goes receiptAfter its first report may have come, unless the station had been
	// idle, or may be holding reports back for it: it has had plenty answered, or has
	// lately been refused or behind. A node that refuses spaces them idleAfter apart even then.
	receiptAfter = timing.Receipt
	idleAfter    = 200 * time.Millisecond
	plenty       = 32
	behindAfter  = 100 * time.Millisecond
	promptFor    = 2 * time.Second
	// A stream is not read while this many of its reports are unanswered, or
	// their receipts unsent.
	maxUnanswered = 16 * api.MaxBatchReports
	maxStreams    = 8 // for one station; one more ends the oldest
)

// stream is one connection from a station. A transport reads batches for it
// while it is not resting, and sends its receipts when they are due.
type stream struct {
	intake  *Intake
	station *station
	agent   record.Agent
	pauses  int // the node's, when it was opened
	end     context.CancelCauseFunc
	wake    chan struct{} // for a transport that is not polled
	due     atomic.Int64  // when the next receipt is; 0 for never
	// A stream that was told to hold back is not read for a while, so one that
	// does not listen cannot fill the node with refusals. The reader owns this.
	restUntil time.Duration
	standby   atomic.Bool
	toldLost  bool // SetLost's own
	// forwarderSilent is as this stream has last told, so it ends with the agent that said it.
	forwarderSilent atomic.Bool
	// takesInvitations is cleared when it ends.
	takesInvitations atomic.Bool

	mu      sync.Mutex
	receipt api.Receipt // the next one
	acked   [16]uint64  // its first memory, which is warmed with the rest
	turns   turns
	clock   toldClock

	toldForwarding api.Forwarding

	inFlight int
	unsent   int // answers in receipt
	// Acknowledgements may wait before idleFrom, and from promptUntil on.
	idleFrom, promptUntil time.Duration
	moved                 bool
	finished              bool // the station will send no more
}

// open greets a station and starts its stream, whose context gives the reason
// for its end as a gRPC status. The caller must call leave.
func (in *Intake) open(ctx context.Context, from Source, wake chan struct{}, send func(*api.Receipt) error) (*stream, context.Context, error) {
	pauses := in.countPauses() // before the station may send
	shut, barred := in.Door() != fitness.Open, *in.barred.Load()
	lengths := in.lengths.Load()
	hello := &api.Receipt{
		Move: shut, Servers: in.cfg.Servers(), SameZone: in.cfg.SameZone(), Barred: barred, ReadingBytes: lengths.readingBytes,
		GivesTurns: true, Recall: in.recall.Load().asked,
	}
	if err := send(hello); err != nil {
		return nil, nil, err
	}
	if shut {
		return nil, nil, status.Error(codes.Unavailable, "this node takes no stations now: try another")
	}
	s := &stream{intake: in, agent: from.Agent, wake: wake, pauses: pauses}
	s.receipt.Acked = s.acked[:0]
	ctx, s.end = context.WithCancelCause(ctx)
	in.join(from.Station, s)
	if in.lengths.Load() != lengths {
		s.tellLengths()
	}
	if now := *in.barred.Load(); len(now) > len(barred) {
		s.tellBarred(now)
	}
	return s, ctx, nil
}

func (in *Intake) join(eui uint64, s *stream) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stations[eui] == nil {
		in.stations[eui] = &station{eui: eui}
	}
	st := in.stations[eui]
	s.station, st.streams = st, append(st.streams, s)
	if len(st.streams) > maxStreams {
		st.streams[len(st.streams)-maxStreams-1].end(status.Error(codes.Unavailable, "this station has opened too many newer streams"))
	}
	all := append(slices.Clone(*in.streams.Load()), s)
	in.streams.Store(&all)
	in.countStreams()
}

func (in *Intake) leave(s *stream) {
	s.end(nil)
	if s.takesInvitations.Swap(false) {
		for _, number := range in.cfg.Shards().All() {
			box := &in.outboxes[number]
			box.mu.Lock()
			box.waiting.remove(s)
			box.mu.Unlock()
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	is := func(other *stream) bool { return other == s }
	s.station.streams = slices.DeleteFunc(s.station.streams, is)
	all := slices.DeleteFunc(slices.Clone(*in.streams.Load()), is)
	in.streams.Store(&all)
	in.countStreams()
}

// resting reports whether the stream should not be read now.
func (s *stream) resting(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now < s.restUntil || s.inFlight+s.unsent >= maxUnanswered
}

// finish ends the stream once the reports in flight have been answered.
func (s *stream) finish(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished = true
	s.dueBy(now)
}

func (s *stream) isDue(now time.Duration) bool {
	due := s.due.Load()
	return due != 0 && time.Duration(due) <= now
}

// flush sends the next receipt, using out for it.
func (s *stream) flush(now time.Duration, out *api.Receipt, send func(*api.Receipt) error) {
	s.mu.Lock()
	r := &s.receipt
	out.Acked, out.Refused, out.Move, out.Servers = append(out.Acked[:0], r.Acked...), r.Refused, r.Move, r.Servers
	r.Acked, r.Refused, r.Move, r.Servers = r.Acked[:0], nil, false, nil
	out.Barred, r.Barred = r.Barred, nil
	out.ReadingBytes, r.ReadingBytes = r.ReadingBytes, nil
	out.Invitations, r.Invitations = r.Invitations, nil
	out.Peers, r.Peers = r.Peers, nil
	out.Turn, out.ClockS = s.turns.next(now), 0
	if len(out.Acked) > 0 {
		out.ClockS = s.clock.next(now, s.intake.cfg.Process.Wall)
	}
	out.ClosedLots, r.ClosedLots = max(r.ClosedLots, s.intake.closedLots.Load()), 0
	var news bool
	out.Forwarding, news = s.intake.forwardingFor(s)
	waiting, finished, answers := s.inFlight > 0, s.finished, s.unsent
	s.unsent = 0
	if answers > 0 {
		s.idleFrom = now + idleAfter
	}
	s.due.Store(0)
	if waiting {
		s.due.Store(int64(now + timing.KeepAlive))
	}
	s.mu.Unlock()
	if answers > 0 || news || waiting || out.Move || len(out.Barred) > 0 || len(out.ReadingBytes) > 0 || out.Peers != nil || len(out.Invitations) > 0 || out.Turn != nil {
		if next := s.intake.cfg.NextPulse; next != nil {
			in, period := next()
			out.NextPulseUs, out.PulseUs = uint32(in.Microseconds()), uint32(period.Microseconds())
		}
		if err := send(out); err != nil {
			s.end(err)
		}
	}
	if finished && !waiting {
		s.end(io.EOF)
	}
}

// dueBy brings the next receipt forward to a time. s.mu must be held.
func (s *stream) dueBy(at time.Duration) {
	if due := s.due.Load(); due == 0 || int64(at) < due {
		s.due.Store(int64(at))
	}
}

// expect counts reports that will each be answered, and returns how many were
// in flight before them.
func (s *stream) expect(now time.Duration, reports int, waited time.Duration) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if waited > behindAfter {
		s.promptUntil = now + promptFor
	}
	s.inFlight += reports
	s.dueBy(now + timing.KeepAlive)
	return s.inFlight - reports
}

var retryAfter = map[api.RefusalReason]time.Duration{
	api.RefusalReason_REFUSAL_REASON_STATION_LIMIT:     200 * time.Millisecond,
	api.RefusalReason_REFUSAL_REASON_OVERLOADED:        200 * time.Millisecond,
	api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE: 100 * time.Millisecond,
	api.RefusalReason_REFUSAL_REASON_DISK_FULL:         time.Second,
	api.RefusalReason_REFUSAL_REASON_RISK_BUDGET:       2 * time.Second,
	api.RefusalReason_REFUSAL_REASON_RECOVERING:        time.Second,
}

// details are for the refusals that only a person can end.
var details = map[api.RefusalReason]string{api.RefusalReason_REFUSAL_REASON_RECOVERING: shutDetail}

// acknowledge is for some of the stream's reports, which came at cameAt or later.
func (s *stream) acknowledge(now, cameAt time.Duration, reports []sender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range reports {
		s.receipt.Acked = append(s.receipt.Acked, r.id)
	}
	s.answered(now, cameAt, len(reports), true)
}

// turnAway refuses a report for now.
func (s *stream) turnAway(now time.Duration, id uint64, reason api.RefusalReason) {
	s.turnAwayFrom(now, id, reason, noShard, 0)
}

// noShard is for a refusal that is of the report, its station or the node.
const noShard = -1

// turnAwayFrom is turnAway for the sake of a shard that will be full for some time.
func (s *stream) turnAwayFrom(now time.Duration, id uint64, reason api.RefusalReason, shard int, fullFor time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refuse(id, reason, details[reason], shard, fullFor)
	s.promptUntil = now + promptFor
	s.answered(now, now, 1, false)
}

func (s *stream) malformed(now time.Duration, id uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refuse(id, api.RefusalReason_REFUSAL_REASON_MALFORMED, err.Error(), noShard, 0)
	s.promptUntil = now + promptFor
	s.answered(now, now, 1, false)
}

func (s *stream) refuse(id uint64, reason api.RefusalReason, detail string, shard int, fullFor time.Duration) {
	s.intake.refused.Add(1)
	s.intake.cfg.Refused(reason, 1)
	for _, r := range s.receipt.Refused {
		if r.Reason == reason && r.Detail == detail && (r.Shard == nil && shard == noShard || r.Shard != nil && int(*r.Shard) == shard) {
			r.Ids = append(r.Ids, id)
			return
		}
	}
	// Spread the retries, so that stations refused together do not return together.
	wait := float64(max(retryAfter[reason], fullFor).Milliseconds()) * (0.5 + rand.New(s.intake.cfg.Process).Float64())
	r := &api.Refusal{Ids: []uint64{id}, Reason: reason, RetryAfterMs: uint32(wait), Detail: detail}
	if shard != noShard {
		r.Shard = new(uint32(shard))
	}
	s.receipt.Refused = append(s.receipt.Refused, r)
}

func (s *stream) answered(now, cameAt time.Duration, reports int, acked bool) {
	s.inFlight -= reports
	s.unsent += reports
	due := now
	if s.inFlight > 0 {
		due += gatherFor
	}
	if acked && now < s.idleFrom && s.unsent < plenty && !s.finished {
		if s.intake.Level() == admit.Refuse { // its answers are late already. Not sooner, or a failover would last that much longer
			due = max(due, cameAt+receiptAfter, s.idleFrom)
		} else if now >= s.promptUntil {
			due = max(due, cameAt+receiptAfter)
		}
	}
	s.dueBy(due)
}

// askToMove reports false if the station has been asked already.
func (s *stream) askToMove() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.moved {
		return false
	}
	s.moved, s.receipt.Move, s.receipt.Servers = true, true, s.intake.cfg.Servers()
	s.dueBy(1)
	return true
}

func (s *stream) tellBarred(barred []*api.Revocation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.receipt.Barred = barred
	s.dueBy(1)
}
