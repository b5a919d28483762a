package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

var (
	errSilent  = errors.New("the node has fallen silent")
	errRetired = errors.New("the station has moved to another node")
	errMove    = errors.New("the node asks stations to go elsewhere")
)

// link is a station's connection to one node. The station's mu guards it.
type link struct {
	server    string
	node      uint32
	wire      wire
	ctx       context.Context // the connection ends with it
	hangUp    context.CancelCauseFunc
	roundTrip time.Duration
	opened    time.Time
	hello     api.Receipt
	barred    atomic.Pointer[[]*api.Revocation] // its node's list, if that has grown since
	dismissed bool                              // its node has asked the station to move
	suspected bool                              // the standby's node has lost its node
	invites   bool                              // its node has been told that the station takes invitations
	ready     sync.Once                         // tells OnConnection

	live, backlog queue // in flight
	answers       pace
	step          step
	position      *api.Position
	spool         *api.Spool
	turns         turns
	headroom      headroom
	clockS        uint32 // its node's, as it last said
	answered      answering

	// The watchdog is not reset by each receipt: it wakes about twice a second,
	// and looks at these times.
	watchdog *time.Timer
	watching bool
	due      time.Time // the watchdog's
	patience time.Duration
	stalled  bool // it has been counted in the station's stalls
	// While reports are in flight, quietSince is the last receipt and waitingSince
	// the last that acknowledged any. A node that hears nothing may still send for a while.
	quietSince, waitingSince time.Time
	strainedUntil            time.Time
}

// For strainLasts after it has said that it is overloaded, a node may be silent for as long
// as its peers allow. The others are no better off, and handshakes and resends would add to it.
const strainLasts = 10 * time.Second

// allowance is what a node may add to its silence for that.
func (l *link) allowance(now time.Time) time.Duration {
	if now.Before(l.strainedUntil) {
		return timing.Patience - silenceLimit
	}
	return 0
}

func (l *link) inFlight() int { return l.live.size + l.backlog.size }

func (l *link) carries(p *pending) bool { return p.in == &l.live || p.in == &l.backlog }

// doubtAfter is the silence at which a healthy node has missed its beat. One that is doubted already gets less.
func (l *link) doubtAfter() time.Duration {
	if l.suspected || l.dismissed {
		return l.patience * 7 / 18
	}
	return l.patience * 5 / 9
}

func (l *link) expectAnswer(now time.Time) {
	l.quietSince, l.waitingSince = now, now
	if !l.watching {
		l.lookAt(now.Add(l.doubtAfter()), now)
	}
}

func (l *link) lookAt(due, now time.Time) {
	l.watching, l.due = true, due
	l.watchdog.Reset(due.Sub(now))
}

// adopt starts to read a new link, and uses it. The caller holds mu.
func (s *Station) adopt(l *link) {
	s.use(l)
	s.running.Go(func() { s.receive(l) })
}

const prompt = 300 * time.Millisecond

// use sends new reports to l from now on. The link before it may answer what
// it has, if it is prompt. The caller holds mu.
func (s *Station) use(l *link) {
	now := time.Now()
	if old := s.link; old != nil && old.inFlight() == 0 {
		old.hangUp(errRetired)
	} else if old != nil {
		old.lookAt(later(now, old.waitingSince.Add(old.patience-silenceLimit+prompt)), now)
	}
	if s.link != nil && s.link.dismissed {
		// A node that is cut off or slow fills up and refuses, which says nothing of the next.
		s.liveThrottle, s.backlogThrottle = throttle{window: max(s.liveThrottle.window, firstWindow)}, throttle{window: firstWindow}
		s.hasten(now)
	}
	s.releaseAll(now)
	if !s.narrowAt.IsZero() && !now.Before(s.narrowAt) {
		s.liveThrottle.restart()
	}
	if s.search != nil {
		s.search.callOff()
	}
	if s.standby != nil && s.standby.server == l.server {
		s.standby.hangUp(errRetired)
	} else if s.standby == nil {
		s.wantStandby()
	}
	// If node after node seems silent, it is the uplink that is slow.
	l.patience = silenceLimit<<min(max(s.stalls-1, 0), 5) + 2*l.roundTrip
	l.opened, l.watching, l.due = now, true, now.Add(l.doubtAfter())
	l.watchdog = time.AfterFunc(l.doubtAfter(), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.watch(l)
	})
	if s.options.Memory != nil {
		s.options.Memory.Ask(l.hello.Recall)
	}
	s.link, s.search, s.lastErr, s.narrowAt = l, nil, nil, time.Time{}
	s.wakeBy(now)
	s.announce()
	s.running.Go(func() { s.tellReady(l) })
}

func (s *Station) tellReady(l *link) { l.ready.Do(func() { s.tell(l.server, nil) }) }

// watchNow has the watchdog look again, since the link's limits have changed. The caller holds mu.
func (s *Station) watchNow(l *link) {
	now := time.Now()
	l.lookAt(now, now)
}

// watch acts on a node's silence in three steps: it dials a standby if it has none in another zone, moves to that once
// answers are overdue, and hangs up, which also frees a blocked write. It moves at the first step if
// the standby's node has lost this one too, or this one has asked it to and answers nothing more.
func (s *Station) watch(l *link) {
	const late = 50 * time.Millisecond
	now := time.Now()
	quietSince := l.quietSince.Add(l.allowance(now))
	doubt, end := quietSince.Add(l.doubtAfter()), quietSince.Add(l.patience)
	move := later(doubt, l.waitingSince.Add(l.allowance(now)+l.patience))
	if l.dismissed && s.standby != nil {
		doubt = l.waitingSince.Add(l.doubtAfter())
	}
	if (l.dismissed || l.suspected) && s.standby != nil {
		move = doubt
	}
	switch {
	case l.inFlight() == 0 || l.ctx.Err() != nil:
		l.watching = false
		if l != s.link {
			l.hangUp(errRetired)
		}
	case now.Before(l.due): // it was set again as it fired
		l.lookAt(l.due, now)
	case now.Sub(l.due) > late:
		// This process was held up itself, so a receipt may be lying unread.
		l.lookAt(now.Add(late), now)
	case l != s.link:
		l.hangUp(errRetired)
	case now.Before(doubt):
		l.lookAt(doubt, now)
	case now.Before(move):
		if (s.standby == nil || s.shareZone(l.server, s.standby.server)) && now.After(s.trustUntil) {
			s.redial(l.server, 0)
		}
		l.lookAt(move, now)
	default:
		if !l.stalled {
			l.stalled = true
			s.stalls++
		}
		if s.takeStandby() {
			return // which has set the watchdog
		}
		s.redial(l.server, 0).firm = true
		if now.Before(end) {
			l.lookAt(end, now)
		} else {
			l.hangUp(errSilent)
		}
	}
}

// receive reads a link's receipts until it fails, and then queues its reports again.
func (s *Station) receive(l *link) {
	var receipt api.Receipt
	for {
		if err := nextReceipt(l.wire, &receipt); err != nil {
			l.hangUp(err)
			break
		}
		if len(receipt.Barred) > 0 {
			l.barred.Store(new(receipt.Barred))
			s.credential.Hear(l.wire.node(), receipt.Barred)
			s.dropBarred()
		}
		s.settle(l, &receipt)
	}

	s.mu.Lock()
	now := time.Now()
	if l.watchdog != nil {
		l.watchdog.Stop()
	}
	if l == s.standby {
		s.standby = nil
		s.wantStandby()
	}
	for _, q := range []*queue{&l.live, &l.backlog} {
		for p := q.head; p != nil; {
			next := p.next
			s.land(l, p.id, now)
			p = next
		}
	}
	s.fresh.prepend(&l.live)
	s.backlog.prepend(&l.backlog)
	current := l == s.link
	if current {
		s.link = nil
		s.backlogThrottle.restart()
		// What gathers in a failover may go at once, unless the cluster was overloaded before it.
		if s.narrowAt = now; !now.Before(l.strainedUntil) {
			s.narrowAt = now.Add(timing.Patience)
		}
	}
	s.wakeBy(now)
	s.mu.Unlock()
	if !current {
		return
	}
	s.tellReady(l)
	s.tell(l.server, context.Cause(l.ctx))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.link == nil && !s.takeStandby() {
		s.leave(l, now)
	}
}

// leave looks for another node, at once unless links are dying young.
func (s *Station) leave(l *link, now time.Time) {
	var wait time.Duration
	if now.Sub(l.opened) < silenceLimit/2 {
		wait = backoff(3, time.Second)
	}
	s.redial(l.server, wait).firm = true
}

// heard notes a receipt on the present link.
func (s *Station) heard(l *link, r *api.Receipt, now time.Time) {
	// A starved node falls silent again and again, and handshakes would starve the others.
	const trustFor = 30 * time.Second
	l.quietSince = now
	if len(r.Acked) > 0 {
		l.waitingSince = now
	}
	if r.Move {
		// Reports keep going here until another node is ready, so there is no gap.
		// It dials afresh, since the node that has room may not be the standby's.
		l.dismissed = true
		s.leave(l, now)
		s.watchNow(l)
	} else if s.search != nil && !s.search.firm {
		s.search.callOff()
		s.search, s.trustUntil = nil, now.Add(trustFor)
	}
}

func (s *Station) settle(l *link, r *api.Receipt) {
	if len(r.Acked)+len(r.Refused) > 0 {
		s.tellReady(l) // first
	}
	s.calling.Lock()
	defer s.calling.Unlock()
	if s.options.OnReceipt != nil {
		s.options.OnReceipt(l.server, r)
	}

	s.mu.Lock()
	now := time.Now()
	l.step.hear(r, now)
	l.clockS = cmp.Or(r.ClockS, l.clockS)
	if l == s.link {
		s.closeLots(r.ClosedLots, now)
	}
	if r.ClosedLots > 0 {
		l.strainedUntil = now.Add(strainLasts)
	}
	s.hearTurn(l, r.Turn, now)
	acked, inFlight := r.Acked[:0], l.inFlight()
	// Live reports that are merely lingering have their alarm set already.
	throttled, waiting := s.liveRoom(l) < s.liveWaiting(), s.liveWaiting()
	for _, id := range r.Acked {
		if p := s.land(l, id, now); p != nil {
			s.throttleOf(l, p).acked(now)
			if s.remember(l, p, now); !p.isRecalled() {
				acked = append(acked, id)
			}
			s.forget(p)
			s.stalls = 0
		}
	}
	for _, refusal := range r.Refused {
		s.refuse(l, refusal, now)
	}
	if l == s.link {
		s.hearInvitations(r.Invitations, now)
	}
	l.answers.add(inFlight-l.inFlight(), now)
	if throttled || s.liveWaiting() > waiting {
		s.wakeBy(later(now, s.liveThrottle.hold))
	}
	if s.backlog.size > 0 {
		s.wakeBy(later(now, s.backlogThrottle.hold))
	}
	s.learn(r)
	if r.Peers != nil {
		s.hearOfPeers(l, r.Peers)
	}
	if l == s.link {
		s.forwarding = r.Forwarding
		s.heard(l, r, now)
	} else if l.inFlight() == 0 && (l != s.standby || r.Move) {
		l.hangUp(errRetired)
	}
	if len(s.reports) == 0 {
		s.announce()
	}
	s.mu.Unlock()

	if s.options.OnAck != nil && len(acked) > 0 {
		s.options.OnAck(acked)
	}
	if s.options.OnRefusal != nil {
		for _, refusal := range r.Refused {
			if len(refusal.Ids) > 0 {
				s.options.OnRefusal(refusal)
			}
		}
	}
}

// tell reports that a node is ready, or why it is not.
func (s *Station) tell(server string, err error) {
	if s.ctx.Err() != nil {
		return
	}
	if err != nil {
		s.mu.Lock()
		s.lastErr = nodeError(server, err)
		s.mu.Unlock()
	}
	if s.options.OnConnection != nil {
		s.calling.Lock()
		defer s.calling.Unlock()
		s.options.OnConnection(server, err)
	}
}
