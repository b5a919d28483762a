package station

import (
	"math"

	"fernmoor.example/reweave/internal/station/semtech"
)

// serverLoad is what an outage would bring to the network server's spool. The nil one is for a gateway that has none.
type serverLoad struct {
	counts *counters
	bytes  float64 // fading as capacity.reports does
	seen   uint64
}

// bytesToResend is about what some frames take in that spool: each rxpk's text, in a datagram and a record.
func bytesToResend(uplinks []semtech.Uplink) (bytes uint64) {
	const wrapping = 12 + 30
	for _, u := range uplinks {
		if !isJoin(u.Report.Frame) {
			bytes += uint64(len(u.RXPK)) + wrapping
		}
	}
	return bytes
}

// holds fades the bytes to the part that is kept, and takes them for those of so many seconds.
// It returns for how many the spool would last, which is infinite while there is no telling.
func (l *serverLoad) holds(kept, seconds float64) float64 {
	if l == nil {
		return math.Inf(1)
	}
	passed, limit := l.counts.passedBytes.Load(), l.counts.server.spoolLimit.Load()
	l.bytes, l.seen = l.bytes*kept+float64(passed-l.seen), passed
	if l.bytes == 0 || limit == 0 && !l.counts.server.noSpool.Load() {
		return math.Inf(1)
	}
	return float64(limit) * seconds / l.bytes
}

func (l *serverLoad) lost() uint64 {
	if l == nil {
		return 0
	}
	return l.counts.server.turnedAway.Load()
}
