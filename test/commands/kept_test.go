package commands_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/health"
)

func (s *site) totals() health.Totals {
	var report health.Report
	out, _ := s.command("status --json").Output() // an alert makes it fail
	s.check(json.Unmarshal(out, &struct {
		Totals *health.Totals `json:"totals"`
	}{&report.Totals}))
	return report.Totals
}

func TestAFleetIsImportedAfterItsFramesWithNoCounters(t *testing.T) {
	const meters, frames = 40, 3
	s := newSite(t)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	list := "dev_eui,dev_addr,nwk_s_key,app_s_key,profile\n"
	for number := range meters {
		m := newMeter(number, 0)
		m.Profile = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread}[number%4]
		list += fmt.Sprintf("%016x,%s,%X,%X,%s\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], m.Profile)
		for i := range frames {
			report := m.report(uint32(10_000*number + frames - i))
			if m.Profile == frame.Plain {
				report.Crc = api.RadioCRC_RADIO_CRC_GOOD
			}
			s.check(station.Offer(report, time.Time{}))
		}
	}
	s.check(station.Flush(s.ctx))
	await.Until(s, "the verdicts", func() bool { return s.totals().Unrecoverable["unknown_meter"] == meters*frames })
	if out, _ := s.command("status").Output(); !strings.Contains(string(out), "120 waiting, 0 delivered") {
		t.Errorf("the status is\n%s", out)
	}
	s.awaitStatus("gave no reading: unknown_meter")

	s.write("fleet.csv", list)
	s.run("meters import fleet.csv --fport 2 --confirmed", "Added 40", "--new-meters")
	last := map[string]uint32{}
	for _, l := range s.delivered(meters * frames) {
		if l.FCnt <= last[l.DevEUI] || l.Outcome != "clean" {
			t.Errorf("%+v follows counter %d", l, last[l.DevEUI])
		}
		last[l.DevEUI] = l.FCnt
	}
	await.Until(s, "none to wait", func() bool {
		kept := s.totals().Kept
		return kept.Waiting == 0 && kept.Delivered == meters*frames
	})
	await.Until(s, "status to take the reports back", func() bool { return !strings.Contains(s.status(), "gave no reading") })
	for number := range 4 {
		s.run("meters history "+newMeter(number, 0).name(), "3 delivered, 0 lost, 0 failed copies")
	}
}
