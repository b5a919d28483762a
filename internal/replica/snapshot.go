package replica

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// A snapshot stream is the leader's offer, the receiver's Machine.Have, and
// then the state, all in frames. A receiver refuses by closing the stream.
const (
	maxSending   = 2
	maxReceiving = 4
	// streamTimeout bounds each read and write, not the whole stream.
	streamTimeout = 20 * time.Second
	refusalPause  = 100 * time.Millisecond
	// noRoomPause follows a snapshot that the disk could not hold. Each attempt costs the sender's disk and the link.
	noRoomPause = time.Second
)

var errRefused = errors.New("the snapshot is not wanted now")

// patientConn gives up on a peer that stops, however long the stream.
type patientConn struct {
	net.Conn
	process loop.Process
	// steps counts the beginnings and ends of reads and writes, which never overlap. So it is odd during one.
	steps atomic.Uint64
}

func (c *patientConn) Read(p []byte) (int, error) {
	c.steps.Add(1)
	defer c.steps.Add(1)
	if err := c.SetReadDeadline(c.process.Wall().Add(streamTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c *patientConn) Write(p []byte) (int, error) {
	c.steps.Add(1)
	defer c.steps.Add(1)
	if err := c.SetWriteDeadline(c.process.Wall().Add(streamTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *patientConn) framed() (*frameReader, *frameWriter) {
	return &frameReader{r: c}, &frameWriter{w: c}
}

// watch closes a stream of some term when ctx ends, until stop is called. It also closes one that waits for a peer which is lost,
// or may have restarted, since the group can send or take no other snapshot meanwhile.
func (g *Group) watch(ctx context.Context, c *patientConn, peer NodeID, term uint64) (stop func()) {
	unhook := g.host.closeOn(ctx, c)
	ctx, cancel := context.WithCancel(ctx)
	g.process.Go(func() {
		for before := c.steps.Load(); loop.Sleep(ctx, g.process, timing.Patience); before = c.steps.Load() {
			if before%2 == 1 && c.steps.Load() == before && (world{g}.Lost(peer) || g.Status().Term > term) {
				_ = c.Close() // only to interrupt it
			}
		}
	})
	return func() { unhook(); cancel() }
}

// closeOn closes conn when ctx ends, until stop is called.
func (h *Host) closeOn(ctx context.Context, conn net.Conn) (stop func()) {
	return loop.AfterFunc(ctx, h.cfg.Process, func() { _ = conn.Close() }) // only to interrupt it
}

func (w world) SendSnapshot(to NodeID, offer consensus.Message) {
	if w.streaming[to] {
		return // its end reports for both
	}
	w.streaming[to] = true
	life := w.life
	w.tasks.Go(func() {
		err := w.sendSnapshot(life, to, offer)
		if err != nil && life.Err() == nil && !errors.Is(err, errRefused) {
			w.logger.Warn("a snapshot did not get through", "to", to, "error", err)
		}
		_ = w.call(func() { // a group that has stopped needs no report
			delete(w.streaming, to)
			w.core.SnapshotSent(to, err == nil)
		})
	})
}

func (g *Group) sendSnapshot(ctx context.Context, to NodeID, offer consensus.Message) (err error) {
	if !g.process.Wait(ctx, g.host.sending, loop.Forever) {
		return ctx.Err()
	}
	defer g.host.sending.Release()
	if s := g.Status(); s.Term > offer.Term {
		return errRefused
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			loop.Sleep(ctx, g.process, refusalPause)
		}
	}()
	if !g.process.Wait(ctx, g.busy, loop.Forever) {
		return ctx.Err()
	}
	defer g.busy.Release()
	const dialTimeout = 2 * time.Second
	dialing, cancel := g.process.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := g.host.cfg.Transport.Dial(dialing, to)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream := &patientConn{Conn: conn, process: g.process}
	defer g.watch(ctx, stream, to, offer.Term)()
	r, w := stream.framed()
	if w.frame(offer.AppendTo(appendGroup(nil, g.id))) != nil {
		return errRefused
	}
	have, err := r.frame()
	if err != nil {
		return errRefused
	}
	p, image, err := g.capture()
	if err != nil {
		return err
	}
	if g.keepsSnapshot(to) { // after the capture, which may be what first saw the children
		image.Release(false)
		return errRefused
	}
	w.w = g.host.cfg.Spare.Writer(ctx, admit.Rebuild, stream, func() bool { return !g.servesWithout(to) })
	err = w.state(p, func(w io.Writer) error { return image.Send(sparingWriter{w, g, p}, have) })
	image.Release(false)
	if err != nil {
		return err
	}
	_, err = r.frame()
	return err
}

// servesWithout reports whether a majority of the voters is in touch, not counting one member. If not, live reports wait for its snapshot.
func (g *Group) servesWithout(member NodeID) bool {
	voters, others := g.Status().Voters, 0
	for _, id := range voters {
		if id != member && !(world{g}).Lost(id) {
			others++
		}
	}
	return 2*others > len(voters)
}

// sparingWriter fails once a slow receiver has made the log take half of the disk's room, since the group makes no checkpoint while it sends.
// It goes on if no checkpoint could pass the snapshot anyway, as while the receiver has a gap.
type sparingWriter struct {
	io.Writer
	group *Group
	at    consensus.Point
}

func (w sparingWriter) Write(p []byte) (int, error) {
	g, h := w.group, w.group.host
	_, head := h.log.Bounds()
	if kept := head - min(head, g.needs.Load()); kept > min(h.logShare(), readableBytes) && g.backing.to.Load() > w.at.Applied.Index {
		if free, _, err := h.cfg.FS.Space(h.cfg.Dir); err == nil && kept > free {
			return 0, errors.New("it is taken so slowly that the log would fill the disk")
		}
	}
	return w.Writer.Write(p)
}

// ServeStream receives what node from sends on a stream that its Transport
// dialled. It returns, and closes conn, when the stream ends.
func (h *Host) ServeStream(from NodeID, conn net.Conn) {
	defer conn.Close()
	if !loop.Try(h.receiving) {
		return
	}
	defer h.receiving.Release()
	defer h.closeOn(h.ctx, conn)()
	stream := &patientConn{Conn: conn, process: h.cfg.Process}
	r, w := stream.framed()
	opening, err := r.frame()
	if err != nil {
		return
	}
	id, offer, err := parseGrouped(opening, consensus.ParseMessage)
	g := h.running()[id]
	if err != nil || g == nil || !g.loaded.Load() || !loop.Try(g.busy) {
		return
	}
	defer g.busy.Release()
	if g.process.Now() < g.noRoomUntil {
		return
	}
	var (
		life context.Context
		have []byte
	)
	if g.call(func() {
		if !g.Fosters() && g.core.Offered(from, &offer) && g.usable() {
			life, have = g.life, g.machine.Have()
		}
	}) != nil || life == nil {
		return
	}
	defer g.watch(life, stream, from, offer.Term)()
	if err := g.receiveSnapshot(life, r, w, have); err != nil {
		if life.Err() == nil && !errors.Is(err, errRefused) {
			g.logger.Warn("a snapshot did not arrive whole", "from", from, "error", err)
		}
		if errors.Is(err, syscall.ENOSPC) {
			g.noRoomUntil = g.process.Now() + noRoomPause
		}
		_ = g.call(func() { g.core.Abandon() }) // a group that has stopped needs no report
	}
}

// sparingReader fails if the disk becomes full meanwhile.
type sparingReader struct {
	io.Reader
	host      *Host
	fullSince uint64
}

func (r sparingReader) Read(p []byte) (int, error) {
	if since := r.host.fullSince.Load(); since != 0 && since != r.fullSince {
		return 0, errors.New("it has filled the disk")
	}
	n, err := r.Reader.Read(p)
	r.host.grow(n)
	return n, err
}

// receiveSnapshot returns an error only if the machine is as it was.
func (g *Group) receiveSnapshot(life context.Context, r *frameReader, w *frameWriter, have []byte) error {
	if err := w.frame(have); err != nil {
		return err
	}
	p, err := r.point()
	if err != nil {
		return err
	}
	var wanted bool
	if g.call(func() { wanted = g.core.Wants(p) }) != nil || !wanted {
		return errRefused
	}
	install, err := g.machine.Receive(sparingReader{r, g.host, g.host.fullSince.Load()})
	if err != nil {
		return err
	}
	if err := g.call(install); err != nil {
		return err
	}
	// The sender may go on to its next snapshot. If it does not hear this, it asks again.
	if _, err := io.Copy(io.Discard, r); err == nil {
		_ = w.frame(nil)
	}
	saved := g.insist(life, "save a snapshot", func() error {
		var image Image
		if err := g.call(func() { image = g.machine.Capture() }); err != nil {
			return err
		}
		return g.save(p, image)
	})
	if saved {
		g.host.snapshotsReceived.Add(1)
		g.logger.Info("installed a snapshot", "index", p.Applied.Index)
		_ = g.call(func() { g.core.Installed(p) }) // a restart finds the checkpoint
	}
	return nil
}
