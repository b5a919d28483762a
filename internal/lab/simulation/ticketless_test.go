package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// A removal with no ticket is held up on its way, as by a paused node, while the meter is imported again.
func TestACallWithNoTicketThatWasHeldUpUndoesNothing(t *testing.T) {
	t.Parallel()
	const eui = 1 << 32
	c, removed := newCluster(1), false
	threeNodes(&c.shape)
	err := c.run(func() {
		leader := c.leader()
		slow, request := c.other(leader), &api.PutMetersRequest{Meters: []*api.Meter{listing(eui, c.newSession())}}
		admin := api.NewAdminClient(channel{c.clients, leader.id, operator})
		c.do("the calls", func() {
			c.putMeters(request)
			late, err := channel{c.clients, slow.id, operator}.open(c.ctx, api.Admin_RemoveMeters_FullMethodName)
			c.check(err)
			defer late.Close()
			c.putMeters(request)
			c.check(late.SendMsg(&api.RemoveMetersRequest{DevEuis: []uint64{eui}}))
			loop.Sleep(c.ctx, c.clients, 3*time.Second)
			info, err := admin.GetMeter(c.ctx, &api.GetMeterRequest{DevEui: eui})
			c.check(err)
			removed = !slices.ContainsFunc(info.Sessions, func(s *api.SessionInfo) bool { return s.State == api.SessionState_SESSION_STATE_CURRENT })
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	if removed {
		t.Error("the late removal has undone the import")
	}
}
