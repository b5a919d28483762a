package registry

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestTheOldKeysOfADeviceThatWasDisabledGetTheirGrace(t *testing.T) {
	readings := func(disabled bool) uint64 {
		c, g := newCluster(1)
		old := onPort(paired(1, 1, 1), 1)
		mustPut(t, g, old)
		if disabled {
			if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: true}); err != nil {
				t.Fatal(err)
			}
		}
		c.now += time.Minute
		mustPut(t, g, onPort(paired(1, 2, 2), 1))
		return c.hear(t, g, old, 1, 0)
	}
	if readings(false) != 1 {
		t.Fatal("a frame under the old keys is lost though the device was never disabled")
	}
	knownbug.Expect(t, "rekeyed-while-disabled", func() error {
		if readings(true) == 0 {
			return errors.New("a frame under the old keys gives no reading")
		}
		return nil
	})
}
