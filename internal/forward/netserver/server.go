// Package netserver gives a LoRaWAN network server, over Semtech UDP, the
// standard frames that lean and strong transmissions stand for. Each goes in the
// name of the gateway that heard it and with that gateway's tmst, so the server
// can answer the meter as if it had heard the frame itself.
package netserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/station/semtech"
)

const (
	// A further copy's verdict can overtake its reading, whose subscription needs
	// one more commit. It waits this long before it counts as a retransmission.
	overtakeWait = 250 * time.Millisecond
	// maxRepeats bounds the retransmissions under way.
	maxRepeats = 4096
	// probeGateway is a locally administered EUI, "REWEAVE", so that no real gateway seems to be up.
	probeGateway = 0x02_52_45_57_45_41_56_45
)

// Server is a forward.Target.
type Server struct {
	address   string
	sender    *sender
	log       *slog.Logger
	underWay  errgroup.Group
	staleNote rate.Sometimes

	mu      sync.Mutex
	repeats repeats
	// caughtUp holds the shards whose earlier readings the server has. Elsewhere a
	// retransmission would overtake them, and the server drop them as too old.
	caughtUp map[uint32]bool
}

// New returns a target at host:port. Close it after use.
func New(address string, log *slog.Logger) (*Server, error) {
	if err := semtech.CheckAddress(address); err != nil {
		return nil, fmt.Errorf("the network server: %w", err)
	}
	s := &Server{address: address, sender: newSender(address, log), log: log, staleNote: rate.Sometimes{Interval: time.Minute}, caughtUp: map[uint32]bool{}}
	s.underWay.SetLimit(maxRepeats)
	return s, nil
}

// Close ends the server's socket.
func (s *Server) Close() { s.sender.close() }

// Run forwards readings as forward.Subscriber does. Beside them it forwards
// retransmissions, which are no deliveries: they come from the newest end of the
// audit feed, and are never stored or replayed.
func (s *Server) Run(ctx context.Context, from forward.Source) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		return (&forward.Subscriber{Source: from, Target: s, CaughtUp: func(shard uint32) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.caughtUp[shard] = true
		}}).Run(ctx)
	})
	both.Go(func() error {
		options := client.ReadOptions{Start: client.Newest, Share: from.Share, ConfirmedRepeatsOnly: true}
		err := from.Client.ReadVerdicts(ctx, options, func(b *api.VerdictBatch) error {
			for _, v := range b.Verdicts {
				s.consider(ctx, b.Shard, v)
			}
			return nil
		})
		if ctx.Err() == nil {
			return fmt.Errorf("reading retransmissions: %w", err)
		}
		return nil
	})
	return errors.Join(both.Wait(), s.underWay.Wait())
}

// passedStraight reports whether the station's agent gave the frame to the
// network server itself.
func passedStraight(r *api.Report) bool { return r.Crc == api.RadioCRC_RADIO_CRC_GOOD }

// consider forwards a verified copy of a confirmed frame if it is the first of a
// retransmission, and the meter may still be listening.
func (s *Server) consider(ctx context.Context, shard uint32, v *api.Verdict) {
	if passedStraight(v.Report) {
		return
	}
	u, seen := uplink{v.DevEui, v.Session, v.Fcnt}, sightingOf(v.Station, v.Report, v.TimeUnixMs)
	if age := time.Since(seen.arrived); age > staleAfter {
		s.staleNote.Do(func() {
			s.log.Info("skipping stale copies of confirmed frames; if no station is clearing a backlog, compare this machine's clock with the nodes'", "age", age.Round(time.Second))
		})
		return
	}
	observe := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.caughtUp[shard] && s.repeats.observe(u, seen, time.Now())
	}
	s.mu.Lock()
	known := s.repeats.knows(u)
	s.mu.Unlock()
	if known && !observe() {
		return
	}
	// With no room, or with no answer from the server, the meter tries again.
	s.underWay.TryGo(func() error {
		if !known {
			time.Sleep(overtakeWait)
		}
		if known || observe() {
			_ = s.sender.push(ctx, []outbound{{phyPayload: v.PhyPayload, heard: &api.Reception{Station: v.Station, Report: v.Report}}})
		}
		return nil
	})
}

// Connect implements forward.Target. UDP has nothing to set up, so it sees
// whether a server is there: one acknowledges every PUSH_DATA, even an empty one
// from a gateway that it does not know.
func (s *Server) Connect(ctx context.Context) (forward.Conn, error) {
	acks := make(chan *datagram, 1)
	probe := newDatagram(probeGateway, acks)
	probe.JSON = semtech.PushJSON(nil, "")
	if s.sender.deliver(ctx, []*datagram{probe}, acks) != nil {
		return nil, fmt.Errorf("no network server answers at %s", s.address)
	}
	return conn{s}, nil
}

type conn struct{ server *Server }

func (conn) Lost() <-chan struct{} { return nil }

func (c conn) Close() {
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	clear(c.server.caughtUp)
}

// Send leaves no parcel unsure. A frame whose PUSH_ACK was lost is sent again,
// and the server knows it by its counter.
func (c conn) Send(ctx context.Context, parcels []*forward.Parcel) error {
	frames, sent := make([]outbound, 0, len(parcels)), make([]*forward.Parcel, 0, len(parcels))
	for _, p := range parcels {
		heard := p.Reading.Receptions
		if len(heard) == 0 || slices.ContainsFunc(heard, func(r *api.Reception) bool { return passedStraight(r.Report) }) {
			p.Fate = forward.Delivered
			continue
		}
		// A reading may be rebuilt from several transmissions, on any channels, and
		// only its last copy is sure to be of the one that can still be answered.
		last := heard[len(heard)-1]
		c.server.remember(p.Reading, last)
		frames, sent = append(frames, outbound{phyPayload: p.Reading.PhyPayload, heard: last}), append(sent, p)
	}
	err := c.server.sender.push(ctx, frames)
	for i, p := range sent {
		if frames[i].acked {
			p.Fate = forward.Delivered
		}
	}
	return err
}

func (s *Server) remember(r *api.Reading, heard *api.Reception) {
	if now := time.Now(); r.Confirmed && now.Sub(time.UnixMilli(r.TimeUnixMs)) <= staleAfter {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.repeats.observe(uplink{r.DevEui, r.Session, r.Fcnt}, sightingOf(heard.Station, heard.Report, r.TimeUnixMs), now)
	}
}
