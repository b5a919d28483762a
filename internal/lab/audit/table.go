package audit

import (
	"sync"
	"sync/atomic"
)

// stationTable finds a station by its gateway EUI, which happens three times for
// each report. Stations are never removed, so a look-up needs no lock, and costs
// one cache miss where a sync.Map costs several.
type stationTable struct {
	chains [1 << chainBits]atomic.Pointer[station]

	mu  sync.Mutex // held to add
	all []*station
}

const chainBits = 15

func (t *stationTable) chain(eui uint64) *atomic.Pointer[station] {
	return &t.chains[eui*0x9e3779b97f4a7c15>>(64-chainBits)]
}

// find returns nil for a station that has offered nothing.
func (t *stationTable) find(eui uint64) *station {
	s := t.chain(eui).Load()
	for s != nil && s.eui != eui {
		s = s.next
	}
	return s
}

// list returns the stations by their numbers.
func (t *stationTable) list() []*station {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all
}

func (t *stationTable) findOrAdd(eui uint64) *station {
	if s := t.find(eui); s != nil {
		return s
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.find(eui)
	if s == nil {
		s = &station{eui: eui, number: uint64(len(t.all)), next: t.chain(eui).Load(), pages: map[uint64]*page{}}
		t.chain(eui).Store(s)
		t.all = append(t.all, s)
	}
	return s
}
