package simulation

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/sim"
)

// eraseHalf erases the first half of the meters.
func (k *secondChance) eraseHalf() { k.eraseSome(k.meters[:len(k.meters)/2]...) }

func (k *secondChance) eraseSome(meters ...*meter) {
	request := &api.RemoveMetersRequest{}
	for _, m := range meters {
		request.DevEuis, k.erasures.begun[m.eui] = append(request.DevEuis, m.eui), true
	}
	k.do("the erasure", func() {
		k.insistInOrder("EraseMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
			request.Ticket = ticket
			_, err := admin.EraseMeters(ctx, request)
			return err
		})
	})
}

// The search keeps a copy long after its verdict, and any other that resembles it sets off a search of both.
func TestACopyThatTheSearchStillHasUndoesNoErasure(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		var seconds [][]byte
		for i, tx := range k.sent {
			first, second := k.halves(tx, i%(lacksNoAddress+1))
			k.hear(0, tx, first, 0)
			seconds = append(seconds, second)
		}
		k.awaitVerdicts()
		k.eraseHalf()
		k.importKeys()
		c.wait(timing.CopiesLast + 2*time.Second)
		for i, tx := range k.sent {
			k.hear(1, tx, seconds[i], 0)
		}
		c.wait(timing.Deadline)
		k.awaitReadings(len(k.sent) / 2)

		for i, m := range k.meters {
			k.sent[i] = c.encode(m.eui, &m.session, m.fcnt+1, c.randomReading(), true)
		}
		k.hearHalves(0, 0)
		k.awaitReadings(len(k.sent) * 3 / 2)
	})
}

// sendNext has each meter make another frame, of which two stations each hear half. guessed says whether they lose track of their waits.
func (k *secondChance) sendNext(firstWaits, secondWaits time.Duration, guessed bool) {
	for i, m := range k.meters {
		k.sent[i] = k.encode(m.eui, &m.session, k.sent[i].fcnt+1, k.randomReading(), true)
	}
	k.hearHalves(firstWaits, secondWaits)
	for _, s := range k.stations[:2] {
		for _, o := range s.waiting[len(s.waiting)-len(k.sent):] {
			o.guessed = guessed
		}
	}
}

// A backlog from both sides of an erasure comes in the same batches. A time that is a guess counts as earlier, unless it follows a reading.
func TestAnErasureDividesABacklogWhoseReportsAreEachDatedOrGuessed(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		for _, m := range c.active() {
			m.stepClock(-m.skew)
		}
		c.stations[0].datesEach, c.stations[1].datesEach = true, true
		k, sendAt := c.newSecondChance(sim.AddrPrefix), c.Now()+time.Minute
		k.importKeys()
		k.sendNext(sendAt-c.Now(), sendAt-c.Now(), false)
		k.sendNext(sendAt-c.Now(), sendAt-c.Now(), true)
		c.wait(time.Second)
		k.eraseHalf()
		k.importKeys()
		c.wait(time.Second)
		k.sendNext(sendAt-c.Now(), sendAt-c.Now(), false)
		k.awaitReadings(2 * len(k.sent))

		k.sendNext(0, 45*time.Second, true)
		k.awaitReadings(3 * len(k.sent))
	})
}

// The wait of a report does not fit waited_ms after 49.7 days.
func TestAnErasureCoversABacklogOfTwoMonths(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		const held, erasedAgo = 60 * 24 * time.Hour, 30 * 24 * time.Hour
		for _, m := range c.active() {
			m.stepClock(-m.skew)
		}
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.leap(held - erasedAgo)
		c.settle()
		k.eraseHalf()
		k.importKeys()
		c.leap(erasedAgo)
		c.settle()
		k.hearHalves(0, 0)
		for _, s := range k.stations[:2] {
			for _, o := range s.waiting[len(s.waiting)-len(k.sent):] {
				o.heardAt -= held
			}
		}
		k.awaitReadings(len(k.sent) - len(k.sent)/2)
	})
}
