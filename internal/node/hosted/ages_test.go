package hosted

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// steppedClock is the real process, with clocks that the test can put forward.
type steppedClock struct {
	loop.Process
	wall, passed atomic.Int64
}

func (c *steppedClock) Wall() time.Time    { return c.Process.Wall().Add(time.Duration(c.wall.Load())) }
func (c *steppedClock) Now() time.Duration { return c.Process.Now() + time.Duration(c.passed.Load()) }

const testHistory = 24 * time.Hour

// newAging returns a shard with so many records in each feed, a block each, and all confirmed.
func newAging(t *testing.T, records uint64) (*lone, *steppedClock) {
	t.Parallel()
	clock := &steppedClock{Process: loop.System}
	top, cfg := loneCluster(t)
	cfg.Process, cfg.Retention, cfg.RetentionBytes = clock, testHistory, 1<<40
	cfg.Layout = must(bootstrap(cfg, top, true))
	l := startLone(t, cfg)
	l.env.disk.Store(new(space.Disk).Next(900<<30, 1000<<30))
	for _, f := range []*feed.Feed{l.shard.Readings, l.shard.Verdicts} {
		l.inTurn(func() {
			for range records {
				f.Append(make([]byte, feed.MaxRecord))
			}
			f.Publish()
		})
		image := f.Capture()
		l.check(image.Save(io.Discard))
		l.check(image.Saved())
	}
	l.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	l.shard.summary.Store(&summary{needed: records})
	return l, clock
}

// requireOldest checks what a shard serves and stores, after its upkeep.
func (l *lone) requireOldest(when string, served, stored uint64) {
	l.t.Helper()
	l.inTurn(l.shard.summarize)
	l.check(l.trim())
	for _, f := range []*feed.Feed{l.shard.Readings, l.shard.Verdicts} {
		if serves, stores := must(f.Numbered().Oldest()), must(f.Oldest()); serves != served || stores != stored {
			l.t.Errorf("%s, a feed serves from %d and stores from %d, want %d and %d", when, serves, stores, served, stored)
		}
	}
}

func TestASteppedClockErasesNoHistory(t *testing.T) {
	l, clock := newAging(t, 400)
	clock.wall.Store(int64(testHistory + time.Hour))
	l.requireOldest("with the time of day 25 hours ahead", 0, 0)
	clock.wall.Store(-int64(testHistory))
	clock.passed.Store(int64(testHistory - time.Minute))
	l.requireOldest("a minute early", 0, 0)
	clock.passed.Store(int64(testHistory + time.Minute))
	l.requireOldest("a minute late", 400, 0)
	clock.passed.Store(int64(testHistory + testHistory/100))
	l.requireOldest("a hundredth late", 400, 384)
}

func TestAQuietShardsHistoryExpiresToo(t *testing.T) {
	l, clock := newAging(t, 3)
	l.shard.summary.Store(&summary{needed: 2})
	clock.passed.Store(int64(testHistory + time.Minute))
	l.inTurn(l.shard.summarize)
	readings, verdicts := l.shard.Readings.Numbered(), l.shard.Verdicts.Numbered()
	if !verdicts.Expired(2) || verdicts.Expired(3) || !readings.Expired(1) || readings.Expired(2) {
		t.Errorf("readings are served from %d and verdicts from %d, want the unconfirmed reading alone", must(readings.Oldest()), must(verdicts.Oldest()))
	}
	found, _, err := l.shard.Verdicts.Search(t.Context(), feed.Query{Most: 10, Match: func([]byte) bool { return true }})
	if len(found) > 0 || err != nil {
		t.Errorf("a search gave %d expired verdicts, and %v", len(found), err)
	}
}

func TestAQuietShardsHistoryLeavesTheDisk(t *testing.T) {
	l, clock := newAging(t, 3)
	clock.passed.Store(int64(testHistory + time.Hour))
	l.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	for _, f := range []*feed.Feed{l.shard.Readings, l.shard.Verdicts} {
		image := f.Capture()
		l.check(image.Save(io.Discard))
		l.check(image.Saved())
	}
	l.requireOldest("an hour late", 3, 3)
	if bytes := l.shard.Readings.Bytes() + l.shard.Verdicts.Bytes(); bytes > 0 {
		t.Errorf("%d bytes are left", bytes)
	}
}

// The copy stands for a node that starts, or is rebuilt, with any time of day.
func TestAgesOutlastARestartOfAQuietShard(t *testing.T) {
	l, clock := newAging(t, 3)
	clock.passed.Store(int64(testHistory / 2))
	l.inTurn(l.shard.summarize)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go windClocks(ctx, l.Set)
	l.pulseUntil("the log has the time", func() (noted bool) {
		l.inTurn(func() { noted = l.shard.state.Clock() > testHistory/2 })
		return noted
	})
	cfg, later := l.env.Config, &steppedClock{Process: loop.System}
	cfg.Dir, cfg.Process = t.TempDir(), later
	later.wall.Store(int64(100 * testHistory))
	env := newEnv(cfg)
	env.Host = l.env.Host
	copied := newShard(&Group{env: env})
	defer copied.closeFeeds()
	var snapshot bytes.Buffer
	l.inTurn(func() {
		image := l.shard.Capture()
		defer image.Release(false)
		l.check(image.Send(&snapshot, copied.Have()))
	})
	must(copied.receive(&snapshot))()
	for passed, expired := range []bool{false, true} {
		later.passed.Store(int64(testHistory/2 - time.Minute + time.Duration(passed)*2*time.Minute))
		if copied.expire(&summary{at: later.Now()}); copied.Verdicts.Numbered().Expired(0) != expired {
			t.Errorf("after %v more, expired is not %v", time.Duration(later.passed.Load()), expired)
		}
	}
}

func TestAQuietShardNotesTheTimeUntilItsErasuresAreForgotten(t *testing.T) {
	l, clock := newAging(t, 3)
	l.run(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{1}}}})
	unsavedAfter := func(passed time.Duration, command *commandpb.Command) bool {
		clock.passed.Store(int64(passed))
		l.run(command)
		clock.passed.Add(int64(2 * time.Hour))
		l.inTurn(l.shard.summarize)
		return l.shard.summary.Load().clockUnsaved
	}
	forget := &commandpb.Command{Op: &commandpb.Command_ForgetErasures{ForgetErasures: &commandpb.Aged{}}}
	if !unsavedAfter(2*testHistory, forget) {
		t.Error("once the history has expired, a restart would make the erasure younger")
	}
	if unsavedAfter(4*testHistory, forget) {
		t.Error("it goes on noting the time")
	}
}

func TestRecordsExpireWithinAStepOfTheirTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const step, history = 10, 100
		var a ages
		var storedAt []time.Duration
		var now time.Duration
		for range 200 {
			now += time.Duration(rapid.IntRange(0, 25).Draw(t, "pause"))
			for range rapid.IntRange(0, 2).Draw(t, "records") {
				storedAt = append(storedAt, now)
			}
			a.note(milestone{now, positions{Verdicts: uint64(len(storedAt))}}, step)
			a.forget(now - history)
			var saved bytes.Buffer
			if a.write(&saved) != nil || a.read(&saved) != nil || len(a) > history/step+3 {
				t.Fatalf("%d marks are too many, or cannot be saved", len(a))
			}
			for i, at := range storedAt {
				if expired := uint64(i) < a.storedBy(now-history).Verdicts; expired && now-at < history || !expired && now-at >= history+step {
					t.Fatalf("at the age of %d, expired is %v", now-at, expired)
				}
			}
		}
	})
}

// An ended segment has packs with no record, which must take little room and read back.
func TestAnEndedSegmentIsPacked(t *testing.T) {
	l := newLone(t)
	verdict := new(record.Finding{Reason: api.Reason_REASON_NOISE}).Append(record.AppendReport(nil, &api.Report{Frame: make([]byte, 55)}, 1, 0))
	l.inTurn(func() { l.shard.Verdicts.Append(verdict) })
	l.inTurn(l.shard.Verdicts.EndSegment)
	l.check(l.shard.Verdicts.Capture().Send(io.Discard, 0))
	if size := l.shard.Verdicts.Bytes(); size > 32<<10 {
		t.Errorf("one verdict takes %d bytes", size)
	}
	for _, packing := range []feed.Packing{pack.ReadingPacking, pack.VerdictPacking} {
		if packed, ok := packing.Pack(nil, func(func([]byte) bool) {}); !ok || packing.Unpack(packed, 0, func([]byte) { t.Error("a record came") }) != nil {
			t.Error("a pack of no records does not read back")
		}
	}
}

func TestAnEndedSegmentOfKeptFramesTakesLittleRoom(t *testing.T) {
	clock := &steppedClock{Process: loop.System}
	top, cfg := loneCluster(t)
	cfg.Process = clock
	cfg.Layout = must(bootstrap(cfg, top, true))
	l := startLone(t, cfg)
	l.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	l.inTurn(func() { l.shard.kept.Append(make([]byte, 100)) })
	clock.passed.Store(int64(endSegmentsEvery))
	l.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	l.inTurn(func() { l.check(l.shard.kept.Capture().Send(io.Discard, 0)) })
	if size := l.shard.kept.Bytes(); size == 0 || size > 32<<10 {
		t.Errorf("one frame takes %d bytes", size)
	}
}
