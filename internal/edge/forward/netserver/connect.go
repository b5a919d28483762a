package netserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// ChirpStack acknowledges an empty PUSH_DATA from any gateway. The Things Stack, since 3.37, answers
// only the gateways that are registered with it. So silence towards semtech.ProbeGateway must hold nothing up.

const (
	// connectFor outlasts the move from a silent address, and a slow answer from the next.
	connectFor = semtech.LongestRoundTrip + time.Second
	// If semtech.ProbeGateway gets no answer, a start reads verdicts for at most sampleFor after the first, to learn the names of so many real gateways.
	sampleFor, sampledGateways = 2 * time.Second, 16
)

// Connect implements forward.Target. UDP has nothing to set up, so it only sees that nothing
// speaks against the address. It waits for a first answer, which shows how slow the server is.
func (s *Server) Connect(ctx context.Context) (forward.Conn, error) {
	if err := semtech.CheckPresent(ctx, s.pusher.Address, semtech.ProbeGateway); err != nil {
		return nil, fmt.Errorf("no network server answers at %s: %w", s.pusher.Address, err)
	}
	s.firstAnswer.Do(func() {
		if !s.answers(ctx) {
			s.log.Warn("the network server does not answer an unknown gateway, as is usual for The Things Stack; if yours is another, check that it is up at this address",
				"address", s.pusher.Address)
		}
	})
	return &conn{Server: s}, nil
}

// conn is a forward.Conn. To close one that has sent something closes the server, since no fate may change afterwards.
type conn struct {
	*Server
	used bool
}

func (c *conn) Send(ctx context.Context, items []*forward.Item) error {
	c.used = true
	return c.Server.Send(ctx, items)
}

func (c *conn) Close() {
	if c.used {
		c.Server.Close()
	}
}

// answers asks for a sign of life.
func (s *Server) answers(ctx context.Context) bool {
	for began := time.Now(); !s.pusher.AnsweredSince(began); time.Sleep(flushEvery) {
		if ctx.Err() != nil || time.Since(began) > connectFor {
			return false
		}
		s.pusher.Probe()
	}
	return true
}

// checkAddress is for a first start. It needs an answer, if only for a gateway that has reported to the cluster.
// Until one has, a wrong address looks just like The Things Stack, and no reading exists that could be held up.
func (s *Server) checkAddress(ctx context.Context, feed auditFeed) error {
	if _, err := s.Connect(ctx); err != nil || s.pusher.AnsweredSince(time.Time{}) {
		return err
	}
	note := time.AfterFunc(2*sampleFor, func() {
		s.log.Warn("the address cannot be checked until a gateway reports to the cluster; the forwarder registers its name then", "address", s.pusher.Address)
	})
	err := s.introduceGateways(ctx, feed)
	if note.Stop(); err == nil && !s.answers(ctx) {
		return fmt.Errorf("no network server answers at %s, even for gateways that have reported to the cluster", s.pusher.Address)
	}
	return err
}

// learnGateways lets the pusher tell a gateway that the server ignores from a server that is down, though that gateway's readings come first.
// If the cluster has no names to give, the first answer to a frame gives one.
func (s *Server) learnGateways(ctx context.Context, feed auditFeed) error {
	if _, err := s.Connect(ctx); err != nil || s.pusher.AnsweredSince(time.Time{}) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*sampleFor)
	defer cancel()
	if err := s.introduceGateways(ctx, feed); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		s.log.Info("cannot learn which gateways report to the cluster, so one that the network server ignores may pass for an outage", "error", err)
	}
	return nil
}

// introduceGateways gives the pusher some that have reported to the cluster. It waits for at least one.
func (s *Server) introduceGateways(ctx context.Context, feed auditFeed) error {
	var gateways []uint64
	sampling, enough := context.WithCancel(ctx)
	defer enough()
	endSoon := sync.OnceFunc(func() { time.AfterFunc(sampleFor, enough) })
	err := feed(sampling, client.ReadOptions{}, func(b *api.VerdictBatch) error {
		for _, v := range b.Verdicts {
			if !v.Erased && len(gateways) < sampledGateways && !slices.Contains(gateways, v.Station) {
				gateways = append(gateways, v.Station)
				endSoon()
			}
		}
		if len(gateways) == sampledGateways {
			enough()
		}
		return nil
	})
	if len(gateways) == 0 {
		return fmt.Errorf("reading the audit feed: %w", err)
	}
	s.pusher.Introduce(gateways)
	return nil
}

// begin registers a new name once the address has passed its check. That takes
// seconds, so it also sends the readings that other consumers have confirmed meanwhile.
func (s *Server) begin(ctx context.Context, from forward.Source) error {
	var ends client.Cursors
	err := from.CheckNew(ctx, func() error {
		ends = client.Cursors{}
		if err := from.Client.ReadReadings(ctx, client.ReadOptions{Start: client.Newest, ToEnd: true}, func(b *api.ReadingBatch) error {
			ends[b.Shard] = b.NextOffset
			return nil
		}); err != nil {
			return err
		}
		return s.checkAddress(ctx, from.Client.ReadVerdicts)
	})
	if err != nil || ends == nil {
		return err
	}
	consumer, err := from.Client.AwaitRegistration(ctx, from.Name)
	if err != nil {
		return err
	}
	owed, err := from.Client.InShare(ctx, from.Share, consumer.Unconfirmed)
	from.Log = slog.New(slog.DiscardHandler) // a replay speaks of the list of doubts, which never had these
	for _, span := range owed {
		if missed := (&api.Span{Shard: span.Shard, From: ends[span.Shard], To: span.From}); missed.From < missed.To {
			if err := (&forward.Subscriber{Source: from, Target: lent{s}}).ReplaySpans(ctx, []*api.Span{missed}); err != nil {
				s.log.Warn("the network server may lack some readings that came before the forwarder's name was registered", "span", missed)
			}
		}
	}
	return err
}

// lent is a Server that outlasts its user.
type lent struct{ *Server }

func (l lent) Connect(context.Context) (forward.Conn, error) { return l, nil }

func (lent) Close() {}
