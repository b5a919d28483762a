package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/dial"
)

const (
	// hedgeAfter is how long a node has to itself before the next is tried too.
	// A paused node accepts connections and then says nothing.
	hedgeAfter       = 250 * time.Millisecond
	redialEvery      = 500 * time.Millisecond
	connectTimeout   = 4 * time.Second
	handshakeTimeout = 20 * time.Second
	// If no node of several runs, all stations dial all of them. So each is tried only once in stoppedEvery, and meets a smaller crowd as it starts.
	stoppedEvery = 4 * time.Second
)

// search is a station's attempt to get a new link. One with no standby may start it on a
// suspicion, so that the handshake overlaps the wait for a silent node. Unless the search
// is firm by then, its link becomes the standby. The station's mu guards it.
type search struct {
	ctx     context.Context
	callOff context.CancelFunc
	firm    bool // the link is needed, and the search ends only with one
}

// redial returns the search that is under way, or starts one. The caller holds mu.
func (s *Station) redial(avoid string, after time.Duration) *search {
	if s.search != nil {
		return s.search
	}
	h := new(search)
	h.ctx, h.callOff = context.WithCancel(s.ctx)
	s.search = h
	if s.ctx.Err() == nil {
		s.running.Go(func() { s.seek(h, avoid, after) })
	}
	return h
}

func (s *Station) seek(h *search, avoid string, after time.Duration) {
	defer h.callOff()
	for ; sleep(h.ctx, after); after = 0 {
		if l := s.race(h.ctx, s.candidates(avoid)); l != nil && s.vet(h.ctx, l) {
			s.found(h, l)
			return
		}
	}
}

func (s *Station) found(h *search, l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.search != h:
		l.hangUp(errRetired)
	case h.firm:
		if s.adopt(l); s.standby != nil && s.shareZone(l.server, s.standby.server) {
			s.wantStandby()
		}
	default:
		s.search = nil
		l.sayStandby() // a few bytes, on a link that has sent nothing yet, never block
		s.standBy(l)
	}
}

// learn keeps a node's lists of the active nodes and of reading lengths. The caller holds mu.
func (s *Station) learn(r *api.Receipt) {
	if len(r.Servers) > 0 {
		s.servers = r.Servers
	}
	if len(r.ReadingBytes) > len(s.lengths) { // a node that is behind has fewer
		s.lengths = frame.LengthsOf(r.ReadingBytes)
	}
}

// Lengths returns the lengths of the meters' readings, or nil until a node has
// given them. Their Guess is the layout to mark a frame by.
func (s *Station) Lengths() frame.Lengths {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.lengths)
}

// candidates shuffles the servers, so that stations spread evenly. Those that only the credential
// still lists come later, then those in the zone of the one to avoid, and that one last.
func (s *Station) candidates(avoid string) (servers []string) {
	lists := [][]string{s.options.Servers}
	if len(s.options.Servers) == 0 {
		issued := s.credential.Servers()
		s.mu.Lock()
		lists = [][]string{s.servers, issued}
		s.mu.Unlock()
	}
	for _, list := range lists {
		for _, i := range rand.Perm(len(list)) {
			if !slices.Contains(servers, list[i]) {
				servers = append(servers, list[i])
			}
		}
	}
	doubt := func(server string) int {
		switch {
		case server == avoid:
			return 2
		case s.shareZone(avoid, server):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(servers, func(a, b string) int { return doubt(a) - doubt(b) })
	return servers
}

// shareZone reports whether a server that the station has met named another as being in its zone.
func (s *Station) shareZone(met, other string) bool {
	named, ok := s.sameZone.Load(met)
	return ok && slices.Contains(named.([]string), other)
}

// race returns the first node to be ready. It brings in one server after
// another, and each is retried at its own pace, so none can hold up the rest.
// It returns nil if it ends without one, as when it learns of more servers.
func (s *Station) race(ctx context.Context, servers []string) *link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ready, failed := make(chan *link), make(chan struct{}, len(servers))
	for started := 0; ; {
		wait := time.Second
		if started < len(servers) {
			server := servers[started]
			s.running.Go(func() { s.pursue(ctx, server, len(servers), ready, failed) })
			// Each wait is longer, since a crowd of stations that all redial at
			// once makes healthy nodes slow too.
			started++
			wait = time.Duration(started) * hedgeAfter
		} else if slices.ContainsFunc(s.candidates(""), func(server string) bool { return !slices.Contains(servers, server) }) {
			return nil
		}
		select {
		case l := <-ready:
			return l
		case <-failed:
		case <-time.After(wait):
		case <-ctx.Done():
			return nil
		}
	}
}

// pursue dials one server until it is ready or the race is over. It leaves out the present link's, unless that has asked
// the station to move and is the only address, behind which a load balancer may have other nodes.
func (s *Station) pursue(ctx context.Context, server string, servers int, ready chan<- *link, failed chan<- struct{}) {
	for failures, rejections := 0, 0; ; failures++ {
		s.mu.Lock()
		leaving := s.link != nil && s.link.server == server && (servers > 1 || !s.link.dismissed)
		s.mu.Unlock()
		wait, busy := backoff(failures+1, redialEvery), busyError{}
		if !leaving {
			l, err := s.open(ctx, server)
			if err == nil {
				select {
				case ready <- l:
				case <-ctx.Done():
					l.hangUp(errRetired)
				}
				return
			}
			if ctx.Err() != nil {
				return
			}
			if errors.As(err, &busy) {
				s.crowd.met(busy.wait)
			}
			s.tell(server, err)
			rejections++
			if errors.Is(err, errMove) || errors.Is(err, busy) || errors.As(err, new(*net.OpError)) {
				rejections = 0
			}
			if rejections > 20 {
				wait = backoff(failures, 10*time.Second) // turned away for good, it seems, and each try costs a handshake
			} else if errors.Is(err, syscall.ECONNREFUSED) && servers > 1 {
				wait = backoff(3*failures+2, stoppedEvery)
			}
		}
		if failures == 0 {
			failed <- struct{}{}
		}
		if !sleep(ctx, wait) {
			return
		}
	}
}

// open returns a link whose node has said that it is ready. The link outlives ctx.
func (s *Station) open(ctx context.Context, server string) (*link, error) {
	if !s.crowd.await(ctx) {
		return nil, errSilent
	}
	done, err := s.awaitHandshake(ctx, server)
	if err != nil {
		return nil, err
	}
	l, err := s.greet(ctx, server)
	if done(); err != nil {
		return nil, err
	}
	if err := s.dropIfBarred(l); err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.learn(&l.hello)
	s.mu.Unlock()
	if l.hello.Move {
		l.hangUp(errMove)
		return nil, errMove
	}
	return l, nil
}

// greet returns a link whose node has sent its first receipt.
func (s *Station) greet(ctx context.Context, server string) (_ *link, err error) {
	l := &link{server: server}
	l.ctx, l.hangUp = context.WithCancelCause(s.ctx)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { l.hangUp(errSilent) })
	defer func() {
		if !keep() {
			err = errSilent
		}
		if err != nil {
			l.hangUp(err)
		}
	}()

	began := time.Now()
	conn, roundTrip, err := connect(l.ctx, server)
	if err != nil {
		return nil, err
	}
	l.roundTrip, l.step = roundTrip, newStep(dial.RoundTrip(conn, time.Since(began)))
	// Closing the socket itself never blocks, as a TLS goodbye could.
	context.AfterFunc(l.ctx, func() { conn.Close() })
	l.wire, err = s.options.Transport.open(l.ctx, conn, s.credential, s.options.Gateway)
	if err != nil {
		return nil, err
	}
	if err := nextReceipt(l.wire, &l.hello); err != nil {
		if l.hello.Error != "" {
			hear(s.credential, l.wire.node(), l.hello.Barred, s.options.Servers, nil)
			s.dropBarred()
		}
		return nil, err
	}
	l.node = nodeOf(l.wire)
	s.sameZone.Store(server, l.hello.SameZone)
	hear(s.credential, l.wire.node(), l.hello.Barred, s.options.Servers, l.hello.Servers)
	// From here on the link's watchdog notices silence, and probes would cost airtime.
	return l, conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
}

// probeOften finds a node that lost power while it owed the client an answer. The
// client has nothing to send again, so nothing else would draw the reset.
var probeOften = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(handshakeTimeout / time.Second)}

// connect dials, and estimates the round trip from how long that took. The
// estimate is capped, since a busy host inflates it.
func connect(ctx context.Context, server string) (*net.TCPConn, time.Duration, error) {
	conn, took, err := dial.Overlapping(ctx, &net.Dialer{Timeout: connectTimeout, KeepAliveConfig: probeOften}, server, redialEvery)
	if err != nil {
		return nil, 0, err
	}
	// A node dates a batch by its arrival. So the kernel must not go on sending one after the link has been closed, or its
	// process killed: it would arrive when an outage ends, and its reports would pass for new.
	tcp := conn.(*net.TCPConn)
	_ = tcp.SetLinger(0) // fails only if the connection has ended, as the handshake then does
	return tcp, min(took, 100*time.Millisecond), nil
}
