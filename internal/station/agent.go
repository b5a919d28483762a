// Package station is the agent that runs on a gateway, beside a stock Semtech
// UDP packet forwarder. It marks and spools the meters' frames for the cluster,
// and passes all else between the forwarder and the operator's network server.
package station

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/probe"
	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/spool"
)

const (
	totalsEvery = 5 * time.Minute
	// heardQueue datagrams wait for an outbox that is busy.
	heardQueue = 1024
	// serverSpool is the directory, within the spool's, for the network server's frames.
	serverSpool = "network-server"
)

// Config is what an agent needs.
type Config struct {
	Forwarder     *net.UDPConn // where the packet forwarder sends; Run closes it
	NetworkServer string       // host:port, or "" for none
	Gateway       frame.EUI64  // as the station's credential names it
	Triage        Triage
	SpoolDir      string
	SpoolBytes    int64
	Connect       Connect
	HTTP          string       // where to serve metrics and health, or ""
	Log           *slog.Logger // from QueueLog
}

// heard is what one datagram holds for an outbox.
type heard struct {
	reports  []*api.Report
	position *api.Position
	at       time.Time
}

// inlet is the way to an outbox.
type inlet struct {
	queue  chan heard
	counts *outboxCounters
}

// put never waits.
func (in inlet) put(h heard) {
	select {
	case in.queue <- h:
	default:
		in.counts.turnedAway.Add(uint64(len(h.reports)))
	}
}

type agent struct {
	Config
	counts                  counters
	relay                   *relay
	toCluster               inlet
	malformed, wrongGateway *complaint
}

// Run serves until ctx ends. What is unacknowledged then stays in the spool.
func Run(ctx context.Context, config Config) error {
	a := &agent{Config: config, malformed: newComplaint(), wrongGateway: newComplaint()}
	stopProbes, err := probe.Serve(a.HTTP, newMonitor(&a.counts))
	if err != nil {
		return errors.Join(err, a.Forwarder.Close())
	}
	defer stopProbes()
	a.Log.Info("listening for the packet forwarder", "address", a.Forwarder.LocalAddr(), "gateway", a.Gateway, "network_server", a.NetworkServer)
	tasks, ctx := errgroup.WithContext(ctx)
	clusterBytes := a.SpoolBytes
	if a.NetworkServer != "" {
		serverBytes, log := a.SpoolBytes/4, a.Log.With("for", "network server")
		clusterBytes -= serverBytes
		toServer := inlet{make(chan heard, heardQueue), &a.counts.server}
		a.relay = newRelay(ctx, semtech.ByName(a.NetworkServer), a.Forwarder, toServer, &a.counts, a.Log.With("address", a.NetworkServer))
		tasks.Go(func() error {
			return toServer.serve(filepath.Join(a.SpoolDir, serverSpool), serverBytes, 0, networkServer(a.NetworkServer, uint64(a.Gateway), log), log)
		})
	}
	a.toCluster = inlet{make(chan heard, heardQueue), &a.counts.cluster}
	tasks.Go(func() error { return a.toCluster.serve(a.SpoolDir, clusterBytes, maxLive, a.Connect, a.Log) })
	tasks.Go(a.listen)
	tasks.Go(func() error {
		each(time.Tick(totalsEvery), ctx.Done(), func() { a.counts.log(a.Log) })
		return a.Forwarder.Close()
	})
	err = tasks.Wait()
	a.relay.wait()
	a.counts.log(a.Log)
	return err
}

// serve runs an outbox until the inlet's queue is closed.
func (in inlet) serve(dir string, limit int64, liveRoom int, connect Connect, log *slog.Logger) error {
	out := newOutbox(func(now time.Time) (*spool.Spool, error) { return openSpool(dir, limit, now, spool.ThisBoot()) }, liveRoom, in.counts, log)
	var err error
	if out.uplink, err = connect(out.answered); err != nil {
		return err
	}
	return out.run(in.queue)
}

func openSpool(dir string, limit int64, now time.Time, boot spool.Boot) (*spool.Spool, error) {
	s, err := spool.Open(dir, limit, now)
	if err != nil {
		return nil, err
	}
	return s, s.ResumeClock(boot)
}

// listen never waits for the disk, the log or either uplink.
func (a *agent) listen() error {
	defer close(a.toCluster.queue)
	defer a.relay.close()
	buf := make([]byte, semtech.MaxDatagram)
	for {
		n, from, err := a.Forwarder.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		d, err := semtech.Parse(buf[:n])
		if err != nil {
			a.countMalformed(err)
			continue
		}
		a.counts.heardUnix.Store(time.Now().Unix())
		// The forwarder stops reading its radio while it waits for a PUSH_ACK, and
		// may be set to quit when PULL_ACKs stay away, as they would in an outage.
		if d.Kind == semtech.PushData || d.Kind == semtech.PullData {
			_, _ = a.Forwarder.WriteToUDPAddrPort(d.Ack().Bytes(), from) // UDP promises no more
		}
		if d.Kind == semtech.PushData {
			a.push(d)
		} else {
			a.relay.pass(d, from)
		}
	}
}

func (a *agent) push(d semtech.Datagram) {
	now := time.Now()
	if gateway := frame.EUI64(d.Gateway); gateway != a.Gateway {
		a.wrongGateway.log(a.Log, slog.LevelError, "the packet forwarder's gateway_ID is not the credential's: readings arrive, but meters get no acknowledgement",
			"gateway_ID", gateway, "credential", a.Gateway)
	}
	push, err := semtech.ParsePush(d.JSON)
	if err != nil {
		a.countMalformed(err)
		return
	}
	for _, cause := range push.Malformed {
		a.countMalformed(cause)
	}
	sorted := a.Triage.Sort(push.Uplinks)
	a.counts.received.Add(uint64(len(push.Uplinks)))
	a.counts.reported.Add(uint64(len(sorted.Reports)))
	a.counts.passed.Add(uint64(len(sorted.Passed)))
	a.counts.noise.Add(uint64(sorted.Noise))
	a.relay.push(d, sorted.Passed, push.Stat)
	a.relay.push(d, push.Unclassed, "") // apart, so that a strict server does not drop their neighbours
	if len(sorted.Reports) > 0 || push.Position != nil {
		a.toCluster.put(heard{sorted.Reports, push.Position, now})
	}
}

func (a *agent) countMalformed(cause error) {
	a.malformed.log(a.Log, slog.LevelWarn, "malformed input from the packet forwarder", "error", cause, "total", a.counts.malformed.Add(1))
}
