package intake

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// readBytes is the most that one station is read in a pulse: about 600 reports, so the longest pulse does not limit its rate.
const readBytes = 48 << 10

// pollers serve the stations that speak api.StationProtocol, on the pulse.
//
// A station's message holds a report or two, so what it costs is the waking of
// a goroutine and the system calls around it. Reports wait for the pulse anyway.
// Reading every socket then, in a loop, takes one call a message and no wake-up.
type pollers struct {
	once sync.Once
	all  atomic.Pointer[[]*poller]
	err  error
	next atomic.Uint32
	// together belongs to the pulse. It says that the last reading took so long that all pollers should work at once.
	together bool
	watching atomic.Bool
}

type poller struct {
	epoll int

	mu     sync.Mutex // held for a whole pass
	conns  []*polled
	byFD   []*polled
	events []unix.EpollEvent
	turn   []*polled // those that this pass serves
	// Scratch that all its connections share, and so stays in the cache.
	sealed, plain []byte
	decoder       decoder
	receipt       api.Receipt
	writer        framedWriter
}

type polled struct {
	*stream
	conn    net.Conn // TLS, over socket
	socket  *Socket
	partial []byte // the start of a message
	stopped bool   // reading
	blocked bool   // the socket has unsent bytes

	footprints [2]footprint
}

// pick returns the next poller in turn.
func (ps *pollers) pick(cores int) (*poller, error) {
	ps.once.Do(func() {
		all := make([]*poller, max(1, min(4, cores/2)))
		for i := range all {
			all[i] = &poller{sealed: make([]byte, readBytes)}
			all[i].epoll, ps.err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
			if ps.err != nil {
				return
			}
		}
		ps.all.Store(&all)
	})
	if ps.err != nil {
		return nil, ps.err
	}
	all := *ps.all.Load()
	return all[ps.next.Add(1)%uint32(len(all))], nil
}

// Waking another thread costs more than it saves, until the reading takes longPass.
const longPass = 8 * time.Millisecond

func (ps *pollers) read() {
	var spent atomic.Int64
	ps.each(func(p *poller) {
		began := time.Now()
		p.read()
		spent.Add(int64(time.Since(began)))
	})
	ps.together = time.Duration(spent.Load()) > longPass
}

// watch calls ready once some station has sent something. It takes the place of reading often while next to none do.
func (ps *pollers) watch(ready func()) {
	// A socket that is resting or has ended stays ready, and must not keep the pulse spinning.
	const leastWait = 2 * time.Millisecond
	all := ps.all.Load()
	if all == nil || ps.watching.Swap(true) {
		return
	}
	var sets []unix.PollFd
	for _, p := range *all {
		sets = append(sets, unix.PollFd{Fd: int32(p.epoll), Events: unix.POLLIN})
	}
	loop.System.Go(func() { // only a real process has pollers
		time.Sleep(leastWait)
		_, _ = unix.Poll(sets, -1) // if it is interrupted, a pulse comes for nothing
		ps.watching.Store(false)
		ready()
	})
}

func (ps *pollers) write() { ps.each((*poller).write) }

func (ps *pollers) each(pass func(*poller)) {
	all := ps.all.Load()
	if all == nil {
		return
	}
	locked := func(p *poller) {
		p.mu.Lock()
		defer p.mu.Unlock()
		pass(p)
	}
	var others sync.WaitGroup
	for _, p := range (*all)[1:] {
		if ps.together {
			others.Go(func() { locked(p) })
		} else {
			locked(p)
		}
	}
	locked((*all)[0])
	others.Wait()
}

// ServeFramed serves a connection that speaks api.StationProtocol, until it
// ends. conn is TLS over socket.
func (in *Intake) ServeFramed(ctx context.Context, from Source, conn net.Conn, socket *Socket) {
	defer socket.release()
	if err := in.servePolled(ctx, from, conn, socket); err != nil {
		EndFramed(conn, err)
	}
	_ = conn.Close()
}

func (in *Intake) servePolled(ctx context.Context, from Source, conn net.Conn, socket *Socket) error {
	p, err := in.pollers.pick(in.cfg.Cores)
	if err != nil {
		return err
	}
	s, ctx, err := in.open(ctx, from, nil, (&framedWriter{to: conn}).send)
	if err != nil {
		return err
	}
	defer in.leave(s)
	if err := socket.detach(); err != nil {
		return err
	}
	c := &polled{stream: s, conn: conn, socket: socket}
	c.findFootprints()
	defer p.remove(c)
	if err := p.add(c); err != nil {
		return err
	}
	<-ctx.Done()
	return whyEnded(ctx)
}

func (p *poller) add(c *polled) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	fd := c.socket.fd
	p.byFD = append(p.byFD, make([]*polled, max(0, fd+1-len(p.byFD)))...)
	p.conns, p.byFD[fd] = append(p.conns, c), c
	p.readFrom(c) // TLS may have read past the handshake
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// remove leaves the socket in the epoll set, which closing it then ends.
func (p *poller) remove(c *polled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = slices.DeleteFunc(p.conns, func(other *polled) bool { return other == c })
	p.byFD[c.socket.fd] = nil
}

func (p *poller) read() {
	if len(p.conns) == 0 {
		return
	}
	p.events = slices.Grow(p.events[:0], len(p.conns))[:len(p.conns)]
	ready, _ := unix.EpollWait(p.epoll, p.events, 0) // if interrupted, the next pulse reads
	now := p.conns[0].intake.now()
	events := p.events[:max(0, ready)]
	p.turn = p.turn[:0]
	for _, event := range events {
		if c := p.byFD[event.Fd]; c != nil {
			p.turn = append(p.turn, c)
		}
	}
	for c := range inTurn(p.turn, toRead) {
		if !c.stopped && !c.resting(now) {
			c.station.recent.fetchNext()
			p.readFrom(c)
		}
	}
	clear(p.turn)
}

// readFrom reads the socket once, and admits the batches that are then whole.
func (p *poller) readFrom(c *polled) {
	ended := c.socket.fill(p.sealed)
	data, err := append(p.plain[:0], c.partial...), error(nil)
	for err == nil {
		var n int
		data = slices.Grow(data, readBytes)
		n, err = c.conn.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
	}
	p.plain, c.blocked = data, len(c.socket.unsent) > 0 // TLS may write as it reads
	if !errors.Is(err, errDrained) {
		ended = err
	}
	for err = nil; err == nil && len(data) >= 4; {
		size := binary.BigEndian.Uint32(data)
		if size > api.MaxBatchBytes {
			err = tooLarge(uint64(size))
		} else if len(data) < 4+int(size) {
			break
		} else {
			err, data = c.take(&p.decoder, data[4:4+size]), data[4+size:]
		}
	}
	c.partial = nil
	if len(data) > 0 {
		c.partial = slices.Clone(data)
	}
	if err != nil {
		ended = err
	}
	if ended != nil {
		c.stopped = true
		c.stopReading(ended)
	}
}

func (p *poller) write() {
	if len(p.conns) == 0 {
		return
	}
	now := p.conns[0].intake.now()
	p.turn = p.turn[:0]
	for _, c := range p.conns {
		if c.blocked || c.isDue(now) {
			p.turn = append(p.turn, c)
		}
	}
	for c := range inTurn(p.turn, toWrite) {
		p.writeTo(c, now)
	}
	clear(p.turn)
}

func (p *poller) writeTo(c *polled, now time.Duration) {
	if len(c.socket.unsent) == 0 {
		p.writer.to = c.conn
		c.flush(now, &p.receipt, p.writer.send)
	} else if err := c.socket.drain(); err != nil {
		c.end(err)
	}
	c.blocked = len(c.socket.unsent) > 0
}
