package commands_test

import (
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

type figures struct{ Delivered, Rescued, Lost int }

type namedFigures struct {
	Name string
	figures
}

type accounts struct {
	figures
	Days, Types, Stations []namedFigures
}

func decoded[T any](s *site, command string) (v T) {
	s.Helper()
	s.check(json.Unmarshal([]byte(s.run(command)), &v))
	return v
}

func (s *site) awaitFigures(want figures) (got accounts) {
	s.Helper()
	defer func() { s.Logf("the report has %+v", got.figures) }()
	await.Until(s, fmt.Sprintf("a report of %+v", want), func() bool {
		got = decoded[accounts](s, "report --json")
		return got.figures == want
	})
	return got
}

// offerDamaged sends a copy with some bytes wrong.
func (s *site) offerDamaged(station *client.Station, m meter, fcnt uint32, wrong int) {
	report := m.report(fcnt)
	report.Id ^= 1 << 31
	for i := range wrong {
		report.Frame[16+i] ^= byte(0x35 + 7*i)
	}
	s.check(station.Offer(report, time.Time{}))
	s.check(station.Flush(s.ctx))
}

func TestReportAndHistoryTellWhatHappened(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(3), s.station(s.credential("station:"+gateway), client.StationOptions{})
	m, eui := fleet[0], fmt.Sprintf("%016x", fleet[0].eui)
	typed := m.joined()
	typed.Type = new("=<b>gas")
	must(s.admin.PutMeters(s.ctx, typed))
	s.transmit(station, 0, fleet...)
	s.offerDamaged(station, m, 1, 1)
	s.offerDamaged(station, m, 2, 1)
	s.offerDamaged(station, m, 3, 40)
	s.delivered(5)
	s.transmit(station, 6, m)
	s.transmit(station, 2, fleet[1])
	s.awaitFigures(figures{7, 2, 4})

	s.transmit(station, 1, m) // its clean copy
	s.transmit(station, 5, m)
	want := figures{8, 1, 3}
	got := s.awaitFigures(want)
	if !slices.Equal(got.Types, []namedFigures{{"=<b>gas", figures{5, 1, 2}}, {"", figures{3, 0, 1}}}) || !slices.Equal(got.Stations, []namedFigures{{gateway, want}}) {
		t.Errorf("the report is %+v", got)
	}
	s.run("report --since 2d", "8 delivered, 1 rescued", gateway)
	s.run("report --csv", "type,'=<b>gas,,5,1,2,")
	s.run("report --html", "=&lt;b&gt;gas", "<rect")
	s.refused("report --since soon", "is no time")
	await.Until(s, "status to agree", func() bool {
		out, _ := s.command("status").Output()
		return strings.Contains(string(out), "8 delivered, 1 rescued (9.09%), 3 lost")
	})

	await.Until(s, "the failed copy", func() bool { return strings.Contains(s.run("meters history "+eui+" --since 24h"), "1 failed copies") })
	s.run("meters history "+eui, "5 delivered, 2 lost", "3-4", "failed copy: too damaged", "recovered", "current")
	s.run("meters history "+eui+" --json", hex.EncodeToString(m.payload(6)))
	s.run("meters history "+eui+" --since 0s", "0 delivered, 0 lost, 0 failed", "Its last reading was at")
	s.refused("meters history 0000000000000001", "never been registered")

	if worst := s.run("meters worst --csv"); worst != fmt.Sprintf("dev_eui,lost,rescued,profile,type,external_id,tags\n%s,2,1,strong,'=<b>gas,,\n%016x,1,0,strong,,,\n", eui, fleet[1].eui) {
		t.Errorf("the worst served are\n%s", worst)
	}
	if list := s.run("meters export", eui+",26000000,"); strings.Count(list, "\n") != 4 || strings.Contains(list, hex.EncodeToString(m.NwkSKey[:])) {
		t.Errorf("the export is\n%s", list)
	}

	station.Close()
	for _, n := range s.Nodes() {
		n.Kill()
	}
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	s.check(s.WaitReady(s.ctx))
	s.awaitFigures(want)
	list := decoded[struct {
		Stations []struct {
			Station  string
			LastSeen time.Time `json:"last_seen"`
		}
	}](s, "stations list --json").Stations
	if len(list) != 1 || list[0].Station != gateway || time.Since(list[0].LastSeen) > 5*time.Minute {
		t.Errorf("after a restart the stations are %+v", list)
	}
}

// The simulator knows which readings had a clean copy, and the feed shows the gaps.
func TestReportAgreesWithTheSimulator(t *testing.T) {
	s := newSite(t)
	truth := decoded[struct {
		Delivered, Recovered int
		Late                 int `json:"recovered_late"`
		Rebuilt              int `json:"delivered_rebuilt"`
	}](s, "sim run --json --profile strong --scenario storm --meters 300 --stations 20 --rate 300 --duration 5s --credential "+s.Dir.Admin())
	counters := map[string][]uint32{}
	for _, l := range s.delivered(truth.Delivered) {
		counters[l.Session] = append(counters[l.Session], l.FCnt)
	}
	want := figures{Delivered: truth.Delivered, Rescued: truth.Recovered + truth.Late}
	for _, delivered := range counters {
		want.Lost += int(slices.Max(delivered)-slices.Min(delivered)) + 1 - len(delivered)
	}
	if want.Lost == 0 || want.Rescued == 0 || truth.Rebuilt <= want.Rescued {
		t.Fatalf("the storm was too mild: %+v, of which %d were rebuilt", want, truth.Rebuilt)
	}
	s.awaitFigures(want)
}

func TestAMeterThatHasGoneSilentIsCountedAndListed(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(3), s.station(s.credential("station:"+gateway), client.StationOptions{})
	heard := time.Now().Add(-60 * time.Hour)
	s.check(station.Offer(fleet[0].report(0), heard))
	s.transmit(station, 0, fleet[1])
	s.delivered(2)
	s.run("report", "no reading yesterday or today: 1.")
	if list := s.run("meters export --silent", fmt.Sprintf("%016x", fleet[0].eui), heard.UTC().Format(time.DateOnly)); strings.Count(list, "\n") != 2 {
		t.Errorf("the silent meters are\n%s", list)
	}
	s.transmit(station, 9, fleet[0])
	s.awaitFigures(figures{3, 0, 8})
	s.run("report --json", `"silent_meters":0`)
}

func TestAWrongKeyShowsAsOverdueReadingsUntilItIsMended(t *testing.T) {
	s := newSite(t)
	old, m, station := newMeter(0, 0), newMeter(0, 1), s.station(s.credential("station:"+gateway), client.StationOptions{})
	put := func(m meter, key []byte) {
		meter := m.joined()
		meter.Profile, meter.Fport, meter.Confirmed, meter.NwkSKey, meter.IntervalS = api.Profile_PROFILE_STRONG, 2, true, key, new(uint32(3600))
		must(s.admin.PutMeters(s.ctx, meter))
	}
	awaitOverdue := func(want int) {
		await.Until(s, fmt.Sprint(want, " overdue readings"), func() bool {
			out, _ := s.command("status --json").Output()
			return strings.Contains(string(out), fmt.Sprintf(`"overdue":%d,`, want))
		})
	}
	put(old, old.NwkSKey[:])
	awaitOverdue(0)
	joined := time.Now().Add(-40*time.Hour - 40*time.Minute)
	s.offerAt(station, old.report(0), joined)
	s.delivered(1)
	put(m, []byte("not its real key"))
	for fcnt := range uint32(40) {
		s.offerAt(station, m.report(fcnt), joined.Add(time.Duration(fcnt+1)*time.Hour))
	}
	awaitOverdue(40)
	put(m, m.NwkSKey[:])
	s.delivered(41)
	awaitOverdue(0)
}

func TestReportsOfSuccessiveDaysAddUpToTheTotal(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(4), s.station(s.credential("station:"+gateway), client.StationOptions{})
	now := time.Now().UTC()
	day := func(back int) string { return now.AddDate(0, 0, -back).Format(time.DateOnly) }
	for fcnt, d := range []struct{ back, meters int }{{3, 4}, {1, 3}, {0, 1}} {
		for _, m := range fleet[:d.meters] {
			s.check(station.Offer(m.report(uint32(fcnt)), now.AddDate(0, 0, -d.back).Add(time.Duration(d.back)*time.Millisecond)))
		}
		s.check(station.Flush(s.ctx))
	}
	s.awaitFigures(figures{Delivered: 8})

	for back, want := range []int{1, 3, 0, 4} {
		period := fmt.Sprintf("report --since %s --until %[1]s", day(back))
		got := decoded[accounts](s, period+" --json")
		if got.Delivered != want || len(got.Days) != 1 || want > 0 && (got.Types[0].Delivered != want || got.Stations[0].Delivered != want) {
			t.Errorf("%s gave %+v, want %d readings", period, got, want)
		}
		s.run(period+" --csv", fmt.Sprintf("total,,%s,%d,", day(back), want))
		s.run(period, fmt.Sprintf("From %s to %[1]s (UTC): %d delivered", day(back), want))
		s.run(period+" --html", fmt.Sprintf("%d delivered", want))
	}
	s.run("report --until "+day(1), "7 delivered")
	s.refused("report --since 1d --until 2d", "before")

	sums := map[string]int{}
	for _, record := range must(csv.NewReader(strings.NewReader(s.run("report --csv --daily"))).ReadAll())[1:] {
		sums[record[0]] += must(strconv.Atoi(record[3]))
		sums[record[0]+" "+record[2]] += must(strconv.Atoi(record[3]))
	}
	for _, by := range []string{"day", "type", "station"} {
		if sums[by] != 8 || sums["total"] != 8 || sums[by+" "+day(3)] != 4 || sums[by+" "+day(1)] != 3 {
			t.Errorf("by %s, the daily rows add up to %v", by, sums)
		}
	}
}
