package netserver

import (
	"context"
	"sync"
)

// errands holds deliveries about which the cluster is to be asked. The server's fates guards it.
type errands struct {
	byShard map[uint32][]*delivery
	wake    chan struct{}
}

func (e *errands) add(shard uint32, d *delivery) {
	e.byShard[shard] = append(e.byShard[shard], d)
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// runErrands sets a field of the server, and gives run what is added there, a shard at a time, until stop is called.
func (s *Server) runErrands(field **errands, run func(context.Context, uint32, []*delivery)) (stop func()) {
	e := &errands{map[uint32][]*delivery{}, make(chan struct{}, 1)}
	s.fates.Lock()
	*field = e
	s.fates.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-e.wake:
			}
			s.fates.Lock()
			byShard := e.byShard
			e.byShard = map[uint32][]*delivery{}
			s.fates.Unlock()
			for shard, deliveries := range byShard {
				run(ctx, shard, deliveries)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
