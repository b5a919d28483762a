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

// Random runs give no counter that is out of the search's reach, and correct no header after a join.
func TestTheRightListDeliversWhatTheWrongOneKept(t *testing.T) {
	scenario(t, 51, threeNodes, func(c *cluster) {
		const first, sent = 20_000, 3
		put := func(what string, row *api.Meter) {
			c.do(what, func() { c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{row}}) })
		}
		counted, joining := &meter{eui: 1 << 32, session: c.newSession()}, &meter{eui: 2 << 32, session: c.newSession()}
		counted.session.Profile, joining.session.Profile = frame.Lean, frame.Lean
		tooHigh, wrongPort := counted.listing(), joining.listing()
		tooHigh.NextFcnt, tooHigh.Handover, wrongPort.NextFcnt, wrongPort.Fport = 100*first, false, first, wrongPort.Fport%100+1
		put("a wrong counter", tooHigh)
		put("a wrong port", wrongPort)
		for _, m := range []*meter{counted, joining} {
			for fcnt := range uint32(sent) {
				tx := c.encode(m.eui, &m.session, first+fcnt, c.randomReading(), false)
				c.history.Postpone(tx.origin)
				c.do("a frame that is kept", func() { pick(c, c.stations...).hear(newReport(tx.frame), tx) })
			}
		}
		c.wait(8 * time.Second)
		right, joined := counted.listing(), (&meter{eui: joining.eui, session: c.newSession()}).listing()
		right.NextFcnt = first
		put("the right counter", right)
		put("a join", &api.Meter{DevEui: joined.DevEui, DevAddr: joined.DevAddr, NwkSKey: joined.NwkSKey, AppSKey: joined.AppSKey})
		mended := joining.listing()
		mended.DevAddr, mended.NwkSKey, mended.AppSKey = joined.DevAddr, joined.NwkSKey, joined.AppSKey
		put("the right port", mended)
	})
}
