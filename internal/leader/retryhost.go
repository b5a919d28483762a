package leader

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// forRetries implements retry.Leader.
type forRetries struct{ t *term }

func (f forRetries) Clock(now time.Duration) time.Duration { return now + f.t.skew }
func (f forRetries) Room() uint64                          { return f.t.KeptRoom }
func (f forRetries) Budget() *verify.Budget                { return f.t.Budget }
func (f forRetries) SaveRisk(now time.Duration)            { f.t.saveRisk(now) }
func (f forRetries) Write(s entry.Step)                    { f.t.step(s) }

func (f forRetries) Steps() (written, applied uint64) {
	return f.t.stepsWritten, f.t.stepsWritten - f.t.stepBytes
}

func (f forRetries) MetersAt(layout *frame.Layout, addr frame.DevAddr) ([]verify.Meter, []entry.Proof) {
	meters := f.t.metersAt(layout, addr, anyMeter)
	for i := range meters {
		meters[i].Gaps = openToKept{openCounters{&f.t.shard}}
	}
	return meters, f.t.proofs
}

func (f forRetries) WithPayloadTag(p entry.Proof, layout *frame.Layout, data, reports []byte) entry.Proof {
	return payloadTags{f.t}.addTo(p, layout, data, reports)
}

func (f forRetries) MayAwaitFleetKey(addr frame.DevAddr, data []byte) bool {
	return payloadTags{f.t}.mayHaveWaited(addr, data)
}

func (f forRetries) Sources(p entry.Proof, layout *frame.Layout, rebuilt, searched []byte) []byte {
	return f.t.sourcesUnder(p, layout, rebuilt, searched)
}

func (f forRetries) HasHadErasure(addr frame.DevAddr, since time.Duration) bool {
	return f.t.shard.AnyCutoff(addr.NwkAddr(), func(m erased.Cutoff) bool { return m.Clock >= since })
}

func (f forRetries) FollowsMarks(addr frame.DevAddr, reports []byte) bool {
	for r := range record.Reports(reports) {
		if r.TimeUncertain() || f.t.shard.AnyCutoff(addr.NwkAddr(), func(m erased.Cutoff) bool { return r.UnixMs() <= m.UnixMs }) {
			return false
		}
	}
	return f.HasHadErasure(addr, 0)
}

func (f forRetries) Execute(command []byte) { f.t.execute(Nobody, command) }

func (f forRetries) Troubled(addr frame.DevAddr, finding *record.Finding, heardMs int64) {
	f.t.troubled.note(addr.NwkAddr(), finding, heardMs)
}

func (f forRetries) ClockBeganMs(now time.Duration) int64 {
	if f.t.UnixMs == nil {
		return 0
	}
	return f.t.UnixMs() - f.Clock(now).Milliseconds()
}

func (f forRetries) AgreedBeganMs(now time.Duration) int64 {
	if f.t.AgreedMs == nil {
		return f.ClockBeganMs(now)
	}
	return f.t.AgreedMs() - f.Clock(now).Milliseconds()
}
