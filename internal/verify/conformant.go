package verify

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

// A conformant frame has 96 bits that only its meter can make: the payload's tag and the MIC. They are weighed as listings.go says.
//
// No byte of a frame is guessed. Either the tag covers FCtrl and there are no FOpts, so that the evidence is for the
// whole frame, or the header and the MIC are both as a station heard them, and that MIC holds.

const ctrlAt, foptsAt, micLen = 5, 8, 4

// Conformant is a listing for such a frame. Its session's header is confirmed if the frame seems to be.
type Conformant struct {
	Readings
	TagKey frame.TagKey
	// Evidence is infer.Evidence for the copies. WholeTag is the least that it gives a tag which some copy has whole.
	Evidence func(sent []byte) (tag, mic float64)
	WholeTag float64

	// Scratch.
	claims         []frame.FCtrl // what the application may have known
	heardTags      []uint64      // of each copy, decrypted
	payload, frame []byte
}

// Conformant returns the frame of the first reading that is proved, or nil.
func (b *Budget) Conformant(now time.Duration, c *Conformant) (sent []byte) {
	sent, tried := b.judge(now, &c.Readings, c)
	if sent != nil {
		b.totals.Proved++
	} else if tried && !c.Early {
		b.totals.Unproved++
	}
	return sent
}

func (c *Conformant) tagAt() int {
	return len(c.Copies[0]) - micLen - c.readingLen() - frame.PayloadTagLen
}

func (c *Conformant) shares() []float64 {
	c.heardTags = c.heardTags[:0]
	var stream [frame.PayloadTagLen]byte
	c.Session.KeyStream(c.Session.Usual.Port).XOR(stream[:], c.FCnt)
	for _, heard := range c.Copies {
		c.heardTags = append(c.heardTags, le.Uint64(heard[c.tagAt():])^le.Uint64(stream[:]))
	}
	usual, shown := (&frame.Uplink{Header: c.Session.Usual}).KnownFCtrl(), frame.FCtrl(c.Copies[0][ctrlAt]&0xf0)
	switch {
	case c.tagAt() > foptsAt+1:
		c.claims = []frame.FCtrl{frame.UnknownFCtrl}
		return []float64{1}
	case shown == usual:
		c.claims = []frame.FCtrl{usual, frame.UnknownFCtrl}
		return []float64{15.0 / 16, 1.0 / 16}
	}
	c.claims = []frame.FCtrl{usual, shown, frame.UnknownFCtrl}
	return []float64{11.0 / 16, 4.0 / 16, 1.0 / 16}
}

// send returns the frame that a stack makes of c.payload. It is valid until the next call.
func (c *Conformant) send(ctrl byte, fopts []byte) []byte {
	const adr, adrACKReq, ack, classB = 0x80, 0x40, 0x20, 0x10
	u := frame.Uplink{FCnt: c.FCnt, Header: c.Session.Usual, Payload: c.payload, FOpts: fopts, ADRACKReq: ctrl&adrACKReq != 0, ClassB: ctrl&classB != 0}
	u.Header.ADR, u.Header.ACK = ctrl&adr != 0, ctrl&ack != 0
	c.frame, _ = frame.AppendPHYPayload(c.frame[:0], c.Session, u) // it is as long as a copy, and so fits
	return c.frame
}

// asHeard returns the frame of c.payload with the flags and FOpts of some copy, if some copy has its MIC.
func (c *Conformant) asHeard() []byte {
	for _, heard := range c.Copies {
		sent := c.send(heard[ctrlAt], heard[foptsAt:c.tagAt()-1])
		if slices.ContainsFunc(c.Copies, func(other []byte) bool { return bytes.HasSuffix(other, sent[len(sent)-micLen:]) }) {
			return sent
		}
	}
	return nil
}

func (c *Conformant) weigh(reading []byte, way int, enough float64) (sent []byte, evidence float64) {
	if sent, evidence = c.weighAs(reading, c.claims[way], enough); sent == nil {
		return nil, 0
	}
	if sent = slices.Clone(sent); c.belied(sent, c.claims[way]) {
		return nil, 0
	}
	return sent, evidence
}

// weighAs sets c.payload.
func (c *Conformant) weighAs(reading []byte, ctrl frame.FCtrl, enough float64) (sent []byte, evidence float64) {
	// Few wrong tags come within mostTagFlips, and few of those within mostFlips with their MICs. A right one that does not has too little evidence.
	const mostTagFlips, mostFlips = 24, 33
	// A part of the stake is on the tag alone, since a MIC can be lost with no sign of that beside it.
	const alone = 1.0 / 32
	tag, tagFlips, micFlips := c.TagKey.Tag(c.Session.Usual, ctrl, reading), 8*frame.PayloadTagLen, 8*micLen
	for _, heard := range c.heardTags {
		tagFlips = min(tagFlips, bits.OnesCount64(heard^le.Uint64(tag[:])))
	}
	if tagFlips > mostTagFlips {
		return nil, 0
	}
	if c.payload = append(append(c.payload[:0], tag[:]...), reading...); ctrl != frame.UnknownFCtrl {
		sent = c.send(byte(ctrl), nil)
	} else if sent = c.asHeard(); sent == nil {
		return nil, 0
	}
	if least := c.WholeTag + math.Log2(alone); tagFlips == 0 && least >= enough {
		return sent, least
	}
	for _, heard := range c.Copies {
		micFlips = min(micFlips, bits.OnesCount32(le.Uint32(heard[len(sent)-micLen:])^le.Uint32(sent[len(sent)-micLen:])))
	}
	if tagFlips+micFlips > mostFlips {
		return nil, 0
	}
	ofTag, ofMIC := c.Evidence(sent)
	if ctrl == frame.UnknownFCtrl { // each copy's header has had a try at the MIC
		ofMIC -= math.Log2(float64(len(c.Copies)))
	}
	return sent, ofTag + math.Log2(alone+(1-alone)*math.Exp2(ofMIC))
}

// belied reports whether the copies suggest that an application was wrong about the flags of a frame, whose payload is c.payload.
// That would be a fault of its firmware. This only keeps such a fault from showing in most frames.
func (c *Conformant) belied(sent []byte, ctrl frame.FCtrl) bool {
	const supportBits = 8
	if ctrl == frame.UnknownFCtrl || slices.ContainsFunc(c.Copies, func(heard []byte) bool { return heard[ctrlAt]&0xf0 == byte(ctrl) }) {
		return false
	}
	if _, mic := c.Evidence(sent); mic >= supportBits {
		return false
	}
	onlyFlagsDiffer := func(heard []byte) bool {
		return bytes.HasPrefix(heard, sent[:ctrlAt]) && heard[ctrlAt]&0x0f == 0 && bytes.HasPrefix(heard[ctrlAt+1:], sent[ctrlAt+1:c.tagAt()])
	}
	return slices.ContainsFunc(c.Copies, onlyFlagsDiffer) || c.asHeard() != nil
}
