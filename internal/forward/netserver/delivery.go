package netserver

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/station/semtech"
)

const (
	// A copy that went out later than this after the first would miss the server's
	// deduplication window, and seem to be a retransmission.
	copiesSpread = 150 * time.Millisecond
	// maxSetAside readings wait in memory for gateways that the server ignores.
	// Any more are left in doubt.
	maxSetAside = 1 << 17
)

// delivery follows one transmission's copies through the pusher, on whose
// goroutine all this runs. One acknowledged copy delivers the reading.
type delivery struct {
	server    *Server
	item      *forward.Item
	expires   time.Time // zero for a reading, which is tried without end
	firstSent time.Time
	hopeful   int // copies whose gateways are not ignored
}

// outbound is one copy, and a semtech.Outbound.
type outbound struct {
	*delivery
	gateway uint64
	rxpk    string
	sent    bool
}

func (s *Server) push(t transmission, now time.Time) {
	d := &delivery{server: s, item: t.item, hopeful: len(t.copies)}
	if t.item == nil { // with no answer by then, the meter tries again
		d.item, d.expires = new(forward.Item), now.Add(copiesWithin)
	}
	for _, c := range t.copies {
		s.pusher.Push(c.station, &outbound{delivery: d, gateway: c.station, rxpk: semtech.RXPKOf(t.phyPayload, api.RadioCRC_RADIO_CRC_GOOD, c.report)})
	}
}

func (f *outbound) RXPK() string { return f.rxpk }

func (f *outbound) Wanted(now time.Time) bool {
	switch f.item.Fate() {
	case forward.Delivered:
		return !f.sent && now.Sub(f.firstSent) < copiesSpread
	case forward.Unsure:
		return false
	default:
		return f.expires.IsZero() || now.Before(f.expires)
	}
}

func (f *outbound) Sent(now time.Time) {
	f.sent = true
	if f.firstSent.IsZero() {
		f.firstSent = now
	}
	if f.item.Fate() == forward.Unsent {
		f.item.SetFate(forward.Sent)
	}
	if s := f.server; now.Sub(f.firstSent) > time.Second && !s.pusher.AnsweredSince(now.Add(-probeFor)) {
		s.downNote.Do(func() { s.log.Warn("the network server does not answer; trying again", "address", s.pusher.Address) })
	}
}

func (f *outbound) Acked() {
	if f.item.Fate() == forward.SetAside {
		f.server.setAside--
	}
	f.item.SetFate(forward.Delivered)
}

func (f *outbound) Ignored() {
	s := f.server
	s.ignoredNote.Do(func() {
		s.log.Warn("the network server answers other gateways but not this one; readings that only it heard wait, and are listed as in doubt",
			"gateway", frame.EUI64(f.gateway))
	})
	f.hopeful--
	switch {
	case f.hopeful > 0 || !f.expires.IsZero() || f.item.Fate() == forward.Delivered:
	case s.setAside < maxSetAside:
		s.setAside++
		f.item.SetFate(forward.SetAside)
	default:
		f.item.SetFate(forward.Unsure)
	}
}
