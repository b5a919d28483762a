package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

const day = 24 * time.Hour

// gateway starts its agent once an hour. Each report has the hour in which it was heard.
type gateway struct {
	*testing.T
	*Spool
	home   string
	hour   uint32
	booted map[string]time.Time
}

func newGateway(t *testing.T) *gateway {
	g := &gateway{T: t, home: t.TempDir(), booted: map[string]time.Time{}}
	t.Cleanup(func() { crash(g.Spool) })
	return g
}

func (g *gateway) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// runLastRelease starts an agent that ignores the clock's file. It returns the true time.
func (g *gateway) runLastRelease(wrongBy time.Duration) time.Time {
	if g.Spool != nil {
		crash(g.Spool)
	}
	g.hour++
	lastID += 1 << 30 // each run draws its first
	now := start.Add(time.Duration(g.hour) * time.Hour)
	g.Spool = open(g.T, g.home, 1<<20, now.Add(wrongBy))
	return now
}

func (g *gateway) run(boot string, wrongBy time.Duration) error {
	if now := g.runLastRelease(wrongBy); g.booted[boot].IsZero() {
		g.booted[boot] = now
	}
	return g.ResumeClock(Boot{boot, g.booted[boot].Add(wrongBy)})
}

// hear parks a report in a segment of its own.
func (g *gateway) hear() {
	entries, err := appendAll(g.Spool, []*api.Report{numbered(g.hour)}, g.opened)
	g.check(err)
	g.Park(entries[0].Handle)
	g.seal()
}

// obstruct makes reads and writes of a file fail.
func (g *gateway) obstruct(name string) (mend func()) {
	path := filepath.Join(g.home, name)
	existed := os.Rename(path, path+".aside") == nil
	g.check(os.MkdirAll(filepath.Join(path, "x"), 0o700))
	return func() {
		if g.check(os.RemoveAll(path)); existed {
			g.check(os.Rename(path+".aside", path))
		}
	}
}

func (g *gateway) tidy() {
	_, err := g.Tidy(g.opened.Add(time.Minute))
	g.check(err)
}

func (g *gateway) misdated(want int) error {
	entries, err := drain(g.Spool)
	if len(entries) != want {
		g.Errorf("the backlog has %d reports, want %d", len(entries), want)
	}
	for _, e := range entries {
		if got, want := g.opened.Sub(e.Heard), time.Duration(g.hour-e.Report.Tmst)*time.Hour; got != want {
			err = errors.Join(err, fmt.Errorf("a report that waited %v is said to have waited %v", want, got))
		}
		if rebooted := start.Add(time.Duration(e.Report.Tmst) * time.Hour).Before(g.booted[g.boot.ID]); e.Uncertain != rebooted {
			err = errors.Join(err, fmt.Errorf("whether a report is of another boot is %t, and whether its time is uncertain is %t", rebooted, e.Uncertain))
		}
	}
	return err
}

func TestAFailedReadOfTheClockLosesNoShift(t *testing.T) {
	for _, boot := range []string{"a", "b"} {
		for _, restart := range []bool{false, true} {
			g := newGateway(t)
			g.check(g.run("a", -day))
			g.hear()
			g.check(g.ClockJumped(day))
			mend := g.obstruct(clockFile)
			if g.run(boot, -2*day) == nil || g.ClockJumped(2*day) == nil {
				t.Error("the failure was not told")
			}
			g.hear()
			g.check(g.misdated(1)) // the older one waits
			if mend(); restart {
				g.check(g.run(boot, 0))
				g.check(g.misdated(2))
			} else {
				g.tidy()
				g.check(g.misdated(1))
			}
			g.check(g.run("c", 0))
			g.check(g.misdated(2))
		}
	}
}

func TestAFailedSaveOfTheClockShiftsNoLaterSegment(t *testing.T) {
	for _, betweenRuns := range []bool{false, true} {
		g := newGateway(t)
		g.check(g.run("a", -day))
		g.hear()
		mend := g.obstruct("draft")
		if betweenRuns && g.run("a", 0) == nil || !betweenRuns && g.ClockJumped(day) == nil {
			t.Error("the failure was not told")
		}
		g.hear()
		mend()
		g.check(g.run("a", 0))
		g.check(g.misdated(2))
	}
}

func TestAFailedSaveOfTheClockIsRepeated(t *testing.T) {
	g := newGateway(t)
	g.check(g.run("a", -day))
	g.hear()
	mend := g.obstruct("draft")
	if g.ClockJumped(day) == nil {
		t.Error("the failure was not told")
	}
	mend()
	g.tidy()
	g.check(g.run("b", 0))
	g.check(g.misdated(1))
}

func TestAShiftDoesNotPassToASegmentThatReusesItsNumber(t *testing.T) {
	for _, boot := range []string{"a", "b"} {
		g := newGateway(t)
		g.check(g.run("a", -day))
		g.hear()
		g.check(g.ClockJumped(day))
		g.check(os.Remove(segmentFiles(g.home)[0]))
		g.runLastRelease(0)
		g.hear()
		g.check(g.run(boot, 0))
		g.check(g.misdated(1))
	}
}

func TestAJumpThatNoAgentNotedMakesATimeUncertain(t *testing.T) {
	g := newGateway(t)
	g.check(g.run("a", -day))
	g.runLastRelease(0)
	g.hear()
	g.check(g.run("a", 0))
	if entries, err := drain(g.Spool); err != nil || len(entries) != 1 || !entries[0].Uncertain {
		t.Errorf("a report that cannot be dated came back as %+v: %v", entries, err)
	}
}

func TestAReportKeepsItsTimeForMonthsWithinOneBoot(t *testing.T) {
	g := newGateway(t)
	g.check(g.run("a", 0))
	g.hear()
	g.hour += 90 * 24
	g.check(g.run("a", 0))
	g.check(g.misdated(1))
}

func TestAClockThatCannotBeSavedMisdatesNothingWithinOneBoot(t *testing.T) {
	for seed := range uint64(20) {
		g, random := newGateway(t), rand.New(rand.NewPCG(seed, 0))
		days := func() time.Duration { return time.Duration(random.IntN(5)-2) * day }
		const runs = 4
		for range runs {
			mend := func() {}
			if random.IntN(4) > 0 {
				mend = g.obstruct("draft")
			}
			_ = g.run("a-1", days()) // other tests see that failures are told
			g.hear()
			_ = g.ClockJumped(days())
			g.hear()
			mend()
		}
		for _, boot := range []string{"a-1", "b-2"} {
			g.check(g.run(boot, 0))
			g.check(g.misdated(2 * runs))
		}
		if left, _ := filepath.Glob(filepath.Join(g.home, "tag*")); len(left) > 0 {
			t.Errorf("%v outlast a save", left)
		}
	}
}

func TestAQuickRestartKeepsAReportsTime(t *testing.T) {
	g := newGateway(t)
	g.check(g.run("a", 0))
	g.hear()
	heard := g.opened
	crash(g.Spool)
	g.Spool = open(t, g.home, 1<<20, heard.Add(time.Second))
	g.check(g.ResumeClock(Boot{"a", g.booted["a"]}))
	if entries, err := drain(g.Spool); err != nil || len(entries) != 1 || !entries[0].Heard.Equal(heard) {
		t.Errorf("a report of %v came back as %v: %v", heard, entries, err)
	}
}
