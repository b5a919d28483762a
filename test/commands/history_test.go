package commands_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// So few records never fill a segment of a feed. A minute is the shortest history there is.
func TestAQuietClusterServesNoHistoryPastItsAge(t *testing.T) {
	s := newSiteOf(t, 3, "--history", "1m")
	fleet, station := s.register(12), s.station(s.credential("station:"+gateway), client.StationOptions{})
	began := time.Now()
	s.transmit(station, 0, fleet...)
	s.delivered(len(fleet))
	s.run("tail --subscription billing --no-follow")
	s.transmit(station, 1, fleet...)
	s.delivered(2 * len(fleet))

	time.Sleep(50*time.Second - time.Since(began))
	await.Until(s, "the reports and the confirmed readings to age out", func() bool {
		return s.run("tail --no-follow --audit") == "" && len(s.lines("tail --no-follow")) <= len(fleet)
	})
	if took := time.Since(began); took < time.Minute {
		t.Errorf("they were gone after %v", took)
	}
	left := s.lines("tail --no-follow")
	for _, l := range left {
		if l.FCnt != 1 {
			t.Errorf("%+v was confirmed", l)
		}
	}
	if len(left) != len(fleet) {
		t.Errorf("%d of the %d unconfirmed readings are left", len(left), len(fleet))
	}
	s.refused("report --read-within 2", "the nodes hold all readings and reports only since")
}
