package simulation

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// connectWithin is how long a client waits for one node before it tries another.
const connectWithin = 250 * ms

// channel is a gRPC client of one node. Each call has a connection of its own.
type channel struct {
	*host
	to uint32
	as pki.Identity
}

var operator = pki.Identity{Role: pki.Admin, Name: "operator"}

var (
	authority    = sync.OnceValue(func() *pki.Authority { return must(pki.NewAuthority()) })
	certificates sync.Map // by identity
)

// callerContext is what gRPC would give a handler after the TLS handshake.
func callerContext(id pki.Identity) context.Context {
	cert, ok := certificates.Load(id)
	if !ok {
		cert, _ = certificates.LoadOrStore(id, must(authority().Issue(id, nil, pki.DefaultValidity)).Certificate())
	}
	state := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{cert.(*x509.Certificate)}}}
	return peer.NewContext(context.Background(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: state}})
}

// call is either side of one.
type call struct {
	*end
	ctx context.Context
	// began is when its client made it, on the world's clock.
	began time.Duration
}

func (ch channel) open(ctx context.Context, method string) (*call, error) {
	connecting, cancel := ch.WithTimeout(ctx, connectWithin)
	defer cancel()
	e, err := ch.connect(connecting, ch.to, func(l *life, e *end) {
		ctx, cancel := context.WithCancel(callerContext(ch.as))
		defer cancel()
		e.onReset = cancel
		err := l.handle(method, &call{end: e, ctx: ctx})
		if err == nil {
			err = io.EOF
		} else if _, ok := status.FromError(err); !ok {
			err = status.Error(codes.Unknown, err.Error())
		}
		e.send(packet{last: err})
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &call{e, ctx, ch.c.Now()}, nil
}

func (ch channel) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return ch.open(ctx, method)
}

func (ch channel) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	c, err := ch.open(ctx, method)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SendMsg(request); err != nil {
		return err
	}
	return c.RecvMsg(reply)
}

// RegisterService implements grpc.ServiceRegistrar.
func (l *life) RegisterService(desc *grpc.ServiceDesc, service any) {
	name := func(method string) string { return strings.Join([]string{"", desc.ServiceName, method}, "/") }
	for _, m := range desc.Methods {
		l.handlers[name(m.MethodName)] = func(c *call) error {
			reply, err := m.Handler(service, c.ctx, c.RecvMsg, nil)
			if err != nil {
				return err
			}
			return c.SendMsg(reply)
		}
	}
	for _, s := range desc.Streams {
		l.handlers[name(s.StreamName)] = func(c *call) error { return s.Handler(service, c) }
	}
}

func (l *life) handle(method string, c *call) error { return l.handlers[method](c) }

func (c *call) SendMsg(m any) error {
	message := m.(api.Message)
	data := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(data)
	c.send(packet{data: data})
	return err
}

func (c *call) RecvMsg(m any) error {
	data, err := c.receive(c.ctx)
	if err == nil {
		return m.(api.Message).UnmarshalVT(data)
	}
	if _, ok := status.FromError(err); ok || errors.Is(err, io.EOF) {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

// pending reports whether a message or the call's end has come, waiting for that up to a limit.
func (c *call) pending(limit time.Duration) bool {
	for until := c.Now() + limit; len(c.inbox) == 0 && c.Now() < until && c.ctx.Err() == nil; {
		c.Wait(c.ctx, c.arrived, until-c.Now())
	}
	return len(c.inbox) > 0
}

func (c *call) CloseSend() error {
	c.send(packet{last: io.EOF})
	return nil
}

func (c *call) Context() context.Context   { return c.ctx }
func (*call) Header() (metadata.MD, error) { return metadata.MD{}, nil }
func (*call) Trailer() metadata.MD         { return nil }
func (*call) SetHeader(metadata.MD) error  { return nil }
func (*call) SendHeader(metadata.MD) error { return nil }
func (*call) SetTrailer(metadata.MD)       {}
