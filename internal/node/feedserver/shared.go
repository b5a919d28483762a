package feedserver

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"fernmoor.example/reweave/internal/pki"
)

// sharedSets holds one copy of each list that a caller's streams name. The Go client sends its filters with every shard's stream,
// so a copy for each would use the quota up after a hundred shards.
type sharedSets struct {
	mu   sync.Mutex
	sets map[setName]*sharedSet
}

type setName struct {
	caller pki.Identity
	sum    [sha256.Size]byte
}

type sharedSet struct {
	*euiSet
	streams   int
	unreserve func()
}

// holdSet returns the set of some EUIs, which counts towards the caller's quota until its last stream releases it.
func (s *Server) holdSet(ctx context.Context, euis []uint64) (_ *euiSet, release func(), err error) {
	if len(euis) == 0 {
		return nil, func() {}, nil
	}
	caller, _, _ := pki.Caller(ctx) // the gate has let it in
	list, err := binary.Append(nil, binary.LittleEndian, euis)
	if err != nil {
		return nil, nil, err
	}
	name, all := setName{caller, sha256.Sum256(list)}, &s.filters
	all.mu.Lock()
	defer all.mu.Unlock()
	set := all.sets[name]
	if set == nil {
		unreserve, err := s.reserve(ctx, len(euis)/namesPerFollower)
		if err != nil {
			return nil, nil, err
		}
		set = &sharedSet{euiSet: newEUISet(euis), unreserve: unreserve}
		all.sets[name] = set
	}
	set.streams++
	return set.euiSet, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if set.streams--; set.streams == 0 {
			delete(all.sets, name)
			set.unreserve()
		}
	}, nil
}
