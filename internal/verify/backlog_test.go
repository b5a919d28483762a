package verify_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/verify"
)

// One shard of twelve plays ten days of 27 million meters. Misheard copies and strangers fall on open old counters nine
// times a second, and one in a hundred of those comes in a backlog of up to three days. Nine live ones in ten are left out, for speed.
func TestOtherMetersFramesStopNoOldBacklog(t *testing.T) {
	t.Parallel()
	const next, every, days = 40_000, 10 * 12 * time.Second / 9, 10
	random := rand.New(rand.NewPCG(4, 2))
	b, m := verify.NewBudget(0, verify.LeastTraffic/12), meter(frame.Plain, 2, next)
	b.AllowRefunds(0)
	const beforeJump = next - 9000
	m.Gaps = unused(func(fcnt uint32) bool { return fcnt != beforeJump })
	var now time.Duration
	believed := func(data []byte, waited time.Duration) bool {
		return b.CleanPlain(now, verify.Frame{Layout: plain, Data: data, Station: verify.Station(random.IntN(1800)), Meters: []verify.Meter{m}, Waited: waited}).OK
	}
	for i := 0; now < days*24*time.Hour; i, now = i+1, now+every {
		m.Session.Addr++
		longest := 3 * time.Second
		if i%10 == 0 {
			longest = 72 * time.Hour
		}
		believed(forgedAt(m, next-513-random.Uint32N(30_000)), time.Duration(random.Int64N(int64(longest))))
		if i%100 != 0 {
			continue
		}
		for _, fcnt := range []uint32{beforeJump - verify.PlainStep, beforeJump + 1, beforeJump + verify.PlainStep} {
			if !believed(bare(m, fcnt), time.Minute) {
				t.Fatalf("after %v, a frame that came a minute late, from before a jump, was not believed", now)
			}
		}
		for _, interval := range []time.Duration{time.Hour, 15 * time.Minute, 5 * time.Minute} {
			if back := 513 + random.Uint32N(3000); !believed(bare(m, next-back), time.Duration(back)*interval) {
				t.Fatalf("after %v, a frame from %d readings of %v back was not believed", now, back, interval)
			}
		}
	}
	if paid := b.Totals().PlainFailedTrials; paid < 320 || paid > 640+94 {
		t.Errorf("%d trials were charged, of 640 and an income of 94", paid)
	}
	knownbug.Expect(t, "lone-frame-far-behind", func() error {
		if !believed(bare(m, next-5000), time.Hour) {
			return errors.New("a frame that came an hour late, 5,000 back and far from any reading, was not believed")
		}
		return nil
	})
}

func TestAFailureBesideAnOldReadingPaysJustWhenAMatchIsBelieved(t *testing.T) {
	t.Parallel()
	const next, delivered = 40_000, 30_000
	b, m := verify.NewBudget(0, 0), meter(frame.Plain, 2, next)
	m.Gaps = unused(func(fcnt uint32) bool { return fcnt != delivered })
	for i := range 700 {
		m.Session.Addr++
		b.Clean(0, verify.Station(i), plain, forgedAt(m, 20_000), []verify.Meter{m})
	}
	for _, c := range []struct {
		fcnt       uint32
		waited     time.Duration
		kept, want bool
	}{
		{delivered + 1, 10 * time.Second, false, true},
		{delivered + 1, time.Second, false, false},
		{delivered + verify.PlainStep + 1, 10 * time.Second, false, false},
		{delivered + 1, 10 * time.Second, true, false},
	} {
		m.Session.Addr++
		believed := func(data []byte) bool {
			f := verify.Frame{Layout: plain, Data: data, Station: 9999, Meters: []verify.Meter{m}, Waited: c.waited}
			if c.kept {
				return len(settle(b, []verify.Frame{f}).Proven) > 0
			}
			return b.CleanPlain(0, f).OK
		}
		before, got := b.Totals().PlainFailedTrials, believed(bare(m, c.fcnt))
		believed(forgedAt(m, c.fcnt))
		if paid := b.Totals().PlainFailedTrials > before; got != c.want || paid != c.want {
			t.Errorf("%+v: believed %t, charged %t", c, got, paid)
		}
	}
}

// A meter that counts from 0 again sends frames whose low bits fall on its own old counters, where each fails.
func TestFailuresAtOneAddressStopNoLoneOldFrameAtAnother(t *testing.T) {
	t.Parallel()
	for _, stations := range []uint32{1, 4, 30} {
		b, rebooted, sound := verify.NewBudget(0, 0), meter(frame.Plain, 1, 1<<16+12_000), meter(frame.Plain, 2, 40_000)
		sound.Session.Addr = rebooted.Session.Addr + 1
		rebooted.Gaps = unused(func(uint32) bool { return true })
		sound.Gaps = rebooted.Gaps
		believed := func(m verify.Meter, data []byte, station uint32, waited time.Duration) bool {
			return b.CleanPlain(0, verify.Frame{Layout: plain, Data: data, Station: verify.Station(station), Meters: []verify.Meter{m}, Waited: waited}).OK
		}
		for fcnt := range uint32(1000) {
			believed(rebooted, bare(rebooted, fcnt), fcnt%stations, 0)
		}
		for i, c := range []struct {
			name   string
			meter  verify.Meter
			waited time.Duration
			want   bool
		}{
			{"another meter's live frame", sound, 0, true},
			{"its own backlog", rebooted, 3000 * 15 * time.Minute, true},
			{"its own live frame", rebooted, 0, false},
		} {
			fcnt, before := c.meter.Next-3000+uint32(i), b.Totals().PlainFailedTrials
			got := believed(c.meter, bare(c.meter, fcnt), 0, c.waited)
			believed(c.meter, forgedAt(c.meter, fcnt), 0, c.waited)
			if paid := b.Totals().PlainFailedTrials > before; got != c.want || paid != c.want {
				t.Errorf("%d stations, after %d failures, %s: believed %t, charged %t", stations, before, c.name, got, paid)
			}
		}
	}
}
