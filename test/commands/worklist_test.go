package commands_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/ops/crew"
)

func TestTheOperatorIsToldWhereToSendACrew(t *testing.T) {
	long.Skip(t)
	s := newSite(t)
	// Each gateway has ten meters. The first gateway dies, the second damages its frames, and meters 20 and 21 are in trouble by themselves.
	const gateways, each, flat, hidden, never = 12, 10, 20, 21, 22
	list := "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,external_id\n"
	var fleet []meter
	for number := range gateways * each {
		m := newMeter(number, 0)
		fleet, list = append(fleet, m), list+fmt.Sprintf("%016x,%s,%x,%x,0,=W-%d\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], number)
	}
	s.write("meters.csv", list)
	s.run("meters import meters.csv --profile strong --fport 2 --confirmed --interval 2s")
	s.run("alarms set station-down 30s", "station_down")
	var stations []*client.Station
	for i := range gateways {
		stations = append(stations, s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{}))
	}
	round := func(fcnt uint32) {
		for i, m := range fleet {
			r := m.report(fcnt)
			switch {
			case i == never, fcnt > 2 && (i < each || i == flat), i == hidden && fcnt%2 == 1:
				continue
			case i/each == 1 && i%each < 8:
				r.Frame[20] ^= 0x55
			}
			s.check(stations[i/each].Offer(r, time.Time{}))
		}
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for fcnt := uint32(0); ; fcnt++ {
			if round(fcnt); fcnt == 3 {
				stations[0].Close()
			}
			select {
			case <-stop:
				return
			case <-time.After(time.Second):
			}
		}
	}()
	defer func() { close(stop); <-stopped }()

	await.Until(s, "the alerts", func() bool {
		text := metricsOf(s.Node(1))
		return strings.Contains(text, `reweave_station_fault{fault="station_down",station="0000000000000001"} 1`) &&
			strings.Contains(text, `reweave_station_fault{fault="station_damaging",station="0000000000000002"} 1`)
	})
	if said := s.status(); !strings.Contains(said, "1 of 12 stations is down") || !strings.Contains(said, "1 of 12 stations damages its frames") {
		t.Errorf("status says\n%s", said)
	}
	var work crew.List
	s.check(json.Unmarshal([]byte(s.run("worklist --json --limit 3")), &work))
	var got []string
	for _, g := range work.Gateways {
		got = append(got, fmt.Sprint(uint64(g.Station), " ", g.Fault, " ", g.Meters))
	}
	for _, m := range work.Meters {
		if m.Cause == crew.BehindGateway {
			m.ExternalID = "one"
		}
		got = append(got, fmt.Sprint(m.ExternalID, " ", m.Cause, " ", uint64(m.Gateway)))
	}
	const want = "1 station_down 10, 2 station_damaging 0, =W-20 stopped 3, =W-21 poor_signal 3, =W-22 never_heard 0, one gateway 1, one gateway 1, one gateway 1"
	if strings.Join(got, ", ") != want || work.MetersFound != each+3 {
		t.Errorf("of %d meters, the list has %q", work.MetersFound, got)
	}
	s.run("worklist --csv", ",'=W-20,stopped,0000000000000003,")
	t.Log(s.run("worklist --limit 2", "=W-20", "These are 5 of 13 meters."))

	s.refused("alarms ack readings_lost --for-good", "at most 7d")
	s.refused("alarms ack node_down", "no alarm that an operator can change")
	s.refused("alarms set readings_lost 100%", "from 0.1% to 50%")
	s.run("credential issue viewer desk")
	s.run("alarms list --credential viewer-desk.pem", "30s")
	s.refused("alarms ack station_down --credential viewer-desk.pem", "a viewer credential may not")
	s.run("alarms ack station_down 00:00:00:00:00:00:00:01 --for 3d --note Thursday", "0000000000000001", "Thursday")
	s.run("alarms ack station_damaging --for-good")
	s.run("alarms set meters_silent 20%")
	t.Log(s.run("status", "healthy", "(Thursday): 1 of 12 stations is down", "Acknowledged for good"))
	s.run("alarms unack station_down")
	s.refused("status", "1 of 12 stations is down")
}
