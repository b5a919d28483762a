package station

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

// bench drives an outbox on a clock of its own, at 50 reports a second.
type bench struct {
	*outbox
	link  *fakeUplink
	dir   string
	log   bytes.Buffer
	now   time.Time
	heard []time.Time // by report, which is named by its tmst
	acked map[uint32]int

	stalledDisk bool
}

func newBench(t *testing.T, limit int64) *bench {
	b := &bench{dir: t.TempDir(), now: time.Now(), acked: map[uint32]int{}}
	store, err := spool.Open(b.dir, limit, b.now)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close(b.now) })
	b.outbox = newOutbox(func(time.Time) (*spool.Spool, error) { return store, nil }, maxLive, new(outboxCounters), slog.New(slog.NewTextHandler(&b.log, nil)))
	b.link = &fakeUplink{answered: b.answered, pending: map[uint64]offer{}}
	b.uplink, b.capacity.most = b.link, limit
	return b
}

// pass lets time go by, while the cluster takes reports up to some age.
func (b *bench) pass(t *testing.T, d, takesUpTo time.Duration) {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(tick)
		var reports []*api.Report
		for range 5 {
			reports, b.heard = append(reports, &api.Report{Frame: make([]byte, 64), Tmst: uint32(len(b.heard))}), append(b.heard, b.now)
		}
		b.add(heard{reports: reports, at: b.now})
		if !b.stalledDisk {
			b.tidy(b.now)
		}
		b.step(b.now)
		if n := len(b.link.pending); n > maxLive+maxBacklog {
			t.Fatalf("%d reports are in memory", n)
		}
		if takesUpTo == 0 {
			continue
		}
		for _, o := range b.link.pending {
			if b.now.Sub(o.heard) <= takesUpTo {
				if off := o.heard.Sub(b.heard[o.report.Tmst]).Abs(); off > time.Millisecond {
					t.Fatalf("report %d's wait is off by %v", o.report.Tmst, off)
				}
				b.acked[o.report.Tmst]++
				b.link.ack(o)
			}
		}
		if b.acked[reports[0].Tmst] != 1 {
			t.Fatal("a live report was not offered at once")
		}
	}
}

func TestOutageOfAnHourLosesNothingAndLiveReportsGoFirst(t *testing.T) {
	b := newBench(t, 256<<20)
	b.pass(t, time.Minute, time.Second)
	b.pass(t, time.Hour, 0)
	b.pass(t, time.Minute, liveFor) // a busy cluster refuses backlog
	b.pass(t, 7*time.Minute, 2*time.Hour)
	for n := range b.heard {
		if b.acked[uint32(n)] != 1 {
			t.Fatalf("report %d was acknowledged %d times", n, b.acked[uint32(n)])
		}
	}
	if files, _ := os.ReadDir(b.dir); len(files) > 3 {
		t.Errorf("%d files are left", len(files))
	}
	requireLogged(t, b.log.String(), "spooling", "the backlog is cleared")
}

func TestFullSpoolCountsWhatItTurnsAway(t *testing.T) {
	b := newBench(t, 1<<20)
	b.pass(t, 10*time.Minute, 0)
	b.pass(t, time.Minute, liveFor) // still full, and live reports get through
	b.pass(t, time.Minute, time.Hour)
	lost := int(b.counts.turnedAway.Load())
	if lost == 0 || len(b.acked)+lost != len(b.heard) || b.acked[0] != 1 {
		t.Errorf("%d heard, %d acknowledged, %d turned away", len(b.heard), len(b.acked), lost)
	}
	requireLogged(t, b.log.String(), "the spool is full", "reports are being lost")
}

func TestStalledDiskLosesNoReportThatTheClusterTakes(t *testing.T) {
	b := newBench(t, 256<<20)
	b.stalledDisk = true
	b.pass(t, 10*time.Minute, time.Second)
	b.pass(t, time.Minute, 0) // and these wait in memory
	b.stalledDisk = false
	b.pass(t, time.Minute, time.Hour)
	if len(b.acked) != len(b.heard) {
		t.Errorf("%d heard, %d acknowledged", len(b.heard), len(b.acked))
	}
	requireLogged(t, b.log.String(), "disk is stalled")

	b.stalledDisk = true
	b.pass(t, 10*time.Minute, 0)
	if held := len(b.unwritten); held > maxUnwritten || b.counts.turnedAway.Load() == 0 {
		t.Errorf("%d reports are in memory, and %d counted as lost", held, b.counts.turnedAway.Load())
	}
}

func TestFailedDiskDoesNotStopLiveReports(t *testing.T) {
	b := newBench(t, 1<<20)
	if err := errors.Join(os.RemoveAll(b.dir), os.WriteFile(b.dir, nil, 0o600)); err != nil { // or else it would make the directory again
		t.Fatal(err)
	}
	b.pass(t, time.Minute, time.Second)
	requireLogged(t, b.log.String(), "trouble with the spool")
}

func TestTheBacklogOfAWaitingShardHoldsUpNoOther(t *testing.T) {
	b := newBench(t, 256<<20)
	b.pass(t, 4*time.Minute, 0)
	// run has each third of the reports stand for a shard, and returns how many of each are missing.
	run := func(d time.Duration, waiting ...uint32) (missing [3]int) {
		for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(tick) {
			b.tidy(b.now)
			b.step(b.now)
			for _, o := range b.link.pending {
				if slices.Contains(waiting, o.report.Tmst%3) {
					b.answered([]uint64{o.report.Id}, Refused)
				} else {
					b.acked[o.report.Tmst]++
					b.link.ack(o)
				}
			}
		}
		for n := range b.heard {
			missing[n%3] += 1 - b.acked[uint32(n)]
		}
		return missing
	}
	if missing := run(time.Minute, 1, 2); missing[0] != 0 {
		t.Errorf("with two shards waiting, the shards lack %v", missing)
	}
	if missing := run(4*time.Minute, 2); missing[1] != 0 {
		t.Errorf("with one waiting, they lack %v", missing)
	}
	if missing := run(time.Minute); missing != [3]int{} || b.counts.stalled.Load() {
		t.Errorf("at last they lack %v", missing)
	}
}

func TestASpoolThatCannotBeOpenedIsTriedAgain(t *testing.T) {
	b := newBench(t, 1<<20)
	open := b.open
	b.open = func(time.Time) (*spool.Spool, error) { return nil, os.ErrPermission }
	b.pass(t, time.Minute, time.Second)
	requireLogged(t, b.log.String(), "trouble with the spool")
	b.open = open
	b.pass(t, 2*retryEvery, time.Second)
	b.pass(t, time.Minute, 0)
	b.pass(t, time.Minute, time.Hour)
	if len(b.acked) != len(b.heard) {
		t.Errorf("%d heard, %d acknowledged", len(b.heard), len(b.acked))
	}
}

func TestReportsFlowWhileTheSpoolIsBeingOpened(t *testing.T) {
	b, hang, in, done := newBench(t, 1<<20), make(chan struct{}), make(chan heard), make(chan error)
	open := b.open
	b.open = func(now time.Time) (*spool.Spool, error) { <-hang; return open(now) }
	go func() { done <- b.run(in) }()
	for range 2 { // the second is taken once the first has been offered
		in <- heard{reports: []*api.Report{{Frame: []byte{1}}}, at: time.Now()}
	}
	if len(b.link.offers()) == 0 {
		t.Error("nothing was offered")
	}
	close(hang)
	close(in)
	if err := <-done; err != nil || b.spool.Used() == 0 {
		t.Errorf("%d bytes were spooled: %v", b.spool.Used(), err)
	}
}

func TestAnotherAgentsSpoolEndsTheOutbox(t *testing.T) {
	b := newBench(t, 1<<20)
	b.open = func(now time.Time) (*spool.Spool, error) { return spool.Open(b.dir, 1<<20, now) }
	if err := b.run(nil); !errors.Is(err, spool.ErrNotOurs) {
		t.Errorf("got %v", err)
	}
}

// restart has the agent start again after a pause, with its clock wrong by so much. It returns once backlog is on offer.
func (b *bench) restart(t *testing.T, pause, wrongBy time.Duration) {
	if err := b.spool.Close(b.now); err != nil {
		t.Fatal(err)
	}
	b.now = b.now.Add(pause + wrongBy)
	b.begin(t, func(now time.Time) (*spool.Spool, error) { return spool.Open(b.dir, 1<<20, now) })
}

func (b *bench) begin(t *testing.T, open func(time.Time) (*spool.Spool, error)) {
	b.outbox = newOutbox(open, maxLive, new(outboxCounters), b.outbox.log)
	b.link = &fakeUplink{answered: b.answered, pending: map[uint64]offer{}}
	b.uplink, b.capacity.most = b.link, 1<<20
	b.tidy(b.now)
	b.step(b.now)
	t.Cleanup(func() { b.spool.Close(b.now) })
}

// waited is how long the oldest report on offer is said to have waited.
func (b *bench) waited() time.Duration {
	return b.now.Sub(b.link.offers()[0].heard).Round(time.Minute)
}

func TestAClockThatIsSetAfterTheStartDatesTheBacklog(t *testing.T) {
	const year = 8760 * time.Hour
	b := newBench(t, 1<<20)
	b.pass(t, 5*time.Second, 0)
	b.restart(t, 3*time.Hour, -50*year)
	b.redate(50 * year)
	b.tidy(b.now)
	b.step(b.now)
	if b.waited() != 3*time.Hour {
		t.Errorf("the first report is said to have waited %v", b.waited())
	}
}

func TestAJumpOfTheClockWithinOneBootMisdatesNoReport(t *testing.T) {
	const day = 24 * time.Hour
	type run struct {
		boot          string
		wrongBy, jump time.Duration // at its start, and then
	}
	for name, runs := range map[string][]run{
		"set between two runs":      {{"a", -day, 0}, {"a", 0, 0}},
		"spoiled between two runs":  {{"a", 0, 0}, {"a", day, 0}},
		"set in the first run":      {{"a", -day, day}, {"a", 0, 0}},
		"set in the second run":     {{"a", -day, 0}, {"a", -day, day}},
		"set before a reboot":       {{"a", -day, day}, {"b", 0, 0}},
		"set in each boot":          {{"a", -day, 0}, {"a", 0, 0}, {"b", -2 * day, 2 * day}, {"b", 0, 0}},
		"set only after the reboot": {{"a", 0, 0}, {"b", -day, 0}, {"b", 0, 0}},
	} {
		b, dir := newBench(t, 1<<20), t.TempDir()
		began, booted := b.now, map[string]time.Time{}
		for hour, r := range runs {
			now := began.Add(time.Duration(hour) * time.Hour)
			booted[r.boot], b.now = cmp.Or(booted[r.boot], now), now.Add(r.wrongBy)
			b.begin(t, func(now time.Time) (*spool.Spool, error) {
				return openSpool(dir, 1<<20, now, spool.Boot{ID: r.boot, Began: booted[r.boot].Add(r.wrongBy)})
			})
			if hour == 0 {
				b.pass(t, time.Second, 0)
			}
			b.redate(r.jump)
			b.pass(t, time.Second, 0)
			b.spool.Close(b.now)
		}
		for _, o := range b.link.offers() {
			if waited := b.now.Sub(o.heard).Round(time.Minute); o.report.Tmst < 100 && waited != time.Duration(len(runs)-1)*time.Hour {
				t.Errorf("with a clock that was %s, report %d is said to have waited %v", name, o.report.Tmst, waited)
				break
			}
		}
		if len(b.link.offers()) != len(b.heard) {
			t.Errorf("with a clock that was %s, %d of %d reports are on offer", name, len(b.link.offers()), len(b.heard))
		}
	}
}

// A gateway whose clock was a day behind leaves the same files as one that was off for a day longer.
func TestOnlyTheReportsOfAnotherBootHaveUncertainTimes(t *testing.T) {
	b, dir := newBench(t, 1<<20), t.TempDir()
	run := func(boot spool.Boot) {
		b.begin(t, func(now time.Time) (*spool.Spool, error) { return openSpool(dir, 1<<20, now, boot) })
		b.pass(t, time.Second, 0)
		b.spool.Close(b.now)
		b.now = b.now.Add(time.Hour)
	}
	run(spool.Boot{ID: "a", Began: b.now})
	ofFirstBoot := uint32(len(b.heard))
	b.now = b.now.Add(24 * time.Hour)
	second := spool.Boot{ID: "b", Began: b.now}
	run(second)
	run(second)
	if len(b.link.offers()) != len(b.heard) {
		t.Fatalf("%d of %d reports are on offer", len(b.link.offers()), len(b.heard))
	}
	for _, o := range b.link.offers() {
		off := o.heard.Sub(b.heard[o.report.Tmst]).Abs()
		if o.uncertain != (o.report.Tmst < ofFirstBoot) || !o.uncertain && off > time.Millisecond {
			t.Fatalf("report %d is off by %v, and whether it says so is %t", o.report.Tmst, off, o.uncertain)
		}
	}
}

func TestAReportWaitsOnWhileItsGatewayIsSuspended(t *testing.T) {
	b, dir := newBench(t, 1<<20), t.TempDir()
	boot, slept := spool.Boot{ID: "a", Began: b.now}, time.Duration(0)
	open := func(now time.Time) (*spool.Spool, error) {
		b.sleptSoFar = func() time.Duration { return slept }
		return openSpool(dir, 1<<20, now, boot)
	}
	b.begin(t, open)
	b.pass(t, time.Second, 0)
	b.stalledDisk = true
	b.pass(t, time.Second, 0) // so some are not yet written
	before := len(b.heard)
	slept, b.stalledDisk = time.Hour, false
	b.redate(slept)
	for _, when := range []string{"on waking", "after a restart"} {
		b.pass(t, liveFor+time.Second, 0) // until then the uplink dates the live ones
		for range 10 {
			b.tidy(b.now)
			b.step(b.now)
		}
		if len(b.link.offers()) != len(b.heard) {
			t.Fatalf("%s, %d of %d reports are on offer", when, len(b.link.offers()), len(b.heard))
		}
		for _, o := range b.link.offers() {
			var want time.Duration
			if int(o.report.Tmst) < before {
				want = slept
			}
			if waited := b.now.Sub(o.heard).Round(time.Minute); waited != want {
				t.Fatalf("%s, report %d is said to have waited %v, want %v", when, o.report.Tmst, waited, want)
			}
		}
		b.spool.Close(b.now)
		b.now = b.now.Add(slept)
		b.begin(t, open)
	}
}

// The spool knows a shifted segment by its ids, and the last release may use a segment's number again.
func TestARunsIDsAreSmallAndFarFromThoseOfTheLastRelease(t *testing.T) {
	const lastReleaseBeginsBelow, longRun = 1 << 34, 1 << 32
	for range 1000 {
		if id := newOutbox(nil, 0, nil, nil).nextID; id < lastReleaseBeginsBelow+longRun || id+longRun > 1<<35 {
			t.Fatalf("a run begins at %d", id)
		}
	}
}

func TestAnOutboxThatWaitsWritesOnlyWhatIsNotSoonAnswered(t *testing.T) {
	b := newBench(t, 1<<20)
	b.writeAfter = sharedWriteAfter
	if b.pass(t, 3*time.Second, time.Second); b.spool.Used() > 0 {
		t.Errorf("with an uplink it wrote %d bytes", b.spool.Used())
	}
	if b.pass(t, sharedWriteAfter+tick, 0); b.spool.Used() == 0 {
		t.Error("with none it wrote nothing")
	}
	b.liveRoom = 0 // so that each new report is parked at once
	b.pass(t, 2*time.Second, 0)
	b.pass(t, 2*liveFor, time.Hour)
	for n := range uint32(len(b.heard) - 10) {
		if b.acked[n] != 1 {
			t.Fatalf("report %d was acknowledged %d times", n, b.acked[n])
		}
	}
}

// readsIn10s counts the ticks at which backlog is read, while the cluster takes nothing.
func (b *bench) readsIn10s(t *testing.T, refuses bool) (reads int) {
	for range 100 {
		for id := range b.backlog {
			if refuses {
				b.answered([]uint64{id}, Refused)
			}
		}
		before := len(b.backlog) + len(b.loaded)
		if b.pass(t, tick, 0); len(b.backlog)+len(b.loaded) > before {
			reads++
		}
	}
	return reads
}

func TestASharedAgentReadsLittleBacklogInAnOutageAndNoneWhileItIsBehind(t *testing.T) {
	b, behind := newBench(t, 1<<20), true
	b.thrift = sharedThrift(func() bool { return behind })
	b.pass(t, liveFor+time.Second, 0)
	if reads := b.readsIn10s(t, false); reads != 0 {
		t.Errorf("it was read %d times while new frames waited", reads)
	}
	behind = false
	if reads := b.readsIn10s(t, false); reads != 1 {
		t.Errorf("it was read %d times while the cluster was silent", reads)
	}
	if reads := b.readsIn10s(t, true); reads == 0 || reads > 6 {
		t.Errorf("it was read %d times while the cluster refused all", reads)
	}
	if b.pass(t, time.Minute, time.Hour); len(b.acked) != len(b.heard) {
		t.Errorf("%d of %d are acknowledged in the end", len(b.acked), len(b.heard))
	}
}

func TestASpoolsDirectoryIsMadeAgain(t *testing.T) {
	b := newBench(t, 1<<20)
	b.pass(t, time.Minute, time.Hour)
	if err := os.RemoveAll(b.dir); err != nil {
		t.Fatal(err)
	}
	b.pass(t, time.Minute, time.Hour)
	b.pass(t, time.Minute, 0)
	b.pass(t, time.Minute, time.Hour)
	if _, err := spool.Open(b.dir, 1<<20, b.now); len(b.acked) != len(b.heard) || !errors.Is(err, spool.ErrNotOurs) {
		t.Errorf("%d heard, %d acknowledged, and a second agent gets %v", len(b.heard), len(b.acked), err)
	}
}

func TestReportsThatAreLostClearNoBacklog(t *testing.T) {
	b := newBench(t, 1)
	b.pass(t, time.Minute, 0)
	if log := b.log.String(); strings.Contains(log, "cleared") || strings.Count(log, "spooling") != 1 || !b.counts.stalled.Load() {
		t.Errorf("the log has %d bytes:\n%.1000s", len(log), log)
	}
	b.pass(t, time.Minute, time.Hour)
	requireLogged(t, b.log.String(), "the backlog is cleared")
}

func TestADeletedSpoolFileTakesNoLaterReportsAndItsOwnAreCounted(t *testing.T) {
	b := newBench(t, 64<<20)
	b.pass(t, 2*time.Second, 0)
	files, _ := filepath.Glob(filepath.Join(b.dir, "*.spool2"))
	if err := os.Remove(files[0]); err != nil {
		t.Fatal(err)
	}
	before := len(b.heard)
	b.pass(t, time.Minute, 0)
	b.pass(t, time.Minute, time.Hour)
	if lost := len(b.heard) - len(b.acked); lost > 3*before || int(b.counts.turnedAway.Load()) != lost {
		t.Errorf("%d were heard before the deletion, %d are lost, and %d counted", before, lost, b.counts.turnedAway.Load())
	}
}
