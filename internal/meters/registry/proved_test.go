package registry

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAPendingSessionFollowsAHeaderThatItsFramesHaveNotProved(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, onPort(offered(2), 7), onPort(joined(1, 1), 7))
	keys := frame.Session{Addr: frame.DevAddr(offered(2).DevAddr)}
	withOwnHeader, _, err := frame.Default().Encode(nil, &keys, frame.Uplink{Header: frame.Header{Port: 1}, FOpts: []byte{2}})
	c.leaders[0].Admit(c.now, leader.Nobody, record.AppendReport(nil, &api.Report{Frame: withOwnHeader, Crc: api.RadioCRC_RADIO_CRC_GOOD}, 1, api.DayMs))
	if _, failed := c.leaders[0].Run(c.now); err != nil || failed != nil || c.states[0].Totals().ReadingsClean != 1 {
		t.Fatal("its first frame has no reading", err, failed)
	}
	mustPut(t, g, onPort(joined(1, 1), 1))
	if c.hear(t, g, offered(2), 1, 1) != 1 {
		t.Error("it still has the wrong port")
	}
}

func TestAFrameProvesOnlyItsOwnFormat(t *testing.T) {
	c, g := newCluster(1)
	daily := func(m *api.Meter, port uint32) *api.Meter {
		return with(onPort(m, 1), &api.Meter{OtherFormats: []*api.UplinkFormat{{ReadingBytes: 96, Fport: port}}})
	}
	mustPut(t, g, daily(joined(1, 1), 7), daily(offered(2), 7))
	c.hear(t, g, offered(2), 1, 0)
	mustPut(t, g, daily(offered(2), 7))
	mustPut(t, g, daily(joined(1, 1), 3))
	mustPut(t, g, onPort(daily(joined(1, 1), 3), 9))
	if s := sessionsOf(t, g, 1)[1]; s.Fport != 1 || s.OtherFormats[0].Fport != 3 {
		t.Errorf("the pending session is %v", s)
	}
}
