package server

import (
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/node/feedserver"
)

// loggedRead is a stream of readings or verdicts, which is logged before its first
// batch and when it ends, so that the operator can tell who has read whose data.
// Like any stream, it is sent to by one goroutine at a time.
type loggedRead struct {
	grpc.ServerStream
	log *slog.Logger // which names the call and the caller
	// request is nil until it has come. begun is set with the first line, which may be after the stream has been accepted.
	request         any
	accepted, begun bool
	sent            map[uint32]*api.Span
	// offsets is how many the sent batches have covered. It leaves out jumps, and includes what a filter passed over.
	offsets uint64
}

// logRead runs a stream of the feed service.
func logRead(log *slog.Logger, method string, s grpc.ServerStream, run func(grpc.ServerStream) error) error {
	began, r := time.Now(), &loggedRead{ServerStream: s, log: log.With("call", path.Base(method)), sent: map[uint32]*api.Span{}}
	err := run(r)
	if code := status.Code(err); !r.begun {
		// Clients repeat these two as fast as they can, and have been given nothing.
		if !r.accepted && code != codes.Unavailable && code != codes.Canceled {
			r.log.Info("read refused", "outcome", code.String(), "asked", startsOf(r.request))
		}
		return err
	}
	var spans []string
	for _, shard := range slices.Sorted(maps.Keys(r.sent)) {
		spans = append(spans, spanText(r.sent[shard]))
	}
	r.log.Info("read ended", "outcome", status.Code(err).String(), "seconds", time.Since(began).Round(time.Millisecond).Seconds(), "records", r.offsets, "spans", spans)
	return err
}

func (r *loggedRead) RecvMsg(request any) error {
	err := r.ServerStream.RecvMsg(request)
	if err == nil {
		r.request, r.log = request, r.log.With(filtersOf(request)...)
	}
	return err
}

// SendMsg counts a batch even if sending fails, since the caller may have got it.
func (r *loggedRead) SendMsg(m any) error {
	var shard uint32
	var from, to uint64
	if b, ok := m.(feedserver.Batch); ok {
		shard, from, to = b.Offsets()
	}
	if r.accepted = true; !r.begun && (from < to || !onlyFromNewest(r.request)) {
		r.begun = true
		r.log.Info("read began", "asked", startsOf(r.request))
	}
	if from < to {
		if r.sent[shard] == nil {
			r.sent[shard] = &api.Span{Shard: shard, From: from}
		}
		r.sent[shard].To, r.offsets = to, r.offsets+to-from
	}
	return r.ServerStream.SendMsg(m)
}

// onlyFromNewest holds for the request by which a monitor learns where feeds end. It may
// come for every shard each second, and it has read nobody's data until a record follows.
func onlyFromNewest(request any) bool {
	r, ok := request.(*api.ReadRequest)
	return ok && len(r.Cursors) == 0 && len(r.ShardsFromOldest) == 0
}

func spanText(s *api.Span) string {
	return fmt.Sprintf("%d:%d-%d", s.GetShard(), s.GetFrom(), s.GetTo())
}

// A request has not been checked when it is logged, so only so much of it is.
const mostListed, mostNameBytes = 64, 256

// filtersOf says under which name a request reads, and what it leaves out.
func filtersOf(request any) (attrs []any) {
	switch r := request.(type) {
	case *api.SubscribeRequest:
		attrs = append(attrs, "consumer", r.Name[:min(len(r.Name), mostNameBytes)])
	case *api.ReadRequest:
		if len(r.Stations) > 0 {
			attrs = append(attrs, "stations", listOf(r.Stations, func(eui uint64) string { return frame.EUI64(eui).String() }))
		}
		if s := r.Selection; s != nil {
			attrs = append(attrs, "dev_euis", listOf(s.DevEuis, func(eui uint64) string { return frame.EUI64(eui).String() }), "since_unix_ms", s.SinceUnixMs, "until_unix_ms", s.UntilUnixMs)
		}
		if r.ConfirmedRepeatsOnly {
			attrs = append(attrs, "confirmed_repeats_only", true)
		}
	}
	return attrs
}

// startsOf says where in which shards a request begins.
func startsOf(request any) []string {
	cursor := func(c *api.Cursor) string { return fmt.Sprintf("%d:%d", c.GetShard(), c.GetOffset()) }
	from := func(place string) func(uint32) string {
		return func(shard uint32) string { return fmt.Sprintf("%d:%s", shard, place) }
	}
	switch r := request.(type) {
	case *api.ReadRequest:
		return slices.Concat(listOf(r.Cursors, cursor), listOf(r.ShardsFromOldest, from("oldest")), listOf(r.ShardsFromNewest, from("newest")))
	case *api.SubscribeRequest:
		return slices.Concat(listOf(r.Resume, cursor), listOf(r.Take, from("unsent")))
	case *api.ReplayRequest:
		return []string{spanText(r.Span)}
	}
	return nil
}

func listOf[T any](items []T, text func(T) string) (texts []string) {
	for _, item := range items[:min(len(items), mostListed)] {
		texts = append(texts, text(item))
	}
	if more := len(items) - mostListed; more > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", more))
	}
	return texts
}
