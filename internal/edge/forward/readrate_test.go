//go:build integration

package forward_test

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// readRates has the meters, those that were read, and those read without repair, by group.
type readRates map[string][3]int

func readRatesIn(table string) readRates {
	rates := readRates{}
	for _, record := range must(csv.NewReader(strings.NewReader(table)).ReadAll())[1:] {
		var counts [3]int
		must(fmt.Sscan(strings.Join(record[2:5], " "), &counts[0], &counts[1], &counts[2]))
		rates[record[0]+" "+record[1]] = counts
	}
	return rates
}

// sighting is a reading as its meter and the gateways know it.
type sighting struct {
	meter      uint32
	heard      time.Time
	cleanAtAll bool
}

func naiveReadRates(meters []uint32, sightings []sighting, zone string, last time.Time, days int) readRates {
	rates, location := readRates{}, must(time.LoadLocation(zone))
	for _, meter := range meters {
		var read, withoutRepair int
		for _, s := range sightings {
			for back := range days {
				if s.meter == meter && s.heard.In(location).Format(time.DateOnly) == last.AddDate(0, 0, -back).Format(time.DateOnly) {
					if read = 1; s.cleanAtAll {
						withoutRepair = 1
					}
				}
			}
		}
		groups := []string{"total ", "type " + registered(meter).GetType(), "profile lean"}
		if meter > 0 && meter < labelledMeters {
			groups = append(groups, "tag district="+awkward, "tag wave=3")
		}
		for _, group := range groups {
			rates[group] = [3]int{rates[group][0] + 1, rates[group][1] + read, rates[group][2] + withoutRepair}
		}
	}
	return rates
}

const labelledMeters = 30

// byTheManual runs the SQL that docs/report.md names through psql.
func (c *cluster) byTheManual(db *database, zone string, last time.Time, days int) readRates {
	script := string(must(os.ReadFile("../../../deploy/example/read.sql")))
	return readRatesIn(run(c.t, "sh", "-c", `"$1" meters export --json --credential "$2" | psql -q --csv -v ON_ERROR_STOP=1 -f "$3" -v days=$4 -v last=$5 -v zone=$6 "$7"`, "sh",
		binary, c.Dir.Admin(), file(c.t, "read.sql", script), fmt.Sprint(days), last.Format(time.DateOnly), zone, db.url))
}

func (c *cluster) reported(zone string, last time.Time, days int, flags ...string) readRates {
	return readRatesIn(c.reweave(append([]string{"report", "--csv", "--read-within", fmt.Sprint(days), "--time-zone", zone, "--until", last.Format(time.DateOnly)}, flags...)...))
}

func (c *cluster) rescued() (total int) {
	for _, day := range must(c.admin.GetAccounts(c.t.Context(), &api.AccountsRequest{})).Days {
		total += int(day.Tally.Rescued)
	}
	return total
}

func TestTheTableTellsRescuesAndGivesTheReportsReadRate(t *testing.T) {
	t.Parallel()
	const meters, addedLater, erased = 60, 50, 7
	c, db, random := startCluster(t), startPostgres(t, "-c", "timezone=Pacific/Kiritimati"), rand.New(rand.NewPCG(1, 2))
	db.exec(secondTables)
	c.register(addedLater)
	c.label(labelledMeters)
	c.reweave("consumers", "register", consumerName+"/second")
	forwarder := c.forward("postgres", db.url)
	var stations [3]*client.Station
	for i := range stations {
		stations[i] = must(client.NewStation(must(c.Issue(pki.StationIdentity(uint64(1+i)))), client.StationOptions{}))
		defer stations[i].Close()
		check(stations[i].WaitConnected(t.Context()))
	}
	var id uint64
	offer := func(station int, data []byte, heard time.Time) {
		id++
		check(stations[station].Offer(&api.Report{Id: id, Frame: data, Marks: uint32(fleet.Layout().Marks(data)), FrequencyHz: 868_100_000, DataRate: 7, RssiDbm: -110}, heard))
	}
	// A station's times are a little off, so all keep away from the zones' midnights.
	latest := time.Now().Truncate(15 * time.Minute).Add(-7 * time.Minute)
	var sightings []sighting
	var lateCopies []func()
	var recovered, rescued int
	for meter := range uint32(meters) {
		if meter == addedLater {
			c.register(meters)
		}
		heard := latest.Add(-time.Duration(random.IntN(60)) * time.Hour)
		for fcnt := range random.Uint32N(3) {
			s, air := sighting{meter, heard.Add(time.Duration(int(fcnt)-2) * 5 * time.Hour), true}, onAir(meter, 1+fcnt)
			if random.IntN(3) == 0 {
				offer(0, air, s.heard)
			} else {
				offer(0, damaged(air, 14, 20), s.heard)
				offer(1, damaged(air, 33, 39), s.heard)
				if recovered++; random.IntN(2) == 0 {
					lateCopies = append(lateCopies, func() { offer(2, air, s.heard) })
				} else {
					s.cleanAtAll, rescued = false, rescued+1
				}
			}
			sightings = append(sightings, s)
		}
	}
	db.awaitCount(t, len(sightings), "reweave_readings")
	db.awaitCount(t, recovered, "reweave_readings WHERE rescued AND recovered")

	// Some copies find the forwarder running, some its table too slow to update, and some come while it is down.
	third := len(lateCopies) / 3
	bring := func(copies []func()) {
		for _, one := range copies {
			one()
		}
	}
	bring(lateCopies[:third])
	db.awaitCount(t, recovered-third, "reweave_readings WHERE rescued")
	db.exec(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN NEW; END';
		CREATE TRIGGER slow AFTER UPDATE ON reweave_readings FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	bring(lateCopies[third : 2*third])
	awaitLogged(t, forwarder, "stay marked as rescued")
	offer(0, onAir(0, 9), latest)
	sightings = append(sightings, sighting{0, latest, true})
	db.awaitCount(t, len(sightings), "reweave_readings")
	forwarder.Kill()
	db.exec("DROP TRIGGER slow ON reweave_readings")
	bring(lateCopies[2*third:])
	await.Until(t, "the cluster's count of rescues", func() bool { return c.rescued() == rescued })
	check(forwarder.Start())
	db.awaitCount(t, rescued, "reweave_readings WHERE rescued")
	db.awaitCount(t, recovered, "reweave_readings WHERE recovered")

	// A new table meets the late copies before it has their readings.
	c.forward("postgres", db.url, "--table", "second", "--name", consumerName+"/second")
	db.awaitCount(t, len(sightings), "second")
	db.awaitCount(t, rescued, "second WHERE rescued")

	c.reweave("meters", "erase", fleet.EUI(erased).String(), "--yes")
	var left []uint32
	for meter := range uint32(meters) {
		if meter != erased {
			left = append(left, meter)
		}
	}
	expect := func(zone string, last time.Time, days int, ways map[string]readRates) {
		for way, got := range ways {
			if want := naiveReadRates(left, sightings, zone, last, days); !maps.Equal(got, want) {
				t.Errorf("%d days up to %v in %s, by %s:\n got %v\nwant %v", days, last, zone, way, got, want)
			}
		}
	}
	for i, zone := range []string{"UTC", "Asia/Kathmandu", "America/Anchorage"} {
		last, days := latest.In(must(time.LoadLocation(zone))).AddDate(0, 0, -i%2), 1+i
		expect(zone, last, days, map[string]readRates{
			"the feeds": c.reported(zone, last, days), "the table": c.reported(zone, last, days, "--postgres", db.url), "the manual": c.byTheManual(db, zone, last, days),
		})
	}

	// No feed is old enough for the days on which the clocks change.
	db.exec("CREATE TABLE earlier PARTITION OF reweave_readings DEFAULT")
	for zone, day := range map[string]string{"Europe/Berlin": "2025-03-30", "America/Havana": "2025-11-02", "America/Santiago": "2025-09-07"} {
		last, rows := must(time.Parse(time.DateOnly, day)), []string{}
		for i, meter := range left {
			s := sighting{meter, last.Add(time.Duration(i%2*48+i/2-10) * 30 * time.Minute), i%3 > 0}
			sightings = append(sightings, s)
			rows = append(rows, fmt.Sprintf("(999, %d, '%s', '%v', '', '', 0, 1, false, true, '', '{}', %t)", i, s.heard.Format(time.RFC3339), fleet.EUI(meter), !s.cleanAtAll))
		}
		db.exec(`INSERT INTO reweave_readings (shard, feed_offset, time, dev_eui, dev_addr, session, fcnt, fport, confirmed, recovered, payload, stations, rescued) VALUES %s`, strings.Join(rows, ","))
		expect(zone, last, 1, map[string]readRates{"the table": c.reported(zone, last, 1, "--postgres", db.url), "the manual": c.byTheManual(db, zone, last, 1)})
	}
}
