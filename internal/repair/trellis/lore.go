package trellis

import "fernmoor.example/reweave/frame"

// Lore is what is expected of the network's plain frames: their damage, their flags and their MAC commands. It is immutable.
type Lore struct {
	kinds [kindCount]float32
	steps steps
	flags [8]float32 // ClassB, ACK and ADRACKReq, together
	// unusual is how often the type, the ADR bit and the port are not as the meter is registered, and ports has what the port is then.
	unusual [headerFields]float32
	ports   [256]float32
	// fopts has each byte's prior, for each length that has been seen.
	fopts [mostFOpts + 1][]bytePrior
}

const (
	typeField = iota
	adrField
	portField
	headerFields
)

// A Learner makes Lore from damaged copies whose transmissions have been verified. The zero value has
// only broad priors. It is not safe for concurrent use.
type Learner struct {
	lore        *Lore
	channels    channels
	seen, fresh int // copies in all, and since the last Lore

	kinds        [kindCount]float32
	errors       [classCount][stateCount]row
	flags        [8]float32
	fopts        [mostFOpts + 1]commandCounts
	asRegistered [headerFields][2]float32 // how often it was, and was not
	ports        [256]float32
}

const (
	// A Learner follows about the last memory copies, and makes a new Lore after mostUnused at most.
	memory, mostUnused = 50_000, 500
	// The usual shares always count for so many copies, and the usual rows for so many errors.
	usualCopies, usualErrors = 6, 20
)

var (
	usualKinds = [kindCount]float32{bitBursts: 0.47, symbolBursts: 0.47, looseBits: 0.06}
	usualFlags = [8]float32{0.86, 0.01, 0.05, 0.005, 0.06, 0.005, 0.005, 0.005}
)

func sum(values []float32) (total float32) {
	for _, v := range values {
		total += v
	}
	return total
}

// Lore returns what has been learnt.
func (l *Learner) Lore() *Lore {
	if l.lore == nil || l.fresh >= min(max(l.seen/4, 8), mostUnused) {
		l.lore, l.fresh = l.conclude(1-float32(l.fresh)/memory), 0
	}
	return l.lore
}

// Learn takes a damaged copy, the frame that was sent and, if it is known, its meter's usual header.
func (l *Learner) Learn(c Copy, sent []byte, usual *frame.Header) {
	if len(sent) != len(c.Frame) || len(sent) < leastSize || len(sent) > frame.MaxSize {
		return
	}
	lore := l.Lore()
	l.seen, l.fresh = l.seen+1, l.fresh+1
	l.learnDamage(lore, c, sent)
	l.flags[sent[ctrlAt]>>4&7]++
	if n := int(sent[ctrlAt] & mostFOpts); leastSize+n <= len(sent) {
		if l.fopts[n] == nil {
			l.fopts[n] = make(commandCounts, n)
		}
		l.fopts[n].add(sent[foptsAt : foptsAt+n])
		if usual != nil && leastSize+n < len(sent) {
			l.learnHeader(*usual, frame.Header{Confirmed: sent[0] == confirmedUp, ADR: sent[ctrlAt]&ctrlADR != 0, Port: sent[foptsAt+n]})
		}
	}
}

// learnHeader matters where meters come from a list that does not give their headers.
func (l *Learner) learnHeader(usual, sent frame.Header) {
	for field, same := range [headerFields]bool{usual.Confirmed == sent.Confirmed, usual.ADR == sent.ADR, usual.Port == sent.Port} {
		if same {
			l.asRegistered[field][0]++
		} else if field != portField || usual.Port != UnknownPort {
			l.asRegistered[field][1]++
		}
	}
	if usual.Port != sent.Port {
		l.ports[sent.Port]++
	}
}

// UnknownPort stands in a sender's usual header for the port of a reading that nobody has registered.
const UnknownPort = 255

// learnDamage counts a copy for each kind by the chance that it is of that kind.
func (l *Learner) learnDamage(lore *Lore, c Copy, sent []byte) {
	heard, truth := c.appendNibbles(nil), Copy{Frame: sent, CRC: frame.RadioCRC(sent), HasCRC: true}.appendNibbles(nil)
	var chances [kindCount]float64
	var total float64
	for k, ch := range l.channels.of(lore, len(sent), c.SF) {
		chances[k] = float64(lore.kinds[k]) * ch.chance(truth, heard)
		total += chances[k]
	}
	for k := range kindCount {
		if chances[k] <= total*1e-4 {
			continue
		}
		share, s := float32(chances[k]/total), unharmed
		l.kinds[k] += share
		for n, v := range heard {
			class, e := k.classOf(n, c.SF), v^truth[n]
			l.errors[class][s][e] += share
			s = usualSteps[class].next[s][e]
		}
	}
}

// conclude also ages the counts, to some share of what they were.
func (l *Learner) conclude(kept float32) *Lore {
	lore := &Lore{kinds: usualKinds, steps: *usualSteps, flags: usualFlags}
	blend(lore.kinds[:], usualCopies, l.kinds[:], kept)
	blend(lore.flags[:], usualCopies, l.flags[:], kept)
	for field := range lore.unusual {
		shares := [2]float32{0.98, 0.02}
		blend(shares[:], usualCopies, l.asRegistered[field][:], kept)
		lore.unusual[field] = max(shares[1], 1e-4)
	}
	for port := range lore.ports {
		lore.ports[port] = 1.0 / 256
	}
	blend(lore.ports[:], usualCopies, l.ports[:], kept)
	for class := range lore.steps {
		for s := range lore.steps[class].chance {
			if chances := &lore.steps[class].chance[s]; chances[0] > 0 {
				blend(chances[:], usualErrors/sum(chances[1:]), l.errors[class][s][:], kept)
			}
		}
	}
	for n, counts := range l.fopts {
		lore.fopts[n] = counts.conclude(kept)
	}
	return lore
}

// blend moves some usual chances, which have a weight, towards the counts.
func blend(chances []float32, weight float32, counts []float32, kept float32) {
	total := weight + sum(counts)
	for i, count := range counts {
		chances[i] = (weight*chances[i] + count) / total
	}
	age(counts, kept)
}

// age forgets what has become too rare to matter, since subnormal numbers are slow.
func age(counts []float32, kept float32) {
	for i := range counts {
		if counts[i] *= kept; counts[i] < 1e-3 {
			counts[i] = 0
		}
	}
}
