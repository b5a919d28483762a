package commands_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAFrameFromBeforeAnErasureIsNotDeliveredAfterIt(t *testing.T) {
	s := newSite(t)
	fleet, station, heard := s.register(1), s.station(s.credential("station:"+gateway), client.StationOptions{}), time.Now()
	s.run(fmt.Sprintf("meters erase %016x", fleet[0].eui))
	s.register(1)
	s.check(station.Offer(fleet[0].report(0), heard)) // as from a spool
	s.check(station.Flush(s.ctx))
	s.transmit(station, 1, fleet...)
	delivered := func(fcnt uint32) bool {
		return slices.ContainsFunc(s.lines("tail --no-follow"), func(l line) bool { return l.FCnt == fcnt })
	}
	await.Until(t, "the later reading", func() bool { return delivered(1) })
	if delivered(0) {
		t.Error("a frame that was heard before the erasure was delivered")
	}
	if audit := s.lines("tail --audit --no-follow"); len(audit) != 1 {
		t.Errorf("the audit shows %v", audit)
	}
}
