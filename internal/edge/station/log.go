package station

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A gateway's log often lives on the same flash as its spool. So the agent says
// little, and never waits for the log.

// complaint logs one kind of trouble at most once a minute.
type complaint struct{ limit rate.Sometimes }

func newComplaint() *complaint { return &complaint{rate.Sometimes{Interval: time.Minute}} }

func (c *complaint) log(log *slog.Logger, level slog.Level, message string, args ...any) {
	c.limit.Do(func() { log.Log(context.Background(), level, message, args...) })
}

// queuedHandler leaves the writing to another goroutine, and drops what that
// has no room for.
type queuedHandler struct {
	slog.Handler
	queue chan<- func()
}

// QueueLog returns a logger that never blocks. flush writes what is queued, and ends it.
func QueueLog(to *slog.Logger) (_ *slog.Logger, flush func()) {
	const lines = 256
	queue, stop := make(chan func(), lines), make(chan struct{})
	go func() {
		defer close(stop)
		for write := <-queue; write != nil; write = <-queue {
			write()
		}
	}()
	return slog.New(queuedHandler{to.Handler(), queue}), func() {
		queue <- nil
		<-stop
	}
}

func (h queuedHandler) Handle(ctx context.Context, r slog.Record) error {
	r = r.Clone()
	select {
	case h.queue <- func() { _ = h.Handler.Handle(ctx, r) }:
	default:
	}
	return nil
}

func (h queuedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.queue}
}

// fewOfAKind passes on only so many lines a minute with one message, since what ails one of a shared agent's gateways often ails all.
type fewOfAKind struct {
	slog.Handler
	limits *sync.Map // of *rate.Limiter, by message
}

// FewOfAKind returns a logger that does so.
func FewOfAKind(to *slog.Logger) *slog.Logger {
	return slog.New(fewOfAKind{to.Handler(), new(sync.Map)})
}

func (h fewOfAKind) Handle(ctx context.Context, r slog.Record) error {
	const few = 5
	limit, _ := h.limits.LoadOrStore(r.Message, rate.NewLimiter(rate.Every(time.Minute/few), few))
	if !limit.(*rate.Limiter).Allow() {
		return nil
	}
	return h.Handler.Handle(ctx, r)
}

func (h fewOfAKind) WithAttrs(attrs []slog.Attr) slog.Handler {
	return fewOfAKind{h.Handler.WithAttrs(attrs), h.limits}
}

func (h fewOfAKind) WithGroup(name string) slog.Handler {
	return fewOfAKind{h.Handler.WithGroup(name), h.limits}
}
