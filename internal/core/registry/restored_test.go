package registry

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// restore makes the cluster one that was restored, and that has a consumer with no store. A table has these counters of m, under its AppSKey.
func (d *depot) restore(m *api.Meter, stored ...uint32) { d.restoreWith(deliveries(m, stored...)) }

func deliveries(m *api.Meter, counters ...uint32) (all []shard.Delivery) {
	for _, fcnt := range counters {
		all = append(all, shard.Delivery{EUI: m.DevEui, Session: record.SessionID(m), Addr: m.DevAddr, FCnt: fcnt, AppSKey: new(frame.Key(m.AppSKey)).Fingerprint(), HasAppSKey: true})
	}
	return all
}

func (d *depot) restoreWith(stored []shard.Delivery) {
	for number, state := range d.states {
		state.Reopen()
		w := shard.Restoring{State: state}.Witness(d.now.Milliseconds(), map[string]record.Stores{"ahead": 1, "behind": 2})
		for _, one := range stored {
			if d.g.shardOf(one.Addr) == number {
				w.Add(one, 1)
			}
		}
		w.Finish()
		d.leaders[number] = d.elect(state)
	}
}

func TestASessionThatOnlyATableKnowsIsPutAsANewOne(t *testing.T) {
	for _, pending := range []bool{true, false} {
		d := newDepot(t, levels.Newest, 0)
		d.enabled(lean(1, 1, 1))
		second, third := joined(1, 2), joined(1, 3)
		third.Pending = pending
		d.restore(second, 0)
		d.call(func(g Registry) error {
			_, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{second, third}})
			return err
		})
		info, err := d.g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: 1})
		if err != nil || len(info.Sessions) != 3 {
			t.Fatal(info, err)
		}
		for _, s := range info.Sessions {
			if s.Profile != api.Profile_PROFILE_LEAN || !isLive(s) {
				t.Errorf("pending is %v, and a session is %v", pending, s)
			}
		}
	}
}
