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
// No byte of a frame is guessed. Either the tag covers FCtrl and there are no FOpts, so that the evidence is for the
// whole frame, or the header and the MIC are both as a station heard them, and that MIC holds.

const (
	provingBits = 52
	// An attempt stakes leastStakes while further copies may come. Afterwards it stakes a part of the purse.
	leastStakes, openingStakes, mostStakes, pursePart = 2, 128, 4096, 16
	// purseShare is the purse's part of the searches' income. Each doubling recovers a fifth of a point more,
	// and leaves less of the surplus that a large fleet's clean frames need.
	purseShare = 0.4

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
	claims      []claim
	heardTags   []uint64 // of each copy, decrypted

	payload, frame []byte // scratch
}

// A claim is what the application may have known of FCtrl. Their shares of a reading's stake add up to 1.
type claim struct {
	ctrl  frame.FCtrl
	share float64
}

func (j *judge) tagAt() int { return len(j.Copies[0]) - micLen - j.readingLen - frame.PayloadTagLen }

func (j *judge) begin() {
	j.readingLen = len(j.Clear) / len(j.Chances)
	var stream [frame.PayloadTagLen]byte
	j.Session.KeyStream(j.Session.Usual.Port).XOR(stream[:], j.FCnt)
	for _, heard := range j.Copies {
		j.heardTags = append(j.heardTags, le.Uint64(heard[j.tagAt():])^le.Uint64(stream[:]))
	}
	usual, shown := (&frame.Uplink{Header: j.Session.Usual}).KnownFCtrl(), frame.FCtrl(j.Copies[0][ctrlAt]&0xf0)
	switch {
	case j.tagAt() > foptsAt+1:
		j.claims = []claim{{frame.UnknownFCtrl, 1}}
	case shown == usual:
		j.claims = []claim{{usual, 15.0 / 16}, {frame.UnknownFCtrl, 1.0 / 16}}
	default:
		j.claims = []claim{{usual, 11.0 / 16}, {shown, 4.0 / 16}, {frame.UnknownFCtrl, 1.0 / 16}}
	}
}

// send returns the frame that a stack makes of j.payload. It is valid until the next call.
func (j *judge) send(ctrl byte, fopts []byte) []byte {
	const adr, adrACKReq, ack, classB = 0x80, 0x40, 0x20, 0x10
	u := frame.Uplink{FCnt: j.FCnt, Header: j.Session.Usual, Payload: j.payload, FOpts: fopts, ADRACKReq: ctrl&adrACKReq != 0, ClassB: ctrl&classB != 0}
	u.Header.ADR, u.Header.ACK = ctrl&adr != 0, ctrl&ack != 0
	j.frame, _ = frame.AppendPHYPayload(j.frame[:0], j.Session, u) // it is as long as a copy, and so fits
	return j.frame
}

// asHeard returns the frame of j.payload with the flags and FOpts of some copy, if some copy has its MIC.
func (j *judge) asHeard() []byte {
	for _, heard := range j.Copies {
		sent := j.send(heard[ctrlAt], heard[foptsAt:j.tagAt()-1])
		if slices.ContainsFunc(j.Copies, func(c []byte) bool { return bytes.HasSuffix(c, sent[len(sent)-micLen:]) }) {
			return sent
		}
	}
	return nil
}

// decide returns the frame that is proved, if any, and the stakes that have been lost.
//
// Most readings that are proved have evidence to spare. So all are first judged at low stakes, and only then at their whole ones.
func (j *judge) decide(stakes float64) (sent []byte, lost float64) {
	const lowStakes = 16
	j.begin()
	var total, before, wholeBefore float64 // weights: of all, of those that have failed at low stakes, and at whole ones
	for _, chance := range j.Chances {
		total += weightOf(chance)
	}
	low, whole := min(stakes, lowStakes)/total, stakes/total
	for i, chance := range j.Chances {
		for _, c := range j.claims {
			weight := weightOf(chance) * c.share
			phy, evidence := j.weigh(j.Clear[i*j.readingLen:][:j.readingLen], c.ctrl, low*weight)
			switch {
			case phy == nil:
			case evidence >= j.provingBits-math.Log2(low*weight):
				if phy = slices.Clone(phy); j.belied(phy, c.ctrl) {
					return nil, low * (before + weight)
				}
				return phy, low * before
			case sent == nil && evidence >= j.provingBits-math.Log2(whole*weight):
				if phy = slices.Clone(phy); !j.belied(phy, c.ctrl) {
					sent, wholeBefore = phy, before
				}
			}
			before += weight
		}
	}
	if sent != nil {
		return sent, low*total + (whole-low)*wholeBefore
	}
	return nil, stakes
}

// weigh sets j.payload, and returns its frame and the evidence for that, or less if that is still enough for a stake. It returns no frame that is hopeless.
func (j *judge) weigh(reading []byte, ctrl frame.FCtrl, stake float64) (sent []byte, evidence float64) {
	// Few wrong tags come within mostTagFlips, and few of those within mostFlips with their MICs. A right one that does not has too little evidence.
	const mostTagFlips, mostFlips = 24, 33
	// A part of the stake is on the tag alone, since a MIC can be lost with no sign of that beside it.
	const alone = 1.0 / 32
	tag, tagFlips, micFlips := j.TagKey.Tag(j.Session.Usual, ctrl, reading), 8*frame.PayloadTagLen, 8*micLen
	for _, heard := range j.heardTags {
		tagFlips = min(tagFlips, bits.OnesCount64(heard^le.Uint64(tag[:])))
	}
	if tagFlips > mostTagFlips {
		return nil, 0
	}
	if j.payload = append(append(j.payload[:0], tag[:]...), reading...); ctrl != frame.UnknownFCtrl {
		sent = j.send(byte(ctrl), nil)
	} else if sent = j.asHeard(); sent == nil {
		return nil, 0
	}
	if least := j.WholeTag + math.Log2(alone); tagFlips == 0 && least >= j.provingBits-math.Log2(stake) {
		return sent, least
	}
	for _, heard := range j.Copies {
		micFlips = min(micFlips, bits.OnesCount32(le.Uint32(heard[len(sent)-micLen:])^le.Uint32(sent[len(sent)-micLen:])))
	}
	if tagFlips+micFlips > mostFlips {
		return nil, 0
	}
	ofTag, ofMIC := j.Evidence(sent)
	if ctrl == frame.UnknownFCtrl { // each copy's header has had a try at the MIC
		ofMIC -= math.Log2(float64(len(j.Copies)))
	}
	return sent, ofTag + math.Log2(alone+(1-alone)*math.Exp2(ofMIC))
}

// belied reports whether the copies suggest that an application was wrong about the flags of a frame, whose payload is j.payload.
// That would be a fault of its firmware. This only keeps such a fault from showing in most frames.
func (j *judge) belied(sent []byte, ctrl frame.FCtrl) bool {
	const supportBits = 8
	if ctrl == frame.UnknownFCtrl || slices.ContainsFunc(j.Copies, func(heard []byte) bool { return heard[ctrlAt]&0xf0 == byte(ctrl) }) {
		return false
	}
	if _, mic := j.Evidence(sent); mic >= supportBits {
		return false
	}
	onlyFlagsDiffer := func(heard []byte) bool {
		return bytes.HasPrefix(heard, sent[:ctrlAt]) && heard[ctrlAt]&0x0f == 0 && bytes.HasPrefix(heard[ctrlAt+1:], sent[ctrlAt+1:j.tagAt()])
	}
	return slices.ContainsFunc(j.Copies, onlyFlagsDiffer) || j.asHeard() != nil
}
