// Package station is the agent that runs on a gateway, beside a stock Semtech
// UDP packet forwarder. It marks and spools the meters' frames for the cluster,
// and passes all else between the forwarder and the operator's network server.
package station

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/spool"
)

const (
	totalsEvery = 5 * time.Minute
	// heardQueue keeps a stalled disk from delaying the packet forwarder.
	heardQueue = 64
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
	Log           *slog.Logger
}

// heard is what one datagram holds for the cluster.
type heard struct {
	reports  []*api.Report
	position *api.Position
	at       time.Time
}

type agent struct {
	Config
	counts                  counters
	relay                   *relay
	heard                   chan heard
	malformed, wrongGateway *complaint
}

// Run serves until ctx ends. What is unacknowledged then stays in the spool.
func Run(ctx context.Context, config Config) error {
	defer config.Forwarder.Close()
	a := &agent{Config: config, heard: make(chan heard, heardQueue), malformed: newComplaint(), wrongGateway: newComplaint()}
	store, err := spool.Open(a.SpoolDir, a.SpoolBytes, time.Now())
	if err != nil {
		return err
	}
	out := newOutbox(store, &a.counts, a.Log)
	if out.uplink, err = a.Connect(out.answered); err != nil {
		return errors.Join(err, store.Close(time.Now()))
	}
	tasks, ctx := errgroup.WithContext(ctx)
	a.relay = newRelay(ctx, a.NetworkServer, a.Forwarder, &a.counts, a.Log)
	a.Log.Info("listening for the packet forwarder", "address", a.Forwarder.LocalAddr(), "gateway", a.Gateway,
		"network_server", a.NetworkServer, "spool_bytes", store.Used())
	tasks.Go(a.listen)
	tasks.Go(func() error { return out.run(a.heard) })
	tasks.Go(func() error {
		for totals := time.Tick(totalsEvery); ; {
			select {
			case <-totals:
				a.counts.log(a.Log)
			case <-ctx.Done():
				return a.Forwarder.Close()
			}
		}
	})
	err = tasks.Wait()
	a.relay.wait()
	a.counts.log(a.Log)
	return err
}

func (a *agent) listen() error {
	defer close(a.heard)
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
		// The forwarder stops reading its radio while it waits for a PUSH_ACK, and
		// may be set to quit when PULL_ACKs stay away, as they would in an outage.
		if d.Kind == semtech.PushData || d.Kind == semtech.PullData {
			_, _ = a.Forwarder.WriteToUDPAddrPort(d.Ack().Bytes(), from) // UDP promises no more
		}
		if d.Kind == semtech.PushData {
			a.push(d, from)
		} else {
			a.relay.pass(d, from)
		}
	}
}

func (a *agent) push(d semtech.Datagram, from netip.AddrPort) {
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
	if len(sorted.Passed) > 0 || push.Stat != "" {
		d.JSON = semtech.PushJSON(sorted.Passed, push.Stat)
		a.relay.pass(d, from)
	}
	if len(sorted.Reports) > 0 || push.Position != nil {
		a.heard <- heard{sorted.Reports, push.Position, now}
	}
}

func (a *agent) countMalformed(cause error) {
	a.malformed.log(a.Log, slog.LevelWarn, "malformed input from the packet forwarder", "error", cause, "total", a.counts.malformed.Add(1))
}
