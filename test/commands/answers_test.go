package commands_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestExplainAndHistorySayWhatHasExpired(t *testing.T) {
	s := newSiteOf(t, 3, "--history", "1m")
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	s.run("consumers register billing")
	first := s.delivered(1)[0]
	s.check(s.admin.Confirm(s.ctx, "billing", client.Cursors{first.Shard: first.Offset + 1}))
	type story struct {
		Complete bool
		Summary  []string
		Packets  []any
	}
	explain := func(fcnt int) story { return decoded[story](s, fmt.Sprintf("explain %016x %d --json", m.eui, fcnt)) }
	time.Sleep(time.Minute)
	await.Until(s, "the reading to expire", func() bool { return len(explain(0).Packets) == 0 })
	if told := explain(0); told.Complete || !strings.Contains(told.Summary[0], "has expired") {
		t.Errorf("of a reading that has expired, it says %+v", told)
	}

	began := time.Now().Add(-10 * time.Second)
	for _, fcnt := range []uint32{1, 2, 4, 5} {
		s.offerAt(station, m.report(fcnt), began.Add(time.Duration(fcnt)*time.Second))
	}
	s.delivered(4)
	said := s.run(fmt.Sprintf("meters history %016x", m.eui), " 4 delivered, 1 lost")
	if from := regexp.MustCompile(`Readings.* before (\S+)`).FindStringSubmatch(said); from == nil || must(time.Parse(time.RFC3339, from[1])).After(began) {
		t.Errorf("its note does not fit its readings:\n%s", said)
	}
	if told := explain(3); !told.Complete || !strings.Contains(told.Summary[0], "Nothing was heard") {
		t.Errorf("of a reading that was never heard, it says %+v", told)
	}
	s.run(fmt.Sprintf("meters history %016x --since 1h", m.eui), "at least 4 delivered")

	must(s.admin.PutMeters(s.ctx, newMeter(0, 1).joined()))
	if told := explain(0); told.Complete || !strings.Contains(told.Summary[0], "has expired") {
		t.Errorf("once its meter has joined again, it says %+v", told)
	}
}

func TestAConsumerHasOneLag(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	shard := s.delivered(1)[0].Shard
	// Its first holder is sent that reading, and dies.
	conn := must(grpc.NewClient(s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(s.credential("consumer:billing").ClientTLS())), grpc.WithNoProxy()))
	request := &api.SubscribeRequest{Name: "billing", Holder: must(s.admin.Register(s.ctx, "billing")).Holder, Take: []uint32{shard}}
	stream := must(api.NewFeedClient(conn).Subscribe(s.ctx, request))
	await.Until(s, "the reading", func() bool { return len(must(stream.Recv()).Readings) > 0 })
	s.check(conn.Close())
	for fcnt := range uint32(40) {
		s.transmit(station, 1+fcnt, m)
	}
	s.delivered(41)
	s.run("tail --no-follow --subscription billing")
	await.Until(s, "status to agree with the list", func() bool {
		return regexp.MustCompile(`billing +0 +1 `).MatchString(s.run("consumers list")) && strings.Contains(s.status(), " 1 readings behind, of which 1 in doubt")
	})
}

func TestAnExitCodeTellsOfWorkLeftUndone(t *testing.T) {
	s := newSite(t)
	undone := func(line string, says ...string) {
		t.Helper()
		cmd := s.command(line)
		out, _ := cmd.CombinedOutput()
		for _, text := range says {
			if code := cmd.ProcessState.ExitCode(); code != 2 || !strings.Contains(string(out), text) {
				t.Errorf("reweave %s: want exit code 2 and %q, got %d and\n%s", line, text, code, out)
			}
		}
	}
	served, later := newMeter(0, 0), newMeter(1, 0)
	s.write("fleet.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,mac_version\n"+strings.Replace(served.row("1.0.3"), ",26", ",0x26", 1)+later.row("1.1"))
	undone("meters import fleet.csv --dry-run", "leaves out 1 meter")
	undone("meters import fleet.csv", "Added 1,", "leaves out 1 meter")
	undone(fmt.Sprintf("meters remove %016x %016x", served.eui, later.eui), "Removed 1 of 2", fmt.Sprintf("does not know %016x", later.eui))
	s.run(fmt.Sprintf("meters remove %016x", served.eui), "Removed 0 of 1")
}

func TestAHistoryMissesWhatTheReportDoesOfAMeterThatReturns(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(3), s.station(s.credential("station:"+gateway), client.StationOptions{})
	first := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -4).Add(30 * time.Minute)
	for _, m := range fleet {
		row := m.joined()
		row.IntervalS = new(uint32(3600))
		must(s.admin.PutMeters(s.ctx, row))
		s.offerAt(station, m.report(0), first)
	}
	s.delivered(3)
	// One has sent nothing meanwhile, one has used 30 counters, and one has joined again.
	rejoined, back := newMeter(2, 1), first.Add(72*time.Hour)
	must(s.admin.PutMeters(s.ctx, rejoined.joined()))
	for _, r := range []*api.Report{fleet[0].report(1), fleet[1].report(31), rejoined.report(0)} {
		s.offerAt(station, r, back)
	}
	s.delivered(6)
	middle := fmt.Sprintf(" --since %s --until %[1]s", first.AddDate(0, 0, 1).Format(time.DateOnly))
	s.run("report"+middle, " 7 lost", " 72 missing")
	for i, want := range []string{" 0 lost, 24 overdue", " 7 lost, 17 overdue", " 0 lost, 24 overdue"} {
		s.run(fmt.Sprintf("meters history %016x", fleet[i].eui)+middle, want, " 24 missing")
	}
}

func TestAHistoryMissesNoReadingThatWasNotExpected(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(4), s.station(s.credential("station:"+gateway), client.StationOptions{})
	put := func(m meter, interval time.Duration) {
		row := m.joined()
		row.Profile, row.Fport, row.Confirmed, row.IntervalS = api.Profile_PROFILE_STRONG, 2, true, new(uint32(interval.Seconds()))
		must(s.admin.PutMeters(s.ctx, row))
	}
	const day = 24 * time.Hour
	sent := 0
	send := func(m meter, fcnt uint32, ago time.Duration) {
		s.offerAt(station, m.report(fcnt), time.Now().Add(-ago))
		sent++
		s.delivered(sent)
	}
	// Two are daily and then become hourly. One of those has left out a day.
	for i, m := range fleet[:2] {
		put(m, day)
		send(m, 0, time.Duration(1+i)*day)
		send(m, 1, 0)
		put(m, time.Hour)
	}
	// Two are out of service for a while, and one of those returns with other keys.
	for _, m := range fleet[2:] {
		put(m, 2*time.Second)
		s.transmit(station, 0, m)
	}
	sent += 2
	s.delivered(sent)
	must(s.admin.RemoveMeters(s.ctx, fleet[2].eui, fleet[3].eui))
	time.Sleep(8 * time.Second)
	for i, m := range []meter{newMeter(3, 1), fleet[2]} {
		back := time.Now()
		put(m, 2*time.Second)
		send(m, uint32(i), time.Since(back))
	}
	for i, want := range []int{0, 1, 0, 0} {
		line := fmt.Sprintf("meters history %016x", fleet[i].eui)
		got := 0
		for _, e := range decoded[struct{ Events []struct{ Missing int } }](s, line+" --json").Events {
			got += e.Missing
		}
		if got != want {
			t.Errorf("want %d missing between the readings in\n%s", want, s.run(line))
		}
	}
}

func TestTheWorstServedMeterStaysListedThroughItsRejoins(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	sent := 0
	send := func(from, to uint32, wantLost int) {
		t.Helper()
		for fcnt := from; fcnt < to; fcnt, sent = fcnt+1, sent+1 {
			s.transmit(station, fcnt, m)
		}
		s.delivered(sent)
		worst := decoded[struct{ Meters []struct{ Lost int } }](s, "meters worst --json").Meters
		if len(worst) != min(wantLost, 1) || wantLost > 0 && worst[0].Lost != wantLost {
			t.Fatalf("after %d readings, want %d lost, got %v", sent, wantLost, worst)
		}
	}
	send(0, 1, 0)
	send(41, 42, 40)
	for join, pending := range []bool{false, true} {
		m = newMeter(0, 1+join)
		row := m.joined()
		if row.Pending = pending; pending {
			must(s.admin.PutMeters(s.ctx, row))
			send(0, 1, 40)
		}
		for range 2 { // a repeat adds nothing
			must(s.admin.PutMeters(s.ctx, m.joined()))
		}
		send(uint32(join), uint32(join)+1, 40)
	}
	for _, n := range s.Nodes() {
		s.check(n.Restart(s.ctx))
	}
	send(3, 4, 41)
	send(2, 3, 40)
	s.run("report", " 40 lost")
	send(4, 85, 40) // which makes 128 counters
	send(85, 128, 0)
}

func TestABacklogClearsTheLossesThatAMeterTookIntoItsNextSession(t *testing.T) {
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, m)
	s.transmit(station, 2, m)
	s.delivered(2)
	awaitLost := func(want ...int) {
		t.Helper()
		await.Until(t, fmt.Sprintf("a list with %v lost", want), func() bool {
			worst := decoded[struct{ Meters []struct{ Lost int } }](s, "meters worst --json").Meters
			return len(worst) == len(want) && (len(want) == 0 || worst[0].Lost == want[0])
		})
	}
	must(s.admin.PutMeters(s.ctx, newMeter(0, 1).joined()))
	awaitLost(1)
	s.transmit(station, 1, m)
	awaitLost()

	must(s.admin.PutMeters(s.ctx, newMeter(0, 2).joined()))
	s.transmit(station, 6, m) // a backlog can also show a gap
	awaitLost(3)
	s.transmit(station, 4, m)
	s.delivered(5)
	for _, n := range s.Nodes() {
		s.check(n.Restart(s.ctx))
	}
	awaitLost(2)
}

func TestASimulatedRunLeavesOnlyItsOwnStationsKnown(t *testing.T) {
	s := newSite(t)
	s.run("sim run --scenario normal --profile lean --payloads water --meters 4000 --stations 3 --rate 1000 --duration 4s --second-passes 0 --credential " + s.Dir.Admin())
	if known := decoded[struct{ Stations []any }](s, "stations list --json").Stations; len(known) != 3 {
		t.Errorf("%d stations are known", len(known))
	}
}
