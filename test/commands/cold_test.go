package commands_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestADisabledMetersBacklogIsDeliveredAndNothingLater(t *testing.T) {
	s := newSite(t)
	fleet, station, heard := s.register(1), s.station(s.credential("station:"+gateway), client.StationOptions{}), time.Now().Add(-time.Hour)
	_, err := s.admin.DisableMeters(s.ctx, fleet[0].eui)
	s.check(err)
	s.transmit(station, 1, fleet...)
	s.check(station.Offer(fleet[0].report(0), heard))
	s.check(station.Flush(s.ctx))
	await.Until(t, "the earlier reading", func() bool { return len(s.lines("tail --no-follow")) > 0 })
	if got := s.lines("tail --no-follow"); len(got) != 1 || got[0].FCnt != 0 {
		t.Errorf("it delivered %v", got)
	}
}
