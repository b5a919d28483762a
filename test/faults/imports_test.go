//go:build faults && linux

package faults

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
)

// clerks are what operators do to many meters at once, while those go on sending. Every frame is owed.
var clerks = map[string]func(*household){
	"a dense fleet is imported late, by several clerks": func(h *household) {
		fleet := h.neighbours(240, 30)
		h.offerEarly(fleet, 2)
		h.inParts(fleet, func(part []*household) { h.putAll(part) })
		for _, m := range fleet {
			m.settleable()
		}
	},
	"a late import is undone at once, and done again": func(h *household) {
		fleet := h.neighbours(60, 20)
		h.offerEarly(fleet, 3)
		h.inParts(fleet, func(part []*household) {
			h.putAll(part)
			for _, m := range part {
				m.remove()
			}
			h.putAll(part)
		})
		for _, m := range fleet {
			m.settleable()
		}
	},
	"a late import has a wrong EUI and port, and is corrected": func(h *household) {
		h.session.Profile = pick(h.dice, repairable)
		h.offerEarly([]*household{h}, 2)
		mistyped := *h
		mistyped.eui = h.newEUI()
		mistyped.session.Usual.Port++
		mistyped.put(mistyped.row())
		mistyped.remove()
		h.put(h.row())
		h.settleable()
		h.talk(1)
	},
	"a meter sends while it is removed and added again": func(h *household) {
		row, done := h.row(), make(chan struct{})
		h.put(row)
		go func() {
			defer close(done)
			for range 5 {
				h.remove()
				h.put(row)
			}
		}()
		var last reportID
		for range 100 {
			last = h.stations[0].hear(h.next(1, early)[0])
			time.Sleep(5 * time.Millisecond)
		}
		<-done
		h.settleable()
		h.awaitVerdict(last)
	},
	"firmware changes, and nobody tells the registry": func(h *household) {
		h.put(h.row())
		for range 4 {
			h.talk(2)
			h.session.Profile = pick(h.dice, profiles)
		}
	},
}

// neighbours makes meters that share a few addresses.
func (h *household) neighbours(meters, addresses int) (fleet []*household) {
	for i := range meters {
		m := h.rig.newHousehold(h.story, h.dice, h.stations)
		if i >= addresses {
			m.session.Addr = fleet[i%addresses].session.Addr
		}
		fleet = append(fleet, m)
		h.rig.mu.Lock()
		h.rig.storyOf[m.eui] = m
		h.rig.mu.Unlock()
	}
	return fleet
}

// offerEarly has each meter send before it is registered, and waits until the frames are kept.
func (h *household) offerEarly(fleet []*household, each int) {
	var offered []reportID
	for _, m := range fleet {
		for _, c := range m.next(each, early) {
			offered = append(offered, pick(h.dice, h.stations).hear(c))
		}
	}
	for _, id := range offered {
		h.awaitVerdict(id)
	}
}

// inParts works through a fleet twenty meters at a time, with calls that overlap.
func (h *household) inParts(fleet []*household, work func(part []*household)) {
	var calls sync.WaitGroup
	for part := range slices.Chunk(fleet, 20) {
		calls.Go(func() { work(part) })
		time.Sleep(time.Duration(h.rand.IntN(60)) * time.Millisecond)
	}
	calls.Wait()
}

// putAll registers meters in one call, with counters that are past all that they have sent.
func (h *household) putAll(fleet []*household) {
	var rows []*api.Meter
	for _, m := range fleet {
		rows = append(rows, m.row())
	}
	if err := h.insist(func(ctx context.Context) error { return h.rig.putMeters(ctx, rows...) }); err != nil {
		h.errorf("put: %v", err)
	}
}

// startClerks has each clerk work over and over, until the function that it returns is called. It must follow startLives.
func (r *rig) startClerks() (stop func()) {
	stations := []*station{r.handStation(), r.handStation(), r.handStation(), r.handStation()}
	var (
		working sync.WaitGroup
		stopped atomic.Bool
	)
	for name, work := range clerks {
		d := r.fork()
		working.Go(func() {
			for !stopped.Load() && r.ctx.Err() == nil {
				h := r.newHousehold(name, d, stations)
				work(h)
				r.mu.Lock()
				r.storyOf[h.eui] = h
				r.mu.Unlock()
				time.Sleep(time.Second)
			}
		})
	}
	return func() {
		stopped.Store(true)
		working.Wait()
	}
}
