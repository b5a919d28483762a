package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/held"
)

// requestIndex finds the search requests at an address. It is asked for every verified
// frame and seldom has one, so it is a table of chains, where that answer takes
// one read that can be made early. A map takes three, each waiting on the last.
type requestIndex []*SearchRequest

func newRequestIndex(maxHeld int) requestIndex { return make(requestIndex, 64+min(maxHeld/2, 1<<15)) }

// chain returns the start of the list, oldest first, that an address shares with others.
func (x requestIndex) chain(addr frame.NwkAddr) **SearchRequest {
	return &x[codec.Spread(uint64(addr)|2<<32, len(x))]
}

func (x requestIndex) add(s *SearchRequest) {
	const crowd = 64 // bounds the cost at one address; the search still finds the rest
	link, there := x.chain(s.addr), 0
	for ; *link != nil; link = &(*link).next {
		if (*link).addr == s.addr {
			there++
		}
	}
	if there < crowd {
		*link = s
	}
}

// link returns what points to a copy's request, or else the end of its chain.
func (x requestIndex) link(addr frame.NwkAddr, h *held.Copy) **SearchRequest {
	link := x.chain(addr)
	for *link != nil && (*link).Copy != h {
		link = &(*link).next
	}
	return link
}

func (x requestIndex) remove(addr frame.NwkAddr, h *held.Copy) {
	link := x.link(addr, h)
	if s := *link; s != nil {
		*link, s.next = s.next, nil
	}
}
