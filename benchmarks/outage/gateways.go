package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// gateways runs the agent's outbox, spool and client for each station, and tells the auditor what passes between the last two.
type gateways struct {
	auditor *audit.Auditor
	kbit    int // of each uplink, or 0 for no limit
	unpaced bool
	all     []*gateway
	cut     atomic.Bool  // no uplink takes a report
	drained atomic.Int64 // the reports of the outage that have been acknowledged
}

// A gateway stands between an outbox and its real uplink.
type gateway struct {
	station.Uplink
	*gateways
	eui   uint64
	agent *station.Bare

	mu      sync.Mutex
	firstID uint64
	origins []audit.Origin // by id, which the outbox counts up
	backlog uint64         // how many of those were heard in the outage
}

var errCut = errors.New("the uplink is down")

// connect returns once every station has a node. The caller closes them, also after an error.
func (gs *gateways) connect(ctx context.Context, cluster *localcluster.Cluster, sites []sim.Site, dir string, spoolBytes int64) error {
	const atOnce = 64
	quiet := slog.New(slog.DiscardHandler)
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(atOnce)
	for i, site := range sites {
		g := &gateway{gateways: gs, eui: play.StationEUI(uint32(i))}
		gs.all = append(gs.all, g)
		dials.Go(func() error {
			credential, err := cluster.Issue(pki.StationIdentity(g.eui))
			if err != nil {
				return err
			}
			var servers []string
			if gs.kbit > 0 {
				if servers, err = thinUplink(cluster.Servers(), gs.kbit); err != nil {
					return err
				}
			}
			connect := g.watching(station.Cluster(credential, servers, new(station.Learned), nil, quiet))
			if g.agent, err = station.StartBare(filepath.Join(dir, strconv.Itoa(i)), spoolBytes, connect, quiet); err != nil {
				return err
			}
			g.SetPosition(&api.Position{Latitude: site.Lat, Longitude: site.Lon})
			return g.Uplink.(*client.Station).WaitConnected(ctx)
		})
	}
	return dials.Wait()
}

func (gs *gateways) close() {
	var closing sync.WaitGroup
	for _, g := range gs.all {
		if g.agent != nil {
			closing.Go(func() { _ = g.agent.Close() }) // the spool is about to be deleted
		}
	}
	closing.Wait()
}

// Offer is part of play.Sink.
func (gs *gateways) Offer(index uint32, lent *api.Report, origin audit.Origin, due time.Time) {
	g := gs.all[index]
	g.mu.Lock()
	g.origins = append(g.origins, origin)
	serial := len(g.origins)
	if gs.cut.Load() {
		g.backlog++
	}
	g.mu.Unlock()
	r := &api.Report{
		Frame: slices.Clone(lent.Frame), Marks: lent.Marks, Crc: lent.Crc, FrequencyHz: lent.FrequencyHz,
		DataRate: lent.DataRate, RssiDbm: lent.RssiDbm, SnrQuarterDb: lent.SnrQuarterDb, Tmst: lent.Tmst,
	}
	r.Radio, _ = sim.StockRadio(r, uint64(index)<<32|uint64(serial)).MarshalVT() // it has no field that can fail
	g.agent.Hear(r, due)
}

func (g *gateway) watching(connect station.Connect) station.Connect {
	return func(answered func([]uint64, station.Answer)) (_ station.Uplink, err error) {
		g.Uplink, err = connect(func(ids []uint64, answer station.Answer) {
			now := time.Now()
			for _, id := range ids {
				if answer == station.Acked {
					g.acked(now, id)
				} else {
					g.auditor.Refused(g.eui, id)
				}
			}
			answered(ids, answer)
		})
		return g, err
	}
}

func (g *gateway) acked(at time.Time, id uint64) {
	g.auditor.Acked(at, g.eui, id)
	g.mu.Lock()
	defer g.mu.Unlock()
	if id-g.firstID < g.backlog {
		g.drained.Add(1)
	}
}

// Offer is part of station.Uplink. The outbox offers each report as it hears it, so the first call has the first id.
func (g *gateway) Offer(r *api.Report, heard time.Time) error {
	g.mu.Lock()
	if g.firstID == 0 {
		g.firstID = r.Id
	}
	origin := g.origins[r.Id-g.firstID]
	g.mu.Unlock()
	if g.cut.Load() {
		return errCut
	}
	offered := heard
	if now := time.Now(); now.Sub(heard) > api.BacklogAfterMs*time.Millisecond {
		offered = now // unless it was offered live, which the auditor remembers
	}
	g.auditor.Offered(offered, g.eui, r, origin)
	return g.Uplink.Offer(r, heard)
}

// SetBacklog is part of station.Uplink.
func (g *gateway) SetBacklog(b client.Backlog) {
	if !g.unpaced && !g.cut.Load() {
		g.Uplink.SetBacklog(b)
	}
}

// Turn is part of station.Uplink.
func (g *gateway) Turn() (upTo time.Time, paced bool) {
	upTo, paced = g.Uplink.Turn()
	return upTo, paced && !g.unpaced
}

// spooled sums up the spools.
func (gs *gateways) spooled() (kept, givenUp, bytes int64) {
	for _, g := range gs.all {
		size, lost := g.agent.Spooled()
		kept, givenUp, bytes = kept+int64(len(g.origins))-int64(lost), givenUp+int64(lost), bytes+size
	}
	return kept, givenUp, bytes
}

// draining counts the stations that have backlog.
func (gs *gateways) draining() (n int) {
	for _, g := range gs.all {
		if g.agent.HasBacklog() {
			n++
		}
	}
	return n
}
