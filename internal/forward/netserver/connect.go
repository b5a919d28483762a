package netserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/station/semtech"
)

// ChirpStack acknowledges an empty PUSH_DATA from any gateway. The Things Stack, since 3.37, answers
// only the gateways that are registered with it. So silence towards probeGateway must hold nothing up.

const (
	// connectFor outlasts the move from a silent address, and a slow answer from the next.
	connectFor = semtech.LongestRoundTrip + time.Second
	// A first start reads verdicts for at most sampleFor, to learn the names of so many real gateways.
	sampleFor, sampledGateways = 2 * time.Second, 16
)

// Connect implements forward.Target. UDP has nothing to set up, so it only sees that nothing
// speaks against the address. It waits for a first answer, which shows how slow the server is.
func (s *Server) Connect(ctx context.Context) (forward.Conn, error) {
	if err := semtech.CheckPresent(ctx, s.pusher.Address, probeGateway); err != nil {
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

// answers asks for a sign of life, also in some gateways' names.
func (s *Server) answers(ctx context.Context, gateways ...uint64) bool {
	for began := time.Now(); !s.pusher.AnsweredSince(began); time.Sleep(flushEvery) {
		if ctx.Err() != nil || time.Since(began) > connectFor {
			return false
		}
		s.pusher.Probe(gateways...)
	}
	return true
}

// checkAddress is for a first start. It needs an answer, if only for a gateway that has reported to the cluster.
func (s *Server) checkAddress(ctx context.Context, feed auditFeed) error {
	if _, err := s.Connect(ctx); err != nil || s.pusher.AnsweredSince(time.Time{}) {
		return err
	}
	sampling, enough := context.WithTimeout(ctx, sampleFor)
	defer enough()
	var gateways []uint64
	_ = feed(sampling, client.ReadOptions{}, func(b *api.VerdictBatch) error { // it ends by its context
		for _, v := range b.Verdicts {
			if !v.Erased && len(gateways) < sampledGateways && !slices.Contains(gateways, v.Station) {
				gateways = append(gateways, v.Station)
			}
		}
		if len(gateways) == sampledGateways {
			enough()
		}
		return nil
	})
	if len(gateways) == 0 {
		return fmt.Errorf("no network server answers at %s. The Things Stack answers only gateways that it knows, and none has reported to the cluster: "+
			"if that is your server, wait until one has, or first run `reweave consumers register` with this name", s.pusher.Address)
	}
	if !s.answers(ctx, gateways...) {
		return fmt.Errorf("no network server answers at %s, even for gateways that have reported to the cluster", s.pusher.Address)
	}
	return nil
}
