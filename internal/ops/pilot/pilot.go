// Package pilot estimates, from unmodified meters, what recovery would save.
//
// It only reads a cluster's feeds. A damaged plain copy beside a clean one shows its
// damage bit for bit. A reading with no clean copy shows how many stations heard it,
// and borrows its damage from those of a like signal. The whole sample then goes through package
// score, once for each profile and twice as it is, with the fleet's own readings as payloads.
package pilot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// Options says what to sample.
type Options struct {
	// From and To bound the time. It is cut to what the feeds still hold.
	From, To time.Time
	// Reports is about how many to read at most. By default it is DefaultReports.
	Reports int
	// FleetRate is the readings a second that would share the risk budget. By default it is as in the sample.
	FleetRate float64
	Seed      uint64
	// Logf, if set, is told of each step.
	Logf func(format string, args ...any)
}

const (
	// DefaultReports is about four minutes of the largest fleet's reports.
	DefaultReports = 20_000_000
	// MostReports is the highest value of Options.Reports.
	MostReports = mostWindows * mostAtOnce
	// Settling is how long a reading's copies and verdicts may take to reach the feeds.
	Settling = 10 * time.Second

	leastDamaged = 200 // copies whose damage is known
	leastLost    = 30
)

// ErrTooLittle is wrapped by the errors which say that the feeds hold too little for an estimate.
var ErrTooLittle = errors.New("too little data for an estimate")

// Sample is what a pilot has taken from a cluster.
type Sample struct {
	seed      uint64
	fleetRate float64
	logf      func(format string, args ...any)
	// onlyProfiles leaves out the replays of unmodified meters, which take longest.
	onlyProfiles bool
	tellEvery    time.Duration // how far a replay has come
	reception    *reception
	meters       *meters
	library      *library
}

// Take reads a sample. It needs an admin's credential, to ask for meters' types.
func Take(ctx context.Context, cluster *client.Client, o Options) (*Sample, error) {
	o.Reports = cmp.Or(o.Reports, DefaultReports)
	if o.Logf == nil {
		o.Logf = func(string, ...any) {}
	}
	t, err := cluster.Topology(ctx)
	if err != nil {
		return nil, err
	}
	s := &Sample{seed: o.Seed, logf: o.Logf, tellEvery: 3 * time.Second}
	s.reception, err = listen(ctx, verdictFeed(cluster, shardmap.Of(t)), o)
	if err != nil {
		return nil, fmt.Errorf("audit feed: %w", err)
	}
	s.library, s.fleetRate = newLibrary(s.reception.readings), cmp.Or(o.FleetRate, float64(s.reception.offered)/max(s.reception.seconds, 1))
	if err := s.enough(); err != nil {
		return nil, err
	}
	s.meters, err = sampleMeters(ctx, readingFeed(cluster, shardmap.Of(t)), o)
	if err != nil {
		return nil, fmt.Errorf("readings feed: %w", err)
	}
	if err := s.meters.askTypes(ctx, cluster); err != nil {
		return nil, fmt.Errorf("ask for meters' types: %w", err)
	}
	return s, nil
}

func (s *Sample) enough() error {
	delivered, lost := 0, 0
	for _, r := range s.reception.readings {
		if r.delivered() {
			delivered++
		} else {
			lost++
		}
	}
	switch damaged := s.library.copies; {
	case delivered == 0:
		return fmt.Errorf("%w: no plain reading was delivered in that time. Check with 'reweave status' that meters are registered and stations connected", ErrTooLittle)
	case damaged == 0 && lost == 0:
		return fmt.Errorf("%w: %d readings came, but no damaged copy. Set forward_crc_error in the gateways' packet forwarders, or wait longer", ErrTooLittle, delivered)
	case damaged < leastDamaged:
		return fmt.Errorf("%w: %d damaged copies lie beside a clean one, and %d are needed. Wait longer, or add a gateway that hears the same meters", ErrTooLittle, damaged, leastDamaged)
	case lost < leastLost:
		return fmt.Errorf("%w: %d readings were delivered and only %d were heard but lost, where %d are needed. So far there is little to save", ErrTooLittle, delivered, lost, leastLost)
	}
	return nil
}

// A stream names one use of the seed.
type stream uint64

const (
	streamReservoir stream = iota
	streamReplay
	streamDamage
	streamLog
	streamCollisions
)

func (s stream) rand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(s))) }

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }
