// Package netserver gives a LoRaWAN network server, over Semtech UDP, the
// standard frames that updated meters' transmissions stand for. Each goes in the
// names of the gateways that heard it and with their radio details, so the server
// can answer the meter as if it had heard the frame itself.
package netserver

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

const (
	resendAfter = 300 * time.Millisecond
	probeFor    = 8 * resendAfter
	probeEvery  = 200 * time.Millisecond
	flushEvery  = 10 * time.Millisecond
)

// Server is a forward.Target.
type Server struct {
	pusher                               *semtech.Pusher
	log                                  *slog.Logger
	staleNote, downNote, ignoredNote     rate.Sometimes
	refusedNote, delayedNote, searchNote rate.Sometimes
	rereadNote, lateNote                 rate.Sometimes
	rereaders                            chan struct{} // holds one for each that is at work
	firstAnswer                          sync.Once
	settlesLate                          bool
	alive                                context.Context
	stop                                 context.CancelFunc

	fates       sync.Mutex
	undelivered map[uplink]*delivery
	lines       lines
	sidings     sidings
	passages    passages
	longLines   map[meter]bool       // which are set aside
	cameLate    map[uint64]int       // undelivered readings of each gateway's backlog
	heardBy     map[uint64]int       // all the undelivered readings of each gateway, unless it is ignored
	setAside    int                  // readings
	queued      int                  // those of them that a stop waits for
	stranded    [everywhere]*errands // by where they have been searched for; nil if there is no audit feed to search
	aged        *errands             // nil if there is no feed to read again
	counts      *forward.Counts      // nil until Run
	// withheld has the deliveries of each shard that cannot be asked about erasures.
	withheld map[uint32][]*delivery
	searches int // stranded deliveries whose copies are being looked up

	mu       sync.Mutex
	gatherer *gatherer
	watch    watch
	direct   passages   // that agents gave to the server, in the order of the readings' feed
	newest   arrivals   // of all readings, whoever passed them on
	flushing sync.Mutex // keeps transmissions in order
}

// Config says where the server is, and what it can take.
type Config struct {
	Address string // host:port
	// For these two, see semtech.PusherConfig. The rate is this process's alone.
	LargeBuffer bool
	GatewayRate float64
	// SettleLate counts a late reading as delivered once it is acknowledged, though the server may have dropped it.
	SettleLate bool
	Log        *slog.Logger
}

// New returns a target. Close it after use.
func New(config Config) (*Server, error) {
	if err := semtech.CheckAddress(config.Address); err != nil {
		return nil, fmt.Errorf("the network server: %w", err)
	}
	s := &Server{log: config.Log, gatherer: newGatherer(), undelivered: map[uplink]*delivery{}, lines: lines{}, sidings: sidings{}, withheld: map[uint32][]*delivery{},
		pusher: semtech.NewPusher(semtech.PusherConfig{Address: config.Address, LargeBuffer: config.LargeBuffer, GatewayRate: config.GatewayRate,
			ResendAfter: resendAfter, ProbeAs: semtech.ProbeGateway, Log: config.Log})}
	s.settlesLate, s.passages.keepFor, s.longLines, s.cameLate = config.SettleLate, staleAfter, map[meter]bool{}, map[uint64]int{}
	s.direct.keepFor, s.newest = staleAfter, arrivals{}
	s.heardBy = map[uint64]int{}
	s.staleNote.Interval, s.downNote.Interval, s.ignoredNote.Interval = time.Minute, 10*time.Second, 10*time.Second
	s.refusedNote.Interval, s.delayedNote.Interval, s.searchNote.Interval = 10*time.Second, time.Minute, time.Minute
	s.rereadNote.Interval, s.lateNote.Interval, s.rereaders = time.Minute, time.Minute, make(chan struct{}, maxRereaders)
	s.alive, s.stop = context.WithCancel(context.Background())
	go func() {
		for ticks := time.Tick(flushEvery); s.alive.Err() == nil; <-ticks {
			s.flush()
		}
	}()
	return s, nil
}

// Close ends all sending.
func (s *Server) Close() {
	s.stop()
	s.pusher.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watch.waiting = nil
}

// Alive implements forward.Conn. UDP has no connection to lose.
func (s *Server) Alive() context.Context { return s.alive }

// Run forwards readings as forward.Subscriber does. Other stations' copies and
// retransmissions are no deliveries: they come from the newest end of the audit
// feed, and are never stored or replayed.
func (s *Server) Run(ctx context.Context, from forward.Source) error {
	defer s.searchIn(from.Client.FindCopies)()
	defer s.rereadIn(from.Client.ReplayErased)()
	if err := s.begin(ctx, from); err != nil {
		return err
	}
	s.fates.Lock()
	s.counts = from.Counts
	s.fates.Unlock()
	both, ctx := errgroup.WithContext(ctx)
	readings := &forward.Subscriber{Source: from, Target: s, DropsOvertaken: true, Behind: s.behind, Hurry: s.hurry, Queued: s.countQueued}
	both.Go(func() error { return readings.Run(ctx) })
	both.Go(func() error {
		_ = s.learnGateways(ctx, from.Client.ReadVerdicts) // readings.Run reports an address that is refused, and outwaits it
		return nil
	})
	both.Go(func() error { return s.followCopies(ctx, from.Client.ReadVerdicts, from.Share) })
	both.Go(func() error {
		s.announce(ctx, from.Post.SetForwarding)
		return nil
	})
	return both.Wait()
}

// auditFeed is client.Client.ReadVerdicts.
type auditFeed func(context.Context, client.ReadOptions, func(*api.VerdictBatch) error) error

// followCopies goes back to the newest verdicts whenever those at its place are no longer kept.
func (s *Server) followCopies(ctx context.Context, feed auditFeed, share client.Share) error {
	for ctx.Err() == nil {
		err := feed(ctx, client.ReadOptions{Start: client.Newest, Share: share}, func(b *api.VerdictBatch) error {
			s.consider(b)
			return nil
		})
		if ctx.Err() == nil && status.Code(err) != codes.OutOfRange {
			return fmt.Errorf("reading the audit feed: %w", err)
		}
		time.Sleep(flushEvery)
	}
	return nil
}

// Replay is forward.Subscriber.Replay to this server.
func (s *Server) Replay(ctx context.Context, from forward.Source) error {
	defer s.searchIn(from.Client.FindCopies)()
	defer s.rereadIn(from.Client.ReplayErased)()
	if err := s.learnGateways(ctx, from.Client.ReadVerdicts); err != nil {
		return err
	}
	return (&forward.Subscriber{Source: from, Target: s}).Replay(ctx)
}

func (s *Server) behind(shard uint32, readings uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gatherer.caughtUp[shard] = readings <= maxBehind
}

func (s *Server) consider(b *api.VerdictBatch) {
	s.sendUnknown(b.Verdicts)
	defer s.noteLate(b.Verdicts)
	defer s.flush()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, v := range b.Verdicts {
		if v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE {
			continue
		}
		s.gatherer.addVerdict(b.Shard, v, now)
		if isStale(v.TimeUnixMs, now) {
			s.staleNote.Do(func() {
				s.log.Info("skipping stale copies; if no station is clearing a backlog, compare this machine's clock with the nodes'",
					"age", now.Sub(time.UnixMilli(v.TimeUnixMs)).Round(time.Second))
			})
		}
	}
}

// Busy reports whether a reading that is under way may be waiting for something other than a silent server.
func (s *Server) Busy() bool {
	s.fates.Lock()
	defer s.fates.Unlock()
	return s.searches > 0 || s.pusher.AnsweredSince(time.Now().Add(-semtech.LongestRoundTrip))
}

// Send implements forward.Conn, and returns at once. A frame whose PUSH_ACK was
// lost is sent again, and the server knows it by its counter.
func (s *Server) Send(_ context.Context, items []*forward.Item) error {
	var direct []*api.Reading
	defer func() {
		s.flush()
		s.noteDirect(direct)
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, p := range items {
		s.newest.note(p)
		switch r := p.Reading; {
		case len(r.Receptions) == 0:
			p.SetFate(forward.Delivered)
		case !anyReception(r, mayHavePassed), s.cameBehindALaterFrame(p, now):
			s.gatherer.addReading(p, now)
		case anyReception(r, wasAnswered):
			direct = append(direct, r)
			p.SetFate(forward.Delivered)
		default:
			direct = append(direct, r)
			s.watch.waiting = append(s.watch.waiting, unvouched{p, now})
		}
	}
	return nil
}

func (s *Server) flush() {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	now := time.Now()
	s.watch.hear(s.pusher.AnsweredAt(), s.pusher.Patience())
	for _, p := range s.watch.judge(now) {
		s.gatherer.addReading(p, now)
	}
	if len(s.watch.waiting) > 0 {
		s.pusher.Probe()
	}
	due := s.gatherer.due(now)
	s.mu.Unlock()
	for _, next := range due {
		s.push(next, now)
	}
}
