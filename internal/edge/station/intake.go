package station

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/internal/edge/station/semtech"
)

const (
	// The queue holds about 10 s of 500 busy gateways. Each datagram counts for its place in it too.
	mostQueuedBytes, placeBytes = 96 << 20, 128
	// With behindAt datagrams queued, work that can wait does.
	behindAt = 1000
)

// arrival is a datagram that a shared agent has accepted.
type arrival struct {
	semtech.Datagram
	to   *agent
	from netip.AddrPort
	at   time.Time
}

func (a arrival) size() int64 { return int64(len(a.JSON)) + placeBytes }

// intake empties a shared agent's port into a queue. A gateway sends nothing twice, and an outage
// gives all gateways a burst of work at once. So its readers do next to nothing else.
type intake struct {
	queue    chan *arrival
	queued   atomic.Int64 // bytes
	lose     func(datagrams uint64)
	overflow *overflow // may be nil
}

func newIntake(lose func(datagrams uint64)) *intake {
	return &intake{queue: make(chan *arrival, mostQueuedBytes/placeBytes), lose: lose}
}

// readAll reads each socket, until they are closed or one fails.
func (in *intake) readAll(sockets port, accept func(semtech.Datagram, netip.AddrPort) *agent, malformed func(error)) error {
	defer close(in.queue)
	if in.overflow != nil {
		defer close(in.overflow.waiting)
	}
	var readers errgroup.Group
	for _, socket := range sockets {
		readers.Go(func() error {
			if err := in.read(socket, accept, malformed); err != nil {
				return errors.Join(err, sockets.close())
			}
			return nil
		})
	}
	return readers.Wait()
}

// read queues each datagram for which accept names an agent, until the socket is closed.
func (in *intake) read(socket *receiver, accept func(semtech.Datagram, netip.AddrPort) *agent, malformed func(error)) error {
	for dropped := uint32(0); ; {
		datagram, from, came, err := socket.next()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if socket.drops != dropped {
			in.lose(uint64(socket.drops - dropped))
			dropped = socket.drops
		}
		if d, err := semtech.Parse(datagram); err != nil {
			malformed(err)
		} else if to := accept(d, from); to != nil {
			d.JSON = slices.Clone(d.JSON)
			in.put(&arrival{d, to, from, came})
		}
	}
}

func (in *intake) put(a *arrival) {
	if in.queued.Load()+a.size() > mostQueuedBytes {
		if !in.overflow.put(a) {
			in.lose(1)
		}
		return
	}
	in.queued.Add(a.size())
	in.queue <- a // which has a place for as many as the bytes allow
}

// serve ends once readAll has, and the queue is empty. Several may run at once.
func (in *intake) serve() {
	for a := range in.queue {
		in.queued.Add(-a.size())
		a.to.take(a.Datagram, a.from, a.at)
	}
}

func (in *intake) isBehind() bool { return len(in.queue) >= behindAt }
