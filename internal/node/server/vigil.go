package server

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/pki"
)

// firstWord is how long a node that has just started waits for a peer, before it takes itself for cut off.
const firstWord = time.Second

// vigil holds revocations on a node that has been away, whose gate goes by an old topology.
// It has the gate check a client again, once the node has caught up: before the call
// is handled, before each command, and before each answer.
type vigil struct {
	gate    *gate
	router  *routing.Router
	started time.Time
}

// recheck returns nil for a call that needs none. Nodes must be able to ask each other for the
// topology, and a station is told nothing of the readings.
func (v vigil) recheck(ctx context.Context, method string) func() error {
	id, cert, err := pki.Caller(ctx)
	if err != nil || id.Role == pki.Node || method == api.Station_Offer_FullMethodName {
		return nil
	}
	var passed atomic.Pointer[api.Topology] // a stream asks before each message
	return func() error {
		top := v.gate.topology()
		if passed.Load() == top {
			return nil
		}
		err := v.gate.check(id, cert, method)
		if err == nil {
			passed.Store(top)
		}
		return err
	}
}

func (v vigil) admit(ctx context.Context, check func() error) error {
	for time.Since(v.started) < firstWord && len(v.router.Alive()) == 0 {
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-time.After(5 * time.Millisecond):
		}
	}
	if err := v.router.CatchUp(ctx); err != nil {
		return err
	}
	return check()
}

func (v vigil) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	check := v.recheck(ctx, info.FullMethod)
	if check == nil {
		return handle(ctx, request)
	}
	ctx = v.router.OnBehalf(ctx, check)
	if err := v.admit(ctx, check); err != nil {
		return nil, err
	}
	answer, err := handle(ctx, request)
	// A change of the topology may itself bar its caller, and is made by then.
	if err == nil && info.FullMethod != api.Admin_ChangeTopology_FullMethodName && info.FullMethod != api.Admin_AcceptLoss_FullMethodName {
		err = v.admit(ctx, check)
	}
	return answer, err
}

func (v vigil) stream(server any, s grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	check := v.recheck(s.Context(), info.FullMethod)
	if check == nil {
		return handle(server, s)
	}
	ctx := v.router.OnBehalf(s.Context(), check)
	admit := func() error { return v.admit(ctx, check) }
	if err := admit(); err != nil {
		return err
	}
	return handle(server, vettedStream{s, ctx, admit})
}

type vettedStream struct {
	grpc.ServerStream
	ctx   context.Context
	admit func() error
}

func (s vettedStream) Context() context.Context { return s.ctx }

func (s vettedStream) SendMsg(m any) error {
	if err := s.admit(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}
