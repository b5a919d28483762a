package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Random runs seldom correct an EUI while frames below the imported counter still wait. Here a wrong port keeps them waiting.
func TestKeptFramesOutlastTheCorrectionOfAnEUI(t *testing.T) {
	scenario(t, 50, threeNodes, func(c *cluster) {
		const sent = 3
		m := &meter{eui: 1 << 32, session: c.newSession()}
		m.session.Profile = frame.Lean
		for fcnt := range uint32(sent) {
			tx := c.encode(m.eui, &m.session, fcnt, c.randomReading(), false)
			c.history.Postpone(tx.origin)
			c.do("an early frame", func() { pick(c, c.stations...).hear(newReport(tx.frame), tx) })
		}
		c.wait(8 * time.Second)
		wrong, right := m.listing(), m.listing()
		wrong.DevEui, wrong.Fport, wrong.NextFcnt, right.NextFcnt = m.eui+1, wrong.Fport%100+1, sent, sent
		wrong.Handover, right.Handover = true, true // or any frame could have those counters, and the kept ones would need no claim
		c.do("the wrong row", func() { c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{wrong}}) })
		c.wait(2 * time.Second)
		c.do("its correction", func() {
			c.removeMeters(&api.RemoveMetersRequest{DevEuis: []uint64{wrong.DevEui}})
			c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{right}})
		})
	})
}
