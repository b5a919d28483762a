package station

import "math"

// missedRoom lends the frames that the network server has missed up to a quarter of a gateway's room, as far as the cluster's
// reports leave that free. They seldom need any, so nothing is set aside. The nil one is for a gateway with no network server.
type missedRoom struct {
	counts *resendCounters
	bytes  float64 // that an outage would have brought, fading as capacity.reports does
	seen   uint64
}

const missedShare = 4

// bytesToResend is about what a frame takes in that spool: its rxpk's text, in a datagram and a record.
func bytesToResend(rxpk string) uint64 { return uint64(len(rxpk)) + 12 + 30 }

// divide is given what the cluster's spool has claimed of the room, and returns what it may take.
func (m *missedRoom) divide(room, claimed int64) int64 {
	if m == nil {
		return room
	}
	m.counts.spoolLimit.Store(max(min(room/missedShare, room-claimed), 0))
	return room - m.counts.spoolBytes.Load()
}

// holds fades the bytes to the part that is kept, and takes them for those of so many seconds.
// It returns for how many the room would last, which is infinite while a forwarder would send every frame.
func (m *missedRoom) holds(kept, seconds float64) float64 {
	if m == nil {
		return math.Inf(1)
	}
	unaided := m.counts.unaidedBytes.Load()
	if m.bytes, m.seen = m.bytes*kept+float64(unaided-m.seen), unaided; m.bytes == 0 {
		return math.Inf(1)
	}
	return float64(m.counts.spoolLimit.Load()) * seconds / m.bytes
}

func (m *missedRoom) lost() uint64 {
	if m == nil {
		return 0
	}
	return m.counts.turnedAway.Load()
}
