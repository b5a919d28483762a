package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/tap"

	"fernmoor.example/reweave/api"
)

func TestLargeCallsTakeTurnsAndSmallOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, finish := newLargeCalls(), make(chan struct{})
		var parsed atomic.Int32
		handle := l.inTurn(func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new(api.PutMetersRequest)
			if err := decode(request); err == nil && len(request.Ticket) > 0 {
				parsed.Add(1)
			}
			<-finish
			return request, nil
		})
		call := func(bytes int) {
			wire, _ := (&api.PutMetersRequest{Ticket: make([]byte, bytes)}).MarshalVT()
			_, _ = handle(nil, t.Context(), func(into any) error { return turnCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, into) }, nil)
		}
		for range 40 {
			go call(largeCallBytes)
		}
		synctest.Wait()
		go call(100)
		if synctest.Wait(); parsed.Load() != mostLargeCallsAtWork+1 {
			t.Errorf("%d have been parsed", parsed.Load())
		}
		close(finish)
		if synctest.Wait(); parsed.Load() != 41 {
			t.Errorf("in the end %d have been parsed", parsed.Load())
		}
	})
}

func TestOnlySoManyCallsWithMetersAreReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		screen := newLargeCalls().screen(func(ctx context.Context, _ *tap.Info) (context.Context, error) { return ctx, nil })
		passes := func(ctx context.Context, method string) bool {
			_, err := screen(ctx, &tap.Info{FullMethodName: method})
			return err == nil
		}
		calls, end := context.WithCancel(t.Context())
		passed := 0
		for passed < 1000 && passes(calls, api.Admin_PutMeters_FullMethodName) {
			passed++
		}
		if passed != mostCallsWithMeters || !passes(calls, api.Admin_GetStatus_FullMethodName) {
			t.Errorf("%d pass, or they shut out another call", passed)
		}
		end()
		if synctest.Wait(); !passes(t.Context(), api.Admin_PutMeters_FullMethodName) {
			t.Error("none passes once they have ended")
		}
	})
}
