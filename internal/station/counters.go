package station

import (
	"log/slog"
	"sync/atomic"
)

// counters are totals since the agent started.
type counters struct {
	received        atomic.Uint64 // frames read
	reported        atomic.Uint64
	passed          atomic.Uint64
	noise           atomic.Uint64
	malformed       atomic.Uint64 // datagrams and rxpk objects
	heardUnix       atomic.Int64  // when the packet forwarder last sent a datagram
	downlinks       atomic.Uint64
	cluster, server outboxCounters
}

type outboxCounters struct {
	acked      atomic.Uint64
	rejected   atomic.Uint64 // for good
	turnedAway atomic.Uint64 // neither spooled nor acknowledged: lost
	spoolBytes atomic.Int64  // at present
	stalled    atomic.Bool   // some reports have not been answered in time
	noSpool    atomic.Bool   // it cannot be opened
}

func (c *counters) log(log *slog.Logger) {
	log.Info("totals", "received", c.received.Load(), "reported", c.reported.Load(), "passed", c.passed.Load(),
		"noise", c.noise.Load(), "malformed", c.malformed.Load(), "downlinks", c.downlinks.Load(), "acked", c.cluster.acked.Load(),
		"rejected", c.cluster.rejected.Load(), "turned_away", c.cluster.turnedAway.Load(),
		"passed_late", c.server.acked.Load(), "never_passed", c.server.turnedAway.Load()+c.server.rejected.Load(),
		"spool_bytes", c.cluster.spoolBytes.Load()+c.server.spoolBytes.Load())
}
