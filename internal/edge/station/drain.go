package station

import (
	"errors"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

const (
	// maxBacklog reports are on offer at most, and maxLoaded or a chunk more wait in memory for their turn.
	maxBacklog, maxLoaded = 1024, 1536
	// The cluster's turns set the pace, and mostPerTick leaves room to catch up with them.
	// Where nobody gives turns, unpacedPerTick makes 500 a second, which a whole fleet can send at once.
	mostPerTick, unpacedPerTick = 300, 50
	// Backlog that has been refused for so long makes room for other backlog. If that has been refused
	// too, it waits longer, or a shard's outage would have its reports sent round at full speed.
	yieldAfter, rotateAfter = 3 * time.Second, 15 * time.Second
)

// deferRefused keeps the backlog of a shard that is waiting from taking every place. It needs mu.
func (o *outbox) deferRefused(now time.Time) {
	if !o.anyRefused {
		return
	}
	patience := yieldAfter
	if len(o.loaded) > 0 && o.loaded[0].WasDeferred() {
		patience = rotateAfter
	}
	crowded := len(o.loaded) > 0 && len(o.backlog) > maxBacklog-unpacedPerTick
	o.anyRefused = false
	for id, p := range o.backlog {
		switch o.anyRefused = o.anyRefused || p.refused; {
		case !p.refused:
		case p.refusedSince.IsZero():
			p.refusedSince = now
		case crowded && now.Sub(p.refusedSince) >= patience && o.uplink.Withdraw(id):
			delete(o.backlog, id)
			o.finish(p)
		}
	}
}

// offerBacklog offers what has its turn, and asks for the next. It needs mu.
func (o *outbox) offerBacklog() {
	if len(o.loaded) > 0 {
		o.counts.stalled.Store(true)
	}
	upTo, paced := o.uplink.Turn()
	most := unpacedPerTick
	if paced {
		most = mostPerTick
	}
	for range min(most, maxBacklog-len(o.backlog), len(o.loaded)) {
		e, offer := o.loaded[0], o.uplink.Offer
		if e.Uncertain {
			offer = o.uplink.OfferUncertain
		}
		if paced && e.Heard.After(upTo) {
			break
		}
		p := &pending{Entry: e, place: withSpool}
		if err := offer(e.Report, e.Heard); errors.Is(err, client.ErrMalformed) { // as junk is that has passed a record's check
			o.countRejected()
			p.answered, o.sinceLoad.settled = true, true
			o.finish(p)
		} else if err != nil {
			break // for now, as when an id from an earlier run is in use
		} else {
			o.backlog[e.Report.Id] = p
		}
		o.loaded[0] = spool.Entry{}
		o.loaded = o.loaded[1:]
	}
	o.uplink.SetBacklog(describeBacklog(o.loaded))
}

// describeBacklog goes by the first few, so that a long pause behind them does not make them look sparse.
func describeBacklog(loaded []spool.Entry) client.Backlog {
	const few = 128
	if len(loaded) == 0 {
		return client.Backlog{}
	}
	last := min(len(loaded)-1, few)
	return client.Backlog{Reports: len(loaded), Next: loaded[0].Heard, Apart: loaded[last].Heard.Sub(loaded[0].Heard) / time.Duration(max(last, 1))}
}

// wantsBacklog needs mu.
func (o *outbox) wantsBacklog(now time.Time) bool {
	if len(o.loaded) >= maxLoaded || o.sparesBacklog(now) {
		return false
	}
	o.loadedAt, o.sinceLoad = now, progress{}
	return true
}

// progress is what the uplink has answered.
type progress struct{ settled, refused bool }

// sparesBacklog needs mu, and is only ever true in a shared agent. In an outage each tick parks a few more reports, and
// reading their chunk again for those would take all of its CPU, and a megabyte for each gateway. So an outbox that has backlog
// reads more only once the uplink answers, and seldom if that only refuses.
func (o *outbox) sparesBacklog(now time.Time) bool {
	switch {
	case o.isBehind == nil:
		return false
	case o.isBehind():
		return true
	case len(o.backlog)+len(o.loaded) == 0 || o.sinceLoad.settled:
		return false
	}
	return !o.sinceLoad.refused || now.Sub(o.loadedAt).Abs() < o.loadEvery
}
