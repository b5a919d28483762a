package commands_test

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestTakeFencesAHolderThatHasFollowedASplit(t *testing.T) {
	const meters = 90
	s := newSite(t)
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("cluster split")
	earlier := s.follow(s.admin.NewSubscription("billing", client.SubscribeOptions{}).Run)
	s.transmit(station, 0, fleet...)
	await.Until(t, "the children's readings", func() bool { got, _ := earlier.state(); return got == meters })

	later := s.admin.NewSubscription("billing", client.SubscribeOptions{ToEnd: true})
	s.check(later.Take(s.ctx))
	await.Until(t, "the earlier holder to be fenced", func() bool { _, err := earlier.state(); return errors.Is(err, client.ErrFenced) })

	s.transmit(station, 1, fleet...)
	s.delivered(2 * meters)
	got := 0
	s.check(later.Run(s.ctx, func(b *api.ReadingBatch) error { got += len(b.Readings); return nil }))
	if got != meters {
		t.Errorf("the later holder got %d readings, and %d were new", got, meters)
	}
}
