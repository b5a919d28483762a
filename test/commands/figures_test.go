package commands_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/ops/health"
)

// awaitOnEachNode waits until a figure adds up to so much over each node's shards.
func (s *site) awaitOnEachNode(figure func(*api.ShardTotals) uint64, want uint64) {
	await.Until(s, fmt.Sprint("a total of ", want), func() bool {
		var sum uint64
		for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
			for _, r := range node.Replicas {
				sum += figure(r.Totals)
			}
		}
		return sum >= 3*want
	})
}

func (s *site) offerAt(station *client.Station, r *api.Report, heard time.Time) {
	s.check(station.Offer(r, heard))
	s.check(station.Flush(s.ctx))
}

func TestExplainShowsEveryCopyOfATransmissionAndNoOther(t *testing.T) {
	s := newSite(t)
	fleet, station, began := s.register(14), s.station(s.credential("station:"+gateway), client.StationOptions{}), time.Now().Add(-time.Hour)
	var offered uint64
	send := func(m meter, fcnt uint32, heard time.Time, wrongFrom, wrong int) string {
		r := m.report(fcnt)
		r.Id, r.Frame, offered = offered+1, bytes.Clone(r.Frame), offered+1
		for i := range wrong {
			r.Frame[wrongFrom+i] ^= byte(0x35 + 6*i)
		}
		onAir := hex.EncodeToString(r.Frame)
		s.check(station.Offer(r, heard))
		return onAir
	}
	shows := func(m meter, fcnt uint32, onAir string) bool {
		return strings.Contains(s.run(fmt.Sprintf("explain %016x %d --json", m.eui, fcnt)), onAir)
	}

	// A frame shows only its counter's low bits. These two fail, since the meter has another key by then.
	wrapped, retried := fleet[0], fleet[1]
	send(wrapped, 4, began, 0, 0)
	send(wrapped, 6, began.Add(time.Minute), 0, 0)
	wrapped.NwkSKey[0]++
	later := []string{send(wrapped, 1<<16+5, time.Time{}, 0, 0), send(wrapped, 1<<16+6, time.Time{}, 0, 0)}
	firstAttempt := send(retried, 0, time.Time{}, 10, 30)
	misaddressed := map[string]string{}
	for _, m := range fleet[2:] {
		send(m, 0, time.Time{}, 0, 0)
		misaddressed[fmt.Sprintf("%016x", m.eui)] = send(m, 0, time.Time{}, 0, 2)
	}
	s.awaitOnEachNode((*api.ShardTotals).GetVerdicts, offered)
	send(retried, 0, time.Time{}, 0, 0)
	s.awaitOnEachNode((*api.ShardTotals).GetVerdicts, offered)

	if shows(wrapped, 5, later[0]) || shows(wrapped, 6, later[1]) {
		t.Error("it shows a frame with another counter")
	}
	await.Until(s, "the first attempt beside its clean retransmission", func() bool { return shows(retried, 0, firstAttempt) })
	matched := 0
	for _, v := range s.lines("tail --audit --no-follow") {
		if onAir := misaddressed[v.DevEUI]; onAir != "" && v.Outcome == "recovered" {
			s.run("explain "+v.DevEUI+" 0 --json", onAir)
			matched++
		}
	}
	if matched == 0 {
		t.Error("no copy with a damaged address was matched")
	}
}

func TestAHistoryIsTheSameHoweverItIsAskedFor(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(4), s.station(s.credential("station:"+gateway), client.StationOptions{})
	history := func(m meter, period string, want ...string) string {
		t.Helper()
		return s.run(fmt.Sprintf("meters history %016x %s", m.eui, period), want...)
	}
	change := func(m meter, edit func(*api.Meter)) {
		row := m.joined()
		edit(row)
		must(s.admin.PutMeters(s.ctx, row))
	}
	now := time.Now().UTC()
	day := func(back int) string { return now.AddDate(0, 0, -back).Format(time.DateOnly) }

	hourly, first := fleet[0], now.Truncate(24*time.Hour).AddDate(0, 0, -6).Add(30*time.Minute)
	change(hourly, func(m *api.Meter) { m.IntervalS = new(uint32(3600)) })
	for _, fcnt := range []uint32{0, 1, 72} {
		s.offerAt(station, hourly.report(fcnt), first.Add(time.Duration(fcnt)*time.Hour))
	}
	raised := fleet[1]
	s.offerAt(station, raised.report(0), now)
	s.offerAt(station, raised.report(1), now)
	s.delivered(5)
	change(raised, func(m *api.Meter) { m.NextFcnt = 30 })
	history(hourly, "--since "+day(5)+" --until "+day(5), " 24 lost")
	history(hourly, "--since "+day(2)+" --until "+day(2), " 0 lost, 24 overdue")
	history(hourly, "--until "+day(7), "No reading of it by then")
	s.run("report --since "+day(5)+" --until "+day(5), " 24 lost")
	s.run("report --since "+day(2)+" --until "+day(2), " 24 missing")
	history(raised, "", " 28 lost")
	history(raised, "--until "+day(-1), " 28 lost")

	const backlog = 5400
	busy := fleet[2]
	for fcnt := range uint32(backlog) {
		s.check(station.Offer(busy.report(fcnt), now.AddDate(0, 0, -2).Add(time.Duration(fcnt)*time.Second)))
	}
	s.awaitFigures(figures{Delivered: 5 + backlog, Lost: 70 + 28})
	if said := history(busy, "--since 24h", " 0 delivered"); strings.Contains(said, "missing") {
		t.Errorf("of a day with no readings, it says\n%s", said)
	}
	newest := history(busy, "")
	var onFirstPage int
	must(fmt.Sscan(regexp.MustCompile(`\d+ delivered`).FindString(newest), &onFirstPage))
	history(busy, regexp.MustCompile(`--until \S+`).FindString(newest), fmt.Sprintf(" %d delivered", backlog-onFirstPage))

	rekeyed := fleet[3]
	for join := range 3 {
		rekeyed = newMeter(3, 1+join)
		change(rekeyed, func(*api.Meter) {})
	}
	s.transmit(station, 5, rekeyed)
	change(newMeter(3, 9), func(m *api.Meter) { m.Pending = true })
	s.transmit(station, 6, rekeyed)
	s.awaitFigures(figures{Delivered: 7 + backlog, Lost: 70 + 28})
	s.run(fmt.Sprintf("explain %016x 6", rekeyed.eui), "Delivered from a clean copy", "the last 3 of the meter's 5 sessions")
	s.run(fmt.Sprintf("explain %016x 3", rekeyed.eui), "next counter is 7")

	must(s.admin.EraseMeters(s.ctx, raised.eui))
	s.run(fmt.Sprintf("explain %016x 1", raised.eui), "was erased")
	history(raised, "", "was erased")
}

func TestReadingsThatWaitedForARejoinsKeysAreNotMissing(t *testing.T) {
	s := newSite(t)
	// Each meter sends every hour, and joins again after two readings. The last round was ten minutes ago.
	const rounds = 10
	fleet, station, began := s.register(60), s.station(s.credential("station:"+gateway), client.StationOptions{}), time.Now().Add(-(rounds-1)*time.Hour-10*time.Minute)
	delivered := 0
	send := func(m meter, firstRound uint32, counters ...uint32) {
		for _, fcnt := range counters {
			s.offerAt(station, m.report(fcnt), began.Add(time.Duration(firstRound+fcnt)*time.Hour))
			delivered++
		}
	}
	put := func(m meter, next uint32, pending bool) {
		row := m.joined()
		row.IntervalS, row.NextFcnt, row.Pending = new(uint32(3600)), next, pending
		must(s.admin.PutMeters(s.ctx, row))
	}
	number, missing := 0, 0
	newlyMissing := func(story func(old, rejoined meter)) int {
		put(fleet[number], 0, false)
		send(fleet[number], 0, 0)
		story(fleet[number], newMeter(number, 1))
		s.delivered(delivered)
		before := missing
		number, missing = number+1, decoded[expected](s, "report --json").Missing
		return missing - before
	}
	for _, c := range []struct {
		name  string
		story func(meter)
		want  int
	}{
		{"the frames were kept", func(m meter) { send(m, 2, 0, 1, 2, 3, 4, 5, 6, 7); put(m, 0, false) }, 0},
		{"the keys come with a counter", func(m meter) { send(m, 2, 0, 1, 2, 3, 4, 5, 6); put(m, 7, false); send(m, 2, 7) }, 0},
		{"a station sends its newest first", func(m meter) { put(m, 0, false); send(m, 2, 6, 7, 3, 0, 1, 2, 4, 5) }, 0},
		{"the session was pending", func(m meter) {
			put(m, 0, true)
			send(m, 2, 0, 1, 2, 3, 4, 5, 6, 7)
			s.delivered(delivered)
			put(m, 0, false)
		}, 0},
		{"a pending session's first five were never heard", func(m meter) {
			put(m, 0, true)
			send(m, 2, 5, 6, 7)
			s.delivered(delivered)
			put(m, 8, false)
		}, 5},
		{"three were never heard", func(m meter) { send(m, 2, 2, 3, 5, 6, 7); put(m, 0, false) }, 3},
	} {
		if got := newlyMissing(func(old, rejoined meter) { send(old, 0, 1); s.delivered(delivered); c.story(rejoined) }); got != c.want {
			t.Errorf("if %s, %d are missing, want %d", c.name, got, c.want)
		}
	}
	for _, c := range []struct {
		backlog []uint32
		want    int
	}{{[]uint32{1, 2, 3}, 0}, {[]uint32{3, 1, 2}, 0}, {[]uint32{3, 1}, 1}, {[]uint32{1}, 2}} {
		if got := newlyMissing(func(old, rejoined meter) {
			s.delivered(delivered)
			put(rejoined, 0, false)
			send(rejoined, 4, 0, 1, 2, 3, 4, 5)
			send(old, 0, c.backlog...)
		}); got != c.want {
			t.Errorf("if the old session's readings %v come after the rejoin, %d are missing, want %d", c.backlog, got, c.want)
		}
	}
	enable := func(m meter, next uint32) {
		row := m.joined()
		row.InUse, row.NextFcnt = true, next
		must(s.admin.PutMeters(s.ctx, row))
	}
	for _, c := range []struct {
		name    string
		enable  func(old, rejoined meter)
		backlog []uint32
		want    int
	}{
		{"its old keys", func(old, _ meter) { enable(old, 0) }, []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}, 0},
		{"a raised counter", func(old, _ meter) { enable(old, rounds) }, []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}, 0},
		{"two frames lost", func(old, _ meter) { enable(old, 0) }, []uint32{9, 1, 2, 3, 4, 5, 6}, 2},
		{"new keys", func(_, rejoined meter) { enable(rejoined, 0) }, []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}, 0},
		{"no backlog", func(old, _ meter) { enable(old, 0) }, nil, 8},
	} {
		if got := newlyMissing(func(old, rejoined meter) {
			s.delivered(delivered)
			for range 2 {
				must(s.admin.DisableMeters(s.ctx, old.eui))
			}
			c.enable(old, rejoined)
			send(old, 0, c.backlog...)
		}); got != c.want {
			t.Errorf("if a disabled meter returns with %s, %d are missing, want %d", c.name, got, c.want)
		}
	}
	raised := func(m meter, next uint32) *api.Meter {
		row := m.joined()
		row.NextFcnt = next
		return row
	}
	mend := func(next uint32) func(old, rejoined meter) {
		return func(old, rejoined meter) {
			put(rejoined, 0, false)
			mended := raised(old, next)
			mended.Type = new("mended")
			must(s.admin.PutMeters(s.ctx, mended))
			send(rejoined, 4, 5)
		}
	}
	for name, meanwhile := range map[string]func(old, rejoined meter){
		"the old session is mended": mend(0),
		"it is mended and raised":   mend(3),
		"one call raises it and adds the new one": func(old, rejoined meter) {
			must(s.admin.PutMeters(s.ctx, raised(old, 4), raised(rejoined, 6)))
			send(rejoined, 4, 5)
		},
		"the new one is heard, and then promoted": func(_, rejoined meter) {
			put(rejoined, 0, true)
			send(rejoined, 4, 5)
			s.delivered(delivered)
			put(rejoined, 6, false)
		},
		"the new one is heard, disabled and enabled": func(old, rejoined meter) {
			put(rejoined, 0, false)
			send(rejoined, 4, 5)
			s.delivered(delivered)
			must(s.admin.DisableMeters(s.ctx, old.eui))
			enable(rejoined, 0)
		},
		"the new one is pending, disabled and enabled": func(old, rejoined meter) {
			put(rejoined, 0, true)
			must(s.admin.DisableMeters(s.ctx, old.eui))
			enable(rejoined, 0)
			send(rejoined, 4, 5)
		},
		"the meter is disabled and enabled": func(old, rejoined meter) {
			must(s.admin.DisableMeters(s.ctx, old.eui))
			enable(rejoined, 0)
			enable(rejoined, 0)
			send(rejoined, 4, 5)
		},
	} {
		for unheard := range 2 { // of each session
			if got := newlyMissing(func(old, rejoined meter) {
				s.delivered(delivered)
				meanwhile(old, rejoined)
				send(rejoined, 4, []uint32{0, 1, 2, 3, 4}[unheard:]...)
				send(old, 0, []uint32{1, 2, 3}[:3-unheard]...)
			}); got != 2*unheard {
				t.Errorf("if %s before a backlog comes, %d are missing, want %d", name, got, 2*unheard)
			}
		}
	}
	for name, comeBack := range map[string]func(old, rejoined meter){
		"with that session": func(_, rejoined meter) { enable(rejoined, 0) },
		"with a third":      func(meter, meter) { enable(newMeter(number, 2), 0) },
		"with both, and is promoted": func(old, rejoined meter) {
			current, pending := old.joined(), rejoined.joined()
			current.InUse, pending.InUse, pending.Pending = true, true, true
			must(s.admin.PutMeters(s.ctx, current, pending))
			send(rejoined, 1, 8)
			s.delivered(delivered)
			put(rejoined, 9, false)
		},
	} {
		for unheard := range 2 {
			if got := newlyMissing(func(old, rejoined meter) {
				s.delivered(delivered)
				put(rejoined, 0, true)
				if send(rejoined, 1, 5, 6, 7); !strings.HasSuffix(name, "promoted") {
					send(rejoined, 1, 8)
				}
				s.delivered(delivered)
				for range 2 {
					must(s.admin.DisableMeters(s.ctx, old.eui))
				}
				comeBack(old, rejoined)
				send(rejoined, 1, []uint32{0, 1, 2, 3, 4}[unheard:]...)
			}); got != unheard {
				t.Errorf("if a meter is disabled while it uses a pending session, and returns %s, %d are missing, want %d", name, got, unheard)
			}
		}
	}
	if got := newlyMissing(func(old, rejoined meter) {
		s.delivered(delivered)
		put(rejoined, 0, true)
		send(rejoined, 3, 1, 2, 3, 4, 5, 6)
		s.delivered(delivered)
		must(s.admin.RemoveMeters(s.ctx, old.eui))
	}); got != 3 {
		t.Errorf("if a meter is removed while it uses a pending session, %d are missing, want 3", got)
	}
	for _, c := range []struct {
		intervalS  uint32
		wasPending bool
	}{{3601, false}, {3601, true}, {0, false}, {0, true}} {
		if got := newlyMissing(func(_, rejoined meter) {
			s.delivered(delivered)
			row := rejoined.joined()
			row.IntervalS, row.Pending = &c.intervalS, c.wasPending
			send(rejoined, 3, 0, 1, 2, 3, 4, 5, 6)
			must(s.admin.PutMeters(s.ctx, row))
			s.delivered(delivered)
			row.Pending = false
			must(s.admin.PutMeters(s.ctx, row))
		}); got != 2 {
			t.Errorf("if a rejoin changes the interval, as in %+v, %d are missing, want the 2 from before it", c, got)
		}
	}
	every := func(intervalS uint32, m meter) {
		row := m.joined()
		row.IntervalS = &intervalS
		must(s.admin.PutMeters(s.ctx, row))
	}
	for name, meanwhile := range map[string]func(old, between meter){
		"under its old session": func(old, _ meter) { every(3601, old) },
		"twice":                 func(old, _ meter) { every(7200, old); every(3601, old) },
		"to none":               func(old, _ meter) { every(0, old) },
		"by an unused session":  func(_, between meter) { every(3601, between) },
		"before it is disabled": func(old, _ meter) { every(3601, old); must(s.admin.DisableMeters(s.ctx, old.eui)) },
	} {
		for unheard := range 2 {
			if got := newlyMissing(func(old, between meter) {
				s.delivered(delivered)
				used := newMeter(number, 2)
				send(used, 5, 0, 1, 2, 3, 4)
				meanwhile(old, between)
				enable(used, 0)
				if send(old, 0, 1); name == "by an unused session" {
					send(between, 2, []uint32{1, 2, 0}[:3-unheard]...)
				} else {
					send(old, 0, []uint32{2, 3, 4}[:3-unheard]...)
				}
				s.delivered(delivered)
				enable(used, 0)
			}); got != unheard {
				t.Errorf("if a meter's interval is changed %s, and then its rejoin's keys come, %d are missing, want %d", name, got, unheard)
			}
		}
	}
}

func TestTotalsNeverFallThroughRestartsAndASplit(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(100), s.station(s.credential("station:"+gateway), client.StationOptions{})
	assess := func(ctx context.Context) (health.Totals, bool) {
		status, err := s.admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return health.Totals{}, false
		}
		totals := health.Assess(status, time.Now()).Totals
		return totals, !totals.Partial
	}
	s.awaitOnEachNode((*api.ShardTotals).GetSessions, uint64(len(fleet)))

	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	rounds := 0
	running.Go(func() { // every other counter is lost, and none comes late
		for ; ctx.Err() == nil; rounds++ {
			for _, m := range fleet {
				must(0, station.Offer(m.report(uint32(2*rounds)), time.Time{}))
			}
			_ = station.Flush(ctx) // the report shows whether all came
			time.Sleep(100 * time.Millisecond)
		}
	})
	// Replicas' totals differ by a fraction of a second, so each answer is compared with one that is several seconds older.
	const apart = 3 * time.Second
	type answer struct {
		health.Totals
		at time.Time
	}
	running.Go(func() {
		var waiting []answer
		var floor answer
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			for len(waiting) > 0 && time.Since(waiting[0].at) > apart {
				floor, waiting = waiting[0], waiting[1:]
			}
			got, whole := assess(ctx)
			if !whole {
				continue
			}
			if waiting = append(waiting, answer{got, time.Now()}); got.Delivered < floor.Delivered || got.Sessions != uint64(len(fleet)) ||
				got.Lost > got.Delivered || got.Lost+uint64(len(fleet)) < got.Delivered {
				t.Errorf("%d readings were delivered, and now %d are, with %d lost and %d sessions", floor.Delivered, got.Delivered, got.Lost, got.Sessions)
				return
			}
		}
	})
	time.Sleep(2 * apart)
	for _, n := range s.Nodes() {
		s.check(n.Restart(s.ctx))
	}
	s.awaitLeaders()
	await.Until(s, "a split, which is refused until every node is well again", func() bool {
		said, err := s.command("cluster split").CombinedOutput()
		t.Logf("%s", said)
		return err == nil
	})
	for _, n := range s.Nodes() {
		n.Kill()
	}
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	for _, n := range s.Nodes() {
		s.check(n.WaitReady(s.ctx))
	}
	time.Sleep(time.Second)
	stop()
	running.Wait()
	s.awaitFigures(figures{Delivered: rounds * len(fleet), Lost: (rounds - 1) * len(fleet)})
	await.Until(s, "the same totals in status", func() bool {
		got, whole := assess(s.ctx)
		return whole && got.Delivered == uint64(rounds*len(fleet))
	})
}

func TestAHistoryCallsNoReadingLostThatIsDatedOutOfOrder(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	const sent, unheard = 6000, 3000
	began := time.Now().UTC().AddDate(0, 0, -2)
	// A wrong clock has put a reading of each page on the other.
	misdated := map[uint32]uint32{100: 4000, 4000: 100, sent - 1: 200}
	for fcnt := range uint32(sent) {
		if fcnt != unheard {
			s.check(station.Offer(m.report(fcnt), began.Add(time.Duration(cmp.Or(misdated[fcnt], fcnt))*time.Second)))
		}
	}
	s.awaitFigures(figures{Delivered: sent - 1, Lost: 1})
	newest := s.run(fmt.Sprintf("meters history %016x", m.eui), " 1 lost,")
	s.run(fmt.Sprintf("meters history %016x %s", m.eui, regexp.MustCompile(`--until \S+`).FindString(newest)), " 0 lost,")
}

func TestAMeterThatSkipsCountersLosesNoReadings(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	s.transmit(station, 2, m)
	s.delivered(2)
	knownbug.Expect(t, "U13-skipped-counters", func() error {
		if lost := decoded[figures](s, "report --json").Lost; lost > 0 {
			return fmt.Errorf("all that it sent was delivered, and %d are lost", lost)
		}
		return nil
	})
}
