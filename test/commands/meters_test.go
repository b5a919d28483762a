package commands_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// session follows the formula in docs/meters.md.
func (m meter) session() string {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, m.eui), uint32(m.Addr)), m.NwkSKey[:]...))
	return hex.EncodeToString(sum[:8])
}

func (m meter) arguments() string {
	return fmt.Sprintf("%016x %s REWEAVE_NWK_S_KEY=%x REWEAVE_APP_S_KEY=%x", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:])
}

func TestAMetersLife(t *testing.T) {
	s := newSite(t)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	first, second, other := newMeter(1, 0), newMeter(1, 1), newMeter(2, 0)
	eui := fmt.Sprintf("%016x", first.eui)
	list := fmt.Sprintf("id;dev_eui;dev_addr;f_nwk_s_int_key;app_s_key;last_f_cnt_up\r\nm;%s;%s;%X;%X;10\r\n", eui, first.Addr, first.NwkSKey[:], first.AppSKey[:])
	s.write("good.csv", list)
	s.write("bad.csv", list+fmt.Sprintf("n;7,03E+15;26000001;%X;%[1]X;0\r\n", other.NwkSKey[:]))
	const header = " --profile strong --fport 2 --confirmed"

	if said := s.refused("meters import bad.csv", "line 3: dev_eui"); strings.Contains(said, fmt.Sprintf("%X", other.NwkSKey[:4])) {
		t.Errorf("a key is in the error: %s", said)
	}
	s.run("meters import good.csv --dry-run", "Found 1 meter.")
	s.refused("meters show "+eui, "regist")
	s.refused("meters rekey "+first.arguments(), "regist")
	s.run("meters import bad.csv --skip-bad-rows --handover"+header, "Added 1,", "1 left out as bad")
	s.transmit(station, 10, first)
	s.transmit(station, 11, first)
	want := line{DevEUI: eui, Session: first.session(), FCnt: 11, Payload: hex.EncodeToString(first.payload(11)), Outcome: "clean", Stations: []string{gateway}}
	got := s.delivered(1)[0]
	want.Shard = got.Shard
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %+v, want %+v", got, want)
	}

	// Neither importing again nor removing first reopens counter 11.
	s.run("meters import good.csv", "already known 1")
	s.transmit(station, 11, first)
	s.run("meters remove "+eui, "Removed 1 of 1")
	s.refused("meters rekey "+second.arguments(), "was removed")
	s.transmit(station, 12, first) // which is kept until the meter is back
	await.Until(s, "its verdict", func() bool { return strings.Contains(s.run("tail --audit --no-follow"), "unknown_meter") })
	s.run("meters import good.csv" + header)
	s.transmit(station, 11, first)
	s.transmit(station, 13, first)
	s.delivered(3)

	s.run("meters rekey "+second.arguments(), "re-keyed")
	s.run("meters rekey "+second.arguments(), "already")
	s.refused("meters rekey "+first.arguments(), "a later session")
	s.run("meters show "+eui, first.session(), "superseded", second.session(), "current")
	s.run("meters add "+other.arguments()+header, "added")
	s.transmit(station, 0, second, other)
	s.transmit(station, 14, first) // late, from the old session
	s.delivered(6)

	await.Until(s, "a verdict for each report", func() bool {
		verdicts := s.lines("tail --audit --no-follow")
		has := func(reason string) bool {
			return slices.ContainsFunc(verdicts, func(l line) bool { return l.Reason == reason })
		}
		return len(verdicts) >= 9 && has("counter_too_old") && has("unknown_meter")
	})
}

func TestAFirstImportLeavesOpenTheCountersThatAStationStillHolds(t *testing.T) {
	s := newSite(t)
	station, m := s.station(s.credential("station:"+gateway), client.StationOptions{}), newMeter(1, 0)
	row := m.joined()
	row.NextFcnt, row.Profile, row.Fport, row.Confirmed = 600, api.Profile_PROFILE_STRONG, 2, true
	must(s.admin.PutMeters(s.ctx, row))
	for _, fcnt := range []uint32{600, 599, 3, 599, 602} {
		s.transmit(station, fcnt, m)
	}
	s.awaitFigures(figures{Delivered: 4, Lost: 1})
	s.run(fmt.Sprintf("meters history %016x", m.eui), " 1 lost")
}

func TestRekeyingUnderLoadLosesAndRepeatsNothing(t *testing.T) {
	const workers, each, joins = 4, 25, 8
	s := newSite(t)
	s.register(workers * each)
	var load errgroup.Group
	for w := range workers {
		station := s.station(s.credential(fmt.Sprintf("station:%016x", w+1)), client.StationOptions{Transport: client.Transport(w % 2)})
		load.Go(func() error {
			for join := 1; join <= joins; join++ {
				var events errgroup.Group
				for number := w * each; number < (w+1)*each; number++ {
					old, fresh := newMeter(number, join-1), newMeter(number, join)
					events.Go(func() error {
						// The old session's last uplink races the join, whose event comes twice.
						err := station.Offer(old.report(1), time.Time{})
						for range 2 {
							_, putErr := s.admin.PutMeters(s.ctx, fresh.joined())
							err = errors.Join(err, putErr)
						}
						return errors.Join(err, station.Offer(fresh.report(0), time.Time{}))
					})
				}
				if err := events.Wait(); err != nil {
					return err
				}
			}
			return station.Flush(s.ctx)
		})
	}
	await.Until(s, "the load to begin", func() bool { return len(s.lines("tail --no-follow")) > 0 })
	s.Node(2).Kill()
	s.check(load.Wait())

	want := map[string]bool{}
	for number := range workers * each {
		for join := range joins {
			old, fresh := newMeter(number, join), newMeter(number, join+1)
			want[fmt.Sprintf("%s %x", old.session(), old.payload(1))] = true
			want[fmt.Sprintf("%s %x", fresh.session(), fresh.payload(0))] = true
		}
		sessions := must(s.admin.GetMeter(s.ctx, newMeter(number, 0).eui)).Sessions
		if last := sessions[len(sessions)-1]; fmt.Sprintf("%016x", last.Session) != newMeter(number, joins).session() || last.State != api.SessionState_SESSION_STATE_CURRENT {
			t.Errorf("meter %d ends with %v", number, last)
		}
	}
	for _, l := range s.delivered(len(want)) {
		if !want[l.Session+" "+l.Payload] {
			t.Fatalf("a wrong or repeated reading: %+v", l)
		}
		delete(want, l.Session+" "+l.Payload)
	}
}

func TestAnImportSaysUntilWhenTheOldAppSKeyWasUsed(t *testing.T) {
	s := newSite(t)
	station, old := s.station(s.credential("station:"+gateway), client.StationOptions{}), newMeter(1, 0)
	changed := old
	changed.AppSKey[0]++
	s.run("meters add " + old.arguments() + " --profile strong --fport 2 --confirmed")
	s.refused("meters rekey "+changed.arguments()+" --old-key-until 2999-01-01T00:00:00Z", "in the future")
	s.refused("meters rekey "+changed.arguments()+" --old-key-below 1 --old-key-wrong", "together")
	s.run("meters rekey "+changed.arguments()+" --old-key-below 1", "changed the AppSKey")
	s.transmit(station, 0, old)
	s.transmit(station, 1, changed)
	for _, got := range s.delivered(2) {
		if got.Payload != hex.EncodeToString(old.payload(got.FCnt)) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestAHandoverIsReopenedOnlyOnRequest(t *testing.T) {
	s := newSite(t)
	station, m := s.station(s.credential("station:"+gateway), client.StationOptions{}), newMeter(1, 0)
	listAt := func(next int, flags string) string {
		s.write("list.csv", fmt.Sprintf("dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt\n0x%016x,0x%s,%X,%X,%d\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], next))
		return "meters import list.csv --profile strong --fport 2 --confirmed " + flags
	}
	show := fmt.Sprintf("meters show %016x --json", m.eui)
	s.run(listAt(30000, "--handover"), "Added 1,")
	s.run(listAt(20000, "--handover"), "already known 1")
	s.run(show, "30000")
	s.refused(listAt(20000, "--reopen"), "needs --handover")
	s.run(listAt(20000, "--handover --reopen"), "already known 1")
	s.transmit(station, 20000, m)
	s.delivered(1)
	s.run(listAt(20000, "--handover --reopen"), "already known 1")
	s.refused(listAt(10000, "--handover --reopen"), "could not open the counters of 1 meter")
}
