package shard

import "fernmoor.example/reweave/frame"

// suspectIndex finds the suspects at an address. It is asked for every verified
// frame and seldom has one, so it is a table of chains, where that answer takes
// one read that can be made early. A map takes three, each waiting on the last.
type suspectIndex []*Suspect

func newSuspectIndex(maxHeld int) suspectIndex { return make(suspectIndex, 64+min(maxHeld/2, 1<<15)) }

// chain returns the start of the list, oldest first, that an address shares with others.
func (x suspectIndex) chain(addr frame.NwkAddr) **Suspect {
	return &x[Spread(uint64(addr)|2<<32, len(x))]
}

func (x suspectIndex) add(s *Suspect) {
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

// link returns what points to a copy's suspect, or else the end of its chain.
func (x suspectIndex) link(addr frame.NwkAddr, h *Held) **Suspect {
	link := x.chain(addr)
	for *link != nil && (*link).Held != h {
		link = &(*link).next
	}
	return link
}

func (x suspectIndex) remove(addr frame.NwkAddr, h *Held) {
	link := x.link(addr, h)
	if s := *link; s != nil {
		*link, s.next = s.next, nil
	}
}
