package simulation

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/timing"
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
