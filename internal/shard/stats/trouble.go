package stats

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Trouble fills in how well a session is served, by the counters in its window, and by its predecessor's for as long as that has room.
func (as *Accounts) Trouble(r table.Row, t *api.MeterTrouble) *api.MeterTrouble {
	m := record.Session(as.sessions.Rows.At(r))
	lowest, _ := m.LowestDelivered()
	lost := int(m.Next()-lowest) - m.DeliveredInWindow()
	if m.Is(record.HeardEarlier) {
		lost = max(0, m.Tracked()-m.DeliveredInWindow())
	}
	if horizon := as.Horizon(r); lost > 0 && horizon > 0 && !isBelowWindow(m, horizon) {
		lost = min(lost, int(as.sessions.OpenFrom(r, horizon)))
	}
	t.DevEui, t.DevAddr, t.Profile = m.EUI(), uint32(m.Addr()), record.APIProfile(m.Profile())
	rescued := Rescued(as).from(r, m, max(m.Next(), record.WindowBits)-record.WindowBits)
	t.Recovered, t.Lost, t.Counters = uint32(rescued), uint32(lost), record.WindowBits
	if !m.Is(record.HeardEarlier) {
		t.Counters = m.Next() - lowest
		for _, a := range as.Schedule.arrears.of(r, beforeJoin, beforeOther) { // a join has kept any gap from showing them
			missed := min(a.counted-a.cleared, record.WindowBits-min(t.Counters, record.WindowBits))
			t.Counters, t.Lost = t.Counters+missed, t.Lost+missed
		}
		as.Ledgers.of(r).heritage().addTo(t)
	}
	return t
}

// heritage is how well a meter was served before it joined again.
//
//	| counters (1) | lost (1) | rescued (1) | 1 if the session has itself passed some trouble on (1) |
type heritage []byte

// addTo fills up a window. The earlier losses and rescues are taken to be evenly spread, since their places are not kept.
func (h heritage) addTo(t *api.MeterTrouble) {
	if all := uint32(h[0]); all > 0 {
		part := min(all, record.WindowBits-t.Counters)
		share := func(n byte) uint32 { return (uint32(n)*part + all/2) / all }
		t.Counters, t.Lost, t.Recovered = t.Counters+part, t.Lost+share(h[1]), t.Recovered+share(h[2])
	}
}
