package station

import (
	"context"
	"log/slog"
	"sync/atomic"
)

// counters are totals since the agent started.
type counters struct {
	received      atomic.Uint64 // frames read
	reported      atomic.Uint64
	passed        atomic.Uint64
	handedOver    atomic.Uint64 // passed frames that were left to the forwarder
	noise         atomic.Uint64
	malformed     atomic.Uint64 // datagrams and rxpk objects
	downlinks     atomic.Uint64
	lateDownlinks atomic.Uint64
	cluster       outboxCounters
	server        resendCounters
}

type resendCounters struct {
	acked, rejected, turnedAway atomic.Uint64 // as an outbox's
	unaidedBytes                atomic.Uint64 // of the passed frames that no forwarder would have sent, had the server missed them
	spoolBytes, spoolLimit      atomic.Int64
}

type outboxCounters struct {
	acked      atomic.Uint64
	rejected   atomic.Uint64 // for good
	turnedAway atomic.Uint64 // lost, since the spool could not take them or has given them up
	heardUnix  atomic.Int64  // when the packet forwarder last sent a datagram
	spoolLimit atomic.Int64
	spoolBytes atomic.Int64 // at present
	spoolClaim atomic.Int64 // as Spool.Claimed
	shelfBytes atomic.Int64 // of acknowledged reports, which give way to the spool
	opened     atomic.Bool  // so those three are known
	stalled    atomic.Bool  // some reports have not been answered in time
	noSpool    atomic.Bool  // it cannot be opened, or written
	stuck      holdup       // the outbox takes nothing from its inlet
}

// onDisk is all that the gateway has there, which is part of its room as the free space is.
func (c *counters) onDisk() int64 {
	return c.cluster.spoolBytes.Load() + c.cluster.shelfBytes.Load() + c.server.spoolBytes.Load()
}

// totals names them as the log does.
func (c *counters) totals() []slog.Attr {
	count := func(name string, n *atomic.Uint64) slog.Attr { return slog.Uint64(name, n.Load()) }
	return []slog.Attr{count("received", &c.received), count("reported", &c.reported), count("passed", &c.passed),
		count("noise", &c.noise), count("malformed", &c.malformed), count("downlinks", &c.downlinks), count("late_downlinks", &c.lateDownlinks),
		count("acked", &c.cluster.acked), count("rejected", &c.cluster.rejected), count("turned_away", &c.cluster.turnedAway),
		count("handed_over", &c.handedOver), count("passed_late", &c.server.acked), slog.Uint64("never_passed", c.server.turnedAway.Load()+c.server.rejected.Load()),
		slog.Uint64("spool_bytes", uint64(c.cluster.spoolBytes.Load()))}
}

// logTotals gives the sums over some gateways.
func logTotals(log *slog.Logger, all ...*counters) {
	sums := new(counters).totals()
	for _, c := range all {
		for i, total := range c.totals() {
			sums[i].Value = slog.Uint64Value(sums[i].Value.Uint64() + total.Value.Uint64())
		}
	}
	log.LogAttrs(context.Background(), slog.LevelInfo, "totals", sums...)
}
