package infer

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// A conformant frame has no equations. The decoder's views still show where its damage is, and so which
// bytes of the reading are in doubt. Their likely values are listed, and the tag alone chooses among them.
// The same serves a full frame whose tag has come early, if a collision has taken its equations.

// A Listing is what the copies of a frame may have carried.
type Listing struct {
	// Readings lie end to end in the clear, likeliest first. Their Chances add up to at most 1.
	Readings []byte
	Chances  []float32
}

// listPlans give how many readings each effort lists, and in how many rounds of views.
var listPlans = [...]plan{
	repair.Quick: {candidates: 4, least: -6, rarest: 0.07, rounds: 1},
	repair.Full:  {candidates: 256, least: -16, rarest: 0.01, rounds: 3},
	repair.Deep:  {candidates: MostListed, least: -20, rarest: 0.01, rounds: 3},
}

// MostListed bounds a Listing.
const MostListed = 4096

// standardDamage is what standard frames are expected to meet. They have no checks by which a node could learn that.
// It is broad, since a kind that is wrongly thought rare costs many bits, and one that is wrongly thought common costs few.
var standardDamage = repair.Shares{BitBursts: 0.15, LostTails: 0.03, ScatteredBits: 0.02, HeadedSymbols: 0.3, AlignedSymbols: 0.02, LoneSymbols: 0.13, LongSymbols: 0.35}

// A lister has the scratch space for listings.
type lister struct {
	decoder
	doubts  []option // of the bytes that are in doubt, likeliest first
	reading []byte
	all     []byte    // the readings that have been found
	chances []float32 // of each
	listing Listing
}

// An option is a value for one byte, with its chance relative to that byte's likeliest.
type option struct {
	at, value byte
	odds      float32
}

// List returns what a sender may have put in the copies, which must all have one size. header is
// what it would have sent before the payload. m.Model may be nil. The result is valid until the next call.
func (s *Searcher) List(copies []repair.Copy, m *Match, header []byte, effort repair.Effort) *Listing {
	l := &s.lister
	l.begin(copies, m, header)
	s.expected = l.expected
	return l.list(effort)
}

// ListEarly is List for a full frame of version 3, whose sender has been Found. It returns nil if the copies seem to have lost too much of the tag.
func (s *Searcher) ListEarly(copies []repair.Copy, m *Match) *Listing {
	if _, usual := frame.FormOf(m.Layout.Size(), m.Layout.ReadingLen()); !usual { // its header is spelt out, and cannot be listed
		return nil
	}
	l := &s.lister
	l.reset(l.codes.of(m.Layout))
	m.Model.Predict(&l.prediction, m.Trace, m.FCnt)
	if l.hear(copies, m); len(l.copies) == 0 {
		return nil
	}
	l.predict(m)
	if s.expected = l.expected; l.tagSpared(m.Layout.ForTag()) < leastSpared {
		return nil
	}
	return l.list(repair.Full)
}

// leastSpared is low, since nothing shows where a collision has begun among slots that fill their nibbles.
const leastSpared = 32

// tagSpared returns how many bits of the tag the best copy is expected to have outside any burst.
func (l *lister) tagSpared(layout *frame.Layout) (most float32) {
	l.plan, l.erased = listPlans[repair.Full], resize(l.erased, l.bits)
	for c := range l.copies {
		all, spared := l.locate(l.look(c, false, nil), l.erased), float32(0)
		for at, e := range l.erased {
			if layout.Field(at) == frame.FieldTag {
				spared += 1 - e/all
			}
		}
		most = max(most, spared)
	}
	l.views = l.views[:0]
	return most
}

func (l *lister) reset(c *code) {
	l.code, l.worked, l.work, l.shares, l.views, l.groupNorm = c, l.worked+l.work, 0, standardDamage, l.views[:0], neverCost
}

func (l *lister) list(effort repair.Effort) *Listing {
	l.plan = listPlans[effort]
	for round := range l.plan.rounds {
		l.widen(round, func(base int, helped bool, sent surprises) {
			if len(l.views) < maxViews {
				l.look(base, helped, sent)
			}
		})
	}
	l.listViews()
	return &l.listing
}

func (l *lister) begin(copies []repair.Copy, m *Match, header []byte) {
	l.reset(standardCode(len(copies[0].Frame), m.Layout.ReadingLen()))
	var space [frame.MaxReadingLen]byte
	stream := space[:m.Layout.ReadingLen()]
	(&frame.Session{Addr: m.Addr, AppSKey: m.AppKey}).KeyStream(1).ForReadings(frame.Conformant).XOR(stream, m.FCnt)
	l.ranked, l.copies = l.ranked[:0], l.heard[:0]
	for _, c := range copies {
		if len(l.ranked) == maxCopies || slices.ContainsFunc(l.ranked, func(o repair.Copy) bool { return bytes.Equal(o.Frame, c.Frame) }) {
			continue
		}
		l.ranked, l.copies = append(l.ranked, c), l.heard[:len(l.copies)+1]
		h := &l.copies[len(l.copies)-1]
		h.bits.load(c.Frame)
		h.norm, h.wrong, h.chains = neverCost, h.wrong[:0], l.chainsAt(c.SF)
		clear(h.addrFlips[:l.words])
		for _, at := range l.addrAt {
			if (c.Frame[at/8]^header[at/8])>>(at%8)&1 == 1 {
				h.addrFlips.set(int(at))
			}
		}
		h.reading = append(h.reading[:0], c.Frame[l.readingAt[0]/8:][:len(stream)]...)
		for i := range h.reading {
			h.reading[i] ^= stream[i]
		}
	}
	l.predict(m)
}

// predict also puts the copy that is most like the prediction first.
func (l *lister) predict(m *Match) {
	n := m.Layout.ReadingLen()
	l.ones, l.expected = resize(l.ones, n), l.expected[:0]
	if m.Model == nil {
		l.prediction.Flatten(n)
	} else {
		m.Model.Predict(&l.prediction, m.Trace, m.FCnt)
		for i := range l.prediction.Bytes {
			l.expected = append(l.expected, l.prediction.Bytes[i].Best())
		}
		missed := func(h *heard) (n int) {
			for i, v := range l.expected {
				n += count(v != h.reading[i])
			}
			return n
		}
		for i := 1; i < len(l.copies); i++ {
			if missed(&l.copies[i]) < missed(&l.copies[0]) {
				l.copies[0], l.copies[i] = l.copies[i], l.copies[0]
			}
		}
		m.Model.Refine(&l.prediction, m.Trace, l.copies[0].reading)
	}
	for i := range l.ones {
		l.ones[i] = l.prediction.Bytes[i].Ones()
	}
	for c := range l.copies {
		l.price(&l.copies[c])
		l.compare(&l.copies[c])
	}
}

// loneShare is the weight of each copy taken alone, beside that of all together. One interferer often leaves the same wrong values in all.
const loneShare = 0.5

// listViews lists each view by itself. A reading that two have comes twice, which costs a trial's time and no risk.
func (l *lister) listViews() {
	l.all, l.chances = l.all[:0], l.chances[:0]
	share := func(v *view) float32 {
		if len(v.helpers) == 0 && len(l.copies) > 1 {
			return loneShare * exp2(*v.norm-v.cost)
		}
		return exp2(*v.norm - v.cost)
	}
	var total float32
	for _, v := range l.views {
		total += share(v)
	}
	slices.SortStableFunc(l.views, func(a, b *view) int { return cmp.Compare(share(b), share(a)) })
	least := exp2(l.plan.least)
	for _, v := range l.views {
		if chance := share(v) / total; chance > least {
			least = l.listView(v, chance, least)
		}
	}
	l.sort()
}

// sort fills the listing with the likeliest readings. Their order need only be right to a factor of 2.
func (l *lister) sort() {
	const classes = 64
	classOf := func(chance float32) int { return min(max(127-int(math.Float32bits(chance)>>23), 0), classes-1) }
	var starts [classes + 1]int
	for _, chance := range l.chances {
		starts[classOf(chance)+1]++
	}
	for class := range classes {
		starts[class+1] += starts[class]
	}
	n, out, total := len(l.reading), &l.listing, float32(0)
	kept := min(len(l.chances), l.plan.candidates)
	out.Readings, out.Chances = resize(out.Readings, kept*n), resize(out.Chances, kept)
	for i, chance := range l.chances {
		at := &starts[classOf(chance)]
		if *at < kept {
			copy(out.Readings[*at*n:], l.all[i*n:][:n])
			out.Chances[*at], total = chance, total+chance
		}
		*at++
	}
	for i := range out.Chances {
		out.Chances[i] /= total
	}
}

// listView takes the bytes to be independent, once it is known where the damage lies. It
// leaves out the readings below some chance, and returns that, or a higher one if too many were above it.
func (l *lister) listView(v *view, chance, least float32) float32 {
	l.erased = resize(l.erased, l.bits)
	all := l.locate(v, l.erased)
	for at, e := range l.erased {
		l.erased[at] = e / all
	}
	l.doubts, l.reading = l.doubts[:0], resize(l.reading, len(l.ones))
	for i := range l.reading {
		if chance *= l.weighByte(v, i, least/chance); chance < least && len(l.chances) > 0 {
			return least
		}
	}
	slices.SortFunc(l.doubts, func(a, b option) int { return int(math.Float32bits(b.odds)) - int(math.Float32bits(a.odds)) })
	var changed bitset
	for l.count(0, chance, least, &changed, l.plan.candidates) > l.plan.candidates {
		least *= 2
	}
	l.vary(0, max(chance, 0x1p-100), least, &changed)
	return least
}

// weighByte puts a byte's likeliest value in l.reading and its others in l.doubts, and returns the chance of the first.
func (l *lister) weighByte(v *view, i int, leastOdds float32) float32 {
	// flipped is how much the copies speak for the byte having been sent with some bits other than the base's.
	var flipped [2][16]float32
	flipped[0][0], flipped[1][0] = 1, 1
	sent := v.isSent.bit(i) == 1
	for j, at := range l.readingAt[8*i:][:8] {
		// The odds of a burst must leave out what this bit has said. Near certainty, rounding would decide those.
		odds := float32(1)
		if e := l.erased[at]; e < 0.999 {
			odds = e / (e + 2*(1-e)*v.ratios[at])
		}
		if alone := v.base.wrong[at]; len(v.helpers) > 0 {
			if sent {
				alone = 0.5
			}
			odds *= (v.wrong[at] + sure) / (1 - v.wrong[at] + sure) * (1 - alone + sure) / (alone + sure)
		}
		for half, bit, rest := &flipped[j/4], 1<<(j%4), 0; rest < bit; rest++ {
			half[bit|rest] = half[rest] * odds
		}
	}
	predicted, heard := &l.prediction.Bytes[i], v.base.reading[i]
	if p := predicted.P(heard); !sent && (1-p)*max(slices.Max(flipped[0][1:]), slices.Max(flipped[1][1:])) < p*min(leastOdds, 0.01) {
		l.reading[i] = heard // as most are
		return 1
	}
	var chances [256]float32
	if predicted.Table(&chances); sent {
		chances = evenly
	}
	best, sum := 0, float32(0)
	for value := range chances {
		flips := byte(value) ^ heard
		chances[value] *= flipped[0][flips&15] * flipped[1][flips>>4]
		if sum += chances[value]; chances[value] > chances[best] {
			best = value
		}
	}
	for value, p := range &chances {
		if p > leastOdds*chances[best] && value != best {
			l.doubts = append(l.doubts, option{byte(i), byte(value), p / chances[best]})
		}
	}
	l.reading[i], l.work = byte(best), l.work+400
	return chances[best] / sum
}

var evenly = [256]float32(slices.Repeat([]float32{1}, 256))

// count returns how many readings vary would note, or some number over most.
func (l *lister) count(from int, chance, least float32, changed *bitset, most int) int {
	n := 1
	for i := from; i < len(l.doubts) && chance*l.doubts[i].odds >= least && n <= most; i++ {
		if o := l.doubts[i]; changed.bit(int(o.at)) == 0 {
			changed.flip(int(o.at))
			n += l.count(i+1, chance*o.odds, least, changed, most-n)
			changed.flip(int(o.at))
		}
	}
	return n
}

// vary notes l.reading, and every change of it by the doubts from some place on that is likely enough.
func (l *lister) vary(from int, chance, least float32, changed *bitset) {
	l.all, l.chances, l.work = append(l.all, l.reading...), append(l.chances, chance), l.work+30
	for i := from; i < len(l.doubts) && chance*l.doubts[i].odds >= least; i++ {
		if o := l.doubts[i]; changed.bit(int(o.at)) == 0 {
			was := l.reading[o.at]
			changed.flip(int(o.at))
			l.reading[o.at] = o.value
			l.vary(i+1, chance*o.odds, least, changed)
			changed.flip(int(o.at))
			l.reading[o.at] = was
		}
	}
}
