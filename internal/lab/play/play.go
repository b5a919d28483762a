// Package play plays reception logs to a real cluster, and audits what comes back.
//
// Each station of the log is a client with its own credential and TLS
// connection. Load is open-loop: a report is offered at its time whatever the
// cluster is doing, and every wait counts from that time. The cluster sees only
// what stations would send, never the damage masks or the truth.
package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// Config describes a run. It needs Traffic, and either Local or both Admin and Authority.
type Config struct {
	Traffic Traffic

	Local     *localcluster.Cluster
	Admin     *client.Credential
	Authority *pki.Authority // issues the stations' and the consumer's credentials

	// Station gives each station's servers (by default all nodes), transport,
	// linger and queue. Its callbacks and position are replaced.
	Station client.StationOptions
	// Remember, if set, is how many bytes of acknowledged reports each station keeps for a restored cluster.
	Remember int64
	// Auditor records the history. By default it is a new one, which covers the
	// share's meters, or everything if the cluster is Local.
	Auditor *audit.Auditor
	// Sink, if set, takes the reports in place of the run's own stations, and tells Auditor of them.
	Sink Sink
	// Tape is about how many bytes the run may fill to take work out of the load: it encodes the log before, and audits
	// after. That about halves its CPU during a heavy load, for as long as the memory lasts, at 500 bytes a report.
	// It is off by default, since the run then takes longer, and OnPoint and Auditor lag. Turn it on to overload
	// a cluster, or to time one that shares this machine. It does not apply with a Sink. See journal/cheap-load.md.
	Tape int

	// StartAt is when the log begins; by default, once all is ready. Shares need it.
	StartAt time.Time
	// KillAt, if set, is when to kill the first Local node.
	KillAt *time.Duration
	// Freeze stops that node at KillAt, and kills it only once the others have taken over. CutOff parts it from its peers instead.
	Freeze, CutOff bool
	// Slow, if set, holds that node to such a share of its CPU from KillAt on, and does not kill it.
	Slow float64
	// SplitAt, if set, is when to split every shard.
	SplitAt *time.Duration
	// Before runs once the feeds are being read, and the log waits for it. It may change the fleet that will send the log.
	Before func(ctx context.Context, fleet *sim.Fleet) error
	// During runs beside the log, which begins at start. The run waits for it
	// before it waits for what the cluster still owes.
	During func(ctx context.Context, start time.Time, fleet sim.Fleet) error

	// Drain is how long the stations go on after the last report is due, if they
	// are still getting answers. They then give up the rest. By default 30 s.
	Drain time.Duration
	// Subscribe takes the readings through a named subscription, as a forwarder does. It is for a run of one share.
	Subscribe bool
	// Passes, if set, is how long the run then waits for second passes, so that it audits their readings too.
	Passes time.Duration
	// VerdictsAfter reads the verdicts only once the nodes' CPU has been measured,
	// as if no auditor were listening.
	VerdictsAfter bool
	// SplitFeeds has a share read only its part of the shards during the load, and
	// its own stations' records in the other shards afterwards. Otherwise the nodes
	// search both feeds once for every share, which no operator asks of them.
	//
	// With either, what is read afterwards counts as up to 0.5 s later than it was.
	SplitFeeds bool

	// Interval is the length of a Point of the timeline, 1 s by default.
	Interval time.Duration
	OnPoint  func(Point)
	// Logf is told of each step, in a sentence for people.
	Logf func(format string, args ...any)
}

// run is the state of one Run or Register.
type run struct {
	Config
	admin   *client.Client
	servers []string
	shards  *shardmap.Map
	cast    *cast
	tape    *tape
	nodes   *nodeWatch
	loadCPU time.Duration // the player's, until the last report was offered
	result  Result
	// knowsEarlier says that the auditor can work out every reading that a second pass may still give.
	knowsEarlier bool
}

// Register stores the traffic's meters with their earlier readings and plays
// nothing, so that shares which run later can be sure of their start time.
func Register(ctx context.Context, config Config) (Result, error) {
	r, err := prepare(ctx, config, false)
	if err != nil {
		return Result{}, err
	}
	defer r.admin.Close()
	return r.result, nil
}

// Run registers the meters that the cluster lacks, plays the traffic, and waits
// until the cluster owes nothing or has stopped paying. An error means that there
// is no result; for broken promises, see Result.Err.
func Run(ctx context.Context, config Config) (Result, error) {
	switch t := config.Traffic; {
	case t.share.Of > maxShares:
		return Result{}, fmt.Errorf("there can be %d shares at most", maxShares)
	case t.share.Of > 1 && config.StartAt.IsZero():
		return Result{}, errors.New("shares need a common start time")
	case (config.Freeze || config.CutOff) && config.KillAt == nil:
		return Result{}, errors.New("freezing a node, or cutting it off, needs a time, which --kill-at gives")
	case config.Slow != 0 && (config.KillAt == nil || !(config.Slow > 0 && config.Slow < 1)):
		return Result{}, errors.New("slowing a node needs a share between 0 and 1, and a time, which --kill-at gives")
	case config.KillAt != nil && config.Local == nil:
		return Result{}, errors.New("only a node that the run itself started can be killed")
	case config.KillAt != nil && (*config.KillAt < 0 || *config.KillAt > t.Length+audit.Deadline):
		return Result{}, fmt.Errorf("a kill at %v lies outside the run, whose last report is due at %v", *config.KillAt, t.Length.Round(time.Millisecond))
	case config.SplitAt != nil && (*config.SplitAt < 0 || *config.SplitAt > t.Length+audit.Deadline):
		return Result{}, fmt.Errorf("a split at %v lies outside the run, whose last report is due at %v", *config.SplitAt, t.Length.Round(time.Millisecond))
	}
	r, err := prepare(ctx, config, config.Traffic.share.Of <= 1)
	if err != nil {
		return Result{}, err
	}
	defer r.admin.Close()
	if r.Local != nil {
		if err := r.Local.StandAside(); err != nil {
			return Result{}, err
		}
	}
	if err := r.awaitEarlierPasses(ctx); err != nil {
		return Result{}, err
	}
	if err := r.awaitImportsPasses(ctx); err != nil {
		return Result{}, err
	}
	err = r.play(ctx)
	return r.result, err
}

// prepare registers the meters, and sends their earlier readings. The caller closes the run's admin client.
// A run that plays alone notes its turns now, since that put brings a second pass, which is no part of what it measures.
func prepare(ctx context.Context, config Config, playsAlone bool) (_ *run, err error) {
	r := &run{Config: config}
	if r.Local != nil {
		r.Admin, r.Authority = r.Local.Admin, r.Local.Authority
	}
	if !r.Authority.Signed(r.Admin) {
		return nil, errors.New("the authority and the credential are of different clusters")
	}
	if r.Logf == nil {
		r.Logf = func(string, ...any) {}
	}
	r.Interval, r.Drain = cmp.Or(r.Interval, time.Second), cmp.Or(r.Drain, 30*time.Second)
	r.admin, err = client.New(r.Admin, client.Options{})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.admin.Close()
		}
	}()

	layout, err := r.admin.Topology(ctx)
	if err != nil {
		return nil, err
	}
	t := r.Traffic
	r.servers, r.shards = topology.Addresses(layout), shardmap.Of(layout)
	roster, held, err := loadRoster(ctx, r.admin, t)
	if err != nil {
		return nil, err
	}
	r.cast, err = newCast(ctx, r.admin, t, roster, held)
	if err != nil {
		return nil, err
	}
	if r.Auditor == nil && r.cast.earlier() != nil {
		others, err := r.hasOthersMeters(ctx)
		if err != nil {
			return nil, err
		}
		r.knowsEarlier = !others
	}
	began := time.Now()
	told := began
	registered, err := r.cast.register(ctx, r.admin, func(stored int) {
		if time.Since(told) > 5*time.Second {
			told = time.Now()
			r.Logf("Registered %d meters.", stored)
		}
	})
	if err != nil {
		return nil, err
	}
	r.result = Result{
		Profile: t.fleet.Profile, FrameBytes: t.fleet.FormatFor(t.ReadingBytes()).Layout(t.fleet.Profile).OnAirSize(), Meters: roster.meters, Stations: len(t.Stations),
		Registered: registered, RegisterSeconds: time.Since(began).Seconds(),
	}
	if registered > 0 {
		r.Logf("Registered %d meters in %.1f s.", registered, r.result.RegisterSeconds)
	}
	if t.generator == nil || playsAlone {
		err = roster.after(t).store(ctx, r.admin)
	} else if !held {
		err = roster.storeUnlessHeld(ctx, r.admin, t)
	}
	if err != nil {
		return nil, err
	}
	return r, r.sendEarlier(ctx)
}
