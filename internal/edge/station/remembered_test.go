package station

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/store/vfs"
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
		if err := r.open(beside, now); err != nil {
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

// stopWith has an agent remember some reports beside a spool of 1 MiB, and stop. It returns the next run's, and the log.
func stopWith(t *testing.T, reports int) (_ *remembered, beside *spool.Spool, log string) {
	dir, now, lines := t.TempDir(), time.Now(), new(strings.Builder)
	beside, err := spool.Open(dir, 1<<20, now)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { beside.Close(now) })
	start := func() *remembered {
		r := newRemembered(recall.NewMemory(recall.NewBudget(8<<20)), dir, slog.New(slog.NewTextHandler(lines, nil)))
		if err := errors.Join(r.open(beside, now), r.tidy(beside, false, now)); err != nil {
			t.Fatal(err)
		}
		return r
	}
	r := start()
	for id := range uint64(reports) {
		r.memory.Remember(recall.Report{ID: id, Wire: make([]byte, 80), Heard: now}, recall.Stamp{ClockS: 200}, now)
	}
	if err := errors.Join(r.close(beside), start().close(beside)); err != nil {
		t.Fatal(err)
	}
	r = start()
	r.memory.Ask(&api.Recall{Restore: 7, SinceS: 100})
	return r, beside, lines.String()
}

func TestAnOrderlyStopKeepsAllThatTheSpoolLeavesRoomFor(t *testing.T) {
	t.Parallel()
	const fit = 11_000
	if r, _, log := stopWith(t, fit); r.memory.Answer().Left != fit || log != "" {
		t.Errorf("%d of %d are left: %s", r.memory.Answer().Left, fit, log)
	}
	r, _, log := stopWith(t, 2*fit)
	if left := r.memory.Answer().Left; left < fit || !strings.Contains(log, fmt.Sprintf("reports=%d\n", 2*fit-left)) {
		t.Errorf("%d of %d are left: %s", left, 2*fit, log)
	}
}

func TestAcknowledgedReportsGiveWayToTheSpoolLittleByLittle(t *testing.T) {
	t.Parallel()
	r, beside, _ := stopWith(t, 11_000)
	for id, now := uint64(1), time.Now(); beside.Used() < beside.Limit()*9/10; id++ {
		now = now.Add(shelfEvery / 10)
		_, err := beside.Append(&api.Report{Id: id, Frame: make([]byte, 200)}, now)
		if err = errors.Join(err, r.tidy(beside, true, now)); err != nil {
			t.Fatal(err)
		}
		if both := beside.Used() + r.bytes(); both > beside.Limit()*5/4 || both < beside.Limit()*3/4 {
			t.Fatalf("the spool has %d bytes, and they %d", beside.Used(), r.bytes())
		}
	}
}

type smallDisk struct {
	vfs.FS
	free func() int64
}

func (d smallDisk) Space(string) (free, total uint64, _ error) {
	return uint64(max(d.free(), 0)), 0, nil
}

func TestRememberedReportsLeaveRoomOnADiskThatIsSmallerThanTheSpool(t *testing.T) {
	t.Parallel()
	dir, now, room := t.TempDir(), time.Now(), int64(1<<20)
	beside, err := spool.Open(dir, 64<<20, now)
	if err != nil {
		t.Fatal(err)
	}
	defer beside.Close(now)
	r := newRemembered(recall.NewMemory(recall.NewBudget(8<<20)), dir, slog.New(slog.DiscardHandler))
	r.disk = smallDisk{free: func() int64 { return room - r.bytes() }}
	err = r.open(beside, now)
	for id := range uint64(20_000) {
		r.memory.Remember(recall.Report{ID: id, Wire: make([]byte, 100), Heard: now}, recall.Stamp{ClockS: 200}, now)
	}
	if err := errors.Join(err, r.close(beside)); err != nil || r.bytes() < room/2 || r.bytes() > room*7/8 {
		t.Errorf("they take %d of %d bytes: %v", r.bytes(), room, err)
	}
}

func TestAStationIsPartialIfAnAgentThatRemembersNothingHasHadItsSpool(t *testing.T) {
	t.Parallel()
	// isPartialAfter runs an agent, takes the lineage out of some files as an earlier release would, and runs another.
	isPartialAfter := func(rewritten ...string) (partial bool) {
		dir, now := t.TempDir(), time.Now()
		for run := range uint32(2) {
			beside, err := openSpool(dir, 1<<20, now, spool.ThisBoot())
			if err != nil {
				t.Fatal(err)
			}
			r := newRemembered(recall.NewMemory(recall.NewBudget(1<<20)), dir, slog.New(slog.DiscardHandler))
			err = r.open(beside, now)
			r.memory.Remember(recall.Report{Wire: []byte("report"), Heard: now}, recall.Stamp{ClockS: 50 + 100*run}, now)
			err = errors.Join(err, r.close(beside), beside.Close(now))
			for _, name := range rewritten {
				text, unread := os.ReadFile(filepath.Join(dir, name))
				err = errors.Join(err, unread, os.WriteFile(filepath.Join(dir, name), regexp.MustCompile(`,"lineage":\d+`).ReplaceAll(text, nil), 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			r.memory.Ask(&api.Recall{Restore: 7, SinceS: 100})
			partial = r.memory.Answer().Incomplete
		}
		return partial
	}
	const clock, state = "clock1", rememberedDir + "/state1"
	if isPartialAfter() || isPartialAfter(clock, state) {
		t.Error("it is partial after a restart, or an upgrade from 0.6")
	}
	if !isPartialAfter(clock) {
		t.Error("it is whole, though an agent of 0.5 has run in between")
	}
}
