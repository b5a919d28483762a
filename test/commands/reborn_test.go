package commands_test

import (
	"os"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAShardThatBeginsAgainKeepsReadingsForEveryConsumer(t *testing.T) {
	const meters = 60
	s := newSiteOf(t, 4)
	for _, name := range []string{"archive", "billing"} {
		must(s.admin.AwaitRegistration(s.oneStep(), name))
	}
	s.check(s.Node(1).Stop(s.ctx))
	s.check(s.Node(1).Start())
	s.awaitHealthy() // so the survivor has caught up
	for _, n := range s.Nodes()[1:] {
		n.Kill()
		s.check(os.RemoveAll(n.Data))
	}
	for _, n := range s.Nodes()[1:] {
		s.check(n.Start())
	}
	await.Until(s, "every shard to go on", func() bool {
		_ = s.command("cluster accept-loss --yes").Run() // the nodes may still be starting
		_ = s.command("credential admit node 2 3").Run()
		return s.command("status --nodes-only").Run() == nil
	})
	s.open()
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(meters)...)
	s.delivered(meters)
	for _, name := range []string{"archive", "billing"} {
		if got := len(s.lines("tail --no-follow --subscription " + name)); got != meters {
			t.Errorf("%s got %d of %d readings", name, got, meters)
		}
	}
}
