package registry

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

func leanJoin(join, port uint32) *api.Meter {
	return with(joined(1, join), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: port})
}

func setPort(t *testing.T, g Registry, port uint32) error {
	_, err := g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{
		{DevEui: 1, Profile: api.Profile_PROFILE_PLAIN, KeepProfile: true, Fport: port, KeepConfirmed: true, KeepAdr: true, KeepOtherFormats: true},
	}})
	return err
}

// Its frames are on port 1. The first try of the correction fails after any number of commands.
func TestACorrectedHeaderReachesTheFramesFromBeforeAJoin(t *testing.T) {
	for name, correct := range map[string]func(Registry) error{
		"set":    func(g Registry) error { return setPort(t, g, 1) },
		"import": func(g Registry) error { _, err := put(t, g, leanJoin(2, 1)); return err },
	} {
		for commands := range 16 {
			c, g := newCluster(16)
			c.keepFrames()
			mustPut(t, g, leanJoin(1, 9))
			c.hear(t, g, joined(1, 1), 100, 0, 1, 2)
			mustPut(t, g, joined(1, 2), offered(3))
			c.hear(t, g, joined(1, 2), 100, 0)
			c.hear(t, g, joined(1, 3), 100, 0)
			c.left = commands
			_ = correct(g)
			c.left = -1
			err := correct(g)
			for range 5 {
				c.pass(t, time.Second)
			}
			if err != nil || c.readings() != 5 || states(t, g)[1] != superseded {
				t.Errorf("%s, failing after %d commands: %v, %d of 5 readings, and %v", name, commands, err, c.readings(), states(t, g))
			}
		}
	}
}

// The list that brings the join has port 1, as the frames do. Its first try fails after any number of commands.
func TestTheRightListReachesTheSessionThatItReplaces(t *testing.T) {
	for name, wrong := range map[string]*api.Meter{
		"port": leanJoin(1, 9), "length": with(leanJoin(1, 1), &api.Meter{ReadingBytes: 17}), "no profile": joined(1, 1),
	} {
		for commands := range 16 {
			c, g := newCluster(16)
			c.keepFrames()
			mustPut(t, g, proto.CloneOf(wrong))
			c.hear(t, g, joined(1, 1), 100, 0, 1, 2)
			right := func() *api.Meter { return with(leanJoin(2, 1), &api.Meter{ReadingBytes: uint32(len(payloadOf(0)))}) }
			c.left = commands
			_, _ = put(t, g, right())
			c.left = -1
			mustPut(t, g, right())
			for range 5 {
				c.pass(t, time.Second)
			}
			if c.readings() != 3 {
				t.Errorf("%s, failing after %d commands: %d of 3 readings", name, commands, c.readings())
			}
		}
	}
}

func TestFirmwareThatComesWithAJoinSparesTheBacklogOfAnUnheardSession(t *testing.T) {
	many := []*api.UplinkFormat{{ReadingBytes: 11}, {ReadingBytes: 12}, {ReadingBytes: uint32(len(payloadOf(0))), Fport: 1}}
	for name, first := range map[string]*api.Meter{
		"its usual format": leanJoin(1, 1), "its last one": with(leanJoin(1, 9), &api.Meter{ReadingBytes: 10, OtherFormats: many}),
	} {
		c, g := newCluster(3)
		mustPut(t, g, first)
		for port := range uint32(5) {
			mustPut(t, g, with(leanJoin(2, 20+port), &api.Meter{OtherFormats: []*api.UplinkFormat{{ReadingBytes: 21}, {ReadingBytes: 22}}}))
			if c.hear(t, g, joined(1, 1), 100, port) != 1 {
				t.Errorf("%s is lost: %v", name, sessionsOf(t, g, 1))
			}
		}
	}
}

// The meter used its pending session on port 1 while its station was offline, and then joined again with firmware for another port.
func TestAPendingSessionsBacklogOutlastsFirmwareThatComesWithAJoin(t *testing.T) {
	c, g := newCluster(3)
	mustPut(t, g, leanJoin(1, 1))
	mustPut(t, g, offered(2))
	mustPut(t, g, leanJoin(3, 9))
	if c.hear(t, g, joined(1, 2), 100, 0) != 1 {
		t.Errorf("it gives no reading: %v", sessionsOf(t, g, 1))
	}
}

func TestAReplacedSessionKeepsAHeaderThatItsReadingsNeeded(t *testing.T) {
	c, g := newCluster(3)
	mustPut(t, g, leanJoin(1, 1))
	c.hear(t, g, joined(1, 1), 100, 0)
	mustPut(t, g, joined(1, 2))
	mustPut(t, g, leanJoin(2, 8))
	if err := setPort(t, g, 9); err != nil || c.hear(t, g, joined(1, 1), 100, 1) != 1 {
		t.Errorf("%v, and its backlog is not read: %v", err, sessionsOf(t, g, 1))
	}
}

func TestTheRightCounterReachesAReplacedSession(t *testing.T) {
	c, g := newCluster(3)
	mustPut(t, g, with(leanJoin(1, 1), &api.Meter{NextFcnt: 2_000_000}))
	mustPut(t, g, joined(1, 2))
	mustPut(t, g, with(leanJoin(1, 1), &api.Meter{NextFcnt: 20_000}))
	if c.hear(t, g, joined(1, 1), 100, 20_000) != 1 || states(t, g)[1] != superseded {
		t.Errorf("it has %v", sessionsOf(t, g, 1))
	}
}

func TestAnAppSKeyThatIsLeftOutIsKept(t *testing.T) {
	_, g := newCluster(3)
	keyless := func(join uint32, keep bool) *api.Meter {
		m := with(joined(1, join), &api.Meter{NoAppSKey: true, KeepAppSKey: keep})
		m.AppSKey = nil
		return m
	}
	mustPut(t, g, joined(1, 1))
	for i, step := range []struct {
		put     *api.Meter
		changed uint32
		lacking [2]bool // by join
	}{
		{keyless(1, true), 0, [2]bool{false}},
		{keyless(2, true), 0, [2]bool{false, true}},
		{keyless(1, true), 0, [2]bool{false, true}},
		{joined(1, 2), 1, [2]bool{false, false}},
		{keyless(2, false), 1, [2]bool{false, true}},
	} {
		r := mustPut(t, g, step.put)
		for join, s := range sessionsOf(t, g, 1) {
			if r.AppKeysChanged != step.changed || s.NoAppSKey != step.lacking[join] {
				t.Errorf("step %d gave %v, and left %v", i, r, s)
			}
		}
	}
}

// The meter gets firmware that uses port 1, and joins again before anybody says so.
func TestAHeaderThatChangedWithinAReplacedSessionIsCorrected(t *testing.T) {
	c, g := newCluster(3)
	c.keepFrames()
	mustPut(t, g, leanJoin(1, 9))
	first := leanJoin(1, 9)
	s := frame.Session{Addr: frame.DevAddr(first.DevAddr), NwkSKey: frame.Key(first.NwkSKey), AppSKey: frame.Key(first.AppSKey), Profile: frame.Lean, Usual: frame.Header{Port: 9}}
	data, _, err := frame.Default().Encode(nil, &s, frame.Uplink{Header: s.Usual, Payload: payloadOf(0)})
	if err != nil {
		t.Fatal(err)
	}
	c.leaders[g.shardOf(first.DevAddr)].Admit(c.now, leader.Nobody, record.AppendReport(nil, &api.Report{Frame: data, DataRate: 9}, 1, 100*api.DayMs))
	c.hear(t, g, first, 100, 1, 2)
	mustPut(t, g, joined(1, 2))
	c.hear(t, g, joined(1, 2), 100, 0)
	readings := func() uint64 {
		for range 5 {
			c.pass(t, time.Second)
		}
		return c.readings()
	}
	for _, mistyped := range []uint32{11, 12, 13, 14} {
		if err := setPort(t, g, mistyped); err != nil || readings() > 2 {
			t.Fatalf("%v, and %d readings", err, readings())
		}
	}
	if err := setPort(t, g, 1); err != nil || readings() != 4 {
		t.Fatalf("%v, and %d of 4 readings", err, readings())
	}
}

func TestOnlyAHandoverThatAsksToOpensWhatTheFirstHasClosed(t *testing.T) {
	c, g := newCluster(3)
	at := func(next uint32, handover bool) *api.Meter {
		return with(leanJoin(1, 1), &api.Meter{NextFcnt: next, Handover: handover})
	}
	mustPut(t, g, at(2_000_000, true))
	if mustPut(t, g, at(20_000, false)); c.hear(t, g, joined(1, 1), 100, 20_000) != 0 {
		t.Error("an ordinary list has opened a counter")
	}
	if mustPut(t, g, at(20_000, true)); c.hear(t, g, joined(1, 1), 100, 20_000) != 0 {
		t.Error("an older handover has opened a counter")
	}
	if mustPut(t, g, with(at(20_000, true), &api.Meter{Reopen: true})); c.hear(t, g, joined(1, 1), 100, 19_999, 20_001, 20_001) != 1 {
		t.Errorf("it has %v", sessionsOf(t, g, 1))
	}
}

// The keys were handed over at 1,000 under a mistyped EUI, and are a known meter's.
func TestAKnownMetersNewSessionIsSaidToStayClosedByItsOwnCounter(t *testing.T) {
	for next, want := range map[uint32]int{1000: 0, 500: 1} {
		_, g := newCluster(3)
		mustPut(t, g, with(joined(1, 1), &api.Meter{NextFcnt: 1000, Handover: true}), joined(2, 1))
		mustRemove(t, g, false, 1)
		done := mustPut(t, g, with(joined(1, 1), &api.Meter{DevEui: 2, NextFcnt: next, Handover: true, Reopen: true}))
		if len(done.StillClosedDevEuis) != want {
			t.Errorf("reopening at %d gives %v", next, done)
		}
	}
}
