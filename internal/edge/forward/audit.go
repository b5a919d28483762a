package forward

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/tail"
)

// Suspects are readings that a target has acknowledged, and may have dropped.
type Suspects []*api.Span

// OpenEnd ends a suspect span that reaches as far as its forwarder got, which only the cluster knows.
const OpenEnd = math.MaxUint64

// String spells the spans as --spans takes them.
func (s Suspects) String() string {
	var spans []string
	for _, span := range s {
		spans = append(spans, tail.FormatSpan(span))
	}
	return strings.Join(spans, ",")
}

// DroppedError says that a target has dropped messages which it had acknowledged. It ends the forwarder, which would only lose more.
type DroppedError struct{ Spans Suspects }

func (*DroppedError) Error() string { return "it has dropped messages that it had acknowledged" }

// Auditor is a Target that tells of its drops only a while after it has acknowledged the messages.
// It keeps a note of what it has yet to tell of, so that a run which is killed leaves that to the next.
type Auditor interface {
	// Resume takes over a holding's notes, and keeps them through a connection from then on.
	// It returns the readings that the target can no longer tell of, or a *DroppedError.
	Resume(ctx context.Context, conn Conn, h Holding) (unknown Suspects, _ error)
	// Audit waits until the target has told of all that was sent, and returns any *DroppedError. last is nil if it has failed.
	Audit(last Conn) error
	// Reported deletes the notes, once the operator has been told of a drop.
	Reported(ctx context.Context) error
}

// resumeAudit closes the connection if it fails.
func (s *Subscriber) resumeAudit(ctx context.Context, conn Conn, h Holding) (Conn, error) {
	auditor, is := s.Target.(Auditor)
	if !is {
		return conn, nil
	}
	unknown, err := auditor.Resume(ctx, conn, h)
	if err != nil {
		conn.Close()
		return nil, err
	}
	go func() { // since a shard that is down must hold up no other's readings
		if closed, err := s.closeEnds(ctx, unknown); err == nil {
			unknown = closed
		}
		if len(unknown) > 0 {
			s.Log.Error("the broker can no longer say whether it dropped some readings that it had acknowledged; --replay --spans sends them again", "spans", unknown.String())
		}
	}()
	return conn, nil
}

// audit ends a run, so that a drop among its last readings is not missed.
func (s *Subscriber) audit(last Conn) error {
	if auditor, is := s.Target.(Auditor); is {
		return auditor.Audit(last)
	}
	return nil
}

// reportDrops completes the error that ends a run. The notes stay until the log has the spans.
func (s *Subscriber) reportDrops(ctx context.Context, end error) error {
	dropped, is := errors.AsType[*DroppedError](end)
	auditor, audits := s.Target.(Auditor)
	if !is || !audits {
		return end
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultPatience)
	defer cancel()
	spans, err := s.closeEnds(ctx, dropped.Spans)
	if err != nil {
		return fmt.Errorf("the broker has dropped messages, which the next run will name, since the cluster does not answer: %w", err)
	}
	s.Log.Error("the broker may have dropped these readings", "spans", spans.String())
	if err := auditor.Reported(ctx); err != nil {
		s.Log.Warn("the next run will report them again", "error", err)
	}
	return &DroppedError{spans}
}

// closeEnds ends each open span where the name has got to.
func (s Source) closeEnds(ctx context.Context, spans Suspects) (closed Suspects, _ error) {
	if !slices.ContainsFunc(spans, func(span *api.Span) bool { return span.To == OpenEnd }) {
		return spans, nil
	}
	consumer, err := s.Client.GetConsumer(ctx, s.Name)
	reached := cursorsOf(consumer)
	for _, span := range spans {
		if span.To == OpenEnd {
			span = &api.Span{Shard: span.Shard, From: span.From, To: reached[span.Shard]}
		}
		if span.From < span.To {
			closed = append(closed, span)
		}
	}
	return closed, err
}
