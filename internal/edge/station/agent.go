// Package station is the agent that runs on a gateway, beside a stock Semtech
// UDP packet forwarder. It marks and spools the meters' frames for the cluster,
// and passes all else between the forwarder and the operator's network server.
package station

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

const totalsEvery = 5 * time.Minute

// Config is what an agent needs.
type Config struct {
	Forwarder     *net.UDPConn // where the packet forwarder sends; Run closes it
	NetworkServer string       // host:port, or "" for none
	Gateway       frame.EUI64  // as the station's credential names it
	Triage        Triage
	SpoolDir      string
	SpoolBytes    int64 // or 0 to go by the free space
	Connect       Connect
	Memory        *recall.Memory // in which Connect's uplink keeps acknowledged reports, or nil
	HTTP          string         // where to serve metrics and health, or ""
	Log           *slog.Logger   // from QueueLog
}

// agent serves one gateway.
type agent struct {
	Config
	counts                  counters
	relay                   *relay
	resender                *resender // nil if relay is
	toCluster               inlet
	thrift                  thrift
	malformed, wrongGateway *complaint
}

func newAgent(config Config) *agent {
	return &agent{Config: config, malformed: newComplaint(), wrongGateway: newComplaint()}
}

// Run serves until ctx ends. What is unacknowledged then stays in the spool.
func Run(ctx context.Context, config Config) error {
	a, socket := newAgent(config), newReceiver(config.Forwarder)
	stopProbes, err := probe.Serve(a.HTTP, newMonitor(&a.counts))
	if err != nil {
		return errors.Join(err, a.Forwarder.Close())
	}
	defer stopProbes()
	a.Log.Info("listening for the packet forwarder", "address", a.Forwarder.LocalAddr(), "gateway", a.Gateway, "network_server", a.NetworkServer)
	tasks, ctx := errgroup.WithContext(ctx)
	a.start(ctx, tasks, a.allowance())
	tasks.Go(func() error { return a.listen(socket) })
	tasks.Go(func() error {
		each(time.Tick(totalsEvery), ctx.Done(), func() { logTotals(a.Log, &a.counts) })
		return a.Forwarder.Close()
	})
	err = tasks.Wait()
	a.relay.wait()
	logTotals(a.Log, &a.counts)
	return err
}

// start adds the gateway's tasks, which last until ctx has ended and close is called.
func (a *agent) start(ctx context.Context, tasks *errgroup.Group, size allowance) {
	a.toCluster = inlet{make(chan heard, heardQueue), &a.counts.cluster}
	var missed *missedRoom
	if a.NetworkServer != "" {
		missed = &missedRoom{counts: &a.counts.server}
		missed.divide(size.most, 0) // until the room has been measured
		log, throttle := a.Log.With("address", a.NetworkServer), cmp.Or(a.thrift.toServer, semtech.NewThrottle())
		a.resender = newResender(a.NetworkServer, uint64(a.Gateway), throttle, &a.counts.server, log)
		a.relay = newRelay(ctx, relayConfig{server: semtech.ByName(a.NetworkServer), local: a.Forwarder, report: a.toCluster.put, resend: a.resender.offer,
			forwarding: a.Triage.Learned.forwarding, throttle: throttle, counts: &a.counts}, log)
		tasks.Go(func() error {
			a.resender.keep(filepath.Join(a.SpoolDir, missedDir), a.thrift.syncTurns, log)
			return nil
		})
	}
	tasks.Go(func() error {
		acked := newRemembered(a.Memory, a.SpoolDir, a.Log) // before any node can ask for them
		out, err := connectOutbox(a.SpoolDir, size, a.Connect, &a.counts.cluster, a.Log)
		if err != nil {
			return err
		}
		out.acked, out.learned, out.thrift, out.capacity.missed = acked, a.Triage.Learned, a.thrift, missed
		return out.run(a.toCluster.queue)
	})
}

// close follows the last take.
func (a *agent) close() {
	if a.relay != nil {
		a.relay.close()
		a.resender.close()
	}
	close(a.toCluster.queue)
}

func connectOutbox(dir string, size allowance, connect Connect, counts *outboxCounters, log *slog.Logger) (_ *outbox, err error) {
	out := newOutbox(func(now time.Time) (*spool.Spool, error) { return openSpool(dir, size.most, now, spool.ThisBoot()) }, maxLive, counts, log)
	out.capacity.allowance = size
	out.uplink, err = connect(out.answered)
	return out, err
}

func openSpool(dir string, limit int64, now time.Time, boot spool.Boot) (*spool.Spool, error) {
	s, err := spool.Open(dir, limit, now)
	if err != nil {
		return nil, err
	}
	return s, s.ResumeClock(boot)
}

// listen reads datagrams until the socket is closed.
func (a *agent) listen(socket *receiver) error {
	defer a.close()
	for {
		datagram, from, came, err := socket.next()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if d, err := semtech.Parse(datagram); err != nil {
			a.countMalformed(err)
		} else {
			a.take(d, from, came)
		}
	}
}

// take waits for neither uplink, nor for the log, nor for a disk that hangs. It is safe for concurrent use, and the JSON is only lent.
func (a *agent) take(d semtech.Datagram, from netip.AddrPort, came time.Time) {
	a.counts.cluster.heardUnix.Store(came.Unix())
	if d.Kind != semtech.PushData {
		a.relay.pass(d, from) // so that the way for downlinks is open once a PULL_DATA is answered
	}
	// The forwarder stops reading its radio while it waits for a PUSH_ACK, and
	// may be set to quit when PULL_ACKs stay away, as they would in an outage.
	if d.Kind == semtech.PushData || d.Kind == semtech.PullData {
		_, _ = a.Forwarder.WriteToUDPAddrPort(d.Ack().Bytes(), from) // UDP promises no more
	}
	if d.Kind == semtech.TxAck && semtech.CameLate(d.JSON) {
		a.counts.lateDownlinks.Add(1)
		if a.relay != nil {
			a.toCluster.put(heard{late: []frame.DevAddr{a.relay.addressees.Of(d.Token)}})
		}
	}
	if d.Kind == semtech.PushData {
		a.push(d, came)
	}
}

func (a *agent) push(d semtech.Datagram, came time.Time) {
	if gateway := frame.EUI64(d.Gateway); gateway != a.Gateway {
		a.wrongGateway.log(a.Log, slog.LevelError, "the packet forwarder's gateway_ID is not the credential's: readings arrive, but meters get no acknowledgement. Several gateways need `reweave shared-agent`",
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
	if time.Since(came) >= semtech.LongestRoundTrip { // after a pause, or in a shared agent's queue; a late join could end a newer session
		sorted.Passed, push.Unclassed = withoutJoins(sorted.Passed), withoutJoins(push.Unclassed)
	}
	frames, reports := a.divide(sorted)
	if len(reports) > 0 || push.Position != nil {
		defer a.toCluster.put(heard{reports: reports, position: push.Position, at: came})
	}
	a.relay.push(d, frames, push.Stat, came)
	frames, _ = a.divide(Sorted{Passed: push.Unclassed})
	a.relay.push(d, frames, "", came) // apart, so that a strict server does not drop their neighbours
}

// divide gives the relay the reports of frames with a good CRC, and returns the others. With no relay, those frames are the forwarder's.
func (a *agent) divide(sorted Sorted) (frames []passed, reports []*api.Report) {
	reports = sorted.Reports
	for _, u := range sorted.Passed {
		f := passed{Uplink: u}
		switch i := slices.Index(reports, u.Report); {
		case i < 0 || u.Report.Crc != api.RadioCRC_RADIO_CRC_GOOD:
		case a.relay == nil:
			u.Report.SetRelay(api.Relay_RELAY_OWED)
		default:
			f.meter, f.reported = frame.Default().Layout(frame.Plain).Addr(u.Report.Frame), true
			reports = slices.Delete(reports, i, i+1)
		}
		frames = append(frames, f)
	}
	return frames, reports
}

func (a *agent) countMalformed(cause error) {
	a.malformed.log(a.Log, slog.LevelWarn, "malformed input from the packet forwarder", "error", cause, "total", a.counts.malformed.Add(1))
}
