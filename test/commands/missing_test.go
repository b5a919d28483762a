package commands_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/node/daybook"
	"fernmoor.example/reweave/internal/store/vfs"
)

type expected struct {
	Name                     string
	Delivered, Lost, Missing int
	Silent                   int     `json:"silent_meters"`
	Collected                float64 `json:"collected_share"`
	Days, Types, Stations    []expected
}

func TestEveryReadingThatASilentMeterOwesIsCounted(t *testing.T) {
	s := newSite(t)
	const meters, stopped, rounds, stopAfter, dead = 200, 55, 20, 4, "00800000a000dead"
	list := "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,type,interval\n"
	var fleet []meter
	for number := range meters {
		m := newMeter(number, 0)
		// The odd ones have their interval from their rule.
		fleet, list = append(fleet, m), list+fmt.Sprintf("%016x,%s,%x,%x,0,%s\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], []string{"water,1h", "gas,"}[number%2])
	}
	s.write("meters.csv", list)
	s.write("rules.csv", "type,profile,interval\nwater,strong,\ngas,strong,60m\n")
	s.run("meters import meters.csv --rules rules.csv --fport 2 --confirmed")
	s.run(fmt.Sprintf("meters show %016x", fleet[1].eui), "1h0m0s")

	// The last round was 40 minutes ago. The meters that stop are all behind one station.
	sound, failing := s.station(s.credential("station:"+gateway), client.StationOptions{}), s.station(s.credential("station:"+dead), client.StationOptions{})
	began := time.Now().Add(-(rounds-1)*time.Hour - 40*time.Minute)
	send := func(station *client.Station, round int, some []meter) {
		for _, m := range some {
			s.check(station.Offer(m.report(uint32(round)), began.Add(time.Duration(round)*time.Hour)))
		}
		s.check(station.Flush(s.ctx))
	}
	for round := range rounds {
		send(sound, round, fleet[stopped:])
		if round < stopAfter {
			send(failing, round, fleet[:stopped])
		}
	}
	awaitReport := func(delivered, lost, missing int) (got expected) {
		t.Helper()
		defer func() { t.Logf("%d delivered, %d lost and %d missing", got.Delivered, got.Lost, got.Missing) }()
		await.Until(s, fmt.Sprint(missing, " missing readings"), func() bool {
			got = decoded[expected](s, "report --json")
			return got.Delivered == delivered && got.Lost == lost && got.Missing == missing
		})
		return got
	}
	before := awaitReport(3120, 0, 880)
	if worst := before.Stations[0]; before.Silent != stopped || before.Collected != 0.78 || worst.Name != dead || worst.Missing != 880 || worst.Silent != stopped || before.Types[0].Missing != 28*16 {
		t.Errorf("the report is %+v", before)
	}
	s.run("report", "78.00% of 4,000 came", "880 missing")
	s.run("report --csv", ",880,0.78000,0.78000,0,0,0,\n")
	s.run("report --html", "880 missing")
	s.run("stations list --csv", ",880,55,")
	await.Until(s, "status and the metrics", func() bool {
		said, missing := s.status(), 0
		for _, n := range s.Nodes() {
			var part int
			_, rest, _ := strings.Cut(metricsOf(n), `reweave_expected_readings{outcome="missing"} `)
			_, _ = fmt.Sscan(rest, &part)
			missing += part
		}
		return missing == 880 && strings.Contains(said, "880 missing") && strings.Contains(said, "55 of the 200 meters with an interval")
	})
	silent := s.run("meters export --silent")
	if strings.Count(silent, "\n") != 1+stopped || strings.Count(silent, ","+dead+",16,1,,\n") != stopped {
		t.Errorf("the silent meters are\n%s", silent)
	}

	// A late reading is taken back out. A meter that returns, rejoins or is removed leaves each day's count as it was.
	send(failing, stopAfter, fleet[:1])
	before = awaitReport(3121, 0, 879)
	s.transmit(sound, rounds, fleet[1])
	s.transmit(sound, stopAfter, fleet[2])
	must(s.admin.PutMeters(s.ctx, newMeter(3, 1).joined()))
	s.run(fmt.Sprintf("meters remove %016x", fleet[4].eui))
	for _, n := range s.Nodes() {
		s.check(n.Restart(s.ctx))
	}
	after := awaitReport(3123, 16, 879)
	for i, day := range after.Days {
		if day.Missing != before.Days[i].Missing || after.Silent != stopped-4 || after.Stations[0].Missing != 879 {
			t.Fatalf("the report was %+v, and is %+v", before, after)
		}
	}
	send(failing, 7, fleet[1:2])
	awaitReport(3124, 15, 878)
}

func TestStationsDaysOutlastTheShardsBooksADiskAndTheSite(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s := &site{T: t, ctx: t.Context(), work: t.TempDir()}
	s.Cluster = clustertest.Start(t, localcluster.Config{Binary: program, Shards: 1})
	s.admin = s.client(s.Admin)
	// A shard keeps 8,192 pairs of day and station apart.
	const stations, days = 200, 45
	fleet, now := s.register(stations), time.Now().UTC()
	var all []*client.Station
	for i := range stations {
		all = append(all, s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{}))
	}
	send := func(from, to int) {
		for day := from; day < to; day++ {
			for i, station := range all {
				s.check(station.Offer(fleet[i].report(uint32(day)), now.Truncate(24*time.Hour).AddDate(0, 0, day-days).Add(12*time.Hour)))
			}
			for _, station := range all {
				s.check(station.Flush(s.ctx))
			}
		}
		s.awaitFigures(figures{Delivered: to * stations})
	}
	awaitDays := func(n *localcluster.Node) {
		await.Until(s, "a node's day book", func() bool {
			var delivered uint64
			for back := range uint32(days) {
				for _, day := range must(daybook.In(vfs.System, n.Data).Get(api.DayOf(now.UnixMilli()) - 1 - back)).GetAccounts().GetDays() {
					delivered += day.Tally.Delivered
				}
			}
			return delivered >= 40*stations
		})
	}
	// Node 1 sums the days while one is incomplete, as it is until every station has sent its backlog.
	s.check(all[0].Offer(fleet[0].report(0), now.Truncate(24*time.Hour).AddDate(0, 0, -days).Add(12*time.Hour)))
	s.awaitFigures(figures{Delivered: 1})
	s.check(s.Node(1).Restart(s.ctx))
	await.Until(s, "the first sum", func() bool { return len(must(daybook.In(vfs.System, s.Node(1).Data).List()).AsOfUnixMs) == days })
	send(0, 40)
	s.check(s.Node(1).Restart(s.ctx)) // a node sums the past days every hour, and when it starts
	awaitDays(s.Node(1))
	send(40, days)
	if merged := must(s.admin.GetAccounts(s.ctx, &api.AccountsRequest{})).StationsFrom; merged == 0 {
		t.Fatal("the shard has merged no day")
	}
	s.Node(2).Kill()
	s.check(os.RemoveAll(s.Node(2).Data))
	s.check(s.Node(2).Restart(s.ctx))
	awaitDays(s.Node(2))

	period := fmt.Sprintf("report --server %s --since %dd --until %dd", s.Node(2).Address, days, days-9)
	s.Node(1).Kill()
	s.Node(3).Kill()
	s.check(s.Node(3).Restart(s.ctx))
	awaitDays(s.Node(3))
	got := decoded[expected](s, period+" --json")
	if got.Delivered != 10*stations || len(got.Stations) != stations || got.Stations[0].Delivered != 10 {
		t.Errorf("the first ten days have %d readings, and %d stations", got.Delivered, len(got.Stations))
	}

	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.serveRestored()
	rows := 0
	for _, record := range must(csv.NewReader(strings.NewReader(s.run(period + " --csv --daily"))).ReadAll()) {
		if record[0] == "station" && record[3] == "1" {
			rows++
		}
	}
	if rows != 10*stations {
		t.Errorf("after a restore, %d rows have one station's day", rows)
	}
}
