package metersync

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestNoLeftoverIsVouchedForWhileAnUnstoredDeviceMayHaveItsKeys(t *testing.T) {
	leftover := &api.Meter{DevEui: 1, DevAddr: 0x26a00001, NwkSKey: []byte("key"), DisabledByUnixMs: time.Now().UnixMilli()}
	for _, c := range []struct {
		other   answer
		vouches bool
	}{
		{answer{outcome: stored}, true}, {answer{outcome: noSession}, true},
		{answer{outcome: failed}, false}, {answer{outcome: elsewhere}, false},
		{answer{outcome: bad, addresses: [2]string{"26a00002"}}, true}, {answer{outcome: bad, addresses: [2]string{"nonsense"}}, false},
		{answer{outcome: unsupported, addresses: [2]string{"26a00002", "26A00001"}}, false}, {answer{outcome: superseded, addresses: [2]string{"26a00001"}}, false},
	} {
		round := newDisabledDevices()
		round.note(answer{outcome: disabled, disabled: true, unused: []*api.Meter{leftover}})
		if round.note(c.other); round.vouches(leftover) != c.vouches {
			t.Errorf("beside a device that is %s at %q, vouching is %t", outcomeNames[c.other.outcome], c.other.addresses, !c.vouches)
		}
	}
}
