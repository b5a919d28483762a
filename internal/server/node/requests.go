package node

import (
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/mesh"
)

// encode marshals a message, which the generated code never fails to do.
func encode(m api.Message) []byte {
	buf := make([]byte, m.SizeVT())
	if _, err := m.MarshalToSizedBufferVT(buf); err != nil {
		panic(fmt.Sprintf("node: cannot encode %T: %v", m, err))
	}
	return buf
}

func (n *Node) store(number int, reports []byte, done func(intake.Outcome)) {
	n.router.send(number, requestStore, reports, timing.Store, func(reply []byte, ok bool) {
		if !ok || len(reply) == 0 {
			done(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE})
			return
		}
		outcome := intake.Outcome{All: api.RefusalReason(reply[0])}
		for reply = reply[1:]; len(reply) >= 5; reply = reply[5:] {
			outcome.Some = append(outcome.Some, shard.Refused{Index: int(binary.LittleEndian.Uint32(reply)), Reason: api.RefusalReason(reply[4])})
		}
		done(outcome)
	})
}

// encodeOutcome writes | reason for all (1) |, then | index (4) | reason (1) | for some.
func encodeOutcome(o intake.Outcome) []byte {
	reply := []byte{byte(o.All)}
	for _, r := range o.Some {
		reply = append(binary.LittleEndian.AppendUint32(reply, uint32(r.Index)), byte(r.Reason))
	}
	return reply
}

func (n *Node) try(number int, candidates *control.Candidates, found func(finding []byte)) {
	n.router.send(number, requestTry, encode(candidates), timing.Try, func(reply []byte, ok bool) {
		if !ok {
			n.metrics.SearchDropped()
		} else if len(reply) > 0 {
			found(reply)
		}
	})
}

func (n *Node) resolve(number int, resolution *control.Resolution) {
	n.router.send(number, requestResolve, encode(resolution), shard.HoldFor, func([]byte, bool) {})
}

func (n *Node) sendStray(to uint32, stray *control.Stray) {
	n.mesh.Queue(to, kindStray, encode(stray))
	n.straysQueued.Store(true)
}

// execute runs a command through a group's log. Its errors are gRPC statuses.
func (n *Node) execute(ctx context.Context, group int, command *control.Command) (*control.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	var reply []byte
	served, done := false, make(chan struct{})
	id := n.router.send(group, requestExecute, encode(command), timing.Execute, func(body []byte, ok bool) {
		reply, served = body, ok
		close(done)
	})
	if !n.Process.Wait(ctx, done, loop.Forever) {
		n.router.withdraw(id)
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if !served {
		return nil, status.Errorf(codes.Unavailable, "group %d has no leader that answers: try again", group)
	}
	result := &control.Result{}
	if err := result.UnmarshalVT(reply); err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	return result, status.Error(codes.Code(result.Code), result.Error)
}

// encodeResult puts a failure in place of a result that the mesh cannot carry.
func encodeResult(result *control.Result) []byte {
	if result.SizeVT() > mesh.MaxBody-replyHeader {
		result = &control.Result{Code: uint32(codes.InvalidArgument), Error: "these meters have had too many sessions for one call: repeat it with fewer at a time"}
	}
	return encode(result)
}

func (n *Node) allShards() control.Shards {
	return control.Shards{Count: n.shards, Execute: n.execute, Process: n.Process}
}
