package forward

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// A reading goes out as soon as it is rebuilt, and its clean copy may come at any time after that: from a slower backhaul, a
// retransmission or a station's backlog. So a store takes each recovered reading for a rescued one, until the verdicts say otherwise.
//
//  1. A late copy is given to the store only once that has committed the copy's reading.
//  2. The store commits the verdicts' cursors with the copies. A copy that it gets twice changes nothing.

// RescueKeeper is a StoreConn that can tell rescued readings from the other recovered ones.
type RescueKeeper interface {
	// KeepRescues returns where the verdicts are to be read from, or nil if it cannot keep rescues yet. Until it can, it leaves them unknown.
	KeepRescues(ctx context.Context) (client.Cursors, error)
	// TakeRescuesBack commits late clean copies, and the cursors that follow them.
	TakeRescuesBack(ctx context.Context, copies []*api.Verdict, read client.Cursors) error
}

// ErrRefused marks an error of TakeRescuesBack that leaves the store fit for readings.
var ErrRefused = errors.New("the store refuses")

const (
	// A transaction has about mostLateCopies, and one with none only moves the cursors.
	mostLateCopies                   = 1024
	takeBackEvery, moveVerdictsEvery = time.Second, time.Minute
	// The nodes unpack several verdicts for each reading. So a backlog of readings goes first, but not until the verdicts expire.
	backlogGoesFirst               = 10 * time.Minute
	afterRefusal, askForLevelEvery = 10 * time.Second, 10 * time.Second
)

// lateCopies brings them from the verdicts to a store, over one connection.
type lateCopies struct {
	Source
	keeper RescueKeeper
	marked atomic.Bool         // the cluster marks late copies
	from   chan client.Cursors // gets one, once the store keeps rescues
	// These belong to the goroutine that writes.
	begun                        bool
	dueAt, movedAt, complainedAt time.Time

	mu     sync.Mutex
	stored client.Cursors // of the readings
	ends   client.Cursors // of their feeds, as last heard
	copies []*api.Verdict
	read   client.Cursors // of the verdicts, as far as copies has them
}

// newLateCopies returns nil for a store that keeps no rescues.
func newLateCopies(from Source, conn StoreConn) *lateCopies {
	keeper, keeps := conn.(RescueKeeper)
	if !keeps {
		return nil
	}
	l := &lateCopies{Source: from, keeper: keeper, from: make(chan client.Cursors, 1), movedAt: time.Now(), stored: client.Cursors{}, ends: client.Cursors{}, read: client.Cursors{}}
	l.noteLevel(from.topology)
	return l
}

func (l *lateCopies) noteLevel(t *api.Topology) {
	l.marked.Store(levels.Level(t.GetLevel()).Has(levels.MarkedLateCopies))
}

// follow reads the verdicts until ctx ends. No failure of its own holds up readings.
func (l *lateCopies) follow(ctx context.Context) {
	for !l.marked.Load() && rest(ctx, askForLevelEvery) {
		t, _ := l.Client.Topology(ctx) // or else it asks again
		l.noteLevel(t)
	}
	var place client.Place
	select {
	case place.Cursors = <-l.from:
	case <-ctx.Done():
		return
	}
	l.Adopt(&place)
	for began := time.Now(); l.isBehind() && time.Since(began) < backlogGoesFirst; {
		if !rest(ctx, takeBackEvery) {
			return
		}
	}
	for {
		options := client.ReadOptions{Cursors: place.Cursors, Eras: place.Eras, Share: l.Share, LateCleanCopiesOnly: true, Concurrent: true}
		err := l.Client.ReadVerdicts(ctx, options, func(b *api.VerdictBatch) error { return l.add(ctx, b, &place) })
		if ctx.Err() != nil {
			return
		} else if status.Code(err) == codes.OutOfRange && len(place.Cursors) > 0 {
			l.Log.Warn("the cluster no longer has some verdicts, so readings of that time may stay marked as rescued though a clean copy came", "error", err)
			place = client.Place{}
		} else if l.Log.Warn("cannot read which readings were not rescued after all; trying again", "error", err); !rest(ctx, afterRefusal) {
			return
		}
	}
}

func (l *lateCopies) isBehind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for shard, end := range l.ends {
		if end > l.stored[shard]+leastCommit {
			return true
		}
	}
	return len(l.ends) == 0
}

func rest(ctx context.Context, length time.Duration) (goesOn bool) {
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}

// add waits until the store has a batch's readings, and there is room.
func (l *lateCopies) add(ctx context.Context, b *api.VerdictBatch, place *client.Place) error {
	copies := slices.DeleteFunc(b.Verdicts, func(v *api.Verdict) bool { return !v.LateCleanCopy })
	for {
		l.mu.Lock()
		stored, begun := l.stored[b.Shard]
		ready := len(copies) == 0 || begun && stored >= b.ReadingsEnd && len(l.copies) < mostLateCopies
		if ready {
			l.copies, l.read[b.Shard] = append(l.copies, copies...), b.NextOffset
			place.Move(b.Shard, b.NextOffset, b.History)
		}
		if l.mu.Unlock(); ready {
			return nil
		} else if !rest(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}

// begin comes before each commit of readings.
func (l *lateCopies) begin(ctx context.Context) error {
	if l == nil || l.begun || !l.marked.Load() {
		return nil
	}
	from, err := l.keeper.KeepRescues(ctx)
	if l.begun = err == nil && from != nil; l.begun {
		l.from <- from
	}
	return err
}

// isDue reports whether some copies should go to the store, though no reading comes.
func (l *lateCopies) isDue() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().After(l.dueAt) && (len(l.copies) > 0 || len(l.read) > 0 && time.Since(l.movedAt) >= moveVerdictsEvery)
}

// commit follows each commit of readings.
func (l *lateCopies) commit(ctx context.Context, committed []*api.ReadingBatch) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	for _, b := range committed {
		l.stored[b.Shard], l.ends[b.Shard] = b.NextOffset, max(l.ends[b.Shard], b.EndOffset)
	}
	copies, read := slices.Clip(l.copies), maps.Clone(l.read)
	l.mu.Unlock()
	if !l.isDue() {
		return nil
	}
	began := time.Now()
	err := l.keeper.TakeRescuesBack(ctx, copies, read)
	took := time.Since(began)
	if errors.Is(err, ErrRefused) {
		if l.dueAt = time.Now().Add(max(afterRefusal, 10*took)); time.Since(l.complainedAt) >= time.Hour {
			l.complainedAt = time.Now()
			l.Log.Warn("some readings stay marked as rescued though a clean copy came, until the forwarder can update them", "error", err)
		}
		return nil
	} else if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copies, l.movedAt = l.copies[len(copies):], time.Now()
	if len(copies) < mostLateCopies { // or else there is a backlog of them, which gets half of the time
		took = max(took, takeBackEvery)
	}
	l.dueAt = time.Now().Add(took)
	return nil
}
