package semtech

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// gatewayWindow keeps one gateway from taking all of the window.
	gatewayWindow = 8
	// datagramBytes of rxpk objects fit one packet on any path.
	datagramBytes = 1200
	// The Things Stack drops a gateway's datagrams beyond ten in 10 ms. This
	// leaves half of that to the gateway's live traffic.
	// They may go close together, or a frame that waits for another's answer would then wait again.
	gatewaySpacing, gatewayBurst = 2 * time.Millisecond, 5
	// fillEvery is how often gateways in line get a turn, if no answer or frame brings one.
	fillEvery = time.Millisecond
	// After quickTries, a datagram is sent again every slowResend.
	quickTries = 3
	slowResend = 2 * time.Second
	// reviewEvery is how often overdue datagrams are looked for.
	reviewEvery = 25 * time.Millisecond
	// A datagram gets a strike each time that the server passes over it, and answers a later one of
	// its gateway. Loss does that too, so the strikes after stripAfter count only while the gateway loses nothing else.
	splitAfter, stripAfter, giveUpAfter = 2, 5, 12
	// Once oddAfter datagrams in a row were answered only when stripped, their gateway's
	// next ones are stripped at once. One in each wholeEvery is not, to see if that is still needed.
	oddAfter, wholeEvery = 3, 5 * time.Second
	// A gateway is ignored once it has been passed over ignoredAfter times in a row while nothing was lost, or ignoredAfterLoss times in all.
	// Its frames are then overtaken by their meters' next, so an overflowing buffer must not pass for that.
	ignoredAfter, ignoredAfterLoss = 2, 8
	// maxSuspects keeps a gateway whose frames are all refused from taking every token.
	maxSuspects = 64
	// askAhead frames behind one that is not ready are asked too.
	askAhead = 1024
	// acksWaiting may queue for the pusher's goroutine while it sends.
	acksWaiting = 1024
	tokens      = 1<<16 - 1
)

// Outbound is a frame on its way through a Pusher, which calls its methods on
// one goroutine.
type Outbound interface {
	RXPK() string
	// Wanted says whether the frame is still to be sent, or sent again.
	Wanted(now time.Time) bool
	// Ready says whether a wanted frame may go now. If not, it is asked again, and so are some
	// that are queued behind it, so that they can be made ready together.
	Ready(now time.Time) bool
	Sent(now time.Time)
	Acked()
	// Ignored is called at most once, if the server answers others but not this
	// frame's gateway. The frame is still tried while it is wanted.
	Ignored()
	// Delayed is called at most once, if the server seems unable to parse this frame or many that
	// it waits behind, or its gateway's datagrams are lost again and again. It may then take seconds or more.
	Delayed()
	// Refused means that the frame is given up: the server answers its gateway, but not this frame in any form.
	Refused()
}

// PusherConfig says where and how a Pusher sends.
type PusherConfig struct {
	Address string
	// ResendAfter is the least wait for an answer. A slow server gets longer.
	ResendAfter time.Duration
	// ProbeAs is a gateway whose empty PUSH_DATA may show that the server is there.
	ProbeAs uint64
	// LargeBuffer says that the server's socket holds megabytes, so that the window may follow the path. That triples the rate at 5 ms. It is off
	// because a default buffer then overflows, and loses the agents' joins too. See journal/runs/check-of-window-and-passes.md.
	LargeBuffer bool
	// GatewayRate is the most frames that go in one gateway's name in a second.
	GatewayRate float64
	// Throttle is for a pusher that has only backlog. One with live frames has none, since those must not wait for loss to end.
	Throttle *Throttle
	Log      *slog.Logger
}

// Pusher sends frames to a network server in gateways' names, until each is
// acknowledged. Every gateway has a queue of its own, so one that gets no
// answer holds up no other. A server does not answer a datagram that it cannot
// parse. That holds up nothing either: its frames are tried singly, and then
// without their optional members. An unusual frame always goes alone.
//
// It never sends PULL_DATA. Servers send a gateway's downlinks to wherever its
// last PULL_DATA came from, and that must stay the agent's relay.
type Pusher struct {
	PusherConfig
	link    *Link
	acks    chan uint16
	wake    chan struct{}
	stop    context.CancelFunc
	done    chan struct{}
	lastAck atomic.Pointer[time.Time]

	mu       sync.Mutex
	inbox    []queued
	probedAt time.Time
	welcome  []uint64 // the gateway that was answered last, or until then any that may be

	// The rest belongs to run.
	gateways   map[uint64]*gateway
	ready      []*gateway
	unanswered map[uint16]*flight
	token      uint16
	oddNote    rate.Sometimes
	lostAt     time.Time // the latest of any gateway
	window     window
	rxpks      []string // scratch, as is the next
	json       []byte
}

type queued struct {
	Outbound
	gateway  uint64
	rank     Rank
	told     bool   // that it is ignored
	delayed  bool   // it has been told so
	stripped string // goes in place of its RXPK, if set
}

type gateway struct {
	eui      uint64
	queues   [ranks][]queued
	pace     pace
	lostAt   time.Time // when one of its datagrams was last known to be lost, and not refused
	isReady  bool
	inFlight int                     // datagrams that have no strike
	suspects int                     // those that have
	unready  int                     // datagrams that are overdue, but may not go again yet
	probe    *flight                 // nil if none is unanswered
	heardAt  time.Time               // the server has answered something that was sent no sooner
	sentAt   [gatewayBurst]time.Time // the latest first
	judgedAt time.Time
	askedAt  time.Time // whether the frames in its queue are ready
	late     bool      // a datagram has been overdue, and none answered since
	passOver int       // tries in a row that went unanswered while others were answered
	shunned  int       // those of them when nothing had lately been lost
	odd      int       // datagrams in a row that were answered only when stripped
	wholeAt  time.Time // when one last went whole although the gateway is odd
}

func (g *gateway) ignored() bool { return g.shunned >= ignoredAfter || g.passOver >= ignoredAfterLoss }

// isStuck reports whether its queue may have to wait for seconds.
func (g *gateway) isStuck() bool { return g.suspects >= maxSuspects || g.passOver >= ignoredAfter }

// isSpaced reports whether its last few datagrams have had their time.
func (g *gateway) isSpaced(few int, now time.Time) bool {
	return now.Sub(g.sentAt[few-1]) >= time.Duration(few)*gatewaySpacing
}

// flight is a datagram that awaits its answer. A gateway's probe has no frames.
type flight struct {
	gateway *gateway
	frames  []queued
	token   uint16
	number  uint64
	tries   int
	sentAt  time.Time
	firstAt time.Time
	strikes int
	trialAt time.Time // of its first try since the last strike
	unready bool
	awaited bool // by the throttle
	padTo   int  // a probe's length
}

// setReady keeps a gateway's later frames from overtaking a datagram that must wait, since a server would then drop its frames.
func (p *Pusher) setReady(d *flight, ready bool) {
	if d.unready && ready {
		d.gateway.unready--
		p.consider(d.gateway)
	} else if !d.unready && !ready {
		d.gateway.unready++
	}
	d.unready = !ready
}

// NewPusher starts a pusher. Close it after use.
func NewPusher(config PusherConfig) *Pusher {
	ctx, stop := context.WithCancel(context.Background())
	p := &Pusher{PusherConfig: config, stop: stop, done: make(chan struct{}), acks: make(chan uint16, acksWaiting), wake: make(chan struct{}, 1),
		gateways: map[uint64]*gateway{}, unanswered: map[uint16]*flight{}, oddNote: rate.Sometimes{Interval: time.Minute}}
	p.Throttle.join(1)
	p.window.mayWiden = config.LargeBuffer
	p.lastAck.Store(new(time.Time))
	p.link = Dial(ctx, ByName(config.Address), config.Log, Listener{Receive: func(d Datagram) {
		if d.Kind == PushAck {
			p.lastAck.Store(new(time.Now()))
			select {
			case p.acks <- d.Token:
			case <-ctx.Done():
			}
		}
	}})
	go p.run(ctx)
	return p
}

// Close drops what is unsent. No frame's methods are called after it.
func (p *Pusher) Close() {
	p.stop()
	<-p.done
	p.link.Wait()
}

// Rank says which of a gateway's frames go first.
type Rank int

// A frame gives way to all of an earlier rank.
const (
	Fleeting Rank = iota // it is lost if it waits
	Live
	Backlog
	ranks
)

// Push queues a frame behind its gateway's others of that rank, and returns at once.
func (p *Pusher) Push(gateway uint64, rank Rank, f Outbound) {
	p.mu.Lock()
	p.inbox = append(p.inbox, queued{Outbound: f, gateway: gateway, rank: rank})
	p.mu.Unlock()
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// Probe asks the server for a sign of life, unless it was asked a moment ago. It may ignore
// ProbeAs, so it is also asked in the name of the gateway that it answered last.
func (p *Pusher) Probe() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.probedAt) >= p.ResendAfter/2 {
		p.probedAt = time.Now()
		for _, gateway := range slices.Compact(append([]uint64{p.ProbeAs}, p.welcome...)) {
			p.link.Probe(gateway)
		}
	}
}

// Introduce names gateways that the server may know. Probes go in their names too, until it answers a frame.
func (p *Pusher) Introduce(gateways []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.welcome = slices.Clone(gateways)
}

// Patience is how long a datagram now waits for its answer.
func (p *Pusher) Patience() time.Duration { return p.link.Patience(p.ResendAfter) }

// AnsweredAt is when the server last acknowledged anything, or the zero time.
func (p *Pusher) AnsweredAt() time.Time { return *p.lastAck.Load() }

// AnsweredSince reports whether the server has acknowledged anything since a time.
func (p *Pusher) AnsweredSince(t time.Time) bool { return p.lastAck.Load().After(t) }

func (p *Pusher) run(ctx context.Context) {
	defer close(p.done)
	defer p.leaveThrottle()
	timer := time.NewTimer(reviewEvery)
	for reviewed := time.Now(); ; {
		select {
		case <-p.wake:
			p.takeInbox()
		case token := <-p.acks:
			p.acked(token)
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		for len(p.acks) > 0 {
			p.acked(<-p.acks)
		}
		now := time.Now()
		if now.Sub(reviewed) >= reviewEvery {
			reviewed = now
			p.resendOverdue(now)
		}
		p.fill(now)
		switch {
		case len(p.ready) > 0:
			timer.Reset(max(fillEvery, p.Throttle.askAgainAfter()))
		case len(p.unanswered) > 0:
			timer.Reset(reviewEvery)
		}
	}
}

func (p *Pusher) leaveThrottle() {
	for _, d := range p.unanswered {
		if d.awaited {
			p.Throttle.dropped(d.sentAt)
		}
	}
	p.Throttle.join(-1)
}

func (p *Pusher) takeInbox() {
	p.mu.Lock()
	inbox := p.inbox
	p.inbox = nil
	p.mu.Unlock()
	for _, f := range inbox {
		g := p.gateways[f.gateway]
		if g == nil {
			g = &gateway{eui: f.gateway, pace: newPace(p.GatewayRate)}
			p.gateways[f.gateway] = g
		}
		queue := &g.queues[f.rank]
		if *queue = append(*queue, f); g.ignored() {
			tellIgnored((*queue)[len(*queue)-1:])
		} else if g.isStuck() {
			tellDelayed(*queue)
		}
		p.consider(g)
	}
}

func tellIgnored(frames []queued) {
	for i := range frames {
		if f := &frames[i]; !f.told {
			f.told = true
			f.Ignored()
		}
	}
}

// next returns the queue whose turn it is, or nil if all are empty.
func (g *gateway) next() *[]queued {
	for rank := range g.queues {
		if len(g.queues[rank]) > 0 {
			return &g.queues[rank]
		}
	}
	return nil
}

func (g *gateway) canSend() bool {
	return g.next() != nil && g.unready == 0 && g.suspects < maxSuspects && (g.inFlight == 0 || !g.late && g.inFlight < gatewayWindow)
}

// consider puts a gateway in line, if it has something to send and room for it.
func (p *Pusher) consider(g *gateway) {
	if !g.isReady && g.canSend() {
		g.isReady, p.ready = true, append(p.ready, g)
	}
}

// fill gives each gateway in line a turn, while the window has room.
func (p *Pusher) fill(now time.Time) {
	for turns := len(p.ready); turns > 0 && p.window.hasRoom(now) && len(p.unanswered) < tokens; turns-- {
		g := p.ready[0]
		p.ready, g.isReady = p.ready[1:], false
		if g.canSend() && g.isSpaced(gatewayBurst, now) {
			if room := g.pace.room(now); room > 0 {
				p.launch(g, min(room, p.Throttle.room(now)), now)
			}
		}
		p.consider(g)
	}
}

// launch sends as much of a gateway's queue as fits one datagram, up to a number of frames.
func (p *Pusher) launch(g *gateway, most int, now time.Time) {
	d, queue := &flight{gateway: g}, g.next()
	for bytes := 0; len(*queue) > 0 && len(d.frames) < most; (*queue)[0], *queue = (queued{}), (*queue)[1:] {
		if f := (*queue)[0]; f.Wanted(now) {
			if !f.Ready(now) {
				g.ask(*queue, now)
				break
			}
			if bytes += len(f.RXPK()); !IsUsual(f.RXPK()) {
				bytes += datagramBytes
			}
			if bytes > datagramBytes && len(d.frames) > 0 {
				break
			}
			d.frames = append(d.frames, f)
		}
	}
	if len(d.frames) == 0 {
		return
	}
	if g.odd >= oddAfter {
		if now.Sub(g.wholeAt) < wholeEvery {
			d.strip()
		} else {
			g.wholeAt = now
		}
	}
	if !g.late { // or else gateways that get no answers could fill the window
		d.number = p.window.enter(now)
	}
	g.inFlight, d.awaited = g.inFlight+1, true
	p.enrol(d, now)
	p.send(d, now)
}

func (g *gateway) ask(queue []queued, now time.Time) {
	if now.Sub(g.askedAt) >= reviewEvery {
		g.askedAt = now
		allReady(queue[:min(len(queue), askAhead)], now)
	}
}

// allReady asks every wanted frame.
func allReady(frames []queued, now time.Time) bool {
	all := true
	for _, f := range frames {
		all = (!f.Wanted(now) || f.Ready(now)) && all
	}
	return all
}

// enrol gives a datagram its token, of which one must be free.
func (p *Pusher) enrol(d *flight, now time.Time) {
	for p.token = NextToken(p.token); p.unanswered[p.token] != nil; {
		p.token = NextToken(p.token)
	}
	d.token, d.firstAt, d.trialAt, p.unanswered[p.token] = p.token, now, now, d
}

func (p *Pusher) send(d *flight, now time.Time) {
	p.rxpks = p.rxpks[:0]
	for _, f := range d.frames {
		p.rxpks = append(p.rxpks, cmp.Or(f.stripped, f.RXPK()))
		f.Sent(now)
	}
	d.gateway.pace.spend(len(d.frames), now)
	p.Throttle.sent(len(d.frames), d.awaited, now)
	copy(d.gateway.sentAt[1:], d.gateway.sentAt[:])
	d.tries, d.sentAt, d.gateway.sentAt[0] = d.tries+1, now, now
	if d == d.gateway.probe {
		p.json = appendEmptyJSON(p.json[:0], d.padTo)
	} else {
		p.json = appendPushJSON(p.json[:0], p.rxpks, "")
	}
	p.link.Send(Datagram{Version, d.token, PushData, d.gateway.eui, p.json})
}

func (p *Pusher) acked(token uint16) {
	d := p.unanswered[token]
	if d == nil {
		return
	}
	for _, f := range d.frames {
		f.Acked()
	}
	p.noteForm(d)
	if d.awaited {
		p.Throttle.answered(len(d.frames), d.sentAt, time.Now())
	}
	if d.wasLost() {
		p.lostAt = time.Now()
		d.gateway.lostAt = p.lostAt
	}
	p.mu.Lock()
	p.welcome = append(p.welcome[:0], d.gateway.eui)
	p.mu.Unlock()
	if d.tries == 1 && d.number > 0 {
		p.window.measure(d.sentAt, time.Now())
	}
	p.window.pass(d.number)
	d.gateway.late, d.gateway.passOver, d.gateway.shunned = false, 0, 0
	if d.firstAt.After(d.gateway.heardAt) {
		d.gateway.heardAt = d.firstAt
	}
	p.retire(d)
}

func (p *Pusher) retire(d *flight) {
	delete(p.unanswered, d.token)
	p.setReady(d, true)
	g := d.gateway
	switch {
	case d == g.probe:
		g.probe = nil
	case d.strikes > 0:
		g.suspects--
	default:
		g.inFlight--
	}
	if g.probe != nil && g.inFlight+g.suspects == 0 {
		p.retire(g.probe)
	}
	p.consider(g)
}

func (p *Pusher) resendOverdue(now time.Time) {
	var overdue []*flight
	patience := p.Patience()
	for _, d := range p.unanswered {
		if waited := now.Sub(d.sentAt); d != d.gateway.probe && waited >= patience && (d.tries < quickTries || waited >= slowResend || d.passedOver()) {
			overdue = append(overdue, d)
		}
	}
	slices.SortFunc(overdue, func(a, b *flight) int { return a.sentAt.Compare(b.sentAt) })
	unwanted := func(f queued) bool { return !f.Wanted(now) }
	room := p.window.resends(now)
	for _, d := range overdue {
		if room == 0 {
			break
		}
		g := d.gateway
		p.window.pass(d.number)
		p.stopAwaiting(d, now)
		if !g.isSpaced(1, now) || !g.isSpaced(gatewayBurst, now) || !g.pace.mayResend(now) || !p.Throttle.mayResend(now) {
			continue
		}
		if p.setReady(d, allReady(d.frames, now)); d.unready {
			continue
		}
		room--
		d.frames = slices.DeleteFunc(d.frames, unwanted)
		if d.passedOver() && len(d.frames) > 0 {
			p.strike(d, now)
		} else {
			p.judge(g, d, now)
		}
		if g.ignored() {
			tellIgnored(d.frames)
			for rank := range g.queues {
				g.queues[rank] = slices.DeleteFunc(g.queues[rank], unwanted)
				tellIgnored(g.queues[rank])
			}
		} else if g.isStuck() {
			tellDelayed(d.frames)
			for _, queue := range g.queues {
				tellDelayed(queue)
			}
		}
		if len(d.frames) == 0 {
			p.retire(d)
			continue
		}
		p.send(d, now)
		p.probeBehind(d, now)
		p.Probe()
	}
}

// stopAwaiting takes an overdue first try for loss, unless it went whole although its gateway is odd.
func (p *Pusher) stopAwaiting(d *flight, now time.Time) {
	switch {
	case !d.awaited:
	case d.gateway.odd >= oddAfter && d.frames[0].stripped == "":
		p.Throttle.dropped(d.sentAt)
	default:
		p.Throttle.lost(d.sentAt, now)
	}
	d.awaited = false
}

// judge tells a gateway that the server ignores from a server that is down.
func (p *Pusher) judge(g *gateway, overdue *flight, now time.Time) {
	if g.late && overdue.sentAt.Before(g.judgedAt) {
		return // one burst of loss counts once, however many datagrams it took
	}
	g.late, g.judgedAt = true, now
	if p.AnsweredSince(overdue.sentAt) {
		if g.passOver++; now.Sub(p.lostAt) > LongestRoundTrip {
			g.shunned++
		}
	} else if !g.ignored() {
		g.passOver, g.shunned = 0, 0
	}
}
