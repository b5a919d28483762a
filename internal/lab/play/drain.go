package play

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// liveFeeds says which feeds are being read in all their shards.
type liveFeeds struct{ readings, verdicts bool }

var bothFeeds = liveFeeds{readings: true, verdicts: true}

// A moment is what the nodes and the player had used by some time.
type moment struct {
	at     time.Time
	nodes  []NodeUse
	ownCPU time.Duration
}

func (r *run) now() moment { return moment{time.Now(), r.nodes.nodes(), ownCPU()} }

// drain waits until the live feeds owe nothing, or until nothing has changed for well over the deadline.
// What is owed then counts as lost. It returns that moment, which an audit that was put off finds later.
func (r *run) drain(ctx context.Context, stations *stations, live liveFeeds) (moment, error) {
	const poll = 50 * time.Millisecond
	began, drained := time.Now(), make(chan moment, 1)
	debt := debt{live: live, changed: began}
	for before := 0; ; {
		unanswered, overdue := stations.unanswered(), time.Since(began) > r.Drain
		if overdue && unanswered > 0 && unanswered < before {
			r.Logf("The stations give up %d reports, %v after the last was due.", unanswered, r.Drain)
			stations.giveUp()
		}
		if before = unanswered; overdue || unanswered == 0 {
			r.tape.release()
		}
		now := r.now()
		r.tape.look(func() {
			owed := r.Auditor.Pending()
			if owed.Unacked -= stations.abandoned.Load(); !debt.over && debt.isOver(owed, now.at) {
				drained <- now
			}
		})
		select {
		case end := <-drained:
			return end, nil
		case <-time.After(poll):
		case <-ctx.Done():
			return now, ctx.Err()
		}
	}
}

// debt follows what the cluster owes.
type debt struct {
	live    liveFeeds
	owed    audit.Pending
	changed time.Time
	over    bool
}

func (d *debt) isOver(owed audit.Pending, now time.Time) bool {
	const patience = audit.Deadline * 3 / 2
	quiet := 500 * time.Millisecond // for a duplicate to show
	if !d.live.verdicts {
		owed.Unresolved, quiet = 0, audit.Deadline/2 // for the nodes to finish with the copies that they hold
	}
	if !d.live.readings {
		owed.Readings = 0
	}
	if owed != d.owed {
		d.owed, d.changed = owed, now
	}
	still := now.Sub(d.changed)
	d.over = still > patience || owed.None() && still > quiet
	return d.over
}
