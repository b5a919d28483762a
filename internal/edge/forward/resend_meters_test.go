//go:build integration

package forward_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// The table has each meter's first reading, and none of the later ones. The operator's list has today's sessions and counters.
func TestMetersThatChangedSinceTheBackupGetTheirReadingsAgain(t *testing.T) {
	t.Parallel()
	const rejoined, removed, erased, added, unmodified, returned, leaked = 0, 1, 2, 3, 4, 5, 6
	c, db, backup := startCluster(t), startPostgres(t), filepath.Join(t.TempDir(), "backup")
	newKeys, plain := fleet, fleet
	newKeys.Seed, plain.Profile = 2, frame.Plain
	put := func(f sim.Fleet, meter, next uint32) {
		m, s := registered(meter), f.Session(meter)
		m.DevAddr, m.NwkSKey, m.AppSKey, m.NextFcnt = uint32(s.Addr), s.NwkSKey[:], s.AppSKey[:], next
		if m.Fport, m.Confirmed, m.Adr = uint32(s.Usual.Port), s.Usual.Confirmed, s.Usual.ADR; f.Profile == frame.Plain {
			m.Profile = api.Profile_PROFILE_PLAIN
		}
		must(c.admin.LoadMeters(t.Context(), func(yield func(*api.Meter) bool) { yield(m) }, nil))
	}
	memory, id := client.NewMemory(1<<20), uint64(0)
	connect := func() *client.Station {
		station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{Memory: memory}))
		check(station.WaitConnected(t.Context()))
		return station
	}
	station := connect()
	send := func(f sim.Fleet, fcnt uint32, meters ...uint32) {
		for _, meter := range meters {
			id++
			sent := f.AppendFrame(nil, &sim.Transmission{Meter: meter, FCnt: fcnt})
			report := &api.Report{Id: id, Frame: sent, FrequencyHz: 868_100_000, DataRate: 7}
			if f.Profile == frame.Plain {
				report.Crc = api.RadioCRC_RADIO_CRC_GOOD
			}
			check(station.Offer(report, time.Time{}))
		}
		check(station.Flush(t.Context()))
	}
	round := func(fcnt uint32) {
		send(fleet, fcnt, rejoined, removed, erased, added, returned, leaked)
		send(plain, fcnt, unmodified)
	}
	removeAndErase := func(flags ...string) {
		c.reweave(append([]string{"meters", "remove", fleet.EUI(removed).String(), fleet.EUI(leaked).String()}, flags...)...)
		c.reweave(append([]string{"meters", "erase", fleet.EUI(erased).String(), fleet.EUI(returned).String()}, flags...)...)
	}
	rows := func(meter uint32) int {
		return db.count("SELECT count(*) FROM reweave_readings WHERE dev_eui = '" + fleet.EUI(meter).String() + "'")
	}
	c.register(added)
	put(plain, unmodified, 1)
	put(fleet, returned, 1)
	put(fleet, leaked, 1)
	forwarder := c.forward("postgres", db.url)
	c.reweave("backup", backup)
	put(fleet, added, 1)
	round(1)
	db.awaitCount(t, 7, "reweave_readings")
	check(forwarder.Stop(t.Context()))
	round(2)
	put(newKeys, rejoined, 1)
	send(newKeys, 1, rejoined)
	c.readings(15)
	removeAndErase()
	first := time.Now().Format(time.RFC3339Nano)
	time.Sleep(5500 * time.Millisecond) // a backlog's times can be 5 s off
	put(fleet, returned, 3)
	put(newKeys, leaked, 1)
	send(fleet, 3, removed, returned, leaked)
	send(newKeys, 1, leaked)
	station.Close()
	for _, n := range c.nodes {
		n.Kill()
	}

	dir, _, _ := c.restoreShut(backup, "--postgres", db.url)
	await.Until(t, "the admission", func() bool {
		return exec.CommandContext(t.Context(), binary, "credential", "admit", "--all", "--credential", dir.Admin()).Run() == nil
	})
	for _, verb := range []string{"remove", "erase"} {
		if said, err := exec.CommandContext(t.Context(), binary, "meters", verb, fleet.EUI(added).String(), "--credential", dir.Admin()).CombinedOutput(); err == nil || !bytes.Contains(said, []byte("--at")) {
			t.Errorf("with no time, %s said: %s", verb, said)
		}
	}
	removeAndErase("--at", first)
	put(fleet, returned, 4)
	put(newKeys, leaked, 2)
	stale := registered(leaked)
	if counts := must(c.admin.LoadMeters(t.Context(), func(yield func(*api.Meter) bool) { yield(stale) }, nil)); counts.Superseded != 1 {
		t.Errorf("the import of keys that had been removed gave %v", counts)
	}
	c.open(dir)
	put(newKeys, rejoined, 2)
	put(fleet, added, 3)
	put(plain, unmodified, 3)
	check(forwarder.Start())
	station = connect()
	defer station.Close()
	send(fleet, 3, added)
	await.Until(t, "the readings", func() bool {
		return !memory.Owes() && rows(rejoined) >= 3 && rows(added) >= 3 && rows(unmodified) >= 2 &&
			rows(removed) >= 2 && rows(returned) >= 2 && rows(leaked) >= 3 && c.unconfirmed("postgres") == 0
	})
	for meter, want := range map[uint32]int{rejoined: 3, erased: 1, added: 3, unmodified: 2, removed: 2, returned: 2, leaked: 3} {
		if got := rows(meter); got != want {
			t.Errorf("meter %d has %d rows, want %d", meter, got, want)
		}
	}
	if got := db.count("SELECT count(*) FROM reweave_readings WHERE fcnt = 2 AND dev_eui = '" + fleet.EUI(returned).String() + "'"); got != 0 {
		t.Error("a reading from before an erasure was delivered")
	}
}
