package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/held"
)

// requestIndex finds the search requests at an address. It is asked for every verified
// frame and seldom has one, so it is a table of chains, where that answer takes
// one read that can be made early. A map takes three, each waiting on the last.
//
// Each link of a chain is a cache miss, so the table grows to keep most chains empty, up to a size that space.HeldBytes counts on.
type requestIndex struct {
	chains      []*SearchRequest
	count, most int
}

const leastChains, chainsEach = 1 << 10, 4

func newRequestIndex(maxHeld int) requestIndex {
	return requestIndex{chains: make([]*SearchRequest, min(64+maxHeld, leastChains)), most: min(maxHeld/2, 1<<17)}
}

// chain returns the start of the list, oldest first, that an address shares with others.
func (x *requestIndex) chain(addr frame.NwkAddr) **SearchRequest {
	return &x.chains[codec.Spread(uint64(addr)|2<<32, len(x.chains))]
}

func (x *requestIndex) add(s *SearchRequest) {
	if size := len(x.chains); chainsEach*x.count > size && size < x.most {
		x.resize(min(4*size, x.most))
	}
	x.put(s)
}

func (x *requestIndex) put(s *SearchRequest) {
	const crowd = 64 // bounds the cost at one address; the search still finds the rest
	link, there := x.chain(s.addr), 0
	for ; *link != nil; link = &(*link).next {
		if (*link).addr == s.addr {
			there++
		}
	}
	if there < crowd {
		*link, x.count = s, x.count+1
	}
}

func (x *requestIndex) resize(chains int) {
	old := x.chains
	x.chains, x.count = make([]*SearchRequest, chains), 0
	for _, s := range old {
		for s != nil {
			one := s
			s, one.next = one.next, nil
			x.put(one)
		}
	}
}

// link returns what points to a copy's request, or else the end of its chain.
func (x *requestIndex) link(addr frame.NwkAddr, h *held.Copy) **SearchRequest {
	link := x.chain(addr)
	for *link != nil && (*link).Copy != h {
		link = &(*link).next
	}
	return link
}

func (x *requestIndex) remove(addr frame.NwkAddr, h *held.Copy) {
	link := x.link(addr, h)
	if s := *link; s != nil {
		*link, s.next, x.count = s.next, nil, x.count-1
	}
	if size := len(x.chains); size > 4*leastChains && 16*chainsEach*x.count < size { // a rush is over
		x.resize(size / 4)
	}
}
