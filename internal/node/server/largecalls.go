package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"fernmoor.example/reweave/api"
)

// A call with 50,000 meters takes up to 4 MB until it is parsed, and 65 MB from then on.
const (
	mostCallsWithMeters, mostLargeCallsAtWork = 128, 6
	// largeCallBytes are about a thousand meters. A smaller call, such as a join's, never waits behind a list.
	largeCallBytes = 64 << 10
)

// largeCalls bounds the memory that admins' calls take.
type largeCalls struct{ inHand, atWork chan struct{} }

func newLargeCalls() largeCalls {
	return largeCalls{make(chan struct{}, mostCallsWithMeters), make(chan struct{}, mostLargeCallsAtWork)}
}

// screen follows another, and refuses a call before its request is read.
func (l largeCalls) screen(first tap.ServerInHandle) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		ctx, err := first(ctx, info)
		if err != nil || info.FullMethodName != api.Admin_PutMeters_FullMethodName && info.FullMethodName != api.Admin_ConfigureMeters_FullMethodName {
			return ctx, err
		}
		select {
		case l.inHand <- struct{}{}:
			context.AfterFunc(ctx, func() { <-l.inHand })
			return ctx, nil
		default:
			return ctx, status.Errorf(codes.Unavailable, "this node has %d calls with meters in hand: repeat this one, and send fewer at once", mostCallsWithMeters)
		}
	}
}

// inTurn has a large request wait unparsed. No interceptor can, since each is given a parsed one. The server's codec must be a turnCodec.
func (l largeCalls) inTurn(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		release := func() {}
		defer func() { release() }()
		await := func() error {
			select {
			case l.atWork <- struct{}{}:
				release = func() { <-l.atWork }
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return handle(server, ctx, func(request any) error { return decode(unparsed{request, await}) }, intercept)
	}
}

// unparsed is a request that must await its turn if it is large.
type unparsed struct {
	request any
	await   func() error
}

type turnCodec struct{ api.Codec }

func (c turnCodec) Unmarshal(data mem.BufferSlice, into any) error {
	if u, is := into.(unparsed); is {
		if into = u.request; data.Len() >= largeCallBytes {
			if err := u.await(); err != nil {
				return err
			}
		}
	}
	return c.Codec.Unmarshal(data, into)
}

// adminInTurn registers services, and has the calls of the admins' one take turns.
type adminInTurn struct {
	grpc.ServiceRegistrar
	large largeCalls
}

func (r adminInTurn) RegisterService(service *grpc.ServiceDesc, server any) {
	if service.ServiceName == api.Admin_ServiceDesc.ServiceName {
		service = new(*service)
		service.Methods = slices.Clone(service.Methods)
		for i, method := range service.Methods {
			service.Methods[i].Handler = r.large.inTurn(method.Handler)
		}
	}
	r.ServiceRegistrar.RegisterService(service, server)
}
