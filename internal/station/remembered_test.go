package station

import (
	"log/slog"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/recall"
	"fernmoor.example/reweave/internal/station/spool"
)

// An outage may end before the agent has stored anything, and acknowledgements then come all through the resending.
func TestReportsThatARestoreAsksForOutliveAKill(t *testing.T) {
	t.Parallel()
	dir, now := t.TempDir(), time.Now()
	beside, err := spool.Open(dir, 64<<20, now)
	if err != nil {
		t.Fatal(err)
	}
	defer beside.Close(now)
	start := func() *remembered {
		r := newRemembered(recall.NewMemory(recall.NewBudget(1<<20)), dir, slog.New(slog.DiscardHandler))
		if err := r.open(true, now); err != nil {
			t.Fatal(err)
		}
		return r
	}
	asked, killed := &api.Recall{Restore: 7, SinceS: 100}, start()
	acknowledge := func(id uint64, by recall.Stamp) {
		now = now.Add(2 * shelfEvery)
		killed.memory.Remember(recall.Report{ID: id, Wire: []byte("report"), Heard: now}, by, now)
		if err := killed.tidy(beside, true, now); err != nil {
			t.Fatal(err)
		}
	}
	owedByTheNextRun := func(asked *api.Recall) uint64 {
		next := start()
		next.memory.Ask(asked)
		return next.memory.Answer().Left
	}
	acknowledge(1, recall.Stamp{ClockS: 200})
	killed.memory.Ask(asked)
	acknowledge(2, recall.Stamp{Restore: 7, ClockS: 300})
	if owed := owedByTheNextRun(asked); owed != 1 {
		t.Errorf("the next run owes %d reports", owed)
	}
	acknowledge(3, recall.Stamp{Restore: 7, ClockS: 300})
	if stored := owedByTheNextRun(&api.Recall{Restore: 8}); stored > 2 {
		t.Errorf("it has stored %d reports, though the cluster answers", stored)
	}
}
