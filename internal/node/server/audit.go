package server

import (
	"context"
	"crypto/x509"
	"log/slog"
	"path"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/pki"
)

// polled are the calls that a dashboard or a reader makes every second, or for each page of a list.
var polled = map[string]bool{
	api.Admin_GetStatus_FullMethodName: true, api.Admin_GetLabels_FullMethodName: true, api.Admin_GetTicket_FullMethodName: true, api.Admin_ListMeters_FullMethodName: true,
	api.Admin_GetAccounts_FullMethodName: true,
	api.Feed_GetTopology_FullMethodName:  true, api.Feed_Confirm_FullMethodName: true,

	backuppb.Scheduler_AwaitErasures_FullMethodName: true, backuppb.Scheduler_GetDay_FullMethodName: true,
}

// auditLog logs every call that an admin makes, every try at an admin's call or a backup, and every stream of a feed.
type auditLog struct {
	log *slog.Logger

	mu     sync.Mutex
	minute int64
	seen   map[[2]string]bool // the serial and method of this minute's polls
}

type arrivedKey struct{}

// expect logs a unary call if it ends before it reaches the interceptors, as it does when its request is too large, does not parse or never comes.
func (a *auditLog) expect(ctx context.Context, method string) context.Context {
	return context.WithValue(ctx, arrivedKey{}, context.AfterFunc(ctx, func() { a.record(ctx, method, nil, "Unread") }))
}

func (a *auditLog) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if arrived, ok := ctx.Value(arrivedKey{}).(func() bool); ok {
		arrived()
	}
	response, err := handle(ctx, request)
	a.record(ctx, info.FullMethod, request, status.Code(err).String())
	return response, err
}

// stream logs both ends of a stream, which may last for days.
func (a *auditLog) stream(server any, s grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if id, cert, err := pki.Caller(s.Context()); err == nil && serviceOf(info.FullMethod) == api.Feed_ServiceDesc.ServiceName && info.FullMethod != api.Feed_Attend_FullMethodName {
		return logRead(a.naming(s.Context(), id, cert), info.FullMethod, s, func(s grpc.ServerStream) error { return handle(server, s) })
	}
	a.record(s.Context(), info.FullMethod, nil, "Opened")
	err := handle(server, s)
	a.record(s.Context(), info.FullMethod, nil, status.Code(err).String())
	return err
}

func serviceOf(method string) string { return path.Base(path.Dir(method)) }

// naming returns a logger that names a call's caller.
func (a *auditLog) naming(ctx context.Context, id pki.Identity, cert *x509.Certificate) *slog.Logger {
	from, _ := peer.FromContext(ctx) // pki.Caller has found it
	return a.log.With("by", id.String(), "serial", pki.Serial(cert), "from", from.Addr.String())
}

func (a *auditLog) record(ctx context.Context, method string, request any, outcome string) {
	id, cert, err := pki.Caller(ctx)
	service := serviceOf(method)
	if err != nil || id.Role != pki.Admin && service != api.Admin_ServiceDesc.ServiceName && service != backuppb.Backup_ServiceDesc.ServiceName && service != backuppb.Scheduler_ServiceDesc.ServiceName {
		return
	}
	if polled[method] && a.repeats(pki.Serial(cert), method) {
		return
	}
	a.naming(ctx, id, cert).Info("admin call", append([]any{"call", path.Base(method), "outcome", outcome}, subjectOf(request)...)...)
	// These must be repeated after a restore, so the log has every one, in lines that a log collector takes whole.
	if r, ok := request.(*api.RemoveMetersRequest); ok && len(r.DevEuis) > mostNamed && len(r.DevEuis) <= api.MaxMetersPerCall {
		for more := range slices.Chunk(r.DevEuis[mostNamed:], 500) {
			a.naming(ctx, id, cert).Info("admin call", "call", path.Base(method), "outcome", outcome, "more_dev_euis", spelled(len(more), func(i int) uint64 { return more[i] }))
		}
	}
}

func (a *auditLog) repeats(serial, method string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if minute := time.Now().Unix() / 60; minute != a.minute {
		a.minute, a.seen = minute, map[[2]string]bool{}
	}
	poll := [2]string{serial, method}
	seen := a.seen[poll]
	a.seen[poll] = true
	return seen
}

const mostNamed = 16

func spelled(count int, eui func(int) uint64) []string {
	named := make([]string, count)
	for i := range named {
		named[i] = frame.EUI64(eui(i)).String()
	}
	return named
}

// subjectOf says what a request is about. It gives only what it names here, so no key can reach the log.
func subjectOf(request any) []any {
	const mostBytes = 1024
	meters := func(count int, eui func(int) uint64) []any {
		return []any{"meters", count, "dev_euis", spelled(min(count, mostNamed), eui)}
	}
	cut := func(text string) string { return text[:min(len(text), mostBytes)] }
	switch r := request.(type) {
	case *api.PutMetersRequest:
		return meters(len(r.Meters), func(i int) uint64 { return r.Meters[i].GetDevEui() })
	case *api.RemoveMetersRequest:
		subject := meters(len(r.DevEuis), func(i int) uint64 { return r.DevEuis[i] })
		if r.AtUnixMs != 0 {
			subject = append(subject, "at", time.UnixMilli(r.AtUnixMs).UTC())
		}
		return subject
	case *api.CorrectReadingsRequest:
		return meters(len(r.Readings), func(i int) uint64 { return r.Readings[i].GetDevEui() })
	case interface{ GetDevEui() uint64 }:
		return meters(1, func(int) uint64 { return r.GetDevEui() })
	case interface{ GetName() string }:
		return []any{"consumer", cut(r.GetName())}
	case *api.Backups:
		return []any{"place", r.Place, "key", pki.Fingerprint(r.Recipient), "every_s", r.EveryS}
	case *api.TopologyChange, *api.AcceptLossRequest, *api.VouchRequest, *api.DiscardSetAsideRequest:
		message, _ := r.(proto.Message) // as they all are
		return []any{"request", cut(protojson.MarshalOptions{}.Format(message))}
	}
	return nil
}
