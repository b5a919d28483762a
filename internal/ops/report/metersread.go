package report

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Readings says which meters have a reading from one time up to another, and whether each would have had one without repair.
// It may name a meter twice, and from several goroutines. A forwarder's table is one, and so are Feeds.
type Readings interface {
	MetersRead(ctx context.Context, from, to time.Time, visit func(eui uint64, withoutRepair bool)) error
}

// FeedReader is a client.Client.
type FeedReader interface {
	Topology(context.Context) (*api.Topology, error)
	ReadReadings(context.Context, client.ReadOptions, func(*api.ReadingBatch) error) error
	ReadVerdicts(context.Context, client.ReadOptions, func(*api.VerdictBatch) error) error
}

// Feeds are the Readings that a cluster still holds. No node keeps a count for them, so a reading costs nothing until somebody asks.
type Feeds struct {
	Cluster FeedReader
	// Most, if set, limits how many readings the nodes may hold.
	Most uint64
}

// NotHeldError says that the nodes have deleted some readings of a window, or the reports that say which were rescued.
type NotHeldError struct{ From time.Time }

func (e NotHeldError) Error() string {
	return fmt.Sprintf("the nodes hold all readings and reports only since %s", e.From.Format("2006-01-02 15:04 MST"))
}

// ErrTooMany says that they hold more than Feeds.Most.
var ErrTooMany = errors.New("the nodes hold too many readings")

var errNotFinal = errors.New("the nodes say how far back they hold readings once the upgrade is final; see `reweave status`")

// transmission names a reading, and its copies.
type transmission struct {
	session uint64
	fcnt    uint32
}

// MetersRead implements Readings. The verdicts come second, so that they have every late copy of the readings so far.
func (f Feeds) MetersRead(ctx context.Context, from, to time.Time, visit func(eui uint64, withoutRepair bool)) error {
	if top, err := f.Cluster.Topology(ctx); err != nil {
		return err
	} else if !levels.Level(top.Level).Has(levels.MarkedLateCopies) {
		return errNotFinal
	}
	var (
		window  = Window{From: from, To: to}
		clean   byMeter[bool]
		rebuilt byMeter[[]transmission] // of the meters with no clean reading so far
		begun   sync.Map
		held    atomic.Uint64
	)
	options := client.ReadOptions{ToEnd: true, Concurrent: true, InDoubt: true, Selection: &api.Selection{SinceUnixMs: from.UnixMilli(), UntilUnixMs: to.UnixMilli()}}
	if err := f.Cluster.ReadReadings(ctx, options, func(b *api.ReadingBatch) error {
		if b.KeptFromUnixMs > from.UnixMilli() {
			return NotHeldError{time.UnixMilli(b.KeptFromUnixMs).In(from.Location())}
		}
		if _, again := begun.LoadOrStore(b.Shard, true); !again && f.Most > 0 && !api.Jumps(b.NextOffset, b.EndOffset) && held.Add(b.EndOffset-b.NextOffset) > f.Most {
			return ErrTooMany
		}
		for _, r := range b.Readings {
			if !r.IsMetered() || !window.has(r.TimeUnixMs) {
				continue
			}
			clean.with(r.DevEui, func(isClean map[uint64]bool) {
				if isClean[r.DevEui] {
					return
				}
				isClean[r.DevEui] = !r.Recovered
				rebuilt.with(r.DevEui, func(of map[uint64][]transmission) {
					if r.Recovered {
						of[r.DevEui] = append(of[r.DevEui], transmission{r.Session, r.Fcnt})
					} else {
						delete(of, r.DevEui)
					}
				})
			})
		}
		return nil
	}); err != nil {
		return err
	}
	err := f.findLateCopies(ctx, from, &rebuilt, func(eui uint64) { clean.with(eui, func(isClean map[uint64]bool) { isClean[eui] = true }) })
	for i := range clean {
		for eui, isClean := range clean[i].values {
			visit(eui, isClean)
		}
		clean[i].values = nil
	}
	return err
}

// findLateCopies names the meters of which a clean copy of a rebuilt reading came after all, whenever that was. It does not go by
// the marks alone, which the verdicts from before an upgrade lack. A consumer can keep readings for longer than any verdict stays.
func (f Feeds) findLateCopies(ctx context.Context, from time.Time, rebuilt *byMeter[[]transmission], found func(eui uint64)) error {
	meters, selection := map[transmission]uint64{}, new(api.Selection)
	for i := range rebuilt {
		for eui, all := range rebuilt[i].values {
			selection.DevEuis = append(selection.DevEuis, eui)
			for _, t := range all {
				meters[t] = eui
			}
		}
	}
	if len(meters) == 0 {
		return nil
	} else if len(selection.DevEuis) > api.MaxMetersRead {
		selection = nil
	}
	return f.Cluster.ReadVerdicts(ctx, client.ReadOptions{ToEnd: true, Concurrent: true, Selection: selection}, func(b *api.VerdictBatch) error {
		if b.KeptFromUnixMs > from.UnixMilli() {
			return NotHeldError{time.UnixMilli(b.KeptFromUnixMs).In(from.Location())}
		}
		for _, v := range b.Verdicts {
			if eui, is := meters[transmission{v.Session, v.Fcnt}]; is && (v.LateCleanCopy || v.Outcome == api.Outcome_OUTCOME_CLEAN) {
				found(eui)
			}
		}
		return nil
	})
}

// byMeter is a map that many goroutines fill at once.
type byMeter[V any] [256]struct {
	sync.Mutex
	values map[uint64]V
}

// with gives use the part that has a meter.
func (m *byMeter[V]) with(eui uint64, use func(map[uint64]V)) {
	part := &m[codec.Spread(eui, len(m))]
	part.Lock()
	defer part.Unlock()
	if part.values == nil {
		part.values = map[uint64]V{}
	}
	use(part.values)
}
