package repair

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
)

// A verdict has no tag to judge it, so it names a transmission only on the evidence of the copy's bytes.
// Evidence is in bits: a frame whose counted bits are independent of the original's has e of it with a
// chance of at most 2^-e, whatever its damage. So what counts is only what another transmission cannot share.
//
// The address, header and FOpts never count. The tag always does, with the checks that depend on it. The
// ciphertext counts only beside them: two meters may have one key stream, and so may two readings of a meter that restarts.
const (
	// certain is passed by chance less than once in 10^15 times.
	certain = 50
	// ownTag tells a reading from another with its key stream, of which only a restart gives any. A whole MIC has it.
	ownTag = 28
	// usedInRepair is enough for a copy that was searched for the frame, shows its address, and was on the air with it.
	usedInRepair = 24
	// oneBurst is the most that a burst costs, to lie just over the tag.
	oneBurst = 14
)

// Original is a frame whose tag has held.
type Original struct {
	Frame   []byte
	Profile frame.Profile
	Version uint8
	// PayloadLen is that of its ciphertext, which in a full frame the port and FOpts may follow.
	PayloadLen int
}

// Circumstances are what is known of a damaged frame beside its bytes. The zero value knows nothing.
type Circumstances struct {
	// OwnKeyStream, if set, reports whether no other session can have the original's key stream.
	OwnKeyStream func() bool
	// Together says that it was on the air with the original, so that its meter cannot have sent another.
	Together bool
	// Searched says that it is one of the copies from which the search built the original.
	Searched bool
}

// Kinship says whether a frame is a copy of an original.
type Kinship uint8

const (
	// Unknown means that nothing shows it to be. It may be one all the same.
	Unknown Kinship = iota
	// Presumed means that it is, unless its meter sent two readings under one counter at once.
	Presumed
	// Proved means that its bytes show it.
	Proved
)

// HasCopy reports whether heard may share o's verdict.
func (o Original) HasCopy(heard []byte, c Circumstances) bool {
	return o.KinshipOf(heard, c) != Unknown
}

// KinshipOf says whether heard is a copy of o. Nothing else decides that.
func (o Original) KinshipOf(heard []byte, c Circumstances) Kinship {
	if bytes.Equal(heard, o.Frame) || o.leastTagEvidence(heard) >= certain {
		return Proved
	}
	switch tag := o.TagEvidence(heard); {
	case tag >= certain:
		return Proved
	case len(heard) != len(o.Frame) || c.OwnKeyStream == nil || tag < ownTag && !c.Together || !o.sharesCipher(heard, tag, c):
		return Unknown
	case tag < ownTag:
		return Presumed
	}
	return Proved
}

// sharesCipher takes the evidence of the tag alone.
func (o Original) sharesCipher(heard []byte, tag float32, c Circumstances) bool {
	var cipher, both bitMask
	o.markCipher(&cipher)
	o.markTag(&both)
	for i := range heard {
		both[i] |= cipher[i]
	}
	all, least := evidence(heard, o.Frame, &both), float32(certain)
	if c.Searched && c.Together && o.layout().NwkAddr(heard) == o.layout().NwkAddr(o.Frame) {
		least = usedInRepair
	}
	// Damage may hide the tag. But one that differs amid whole ciphertext is another frame's.
	return all >= least && (tag >= ownTag || all >= evidence(heard, o.Frame, &cipher)-oneBurst) && c.OwnKeyStream()
}

// CopyOf is HasCopy for one who has no session: heard must be a copy whichever profile verified is in.
// l says only whether that is plain, whose MIC is too short to do without the ciphertext.
func CopyOf(l *frame.Layout, heard, verified []byte) bool {
	if l.HasOnlyMIC() {
		o := Original{Frame: verified, Profile: frame.Plain}
		return o.HasCopy(heard, Circumstances{OwnKeyStream: func() bool { return true }})
	}
	ways := waysOf(verified)
	for _, o := range ways {
		if o.Frame = verified; !o.HasCopy(heard, Circumstances{}) {
			return false
		}
	}
	return len(ways) > 0
}

// TagEvidence is Original.TagEvidence in the profile that gives the least. verified must not be plain.
func TagEvidence(heard, verified []byte) float32 {
	least := float32(math.MaxFloat32)
	for _, o := range waysOf(verified) {
		o.Frame = verified
		least = min(least, o.TagEvidence(heard))
	}
	return least
}

var (
	strongOnly = []Original{{Profile: frame.Strong}}
	leanCoded  = []Original{{Profile: frame.Lean}, {Profile: frame.Spread}, {Profile: frame.Full}, {Profile: frame.Full, Version: frame.EarlyVersion}}
)

// waysOf returns the profiles and versions that an intact frame may be in, unless it is plain.
func waysOf(data []byte) []Original {
	if l := frame.LayoutOf(frame.Strong, len(data)); l != nil && l.Intact(data) {
		return strongOnly
	}
	if frame.LayoutOf(frame.Lean, len(data)) == nil {
		return nil
	}
	return leanCoded
}

// TagEvidence returns how much of o's tag, and of the checks that depend on it, heard shows.
func (o Original) TagEvidence(heard []byte) float32 {
	if len(heard) != len(o.Frame) {
		return -math.MaxFloat32
	}
	if !o.Profile.IsStandard() {
		return evidence(heard, o.Frame, &fieldsOf(o.layout()).tag)
	}
	var mic bitMask
	o.markTag(&mic)
	return evidence(heard, o.Frame, &mic)
}

// leastTagEvidence never exceeds TagEvidence, and takes a fraction of its time. It scores only the division
// that has all from the first wrong byte to the last garbled, and the rest whole. That suffices for most copies with one burst.
func (o Original) leastTagEvidence(heard []byte) float32 {
	le, n := binary.LittleEndian, len(heard)
	if n != len(o.Frame) || n < 8 || o.Profile.IsStandard() {
		return -math.MaxFloat32
	}
	from, to := n, 0
	for next := 0; next < n; next += 8 {
		at := min(next, n-8)
		if wrong := le.Uint64(heard[at:]) ^ le.Uint64(o.Frame[at:]); wrong != 0 {
			from, to = min(from, at+bits.TrailingZeros64(wrong)/8), at+8-bits.LeadingZeros64(wrong)/8
		}
	}
	before := &fieldsOf(o.layout()).tagBefore
	whole := int(before[from] + before[n] - before[max(from, to)])
	return float32(startGarbled+n*stay+2*change+whole*wholeEqual) / 1000
}

// layout is for any profile. That of a full frame takes all of its cargo for the reading.
func (o Original) layout() *frame.Layout {
	switch o.Profile {
	case frame.Plain, frame.Conformant:
		return frame.Default().Layout(frame.Plain)
	case frame.Full:
		return frame.LayoutOf(frame.Lean, len(o.Frame)).SentBy(&frame.Session{Profile: frame.Full, Version: o.Version})
	default:
		return frame.LayoutOf(o.Profile, len(o.Frame))
	}
}

// A bitMask has the bits of a frame that count.
type bitMask [frame.MaxSize]byte

const micBytes = 4

func (m *bitMask) fill(from, to int) {
	for i := max(0, from); i < to; i++ {
		m[i] = 0xff
	}
}

func (o Original) markTag(m *bitMask) {
	if o.Profile.IsStandard() {
		payloadAt := frame.PlainHeaderLen(o.Frame)
		m.fill(payloadAt, payloadAt+o.Profile.PayloadTagLen())
		m.fill(len(o.Frame)-micBytes, len(o.Frame))
	} else {
		*m = fieldsOf(o.layout()).tag
	}
}

func (o Original) markCipher(m *bitMask) {
	if o.Profile.IsStandard() {
		m.fill(frame.PlainHeaderLen(o.Frame)+o.Profile.PayloadTagLen(), len(o.Frame)-micBytes)
		return
	}
	l := o.layout()
	if *m = fieldsOf(l).cipher; o.PayloadLen < l.ReadingLen() {
		end := l.ReadingBit(8 * o.PayloadLen)
		m[end/8] &= 1<<(end%8) - 1
		clear(m[end/8+1:])
	}
}

// fields are a layout's bits that count.
type fields struct {
	tag, cipher bitMask
	tagBefore   [frame.MaxSize + 1]uint16 // how many of tag's lie before each byte
}

// knownFields goes by size, profile, and whether the version is early. The layout of an Original depends on no more.
var knownFields [frame.MaxSize + 1][frame.Conformant + 1][2]atomic.Pointer[fields]

func fieldsOf(l *frame.Layout) *fields {
	known := &knownFields[l.Size()][l.Profile()][0]
	if l.IsEarly() {
		known = &knownFields[l.Size()][l.Profile()][1]
	}
	if f := known.Load(); f != nil {
		return f
	}
	f, inTag := new(fields), l.Profile() == frame.Spread || l.Profile() == frame.Full
	for i := range 8 * (l.Size() - 1) { // the last byte has the address prefix
		// In lean and strong, a chunk check that comes before the tag does not depend on it.
		field := l.Field(i)
		if inTag = inTag || field == frame.FieldTag; field == frame.FieldReading {
			f.cipher[i/8] |= 1 << (i % 8)
		} else if inTag && field >= frame.FieldTag {
			f.tag[i/8] |= 1 << (i % 8)
		}
	}
	for i, counted := range f.tag {
		f.tagBefore[i+1] = f.tagBefore[i] + uint16(onesIn[counted])
	}
	known.Store(f)
	return f
}

// These are the logs of probabilities in thousandths, rounded down, and those of bits are relative to chance.
const (
	startWhole, startNoisy, startGarbled = -1000, -3000, -1420
	stay, change                         = -44, -6060 // 0.97, and 0.015 for each other kind
	wholeEqual, wholeFlipped             = 994, -7000 // one bit in 256 is flipped
	noisyEqual, noisyFlipped             = 736, -1585 // one in 6
)

// evidence returns the log of how much likelier two frames' differences are as damage than as chance.
// Damage is taken to come in stretches of whole, noisy and garbled bytes. It scores the best division into
// those. That is less than the sum over all, whose mean under chance is 1, and so Markov's inequality bounds it.
func evidence(a, b []byte, counts *bitMask) float32 {
	whole, noisy, garbled := startWhole, startNoisy, startGarbled
	best := whole
	for i, counted := range counts[:len(a)] {
		if counted == 0 {
			continue
		}
		all, flipped := int(onesIn[counted]), int(onesIn[(a[i]^b[i])&counted])
		whole, noisy = whole+all*wholeEqual+flipped*(wholeFlipped-wholeEqual), noisy+all*noisyEqual+flipped*(noisyFlipped-noisyEqual)
		best = max(whole, noisy, garbled)
		whole, noisy, garbled = max(whole+stay, best+change), max(noisy+stay, best+change), max(garbled+stay, best+change)
	}
	return float32(best) / 1000
}

var onesIn = func() (counts [256]uint8) {
	for v := range counts {
		counts[v] = uint8(bits.OnesCount8(uint8(v)))
	}
	return counts
}()
