package registry

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestAPendingSessionFollowsAHeaderThatItsFramesHaveNotProved(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, onPort(offered(2), 7), onPort(joined(1, 1), 7))
	keys := frame.Session{Addr: frame.DevAddr(offered(2).DevAddr)}
	withOwnHeader, _, err := frame.Default().Encode(nil, &keys, frame.Uplink{Header: frame.Header{Port: 1}, FOpts: []byte{2}})
	c.leaders[0].Admit(c.now, leader.Nobody, record.AppendReport(nil, &api.Report{Frame: withOwnHeader, Crc: api.RadioCRC_RADIO_CRC_GOOD}, 1, api.DayMs))
	if _, failed := c.leaders[0].RunAlone(c.now); err != nil || failed != nil || c.states[0].Totals().ReadingsClean != 1 {
		t.Fatal("its first frame has no reading", err, failed)
	}
	mustPut(t, g, onPort(joined(1, 1), 1))
	knownbug.Expect(t, "pending-misses-mended-header", func() error {
		if c.hear(t, g, offered(2), 1, 1) != 1 {
			return errors.New("it still has the wrong port")
		}
		return nil
	})
}

func TestADisabledTwinDeliversNothingOnceTheOtherIsRemoved(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, lean(1, 1, 1))
	_, _ = put(t, g, with(lean(1, 1, 9), &api.Meter{DevEui: 2, InUse: true})) // which names the conflict
	mustRemove(t, g, true, 1)
	mustRemove(t, g, false, 2)
	knownbug.Expect(t, "disabled-twin-delivers", func() error {
		if c.hear(t, g, lean(1, 1, 1), 1, 0) != 0 {
			return errors.New("its frame was delivered")
		}
		return nil
	})
}
