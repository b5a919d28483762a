package verify

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// A conformant frame has 96 bits that only its meter can make: the payload's tag and the MIC. Damage may have
// taken any of them, so they are not compared but weighed. These rules keep the risk within the cap:
//
//  1. A reading's stake, in trials of a 52-bit tag, is set before its tag is computed.
//  2. It is believed only with 52 - log2(stake) bits of evidence. A wrong reading has a random tag and MIC, and so has that with a chance of at most stake × 2^-52.
//  3. A reading that is not delivered pays its stake, from the bucket of the searches.
//
// So the search's chances only divide the stakes, and the cap holds however wrong they are. journal/conformant-profile.md has the proof.
//
// The tag cannot cover what the stack puts in FCtrl and FOpts. So only the usual header is believed without the whole MIC.

const (
	provingBits = 52
	// An attempt stakes leastStakes while further copies may come. Afterwards it stakes a part of the purse.
	leastStakes, openingStakes, mostStakes, pursePart = 2, 128, 4096, 16
	// purseShare is the purse's part of the searches' income. Each doubling recovers a fifth of a point more,
	// and leaves less of the surplus that a large fleet's clean frames need.
	purseShare = 0.4
	// headerBits of the MIC show that a copy's flags are damaged, and were the usual ones. rarityBits
	// suffice for flags that look usual amid damage, and the rarity of others in the fleet counts towards those.
	headerBits, rarityBits = 16, 10

	ctrlAt, foptsAt, micLen = 5, 8, 4
)

// Readings are what repair proposes for a conformant frame of one meter and counter.
type Readings struct {
	Station Station
	Session *frame.Session // with the header that is usual for such a reading, but confirmed as this one seems to be
	TagKey  frame.TagKey
	FCnt    uint32
	// Clear has the readings end to end, and Chances one for each.
	Clear   []byte
	Chances []float32
	Early   bool // further copies may come
	// Unusual is the share of the fleet's frames that have other flags than are usual for their meters.
	Unusual float64
	// Copies all have one size, which must fit a reading.
	Copies [][]byte
	// Evidence is infer.Evidence for those. WholeTag is the least that it gives a tag which some copy has whole.
	Evidence func(sent []byte) (tag, mic float64)
	WholeTag float64
}

// Conformant tries the readings in turn, and returns the frame of the first that is proved.
func (b *Budget) Conformant(now time.Duration, r *Readings) (sent []byte, ok bool) {
	p, trial := &b.tagged[searchBucket], b.plain.price()/micRisk/(1<<provingBits)
	stakes := float64(leastStakes)
	if inPurse := b.purse.advance(now, purseShare*p.rate/trial); !r.Early && b.Solvent() {
		stakes = max(stakes, inPurse/pursePart)
	}
	if stakes = min(stakes, p.available(now, r.Station, 0)/trial); stakes < 1 {
		b.totals.Starved++
		return nil, false
	}
	j := judge{Readings: r, provingBits: provingBits}
	sent, failed := j.decide(stakes)
	if failed > 0 {
		p.spend(r.Station, failed*trial)
		b.purse.spent += failed
		b.totals.FailedTrials, b.totals.Risk = b.totals.FailedTrials+uint64(math.Ceil(failed)), b.totals.Risk+failed*trial
	}
	if sent != nil {
		b.totals.Proved++
	} else if !r.Early {
		b.totals.Unproved++
	}
	return sent, sent != nil
}

// A purse paces the stakes, so that a large fleet's stay within their share, and a small fleet's can be
// high. It is no bucket, and pays for nothing. The zero value has its opening balance.
type purse struct {
	spent float64 // in trials, less the income
	at    time.Duration
	begun bool
}

// advance returns the balance.
func (p *purse) advance(now time.Duration, income float64) float64 {
	if p.begun && now > p.at {
		p.spent -= income * (now - p.at).Seconds()
	}
	p.at, p.begun, p.spent = now, true, min(max(p.spent, pursePart*(openingStakes-mostStakes)), pursePart*openingStakes)
	return pursePart*openingStakes - p.spent
}

// weightOf gives even the least likely reading enough for a whole tag to prove it. It takes whatever is no chance for none.
func weightOf(chance float32) float64 {
	const least = 0x1p-15
	if chance > 0 && chance <= 1 {
		return least + float64(chance)
	}
	return least
}

type judge struct {
	*Readings
	readingLen  int
	provingBits float64

	payload, frame []byte // scratch
}

// A header is what a stack has chosen: the flags of FCtrl, and the FOpts that some copy shows.
type header struct {
	flags byte
	fopts []byte
}

func (j *judge) tagAt() int { return len(j.Copies[0]) - micLen - j.readingLen - frame.PayloadTagLen }

func (j *judge) headerIn(heard []byte) header {
	return header{heard[ctrlAt] >> 4, heard[foptsAt : j.tagAt()-1]}
}

func (j *judge) usualFlags() byte {
	if j.Session.Usual.ADR {
		return 8
	}
	return 0
}

// send returns the frame that a stack makes of j.payload. It is valid until the next call.
func (j *judge) send(h header) []byte {
	u := frame.Uplink{FCnt: j.FCnt, Header: j.Session.Usual, Payload: j.payload, FOpts: h.fopts, ADRACKReq: h.flags&4 != 0, ClassB: h.flags&1 != 0}
	u.Header.ADR, u.Header.ACK = h.flags&8 != 0, h.flags&2 != 0
	j.frame, _ = frame.AppendPHYPayload(j.frame[:0], j.Session, u) // it is as long as a copy, and so fits
	return j.frame
}

// fewestFlips returns how near the copies come to a frame's tag, and to its MIC.
func (j *judge) fewestFlips(sent []byte) (tag, mic int) {
	tagAt, micAt := j.tagAt(), len(sent)-micLen
	tag, mic = 8*frame.PayloadTagLen, 8*micLen
	for _, heard := range j.Copies {
		tag = min(tag, bits.OnesCount64(le.Uint64(heard[tagAt:])^le.Uint64(sent[tagAt:])))
		mic = min(mic, bits.OnesCount32(le.Uint32(heard[micAt:])^le.Uint32(sent[micAt:])))
	}
	return tag, mic
}

// decide returns the frame that is proved, if any, and the stakes that have been lost.
//
// Most readings that are proved have evidence to spare. So all are first judged at low stakes, and only then at their whole ones.
func (j *judge) decide(stakes float64) (sent []byte, lost float64) {
	const lowStakes = 16
	j.readingLen = len(j.Clear) / len(j.Chances)
	var total, before, wholeBefore float64 // weights: of all, of those that have failed at low stakes, and at whole ones
	for _, chance := range j.Chances {
		total += weightOf(chance)
	}
	low, whole, proved := min(stakes, lowStakes)/total, stakes/total, -1
	for i, chance := range j.Chances {
		weight := weightOf(chance)
		enough := j.provingBits - math.Log2(low*weight)
		switch evidence := j.weigh(i, enough); {
		case evidence >= enough:
			if sent = j.settleHeader(); sent == nil {
				before += weight
			}
			return sent, low * before
		case proved < 0 && evidence >= j.provingBits-math.Log2(whole*weight):
			proved, wholeBefore = i, before
		}
		before += weight
	}
	if proved >= 0 {
		j.payload = j.TagKey.AppendPayload(j.payload[:0], j.Session.Usual, j.reading(proved))
		if sent = j.settleHeader(); sent != nil {
			return sent, low*total + (whole-low)*wholeBefore
		}
	}
	return nil, stakes
}

func (j *judge) reading(i int) []byte { return j.Clear[i*j.readingLen:][:j.readingLen] }

// weigh sets j.payload, and returns the evidence for it, or less if that is still enough, or far from it.
func (j *judge) weigh(i int, enough float64) float64 {
	// Only two wrong readings in a thousand come within mostFlips, and a right one that does not has too little evidence.
	const mostFlips = 33
	// The header may be wrong, and then the MIC is. So a part of the stake is on the tag alone.
	const alone = 1.0 / 32
	j.payload = j.TagKey.AppendPayload(j.payload[:0], j.Session.Usual, j.reading(i))
	headers := append(make([]header, 0, 2), j.headerIn(j.Copies[0]))
	if usual := (header{j.usualFlags(), headers[0].fopts}); usual.flags != headers[0].flags {
		headers = append(headers, usual)
	}
	var ratio float64
	for _, h := range headers {
		sent := j.send(h)
		if tagFlips, micFlips := j.fewestFlips(sent); tagFlips == 0 && j.WholeTag+math.Log2(alone) >= enough {
			return enough
		} else if tagFlips+micFlips <= mostFlips {
			tag, mic := j.Evidence(sent)
			ratio += math.Exp2(tag) * (alone + (1-alone)*math.Exp2(mic))
		}
	}
	return math.Log2(ratio / float64(len(headers)))
}

// settleHeader returns the frame that j.payload was sent in, if the copies show that. The tag has proved the reading, so this only
// keeps the standard frame right. Without the MIC, damage can make other flags look usual, and nothing rules that out.
func (j *judge) settleHeader() []byte {
	const nearFlips, rivalBits = 10, 8
	rivalled := false
	for _, heard := range j.Copies {
		for other := range byte(16) {
			h := j.headerIn(heard)
			h.flags ^= other
			sent := j.send(h)
			if _, micFlips := j.fewestFlips(sent); micFlips == 0 {
				return sent
			} else if micFlips <= nearFlips && h.flags != j.usualFlags() && !rivalled {
				_, mic := j.Evidence(sent)
				rivalled = mic >= rivalBits
			}
		}
	}
	if rivalled || j.tagAt() > foptsAt+1 {
		return nil
	}
	sent := j.send(header{flags: j.usualFlags()})
	if slices.ContainsFunc(j.Copies, func(heard []byte) bool { return bytes.HasPrefix(heard, sent[:j.tagAt()]) }) {
		return sent
	}
	_, mic := j.Evidence(sent)
	looksUsual := slices.ContainsFunc(j.Copies, func(heard []byte) bool { return j.headerIn(heard).flags == j.usualFlags() })
	if mic >= headerBits || looksUsual && max(mic, 0)-math.Log2(j.Unusual) >= rarityBits {
		return sent
	}
	return nil
}
