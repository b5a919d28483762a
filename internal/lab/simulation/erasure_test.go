package simulation

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/feed"
)

// storedIn counts a feed's records on disk that have some bytes in them.
func (c *cluster) storedIn(f *feed.Feed, some []byte) (count int) {
	reader := f.NewReader()
	for offset := must(f.Oldest()); offset < f.End(); {
		run := must(reader.Read(offset))
		for _, record := range run.All() {
			if bytes.Contains(record, some) {
				count++
			}
		}
		offset = run.End
	}
	return count
}

// The times are those of docs/meters.md. One consumer never confirms the meter's readings.
func TestAnErasedMetersBytesLeaveEveryDiskInTime(t *testing.T) {
	for name, quiet := range map[string]bool{"busy": false, "quiet": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 66, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 20, 256<<20 }, func(c *cluster) {
				c.archive.stalled = true
				c.wait(time.Second)
				var payloads, frames [2][]byte // of the meter that is erased, and of another
				for i := range payloads {
					m := &meter{eui: 1<<32 + uint64(i), session: c.newSession()}
					m.session.Profile, payloads[i] = frame.Lean, c.randomReading()
					c.do("a meter", func() { c.register(m) })
					tx := c.encode(m.eui, &m.session, 0, payloads[i], false)
					frames[i] = tx.frame
					c.do("its reading", func() { c.stations[0].hear(newReport(tx.frame), tx) })
				}
				if quiet {
					c.clients.After(0, c.stopFleet)
				}
				c.wait(10 * time.Second)
				require := func(when string, erased, other, reports int) {
					for _, m := range c.active() {
						m.kill() // so that nothing is read from memory
						m.start()
						c.settle()
						looked := false
						m.life.Go(func() {
							s := m.life.shards[0]
							got := [...]int{c.storedIn(s.Readings, payloads[0]), c.storedIn(s.Readings, payloads[1]), c.storedIn(s.Verdicts, frames[0])}
							if looked = true; got != [...]int{erased, other, reports} {
								c.fail("%s, node %d stores the erased reading, the other, and the erased report %v times", when, m.id, got)
							}
						})
						c.await("a look at the feeds", patience, func() bool { return looked })
					}
				}
				after := c.billing.cursors[0]
				require("at first", 1, 1, 1)
				c.do("the erasure", func() {
					c.insistInOrder("EraseMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
						_, err := admin.EraseMeters(ctx, &api.RemoveMetersRequest{DevEuis: []uint64{1 << 32}, Ticket: ticket})
						return err
					})
				})
				for began := c.calendar(); c.calendar() < began+c.keepHistory+48*time.Hour; c.wait(time.Second) {
					c.leap(time.Hour)
				}
				require("after the history and two days", 0, 1, 0)
				c.archive.cursors[0] = after // the audit reads the rest again, and knows nothing of this erasure
			})
		})
	}
}
