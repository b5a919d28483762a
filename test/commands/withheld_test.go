package commands_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestMetersWithNoAppSKeyAreDeliveredAsCiphertext(t *testing.T) {
	s := newSite(t)
	first, second, unprinted, misprinted := newMeter(0, 0), newMeter(1, 0), newMeter(2, 0), newMeter(3, 0)
	first.Version, second.Version, unprinted.Version, misprinted.Version = 1, 2, 2, 2
	list := func(flags string, cells map[meter]string) string {
		text := "dev_eui,dev_addr,nwk_s_key,app_s_key\n"
		for m, cell := range cells {
			text += fmt.Sprintf("%016x,0x%s,%x,%s\n", m.eui, m.Addr, m.NwkSKey[:], cell)
		}
		s.write("list.csv", text)
		return "meters import list.csv --profile strong --fport 2 --confirmed --new-meters " + flags
	}
	printOf := func(m meter) string { return "fingerprint:" + m.AppSKey.Fingerprint().String() }
	s.refused(list("", map[meter]string{first: ""}), "app_s_key is empty")
	s.refused(list("--frame-version 2", map[meter]string{second: "none"}), "needs the key's fingerprint")
	s.run(list("--no-app-s-key", map[meter]string{first: "", second: printOf(second), unprinted: "none", misprinted: printOf(first)}), "4 with no AppSKey")
	s.run("meters show 70b3d57ed0000000", "with no AppSKey")

	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, first, second, unprinted, misprinted)
	damaged := second.report(1)
	damaged.Frame[20] ^= 0x10
	s.check(station.Offer(damaged, time.Time{}))
	await.Until(s, "every verdict", func() bool { // a report that was sent again may get a second
		judged := map[string]bool{}
		for _, verdict := range s.lines("tail --audit --no-follow") {
			judged[verdict.ReportID] = true
		}
		return len(judged) == 5
	})
	if readings := s.delivered(3); !slices.ContainsFunc(readings, func(l line) bool { return l.Outcome == "recovered" }) {
		t.Errorf("none was repaired: %v", readings)
	}
	printed := s.run("tail --no-follow")
	for m, fcnt := range map[meter]uint32{first: 0, second: 1} {
		ciphertext := m.payload(fcnt)
		m.KeyStream(2).XOR(ciphertext, fcnt)
		if want := fmt.Sprintf(`"ciphertext":"%x","no_app_s_key":true}`, ciphertext); !strings.Contains(printed, want) || strings.Count(printed, `"payload":""`) != 3 {
			t.Errorf("want %s in\n%s", want, printed)
		}
		s.run(fmt.Sprintf("explain %016x %d", m.eui, fcnt), fmt.Sprintf("Ciphertext %x", ciphertext))
	}
	if corrections := s.lines("meters correct --wrong-key all"); len(corrections) > 0 {
		t.Errorf("with no key, it decrypted %v", corrections)
	}

	// What was missing comes later.
	s.run(list("", map[meter]string{first: hex.EncodeToString(first.AppSKey[:]), unprinted: printOf(unprinted), misprinted: printOf(misprinted)}), "Changed the AppSKey of 3 meters")
	s.delivered(5)
	if got := s.lines("meters correct --wrong-key unknown"); len(got) != 1 || got[0].DevEUI != frame.EUI64(first.eui).String() || got[0].Payload != hex.EncodeToString(first.payload(0)) {
		t.Errorf("the corrections are %v", got)
	}
}
