package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

// Each test here has much of a kind of traffic that the random runs have only now and then.

func TestABacklogOfDaysIsDeliveredInAFleetWithRadioLoss(t *testing.T) {
	scenario(t, 50, func(s *shape) { threeNodes(s); s.fleetSize, s.limits.UsualGaps, s.limits.MostGaps = 300, 1, 2 }, func(c *cluster) {
		var cohorts []*cohort
		c.do("days of readings", func() {
			for range 4 {
				k := c.newCohort(6)
				k.importRightly(k.residents)
				for k.frames = 400; k.frames > 0 && k.residents[0].next < lastCounter; {
					k.sendForDays(k.residents)
				}
				cohorts = append(cohorts, k)
			}
		})
		c.wait(6 * time.Second)
		c.leap(keptFor - time.Hour)
		c.wait(2 * time.Second)
		for _, k := range cohorts {
			k.emptySpool(len(k.spool))
		}
	})
}

// hearDamaged has each of so many new meters send one frame, of which a station hears a copy for each kind of damage.
func (c *cluster) hearDamaged(count uint64, profile frame.Profile, fopts []byte, damages ...func([]byte)) {
	var meters []*meter
	for i := range count {
		m := &meter{eui: 1<<38 + i, session: c.newSession()}
		m.session.Profile, meters = profile, append(meters, m)
	}
	c.do("their keys", func() { c.register(meters...) })
	c.wait(2 * time.Second)
	for _, m := range meters {
		tx := c.encodeUplink(m.eui, &m.session, frame.Uplink{Payload: c.randomReading(), FOpts: fopts}, false)
		for i, damage := range damages {
			report := newReport(slices.Clone(tx.frame))
			damage(report.Frame)
			report.Marks = uint32(tx.layout.Marks(report.Frame))
			c.stations[i].hear(report, tx)
		}
		c.wait(5 * ms)
	}
	c.wait(6 * time.Second)
	if rebuilt := c.history.Progress().DeliveredRebuilt; rebuilt < int64(count) {
		c.fail("lost: only %d of %d readings were rebuilt, though each had a copy with one damaged byte", rebuilt, count)
	}
}

func (c *cluster) damageOneByte(data []byte) { data[8+c.IntN(30)] ^= byte(1 + c.IntN(255)) }

func undamagedFleet(s *shape) { s.nodes, s.shards, s.fleetSize, s.damaged = 3, 2, 300, 0 }

func TestEqualFOptsShareNoVerdictAndStopNoRepair(t *testing.T) {
	scenario(t, 50, undamagedFleet, func(c *cluster) { c.hearDamaged(200, frame.Full, c.randomBytes(12), c.damageOneByte) })
}

func TestEqualDamageSharesNoVerdictAndStopsNoRepair(t *testing.T) {
	scenario(t, 50, undamagedFleet, func(c *cluster) {
		c.hearDamaged(100, frame.Lean, nil, func(data []byte) { clear(data[len(data)-12:]) }, c.damageOneByte)
	})
}
