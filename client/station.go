package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/pki"
)

// Transport is how a station's messages travel. Both carry the same exchange.
type Transport int

const (
	// Framed is length-prefixed messages over TLS, which costs the least CPU.
	Framed Transport = iota
	// GRPC is the Station.Offer call.
	GRPC
)

// Defaults for StationOptions.
const (
	DefaultLinger     = 10 * time.Millisecond
	DefaultMaxPending = 16384
)

// Errors of Station.Offer. The report was not taken.
var (
	ErrFull        = errors.New("too many reports await acknowledgement")
	ErrDuplicateID = errors.New("a report with this id awaits acknowledgement")
	ErrClosed      = errors.New("the station is closed")
	// ErrMalformed is for a report that will never be taken.
	ErrMalformed = errors.New("the report is malformed")
)

// StationOptions configures a Station. The zero value is usable.
//
// The callbacks may be nil. They run one at a time, must be quick, must not
// keep their arguments, and may call any method but Close and Flush.
type StationOptions struct {
	// Servers, if set, are the only addresses used. Otherwise the station starts
	// from its credential's, and learns the others from the nodes.
	Servers   []string
	Transport Transport
	// Gateway is the one of a shared agent's gateways whose reports these are. A station's own credential needs none.
	Gateway frame.EUI64
	// Linger is how long a report waits for others to share its message. Zero
	// means DefaultLinger, and a negative value no wait. On a steady link to a busy node, a report that
	// may wait goes just before the node next reads, which is as soon as it could be served.
	Linger time.Duration
	// MaxPending bounds the unacknowledged reports, at about 200 bytes each.
	// Backlog may fill three quarters of it. Zero means DefaultMaxPending.
	MaxPending int
	Position   *api.Position
	// Memory, if set, keeps the reports that are acknowledged. The station sends them again by itself
	// when a restored cluster asks for them. Of the callbacks, only OnSend and OnReceipt see that.
	Memory *Memory

	// OnAck is told of each report once, when it is on a majority's disks.
	OnAck func(ids []uint64)
	// OnRefusal is told of each refusal. The station offers the reports again
	// by itself, unless the reason is MALFORMED: those it drops.
	OnRefusal func(*api.Refusal)
	// OnSend and OnReceipt see every message, for a record of the exchange.
	// OnSend runs just before the bytes leave.
	OnSend    func(server string, ids []uint64)
	OnReceipt func(server string, receipt *api.Receipt)
	// OnConnection is told when a node is ready (nil) and when one fails.
	OnConnection func(server string, err error)
}

// Station offers reports to a cluster until each is acknowledged. It runs four
// goroutines and allocates nothing for a report. It is safe for concurrent use.
type Station struct {
	credential   *Credential
	options      StationOptions
	ctx          context.Context
	cancel       context.CancelFunc
	running      sync.WaitGroup
	calling      sync.Mutex // held around callbacks; taken before mu
	firstOpinion sync.Once
	crowd        crowd

	mu      sync.Mutex
	reports map[uint64]*pending
	// Each report is in one of these, or in flight on a link. Fresh, withheld and late ones
	// are all live. A queue may hold reports that have since aged; they are
	// sorted out when sent.
	fresh, late, backlog queue
	withheld             queue // fresh, but their lots are closed
	refused              retries
	held                 held
	// A withdrawn report stays in flight until its node answers or its link ends. Answers name only
	// ids, and come in any order, so a new report with its id is a namesake until then, and is not sent.
	withdrawn map[uint64]*pending
	namesakes queue
	spare     queue // for reuse

	liveThrottle, backlogThrottle throttle
	closed                        closing
	clockAt                       time.Time     // when slept was read
	slept                         time.Duration // in all the machine's suspends
	heardLive                     int           // reports, since the last batch of live ones
	hearing                       pace          // of live reports, as of the last

	alarm   *time.Timer // wakes the sender
	alarmAt time.Time   // zero if it is not set

	link          *link   // takes new reports; nil if there is none
	standby       *link   // to another node, for when that one fails; nil if there is none
	search        *search // for the next link; nil if there is none
	standbyWanted chan struct{}
	// From narrowAt on, a new link starts with a small window. It is zero while there is a link.
	narrowAt time.Time
	// Until trustUntil no spare link is dialled, since the last was not needed.
	trustUntil  time.Time
	stalls      int // links lost to silence since the last answer
	lastErr     error
	servers     []string // as a node last listed them
	sameZone    sync.Map // by server, the []string of others that may fail with it
	lengths     frame.Lengths
	forwarding  api.Forwarding
	position    *api.Position
	spool       *api.Spool
	spooled     Backlog
	recalled    recalling
	lateAnswers []uint32
	changed     chan struct{} // closed, if anyone waits, on connecting or draining
}

// NewStation starts connecting, and returns at once.
func NewStation(credential *Credential, options StationOptions) (*Station, error) {
	if id := credential.Identity(); !id.Role.OffersReports() {
		return nil, fmt.Errorf("offering reports needs a station's credential, and this is %s", id)
	} else if (id.Role == pki.Agent) != (options.Gateway != 0) {
		return nil, fmt.Errorf("a gateway must be named with a shared agent's credential and with no other, and this is %s", id)
	}
	if err := usable(credential, options.Servers); err != nil {
		return nil, err
	}
	s := newStation(credential, options)
	s.running.Go(s.send)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.redial("", 0).firm = true
	return s, nil
}

func newStation(credential *Credential, options StationOptions) *Station {
	options.Linger = max(cmp.Or(options.Linger, DefaultLinger), 0)
	options.MaxPending = cmp.Or(options.MaxPending, DefaultMaxPending)
	s := &Station{
		credential:      credential,
		options:         options,
		reports:         map[uint64]*pending{},
		held:            held{byShard: map[uint32]*queue{}},
		withdrawn:       map[uint64]*pending{},
		recalled:        recalling{namesakes: map[uint64]*pending{}},
		liveThrottle:    throttle{window: firstWindow},
		backlogThrottle: throttle{window: firstWindow},
		alarm:           time.NewTimer(0),
		position:        options.Position,
		standbyWanted:   make(chan struct{}, 1),
	}
	if options.Memory != nil {
		options.Memory.Rewind() // an earlier station may have had it
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Offer copies a report into the queue and returns at once. Heard is when the
// station received it, or zero for now: a report over 10 s old is backlog, and
// gives way to live ones. After ErrFull, try again once OnAck has been called.
func (s *Station) Offer(report *api.Report, heard time.Time) error {
	return s.offer(report, heard, false)
}

// OfferUncertain is Offer for a report whose time is only a guess, such as one that
// was stored before the station rebooted. Its reading and its verdict say so.
func (s *Station) OfferUncertain(report *api.Report, guess time.Time) error {
	return s.offer(report, guess, true)
}

func (s *Station) offer(report *api.Report, heard time.Time, uncertain bool) error {
	if n := len(report.Frame); n == 0 || n > api.MaxFrameBytes {
		return fmt.Errorf("%w: a frame has 1 to %d bytes, not %d", ErrMalformed, api.MaxFrameBytes, n)
	}
	if n := report.SizeVT(); n > maxReportBytes {
		return fmt.Errorf("%w: it has %d bytes, and its radio may have at most %d", ErrMalformed, n, api.MaxRadioBytes)
	}
	now := time.Now()
	if heard.IsZero() {
		heard = now
	}
	// From here on the age follows the monotonic clock.
	heard = now.Add(-max(now.Sub(heard), 0))
	backlog, room := isBacklog(heard, now), s.options.MaxPending
	if backlog {
		room -= room / 4
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.ctx.Err() != nil:
		return ErrClosed
	case s.own(report.Id) != nil:
		return ErrDuplicateID
	case s.ownCount() >= room:
		return ErrFull
	}
	s.noteSuspend(now)
	p := s.newPending(report.Id, heard, uncertain)
	p.wire, p.lot = p.wire.withElement(report), api.LotOf(report.Frame)
	switch {
	case s.reports[p.id] != nil:
		s.recalled.namesakes[p.id] = p
	case s.withdrawn[p.id] != nil:
		s.reports[p.id] = p
		s.namesakes.push(p)
	default:
		s.reports[p.id] = p
		s.requeue(p, now)
	}
	if !backlog {
		s.heardLive++
		s.hearing.add(1, now)
	}
	if s.link != nil && p.in != &s.withheld {
		s.wakeBy(later(s.link.step.sendAt(now, s.options.Linger), s.liveThrottle.hold))
	}
	return nil
}

// newPending returns a report with no bytes, which is in no map or queue. The caller holds mu.
func (s *Station) newPending(id uint64, heard time.Time, uncertain bool) *pending {
	p := s.spare.tail
	if p == nil {
		p = new(pending)
	}
	p.id, p.heard, p.refusedSince, p.wire, p.uncertain = id, heard, time.Time{}, p.wire[:0], uncertain
	p.unlink()
	return p
}

// Withdraw stops offering a report, and says whether it was pending. A node
// may have stored it all the same, but no callback is told of that. Its id may be used again at once.
func (s *Station) Withdraw(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.announce()
	switch p := s.own(id); {
	case p == nil:
		return false
	case p != s.reports[id]:
		delete(s.recalled.namesakes, id)
		s.recycle(p)
	case p.sent:
		delete(s.reports, id)
		s.withdrawn[id] = p
	default:
		s.forget(p)
	}
	if s.liveWaiting()+s.backlog.size > 0 {
		s.wakeBy(time.Now().Add(s.options.Linger)) // backlog may have been waiting behind it
	}
	return true
}

// SetPosition tells the cluster where the station stands, with the next report.
func (s *Station) SetPosition(position *api.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.position = position
}

// Pending returns how many reports await acknowledgement.
func (s *Station) Pending() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownCount()
}

// WaitConnected returns once a node is ready for reports. Offer need not wait.
func (s *Station) WaitConnected(ctx context.Context) error {
	return s.await(ctx, func() bool { return s.link != nil })
}

// Flush returns once no report is pending or recalled, and OnAck has been told so.
func (s *Station) Flush(ctx context.Context) error {
	err := s.await(ctx, func() bool { return len(s.reports) == 0 && (s.options.Memory == nil || !s.options.Memory.Owes()) })
	s.calling.Lock()
	defer s.calling.Unlock()
	return err
}

// Close disconnects, and gives up pending reports. No callback runs after it.
func (s *Station) Close() {
	s.mu.Lock()
	s.cancel()
	s.alarmAt = time.Time{}
	s.wakeBy(time.Now())
	s.mu.Unlock()
	s.running.Wait()
}

func (s *Station) await(ctx context.Context, done func() bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !done() {
		if s.ctx.Err() != nil {
			return ErrClosed
		}
		if ctx.Err() != nil {
			return errors.Join(ctx.Err(), s.lastErr)
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-s.ctx.Done():
		}
		s.mu.Lock()
	}
	return nil
}

// announce makes waiters look again. The caller holds mu, here and below.
func (s *Station) announce() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *Station) forget(p *pending) {
	if delete(s.reports, p.id); p.isRecalled() {
		s.options.Memory.Settle(p.debt)
		p.debt, s.recalled.pending = recall.Debt{}, s.recalled.pending-1
		s.releaseNamesake(p.id)
	}
	s.recycle(p)
}

func (s *Station) recycle(p *pending) {
	const maxSpare = 256 // a burst's memory is given back
	p.unlink()
	p.sent = false
	if s.spare.size < maxSpare {
		s.spare.push(p)
	}
}

// land notes that l owes no more answer for an id. It returns the report that the answer is for, which
// is still in l's queue, or nil if that has been withdrawn or was never sent there.
func (s *Station) land(l *link, id uint64, now time.Time) *pending {
	if old := s.withdrawn[id]; old != nil && l.carries(old) {
		delete(s.withdrawn, id)
		s.recycle(old)
		if namesake := s.reports[id]; namesake != nil {
			s.requeue(namesake, now)
			s.wakeBy(now)
		}
		return nil
	}
	p := s.reports[id]
	if p == nil || !l.carries(p) {
		return nil
	}
	p.sent = false
	return p
}

// wakeBy makes sure that the sender runs no later than at.
func (s *Station) wakeBy(at time.Time) {
	if s.alarmAt.IsZero() || at.Before(s.alarmAt) {
		s.alarmAt = at
		s.alarm.Reset(time.Until(at))
	}
}

// In a lasting overload, one queue in order of arrival would make every report too late for
// repair. So those that have waited for freshFor, which is longer than a failover takes, give way to newer ones.
const freshFor = time.Second

// queueFor sorts a report by its age and its lot.
func (s *Station) queueFor(p *pending, now time.Time) *queue {
	switch fresh := now.Sub(p.heard) <= freshFor; {
	case p.isRecalled():
		return &s.backlog
	case fresh && p.lot.IsClosed(s.closed.lots):
		return &s.withheld
	case fresh:
		return &s.fresh
	case isBacklog(p.heard, now):
		return &s.backlog
	}
	return &s.late
}

// liveWaiting counts the live reports that wait only for room in the window.
func (s *Station) liveWaiting() int {
	if s.closed.lots > 0 {
		return s.fresh.size
	}
	return s.fresh.size + s.late.size
}

func isBacklog(heard, now time.Time) bool {
	return now.Sub(heard).Milliseconds() > api.BacklogAfterMs
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
