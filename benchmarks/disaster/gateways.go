package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// gateway runs the agent's own outbox, spool and client. The client alone would send
// the outage's reports without turns, and so load the cluster as no agent does.
type gateway struct {
	agent  *station.Bare
	memory *client.Memory

	mu      sync.Mutex
	unacked map[uint64]offer
}

type offer struct {
	dueUnixMs int64
	clean     audit.Origin
	phase     phase
}

func (g *gateway) hear(lent *api.Report, at time.Time, o offer) {
	r := &api.Report{
		Frame: slices.Clone(lent.Frame), Marks: lent.Marks, Crc: lent.Crc, FrequencyHz: lent.FrequencyHz,
		DataRate: lent.DataRate, RssiDbm: lent.RssiDbm, SnrQuarterDb: lent.SnrQuarterDb, Tmst: lent.Tmst, Radio: slices.Clone(lent.Radio),
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.agent.Hear(r, at) // which gives it its id
	g.unacked[r.Id] = o
}

// settle calls acked once for each report, though one that went back to the spool may be acknowledged twice.
func (g *gateway) settle(ids []uint64, acked func(offer, time.Time)) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range ids {
		if o, ok := g.unacked[id]; ok {
			delete(g.unacked, id)
			acked(o, now)
		}
	}
}

func (g *gateway) hasCaughtUp() bool { return !g.agent.HasBacklog() && !g.memory.Owes() }

func (g *gateway) owesNothing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.unacked) == 0 && !g.memory.Owes()
}

// gateways are in the order of the log's stations.
type gateways []*gateway

// connect returns once every station has a node. The caller closes them, also after an error.
func (gs *gateways) connect(ctx context.Context, cluster *localcluster.Cluster, sites []sim.Site, dir string, acked func(offer, time.Time)) error {
	const memoryBytes, spoolBytes = 256 << 20, 1 << 30
	quiet := slog.New(slog.DiscardHandler)
	for i, site := range sites {
		credential, err := cluster.Issue(pki.StationIdentity(play.StationEUI(uint32(i))))
		if err != nil {
			return err
		}
		g := &gateway{memory: client.NewMemory(memoryBytes), unacked: map[uint64]offer{}}
		var uplink station.Uplink
		connect := func(answered func([]uint64, station.Answer)) (_ station.Uplink, err error) {
			uplink, err = station.Cluster(credential, nil, new(station.Learned), g.memory, quiet)(func(ids []uint64, answer station.Answer) {
				if answer == station.Acked {
					g.settle(ids, acked)
				}
				answered(ids, answer)
			})
			return uplink, err
		}
		if g.agent, err = station.StartBare(filepath.Join(dir, strconv.Itoa(i)), spoolBytes, connect, quiet); err != nil {
			return err
		}
		*gs = append(*gs, g)
		uplink.SetPosition(&api.Position{Latitude: site.Lat, Longitude: site.Lon})
		if err := uplink.(*client.Station).WaitConnected(ctx); err != nil {
			return err
		}
	}
	return nil
}

// await returns once each has at some moment been done.
func (gs *gateways) await(ctx context.Context, done func(*gateway) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit/2, errors.New("the stations have not caught up"))
	defer cancel()
	for rest := slices.Clone(*gs); len(rest) > 0; rest = slices.DeleteFunc(rest, done) {
		if !loop.Sleep(ctx, loop.System, 100*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (gs *gateways) close() {
	var closing sync.WaitGroup
	for _, g := range *gs {
		closing.Go(func() { _ = g.agent.Close() }) // the spool is about to be deleted
	}
	closing.Wait()
}
