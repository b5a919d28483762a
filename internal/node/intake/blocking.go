package intake

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// serveBlocking runs a stream on two goroutines, for a transport that cannot
// be polled. recv returns a batch's bytes, which are valid until the next call.
// When this returns the caller closes the connection, which recv may be waiting on.
func (in *Intake) serveBlocking(ctx context.Context, from Source, recv func() ([]byte, error), send func(*api.Receipt) error) error {
	s, ctx, err := in.open(ctx, from, make(chan struct{}, 1), send)
	if err != nil {
		return err
	}
	defer in.leave(s)
	in.cfg.Process.Go(func() { s.readBlocking(ctx, recv) })
	for out := (&api.Receipt{}); in.cfg.Process.Wait(ctx, s.wake, loop.Forever) && ctx.Err() == nil; {
		s.flush(in.now(), out, send)
	}
	return whyEnded(ctx)
}

// whyEnded returns nil for a stream that the station finished.
func whyEnded(ctx context.Context) error {
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *stream) readBlocking(ctx context.Context, recv func() ([]byte, error)) {
	var d decoder
	for ctx.Err() == nil {
		if s.resting(s.intake.now()) {
			loop.Sleep(ctx, s.intake.cfg.Process, 10*time.Millisecond)
			continue
		}
		data, err := recv()
		if err == nil {
			err = s.take(&d, data)
			s.intake.arrived()
		}
		if err != nil {
			s.stopReading(err)
			return
		}
	}
}

// take admits the batch in data.
func (s *stream) take(d *decoder, data []byte) error {
	if s.pauses != s.intake.countPauses() {
		return errPaused
	}
	batch, err := d.decode(data)
	if err == nil {
		s.intake.admit(s, batch)
	}
	return err
}

func (s *stream) stopReading(why error) {
	if errors.Is(why, io.EOF) {
		s.finish(s.intake.now())
	} else {
		s.end(why)
	}
}

// ServeGRPC serves a call of Station.Offer.
func (in *Intake) ServeGRPC(from Source, call grpc.ServerStream) error {
	var message undecoded
	return in.serveBlocking(call.Context(), from,
		func() ([]byte, error) {
			err := call.RecvMsg(&message)
			return message.data, err
		},
		func(r *api.Receipt) error { return call.SendMsg(r) })
}

// undecoded receives a message's bytes through api.Codec.
type undecoded struct {
	api.Message
	data []byte
}

func (u *undecoded) UnmarshalVT(data []byte) error {
	u.data = append(u.data[:0], data...)
	return nil
}
