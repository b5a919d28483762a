package commands_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

func TestReachingTheEndHidesNoHandlersError(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(60), s.station(s.credential("station:"+gateway), client.StationOptions{})
	c, errLate := s.client(s.Admin), errors.New("the handler failed beyond the end")
	type handler = func(*api.ReadingBatch) error
	for fcnt, run := range []func(handler) error{
		func(h handler) error {
			return c.NewSubscription("billing", client.SubscribeOptions{ToEnd: true, Concurrent: true}).Run(s.ctx, h)
		},
		func(h handler) error {
			return c.ReadReadings(s.ctx, client.ReadOptions{ToEnd: true, Concurrent: true}, h)
		},
	} {
		// Shard 0 reaches its end, and gets more. Only then do the others reach theirs.
		begun, beyond, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		begin := sync.OnceFunc(func() { close(begun) })
		go func() {
			ended <- run(func(b *api.ReadingBatch) error {
				if b.Shard != 0 {
					<-beyond
				} else if last := len(b.Readings) - 1; last >= 0 && int(b.Readings[last].Fcnt) == fcnt {
					close(beyond)
					time.Sleep(500 * time.Millisecond)
					return errLate
				} else {
					begin()
				}
				return nil
			})
		}()
		<-begun
		s.transmit(station, uint32(fcnt), fleet...)
		if err := <-ended; !errors.Is(err, errLate) {
			t.Errorf("way %d ended with %v", fcnt, err)
		}
	}
}
