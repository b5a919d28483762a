package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/liveness"
)

// The first byte of the mesh's own messages.
const (
	pingUnheard byte = iota
	pingHeard
	probe
	echo
	clocks
)

// link is the way to one peer.
type link struct {
	mesh *Mesh
	peer uint32
	stop context.CancelFunc

	heard, hearsUs atomic.Int64 // when anything last came, and when it did with hearing set; on the mesh's clock
	hearing        atomic.Bool  // the last ping said that the peer hears us
	toldHeard      atomic.Bool  // and the last to it, that we hear it
	echoed, trip   atomic.Int64 // when the last probe to come back was sent, and how long it took
	epoch          atomic.Uint32
	answeredIn     atomic.Uint32 // the epoch at hearsUs
	wake, retry    chan struct{}
	overflowed     chan struct{}

	mu        sync.Mutex
	up        bool
	queue     []byte
	unflushed bool // something is queued for the next flush, and the writer does not know of it
	wroteAt   time.Duration
	pingedAt  time.Duration
	probedAt  time.Duration
	window    window
	pace      liveness.Pace
	clock     peerClock
}

func startLink(m *Mesh, peer uint32) *link {
	ctx, stop := context.WithCancel(context.Background())
	l := &link{mesh: m, peer: peer, stop: stop, wake: make(chan struct{}, 1), retry: make(chan struct{}, 1), overflowed: make(chan struct{}, 1)}
	m.cfg.Process.Go(func() { l.run(ctx) })
	return l
}

func (l *link) since(t *atomic.Int64) time.Duration { return l.mesh.now() - time.Duration(t.Load()) }

// broken says that messages no longer pass both ways.
func (l *link) broken() bool {
	silence := l.since(&l.hearsUs)
	if !l.hearing.Load() {
		silence += liveness.Served(time.Duration(l.trip.Load()))
	}
	return l.lost(silence)
}

// lost judges a silence by the peer's pace.
func (l *link) lost(silence time.Duration) bool {
	if silence < timing.Alive {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pace.Lost(l.mesh.now(), silence)
}

// answered notes that the peer, which hears this node, was heard at now. A silence in which a connection was replaced says
// nothing of its pace. After an outage the two connections come back apart, and the old one's last bytes may come before either.
func (l *link) answered(now time.Duration) {
	epoch := l.epoch.Load()
	unbroken := l.answeredIn.Swap(epoch) == epoch
	if silence := now - time.Duration(l.hearsUs.Swap(int64(now))); unbroken && silence > liveness.Usual {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pace.Heard(now, silence)
	}
}

// hurry ends the pause between dials, because the peer has shown that it is back.
func (l *link) hurry() { loop.Signal(l.retry) }

func (l *link) send(kind Kind, parts ...[]byte) {
	l.enqueue(true, kind, parts...)
	l.flush()
}

// hasten makes all that is queued due at the next flush.
func (l *link) hasten() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unflushed = len(l.queue) > 0
}

func (l *link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unflushed {
		l.unflushed = false
		loop.Signal(l.wake)
	}
}

// enqueue leaves a message that is not due for the write that some other causes.
func (l *link) enqueue(due bool, kind Kind, parts ...[]byte) {
	size := 1
	for _, part := range parts {
		size += len(part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.up {
		return
	}
	if len(l.queue)+size > maxQueued {
		// The connection ends, since only a new one tells the peer that it has missed something.
		l.up, l.queue = false, nil
		l.epoch.Add(1)
		loop.Signal(l.overflowed)
		return
	}
	l.unflushed = l.unflushed || due
	l.window.queued += int64(size)
	l.queue = append(binary.LittleEndian.AppendUint32(l.queue, uint32(size)), byte(kind))
	for _, part := range parts {
		l.queue = append(l.queue, part...)
	}
}

func (l *link) admitsBacklog(size int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.admit(size, l.mesh.now(), time.Duration(l.trip.Load()))
}

func (l *link) run(ctx context.Context) {
	p := l.mesh.cfg.Process
	for ctx.Err() == nil {
		dialing, cancel := p.WithTimeout(ctx, timing.Redial) // two round trips, however long
		began := p.Now()
		conn, err := l.mesh.cfg.Dial(dialing, l.peer)
		cancel()
		if err == nil {
			l.use(ctx, conn)
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			l.hearing.Store(false)
			l.hearsUs.Store(0)
			l.mesh.cfg.Gone(l.peer)
		}
		// A dying process closes its connections a moment before its listener,
		// so the first retries come quickly.
		pause := timing.Ping
		if l.since(&l.hearsUs) < timing.Alive {
			pause = 5 * time.Millisecond
		}
		p.Wait(ctx, l.retry, pause-(p.Now()-began))
	}
}

// use writes to a connection until it fails.
func (l *link) use(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.setUp(true)
	defer l.setUp(false)
	p := l.mesh.cfg.Process
	p.Go(func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, conn) // the peer writes nothing, so this waits for the end
	})
	p.Go(func() {
		l.ping(ctx)
		cancel()
		_ = conn.SetDeadline(p.Wall())
		_ = conn.Close()
	})
	var out []byte
	for p.Wait(ctx, l.wake, loop.Forever) && ctx.Err() == nil {
		if cap(out) > 4<<20 {
			out = nil
		}
		l.mu.Lock()
		if out, l.queue, l.unflushed = l.queue, out[:0], false; len(out) > 0 {
			l.wroteAt = l.mesh.now()
		}
		l.mu.Unlock()
		if len(out) == 0 {
			continue
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

// ping returns when ctx ends, the queue overflows, or the peer has not heard us for too long.
// A pause of this process is not blamed on the peer.
func (l *link) ping(ctx context.Context) {
	p := l.mesh.cfg.Process
	for heardAt := p.Awake(); p.Awake()-heardAt < timing.Redial; {
		grace := l.grace()
		next := l.pingIfDue(-grace) + grace
		l.flush()
		if p.Wait(ctx, l.overflowed, next) || ctx.Err() != nil {
			return
		}
		if l.since(&l.hearsUs) < 2*timing.Ping {
			heardAt = p.Awake()
		}
	}
}

// grace is how long an overdue ping waits for a Seal that is a little late, and so spares a write. The peer takes any
// write for a ping, so it is never longer without one.
func (l *link) grace() time.Duration {
	if !l.mesh.patient.Load() {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(max(l.wroteAt-l.pingedAt, 0), timing.Ping/2)
}

// pingIfDue queues a ping, and perhaps a probe, if it would be due within some time, or the peer has just been lost. It returns the time until the next is.
func (l *link) pingIfDue(within time.Duration) (next time.Duration) {
	now, news := l.mesh.now(), l.toldHeard.Load() && l.lost(l.since(&l.heard))
	l.mu.Lock()
	if next = l.pingedAt + timing.Ping - now; next > within && !news {
		l.mu.Unlock()
		return next
	}
	l.pingedAt = now
	// The window of a slow connection needs every probe. Otherwise one is due if the next ping might be too late for it.
	probing := !l.window.quick || now+timing.Ping-l.probedAt > l.mesh.probeEvery()
	if probing {
		l.probedAt = now
		l.window.probed(now)
	}
	l.mu.Unlock()
	l.queuePing()
	if probing {
		l.enqueue(true, 0, binary.LittleEndian.AppendUint64([]byte{probe}, uint64(now)))
		l.enqueue(true, 0, appendClocks(l.mesh.cfg.Process.Now(), l.mesh.cfg.Process.Wall()))
	}
	return timing.Ping
}

func (l *link) queuePing() {
	hearing := []byte{pingUnheard}
	if !l.lost(l.since(&l.heard)) {
		hearing[0] = pingHeard
	}
	l.toldHeard.Store(hearing[0] == pingHeard)
	l.enqueue(true, 0, hearing)
}

// arrivals takes any bytes from the peer as a repeat of its last ping. The next may be
// seconds behind them, when a backlog goes over a new connection with long round trips.
type arrivals struct {
	io.Reader
	link *link
}

func (a arrivals) Read(b []byte) (int, error) {
	n, err := a.Reader.Read(b)
	if l := a.link; n > 0 {
		now := l.mesh.now()
		silence := now - time.Duration(l.heard.Swap(int64(now)))
		if silence >= timing.Alive {
			l.queuePing() // ahead of the backlog that these bytes may ask for
			l.flush()
		}
		if l.hearing.Load() {
			l.answered(now)
		}
	}
	return n, err
}

// hear takes one of the mesh's own messages.
func (l *link) hear(body []byte) {
	now := int64(l.mesh.now())
	switch {
	case len(body) == 1 && body[0] == pingHeard:
		l.hearing.Store(true)
		l.answered(time.Duration(now))
	case len(body) == 1 && body[0] == pingUnheard:
		l.hearing.Store(false)
	case len(body) == 9 && body[0] == probe:
		l.send(0, []byte{echo}, body[1:])
	case len(body) == clocksBytes && body[0] == clocks:
		l.mu.Lock()
		l.clock.hear(l.mesh.cfg.Process.Now(), l.mesh.cfg.Suspended(), body)
		l.mu.Unlock()
	case len(body) == 9 && body[0] == echo:
		// It may answer a probe of this node's last process, on another clock.
		if sent := int64(binary.LittleEndian.Uint64(body[1:])); l.echoed.Load() < sent && sent <= now {
			l.trip.Store(now - sent)
			l.echoed.Store(sent)
			l.mu.Lock()
			l.window.echoed(time.Duration(sent), time.Duration(now))
			l.mu.Unlock()
		}
	}
}

func (l *link) setUp(up bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.up, l.queue, l.window, l.pingedAt = up, nil, window{}, 0
	l.epoch.Add(1)
}
