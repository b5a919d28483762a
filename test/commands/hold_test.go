package commands_test

import (
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestHeldReadingsGoWhenHistoryWould(t *testing.T) {
	const meters = 60
	s := newSiteOf(t, 3, "--history-bytes", "1")
	for _, n := range s.Nodes() {
		s.check(n.Stop(s.ctx))
	}
	s.check(s.Node(1).Start())
	s.acceptLoss()
	await.Until(s, "the survivor to go on alone", func() bool {
		said, _ := s.command("cluster accept-loss --yes").CombinedOutput()
		return strings.Contains(string(said), "No group is waiting")
	})
	s.readmit(2, 3)
	s.check(s.WaitReady(s.ctx))
	s.open()
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(meters)...)
	s.delivered(meters)
	if got := len(s.lines("tail --no-follow --subscription billing")); got != meters {
		t.Fatalf("the subscription got %d of %d readings", got, meters)
	}
	await.Until(s, "a new name to be owed nothing", func() bool {
		owed := must(s.admin.RegisterAnyway(s.oneStep(), "late")).Unconfirmed
		s.run("consumers remove late --yes")
		return !slices.ContainsFunc(owed, func(span *api.Span) bool { return span.From < span.To })
	})

	// A name that the loss may have taken is told what it misses.
	s.refused("tail --no-follow --subscription late", "reweave consumers register late")
	s.refused("consumers list late", "is registered")
	for range 2 { // as the client repeats it, if a leader changes meanwhile
		s.run("consumers register late", "It will not get the 60 readings")
	}
	s.run("tail --no-follow --subscription late")
}
