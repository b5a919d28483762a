package routing

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Store sends reports to their shard, and calls done exactly once.
func (r *Router) Store(number int, reports []byte, done func(intake.Outcome)) {
	r.send(number, call{kind: Store, body: reports, moved: func() { done(intake.Outcome{Moved: true}) }, done: func(reply []byte, ok bool) {
		if !ok || len(reply) == 0 {
			done(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE})
			return
		}
		outcome := intake.Outcome{All: api.RefusalReason(reply[0])}
		for reply = reply[1:]; len(reply) >= 5; reply = reply[5:] {
			outcome.Some = append(outcome.Some, leader.Refused{Index: int(binary.LittleEndian.Uint32(reply)), Reason: api.RefusalReason(reply[4])})
		}
		done(outcome)
	}}, timing.Store)
}

// EncodeOutcome writes | reason for all (1) |, then | index (4) | reason (1) | for some.
func EncodeOutcome(o intake.Outcome) []byte {
	reply := []byte{byte(o.All)}
	for _, some := range o.Some {
		reply = append(binary.LittleEndian.AppendUint32(reply, uint32(some.Index)), byte(some.Reason))
	}
	return reply
}

// Try sends candidates to a shard's leader. The reply is a finding, or empty.
func (r *Router) Try(number int, candidates *peerpb.Candidates, done func(reply []byte, ok bool)) {
	r.sendOrHandDown(number, Try, commandpb.Encode(candidates), done, timing.Try)
}

// sendOrHandDown sends a call of the search. If its shard is sealed, it goes to both children, and
// done is called for each. A shard does nothing with addresses and held copies that are not its own.
func (r *Router) sendOrHandDown(number int, kind Kind, body []byte, done func(reply []byte, ok bool), timeout time.Duration) {
	now := r.cfg.Process.Now()
	deadline, waiting := now+timeout, r.unanswered.sentAt(now) // an erasure counts on that deadline
	waiting.Add(1)
	r.send(number, call{kind: kind, body: body, done: func(reply []byte, ok bool) {
		done(reply, ok)
		waiting.Add(-1) // only now, so that a failure has been counted once nothing waits
	}, moved: func() {
		for _, child := range r.Map().Children(number) {
			r.sendOrHandDown(child, kind, body, done, deadline-r.cfg.Process.Now())
		}
		waiting.Add(-1)
	}}, timeout)
}

// Execute runs a command through a group's log. Its errors are gRPC statuses.
func (r *Router) Execute(ctx context.Context, group int, command *commandpb.Command) (*commandpb.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if err := r.vet(ctx, group); err != nil {
		return nil, err
	}
	if command.GetEnd().GetKeepSettings() || command.GetWake() != nil { // one wrong clock must not move a session's lapse
		command = &commandpb.Command{Op: command.Op, Ticket: command.Ticket, UnixMs: command.UnixMs + r.mesh.Behind().Milliseconds()}
	}
	earliest, _, _ := r.mesh.TimesOfDay()
	command = command.SentAt(earliest)
	if levels.Level(r.cfg.Topology().GetLevel()).Has(levels.ShortImports) {
		command = command.Pack()
	}
	var reply []byte
	served, moved, done := false, false, make(chan struct{})
	c := call{kind: Execute, body: commandpb.Encode(command), cleared: r.clearance(ctx), done: func(body []byte, ok bool) {
		reply, served = body, ok
		close(done)
	}}
	if command.Sorted() {
		c.moved = func() {
			moved = true
			close(done)
		}
	}
	id := r.send(group, c, timing.Execute)
	if err := r.awaitCommand(ctx, group, done); err != nil {
		r.withdraw(id)
		return nil, err
	}
	if moved {
		return nil, commandpb.Moved(command)
	}
	if !served {
		return nil, errNoLeader(group)
	}
	result := &commandpb.Result{}
	if err := result.UnmarshalVT(reply); err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	return result, status.Error(codes.Code(result.Code), result.Error)
}

// awaitCommand gives a command up once this node is cut off from its leader. Commands take no detour, but a client can ask another node.
func (r *Router) awaitCommand(ctx context.Context, group int, done <-chan struct{}) error {
	for !r.cutOffFrom(group) {
		if r.cfg.Process.Wait(ctx, done, timing.Watch) {
			return nil
		}
		if ctx.Err() != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return status.Errorf(codes.Unavailable, "node %d has a cut link, and does not reach the leader of group %d: ask another node", r.self, group)
}

func errNoLeader(group int) error {
	return status.Errorf(codes.Unavailable, "group %d has no leader that answers: try again", group)
}

// SecondLatestUnixMs returns the latest time of day that two nodes have reached.
func (r *Router) SecondLatestUnixMs() int64 {
	_, second, _ := r.mesh.TimesOfDay()
	return second.UnixMilli()
}

// LatestUnixMs returns the latest time of day that any node shows.
func (r *Router) LatestUnixMs() int64 {
	_, _, latest := r.mesh.TimesOfDay()
	return latest.UnixMilli()
}

// AgreedUnixMs returns the time of day by which this node dates reports.
func (r *Router) AgreedUnixMs() int64 { return r.mesh.AgreedTime().UnixMilli() }

// EncodeResult puts a failure in place of a result that the mesh cannot carry.
func EncodeResult(result *commandpb.Result) []byte {
	if result.SizeVT() > mesh.MaxBody-replyHeader {
		result = &commandpb.Result{Code: uint32(codes.InvalidArgument), Error: "these meters have had too many sessions for one call: repeat it with fewer at a time"}
	}
	return commandpb.Encode(result)
}

// Shards returns the way to the shards that there are now.
func (r *Router) Shards() fanout.Shards {
	return fanout.Shards{Map: r.Map(), Execute: r.Execute, Process: r.cfg.Process}
}
