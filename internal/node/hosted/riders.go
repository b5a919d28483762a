package hosted

import (
	"slices"
	"sync"

	"fernmoor.example/reweave/internal/node/feedserver"
)

// riders are the subscriptions that this node serves from one shard. While it leads, their commands end each entry that may bring readings.
type riders struct {
	mu  sync.Mutex
	all []*feedserver.Rider // never changed in place
}

func (rs *riders) add(r *feedserver.Rider) (remove func()) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.all = append(slices.Clip(rs.all), r)
	return func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		rs.all = slices.DeleteFunc(slices.Clone(rs.all), func(other *feedserver.Rider) bool { return other == r })
	}
}

func (rs *riders) list() []*feedserver.Rider {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.all
}
