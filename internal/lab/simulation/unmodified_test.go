package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// markPlain sets what a radio says of a plain frame. Two stations in three also pass on the CRC, and one of those in the wrong order.
func markPlain(report *api.Report, sent []byte, station int) {
	report.Crc = api.RadioCRC_RADIO_CRC_BAD
	if slices.Equal(report.Frame, sent) {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	switch crc := frame.RadioCRC(sent); station % 3 {
	case 0:
		report.AddReceivedCRC(crc)
	case 1:
		report.AddReceivedCRC(crc<<8 | crc>>8)
	}
}

func TestUnmodifiedMetersAreRepairedThroughAFailoverAndASplit(t *testing.T) {
	scenario(t, 50, func(s *shape) { undamagedFleet(s); splittable(s) }, func(c *cluster) {
		var meters []*meter
		for i := range uint64(50) {
			m := &meter{eui: 1<<38 + i, session: c.newSession()}
			m.session.Profile, meters = frame.Plain, append(meters, m)
		}
		c.do("their keys", func() { c.register(meters...) })
		c.wait(2 * time.Second)
		first := c.leader()
		for fcnt, event := range []func(){func() {}, first.kill, func() { first.start(); c.splitAll() }} {
			event()
			c.wait(2 * time.Second)
			before := c.history.Progress().DeliveredRebuilt
			for _, m := range meters {
				tx := c.encodeUplink(m.eui, &m.session, frame.Uplink{FCnt: uint32(fcnt), Payload: c.randomReading()}, false)
				for i := range 3 { // each copy has one wrong bit, in a byte of its own
					report := newReport(slices.Clone(tx.frame))
					report.Frame[9+14*i+c.IntN(14)] ^= 1 << c.IntN(8)
					markPlain(report, tx.frame, i)
					c.stations[i].hear(report, tx)
				}
				c.wait(5 * ms)
			}
			c.wait(8 * time.Second)
			if rebuilt := c.history.Progress().DeliveredRebuilt - before; rebuilt < int64(len(meters)) {
				c.fail("lost: only %d of %d readings with counter %d were rebuilt, though a vote gives each", rebuilt, len(meters), fcnt)
			}
		}
	})
}
