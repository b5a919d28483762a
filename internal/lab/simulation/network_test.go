package simulation

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
)

// A packet that cannot be delivered is tried again as TCP would, for a while.
const firstRetry, lastRetry = 200 * ms, 13 * time.Second

// mostCarried ends a run whose nodes answer one another without end. It is several times what the busiest needs.
const mostCarried = 2<<30 - 1

// network joins the nodes, and the clients as number 0.
type network struct {
	cut     map[[2]uint32]bool
	latency time.Duration
	// delay is added to all that a node sends and receives.
	delay map[uint32]time.Duration
	// loss is the share of the packets between nodes that TCP must send again.
	loss float64
	// uplinks has the nodes that can send only so much to their peers.
	uplinks map[uint32]*uplink
	// carried counts bytes, and more for each packet.
	carried int
}

// host is one run of a program on the network.
type host struct {
	*virtual.Process
	c    *cluster
	id   uint32
	ends []*end
	// gone says that it has been killed, and unplugged that its machine lost power then.
	gone, unplugged bool
}

// packet is data, or else why no more will come.
type packet struct {
	data []byte
	last error
}

// end is one side of a connection, which keeps its packets whole and in order.
type end struct {
	net.Conn // only for the methods that nobody calls
	*host
	far              *end
	inFlight         []packet
	retrying, heldUp bool
	inbox            []packet
	arrived          chan struct{}
	closed           bool
	deadline         time.Duration // on the monotonic clock, or 0
	// onReset hears that the far end has been closed.
	onReset func()
}

func (h *host) newEnd() *end {
	e := &end{host: h, arrived: loop.NewBell(), onReset: func() {}}
	h.ends = append(slices.DeleteFunc(h.ends, func(e *end) bool { return e.closed }), e)
	return e
}

func (c *cluster) trip(from, to uint32) time.Duration {
	return c.latency + c.delay[from] + c.delay[to] + c.upTo(c.latency/4)
}

func (c *cluster) passes(from, to uint32) bool {
	return !c.cut[[2]uint32{from, to}] && (to == 0 || !c.machine(to).off)
}

// connect has a node serve the far end of a new connection.
func (h *host) connect(ctx context.Context, to uint32, serve func(*life, *end)) (*end, error) {
	c := h.c
	for h.gone || !c.passes(h.id, to) || !c.passes(to, h.id) {
		if !loop.Sleep(ctx, h, firstRetry) {
			return nil, ctx.Err()
		}
	}
	l := c.machine(to).life
	if l == nil || !l.listening {
		loop.Sleep(ctx, h, 2*c.trip(h.id, to))
		return nil, syscall.ECONNREFUSED
	}
	near, far := h.newEnd(), l.newEnd()
	near.far, far.far = far, near
	l.Go(func() {
		defer far.Close()
		loop.Await(l, l.opened)
		if l.listening {
			serve(l, far)
		}
	})
	return near, nil
}

func (e *end) send(p packet) {
	if !e.closed && !e.gone {
		if e.c.carried += len(p.data) + 1000; e.c.carried > mostCarried {
			e.c.carried = 0
			e.c.fail("livelock: the network has carried %d MB, lately from node %d to %d", mostCarried>>20, e.id, e.far.id)
		}
		if u := e.uplink(); u != nil {
			u.add(e, p)
		} else {
			e.launch(p)
		}
	}
}

// uplink returns nil if nothing limits what this end sends.
func (e *end) uplink() *uplink {
	if e.far.id == 0 {
		return nil
	}
	return e.c.uplinks[e.id]
}

func (e *end) launch(p packet) {
	e.inFlight = append(e.inFlight, p)
	e.far.After(e.c.trip(e.id, e.far.id), func() {
		if !e.retrying {
			e.deliver(1, firstRetry)
		}
	})
}

// deliver runs in the far end's process.
func (e *end) deliver(packets int, retry time.Duration) {
	e.retrying = false
	packets = min(packets, len(e.inFlight))
	switch {
	case packets == 0 || e.heldUp:
	case e.unplugged:
		e.inFlight = nil
	case !e.c.passes(e.id, e.far.id) && retry <= lastRetry:
		e.retrying = true
		e.far.After(retry, func() { e.deliver(len(e.inFlight), 2*retry) })
	case !e.c.passes(e.id, e.far.id) || e.far.gone || e.far.closed:
		e.inFlight = nil
		e.After(e.c.trip(e.far.id, e.id), func() { e.take(packet{last: syscall.ECONNRESET}) })
	case e.c.loss > 0 && e.id != 0 && e.far.id != 0 && e.c.Float64() < e.c.loss:
		retry = max(retry, 2*e.c.trip(e.id, e.far.id))
		e.retrying = true
		e.far.After(retry, func() { e.deliver(len(e.inFlight), 2*retry) })
	default:
		for _, p := range e.inFlight[:packets] {
			e.far.take(p)
		}
		e.inFlight = e.inFlight[packets:]
	}
}

func (e *end) take(p packet) {
	e.inbox = append(e.inbox, p)
	e.Work(min(len(p.data), segmentBytes)) // a snapshot's bytes are cheap, and a real processor would not serve them in one go
	loop.Signal(e.arrived)
	if errors.Is(p.last, syscall.ECONNRESET) {
		e.onReset()
	}
}

// receive returns the next packet's data. It fails with os.ErrDeadlineExceeded if none comes in time.
func (e *end) receive(ctx context.Context) ([]byte, error) {
	for len(e.inbox) == 0 {
		left := loop.Forever
		if e.deadline != 0 {
			left = e.deadline - e.Now()
		}
		switch {
		case e.closed:
			return nil, net.ErrClosed
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case left <= 0:
			return nil, os.ErrDeadlineExceeded
		}
		e.Wait(ctx, e.arrived, left)
	}
	p := e.inbox[0]
	if p.last == nil {
		e.inbox = e.inbox[1:]
	}
	return p.data, p.last
}

func (e *end) Read(into []byte) (int, error) {
	data, err := e.receive(context.Background())
	if errors.Is(err, syscall.ECONNRESET) {
		return 0, io.EOF
	}
	n := copy(into, data)
	if n < len(data) {
		e.inbox = slices.Insert(e.inbox, 0, packet{data: data[n:]})
	}
	return n, err
}

func (e *end) Write(data []byte) (int, error) {
	if e.closed {
		return 0, net.ErrClosed
	}
	if u := e.uplink(); u != nil {
		u.write(e, data)
	} else {
		e.send(packet{data: slices.Clone(data)})
	}
	return len(data), nil
}

func (e *end) Close() error {
	e.send(packet{last: syscall.ECONNRESET})
	e.closed = true
	loop.Signal(e.arrived)
	e.onReset()
	return nil
}

func (e *end) SetReadDeadline(t time.Time) error {
	if e.deadline = 0; !t.IsZero() {
		e.deadline = max(1, e.Now()+t.Sub(e.Wall()))
	}
	loop.Signal(e.arrived)
	return nil
}

func (e *end) SetDeadline(t time.Time) error    { return e.SetReadDeadline(t) }
func (e *end) SetWriteDeadline(time.Time) error { return nil } // a write waits only for an uplink, which never stops

func (h *host) closeAll() {
	for _, e := range h.ends {
		_ = e.Close()
	}
}

// holdUp delays what one node sends another on the connections that it has now, until it is
// released. New ones work. The receiver goes on reading the old ones, as it does for a few seconds.
func (c *cluster) holdUp(from, to *machine) (release func()) {
	held := slices.DeleteFunc(slices.Clone(from.life.ends), func(e *end) bool { return e.closed || e.far.id != to.id })
	for _, e := range held {
		e.heldUp = true
	}
	return func() {
		for _, e := range held {
			e.heldUp = false
			e.far.After(0, func() { e.deliver(len(e.inFlight), firstRetry) })
		}
	}
}
