package registry

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// vouched is a session whose device has just been disabled, as sync gives it after a whole round.
func (d *depot) vouched(m *api.Meter) *api.Meter {
	return with(proto.CloneOf(m), &api.Meter{DisabledByUnixMs: d.now.Milliseconds() - 1, StoreIfUnknown: true})
}

func TestANewDeviceThatIsDisabledBeforeItIsSeenDeliversWhatItSent(t *testing.T) {
	plain := with(lean(1, 1, 1), &api.Meter{Profile: api.Profile_PROFILE_PLAIN, NextFcnt: 3})
	for _, m := range []*api.Meter{lean(1, 1, 1), with(lean(1, 1, 1), &api.Meter{FrameVersion: 2}), plain} {
		withEachFailure(t, func(d *depot) {
			before := d.send(m)
			late, sendLate := d.hearLater(m)
			atServer := d.vouched(m)
			after := d.send(m)
			d.disabled(m)
			d.expect("before the round has ended")
			d.disabled(atServer)
			d.expect("once it has", before)
			sendLate()
			d.disabled(d.vouched(m)) // an edit moves the server's time
			d.expect("while it is disabled", before, late)
			d.enabled(m)
			d.expect("once it is enabled", before, late, after)
		})
	}
}

func TestAnUnknownDisabledDeviceGetsNoKeysThatAreRemovedOrAnothers(t *testing.T) {
	m, other := lean(1, 1, 1), with(lean(1, 1, 1), &api.Meter{DevEui: 2})
	removal := &api.RemoveMetersRequest{DevEuis: []uint64{1}}
	for name, before := range map[string]func(*depot){
		"it was removed before it was seen": func(d *depot) { d.remove(removal) },
		"it was removed with other keys":    func(d *depot) { d.enabled(lean(2, 2, 2)); d.remove(removal) },
		"a disabled meter has its keys":     func(d *depot) { d.enabled(other); d.disabled(other) },
	} {
		d := newDepot(t, 0)
		before(d)
		for range 10 * 24 {
			d.now += time.Hour
			d.settle()
			d.freeDueRows(t)
		}
		d.send(m)
		d.disabled(d.vouched(m))
		d.expect(name)
	}
	d := newDepot(t, 0)
	d.enabled(other)
	d.disabled(d.vouched(m))
	d.expect("a meter in use has its keys", d.send(other))
}

func TestAnUnknownDisabledDeviceWaitsForTheUpgrade(t *testing.T) {
	d := newDepot(t, 0)
	d.g.Reached = func(_ context.Context, asked uint32) (bool, error) { return asked <= uint32(levels.Sixth), nil }
	d.send(lean(1, 1, 1))
	d.disabled(d.vouched(lean(1, 1, 1)))
	d.expect("while removals leave no stamp")
}
