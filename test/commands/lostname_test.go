package commands_test

import (
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAConsumerThatALossHasTakenGetsTheReadingsFromBeforeASplit(t *testing.T) {
	const meters = 60
	s := newSite(t)
	s.run("consumers register first")
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(meters)...)
	s.delivered(meters)
	s.run("cluster split")
	rollBack := s.copyDisk(1)
	s.run("consumers register second")
	s.killNodes()
	rollBack()
	s.acceptLoss()
	for _, n := range s.Nodes()[1:] {
		s.requireGivenUp(n)
		s.readmit(n.ID)
	}
	await.Until(s, "every shard to go on", func() bool {
		_ = s.command("cluster accept-loss --yes").Run() // their replicas may still be starting
		return s.command("status --nodes-only").Run() == nil
	})
	s.open()
	s.wantInOrder("the name that is left", s.lines("tail --no-follow --subscription first"), meters, 0)
	s.wantInOrder("the name that was lost", s.lines("tail --no-follow --subscription second"), meters, 0)
}
