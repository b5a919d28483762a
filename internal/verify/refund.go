package verify

import (
	"slices"

	"fernmoor.example/reweave/frame"
)

// A radio's CRC passes some copies whose MIC alone is damaged: four a second at 27 million meters. Such a failure
// was no risk, since the rest of the frame is right, and the MIC's first byte shows that. But a forger who saw
// that a failure was free would know that byte. These rules keep what it learns to a factor of 32/31:
//
//  1. A counter gets one test while it is expected, and one while it is skipped. A stamp says so, whatever the outcome.
//  2. A test costs nothing if the first byte is right. Otherwise it costs 32 trials one time in 32, by a secret draw, and else nothing.
//  3. Once there may have been tests, every trial costs 32/31 more for each test that its counter can have had.
//
// So each wrong frame is still charged its risk on average. journal/plain-refund.md has the proof.
const (
	// lump is how many trials a test costs, if it costs any.
	lump = 32
	// Smaller buckets would too often be emptied by chance.
	leastForLumps = 8 * lump * micRisk
	// Tests begin, for good, once stations other than a frame's own have taken a bucket below this part of its opening balance.
	testsBelow = 0.75
	// Any of the meters that are in step may be the sender. But a crowd's tests would take too many stamps.
	mostTestsOfAFrame = 4
	// eachHistory can give a counter so many tests: one in each zone.
	eachHistory = 2
)

// refunds is what the tests need. begun and stamps are saved with the buckets, so no election or split forgets them.
type refunds struct {
	allowed, begun bool
	lostHistories  int
	stamps         stamps
}

// AllowRefunds is for a shard all of whose leaders will know of stamps. Each restore or accepted loss that has led to it forgot some.
func (b *Budget) AllowRefunds(lostHistories int) {
	b.plain.refunds.allowed, b.plain.refunds.lostHistories = true, lostHistories
}

// mostTests returns how many any counter can have had. Beside the lost histories that it knows of, it allows for one more.
func (r *refunds) mostTests() uint8 {
	const mostHistories = 32
	switch {
	case r.lostHistories > 0:
		return eachHistory * uint8(min(r.lostHistories+2, mostHistories))
	case r.begun:
		return eachHistory
	}
	return 0
}

// priceAfter returns the most that a trial can risk after so many tests.
func priceAfter(tests uint8) float64 {
	price := micRisk
	for range tests {
		price = price * lump / (lump - 1)
	}
	return price
}

func (p *plainBuckets) price() float64 { return priceAfter(p.refunds.mostTests()) }

func (p *plainBuckets) takesLumps(which int) bool {
	return p.refunds.allowed && zones[which] != noZone && p.risk[which].opening >= leastForLumps
}

// floor is what a frame's stake must leave in a bucket. One that could pay for trials and not for a test would spend all its income
// on damaged MICs, and never recover. That for imported counters has none, since a caution needs its last trials.
func (p *plainBuckets) floor(which int) float64 {
	if which == imported || !p.takesLumps(which) {
		return 0
	}
	return lump * priceAfter(max(eachHistory, p.refunds.mostTests()))
}

// tests reports whether a failed guess gets a test, and if so stamps its counter. It must not look at the MIC.
func (p *plainBuckets) tests(f Frame, g guess, which int, staked stakes) bool {
	r, b, m := &p.refunds, &p.risk[which], &f.Meters[g.meter]
	if !p.takesLumps(which) || !m.Current || slices.ContainsFunc(staked[:], p.isCrowds) || !r.begun && b.level+b.debts[f.Station] >= testsBelow*p.opening {
		return false
	}
	left := b.level - float64(lump+staked[which]-1)*priceAfter(max(eachHistory, r.mostTests()))
	// Wrong keys leave so little for imported counters that a station which owed several lumps would be shut out.
	if left < 0 || which == imported && (left < cautionBelow*p.opening || b.debts[f.Station] >= lump*micRisk) {
		return false
	}
	fresh := heldStamp{stamp{m.Session.Addr, m.Session.NwkSKey.Fingerprint(), g.fcnt, zones[which]}, shortName(f.Station), false}
	if !r.stamps.hasRoomFor(fresh) {
		return false
	}
	p.addStamp(fresh)
	return true
}

func (p *plainBuckets) addStamp(fresh heldStamp) {
	p.refunds.stamps.add(fresh)
	p.refunds.begun, p.unsaved = true, fresh.append(p.unsaved)
}

// test returns how many trials a failed guess costs in its test.
func (p *plainBuckets) test(f Frame, g guess) int {
	if secretOf(f, g)%lump != 0 || p.beginsRight(f.Data, f.Meters[g.meter].Session, g.fcnt) {
		return 0
	}
	return lump
}

func micBeginsRight(data []byte, s *frame.Session, fcnt uint32) bool {
	return byte(frame.MICErrors(data, s, fcnt)) == 0
}
