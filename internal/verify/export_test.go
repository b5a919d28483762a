package verify

import (
	"fernmoor.example/reweave/frame"
)

// ShortenMIC makes plain's checks look at only the low bits of the MIC, for frames
// with no payload. A failed trial keeps its price, so the buckets last as long.
func (b *Budget) ShortenMIC(bits int) {
	b.plain.matches = func(_ *frame.Layout, data []byte, s *frame.Session, fcnt uint32) bool {
		signed, _ := frame.AppendPHYPayload(nil, s, frame.Uplink{FCnt: fcnt, NoPort: true})
		return (signed[len(signed)-1]^data[len(data)-1])&(1<<bits-1) == 0
	}
}

// LowestPlainBucket returns the trials that the emptiest has left.
func (b *Budget) LowestPlainBucket() float64 {
	lowest := b.plain.risk[0].level
	for i := range b.plain.risk {
		lowest = min(lowest, b.plain.risk[i].level)
	}
	return lowest / micRisk
}

// UseMIC makes plain's checks look at only the first bits of the MIC, and a refund's test at fewer still.
func (b *Budget) UseMIC(bits, testedBits int) {
	b.plain.matches = func(_ *frame.Layout, data []byte, s *frame.Session, fcnt uint32) bool {
		return frame.MICErrors(data, s, fcnt)&(1<<bits-1) == 0
	}
	b.plain.beginsRight = func(data []byte, s *frame.Session, fcnt uint32) bool {
		return frame.MICErrors(data, s, fcnt)&(1<<testedBits-1) == 0
	}
	b.plain.repairs.micOf = func(body []byte, s *frame.Session, fcnt uint32) uint32 { return micOf(body, s, fcnt) & (1<<bits - 1) }
	b.plain.repairs.isNear = func(n NearMICs, _ []byte, mic uint32) bool { return (n.heard[0].MIC^mic)&(1<<testedBits-1) == 0 }
}

// BeginTests saves the wait for a bucket to run low.
func (b *Budget) BeginTests() { b.plain.refunds.begun = true }

// FillPlain fills the buckets, and forgives all debts.
func (b *Budget) FillPlain() {
	for _, p := range []*bucket{&b.plain.work, &b.plain.risk[expected], &b.plain.risk[skipped]} {
		p.level = p.opening
		clear(p.debts)
	}
}

// Stamps returns how many there are.
func (b *Budget) Stamps() int { return len(b.plain.refunds.stamps.queue) }

// RepairLevel returns the trials that repair's bucket holds.
func (b *Budget) RepairLevel() float64 { return b.plain.openRepairs().level / micRisk }
