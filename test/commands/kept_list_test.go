package commands_test

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAnOperatorListsTheAddressesWhoseFramesWillExpire(t *testing.T) {
	s := newSite(t)
	known, left, stranger := s.register(1)[0], newMeter(1, 0), newMeter(2, 0)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, known, left, stranger)
	s.transmit(station, 1, known, left)
	lists := func(frames map[*meter]int) func() bool {
		return func() bool {
			said := s.run("meters expiring --within 72h")
			all := strings.Count(said, gateway) == len(frames)
			for m, count := range frames {
				all = all && strings.Contains(said, fmt.Sprintf("\n%v,%d,", m.Addr, count))
			}
			return all
		}
	}
	await.Until(s, "both unknown addresses", lists(map[*meter]int{&left: 2, &stranger: 1}))
	if said := s.run("meters expiring", "dev_addr,"); strings.Contains(said, gateway) {
		t.Errorf("new frames are said to expire within a day:\n%s", said)
	}
	s.register(2)
	await.Until(s, "only the stranger's address", lists(map[*meter]int{&stranger: 1}))
	s.refused("meters expiring --within 0s", "more than 0")
}
