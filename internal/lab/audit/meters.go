package audit

import (
	"bytes"
	"fmt"
	"iter"
	"sync"
	"time"
)

// Transmission is what a meter truly sent.
type Transmission struct {
	DevEUI uint64
	// Session is checked if it is not 0. A meter that is re-keyed needs it.
	Session uint64
	FCnt    uint32
	// Payload is the plaintext reading.
	Payload []byte
	// Frame is the undamaged frame, as a station would report it.
	Frame []byte
	// PHYPayload, the standard LoRaWAN frame, is checked if it is given.
	PHYPayload []byte
	// Optional excuses the service from delivering it, as when the meter is not
	// registered or its counter is stale. If it is delivered, it must be right.
	Optional bool
	// Kept says that it cannot be delivered yet, as when its keys come late. It is
	// still owed, and its deadline runs from Auditor.Settleable.
	Kept bool
	// Spooled says that its copies come as backlog. Their deadlines are checked, but their
	// waits for acknowledgement and delivery are left out of the figures, which are of live traffic.
	Spooled bool
	Cohort  Cohort
}

// Origin names the transmission that a report is a copy of.
type Origin uint32

// Noise is the Origin of a frame that no audited meter sent.
const Noise Origin = 0

// truth is what is kept of a Transmission and its fate.
type truth struct {
	devEUI     uint64
	session    uint64 // or 0 for any
	content    uint64 // a fingerprint
	frame      place  // on its stripe's tape
	fcnt       uint32
	firstOffer instant
	cleanAck   instant // or when it became deliverable, if that was later
	state      txState
	cohort     Cohort
}

type txState uint16

const (
	txOptional txState = 1 << iota
	txKept             // and not yet settleable
	txHasPHY           // content covers the standard frame
	txOffered
	txIntactOffered // the right bytes, whatever the radio's CRC said
	txCleanOffered
	txCleanAcked
	txNamed // a verdict said that it was delivered
	txDelivered
	txInTime // delivered within Deadline of the first offer
	txErased
	txSpooled
)

func (t *truth) is(s txState) bool { return t.state&s != 0 }

func (t *truth) owed() bool {
	return !t.is(txDelivered|txErased) && (t.is(txNamed) || t.is(txCleanAcked) && !t.is(txOptional))
}

func (t *truth) bears(devEUI, session uint64, fcnt uint32) bool {
	return t.devEUI == devEUI && t.fcnt == fcnt && (t.session == 0 || t.session == session)
}

func (t *truth) holds(payload, phy []byte) bool {
	return t.content == contentPrint(payload, phy, t.is(txHasPHY))
}

func (t *truth) String() string { return fmt.Sprintf("meter %016x counter %d", t.devEUI, t.fcnt) }

func contentPrint(payload, phy []byte, withPHY bool) uint64 {
	if withPHY {
		return mix(sum(payload), sum(phy))
	}
	return sum(payload)
}

const truthsPerChunk = 1024

// meterStripe holds the transmissions whose device and counter hash to it.
type meterStripe struct {
	mu     sync.Mutex
	chunks []*[truthsPerChunk]truth
	count  uint32
	frames tape
	// index maps a hash of device and counter to a position in chunks. An entry
	// whose key is taken uses the next free one, which keeps keys at 4 bytes.
	index map[uint32]uint32
	_     apart
}

func (s *meterStripe) at(i uint32) *truth { return &s.chunks[i/truthsPerChunk][i%truthsPerChunk] }

// from yields every transmission that may have the given index key.
func (s *meterStripe) from(key uint32) iter.Seq2[uint32, *truth] {
	return func(yield func(uint32, *truth) bool) {
		for ; ; key++ {
			if i, ok := s.index[key]; !ok || !yield(i, s.at(i)) {
				return
			}
		}
	}
}

func locate(devEUI uint64, fcnt uint32) (stripe, key uint32) {
	h := mix(devEUI, uint64(fcnt))
	return uint32(h % stripes), uint32(h >> 32)
}

// Sent records a transmission. A retransmission gets the same Origin again. A
// counter that a meter uses again for other bytes gets a new one, and at most
// one of the two may be delivered.
func (a *Auditor) Sent(tx Transmission) Origin {
	fresh := truth{
		devEUI: tx.DevEUI, fcnt: tx.FCnt, session: tx.Session, cohort: tx.Cohort,
		content: contentPrint(tx.Payload, tx.PHYPayload, tx.PHYPayload != nil),
	}
	if tx.Optional {
		fresh.state |= txOptional
	}
	if tx.Kept {
		fresh.state |= txKept
	}
	if tx.Spooled {
		fresh.state |= txSpooled
	}
	if tx.PHYPayload != nil {
		fresh.state |= txHasPHY
	}
	stripe, key := locate(tx.DevEUI, tx.FCnt)
	s := &a.meters[stripe]
	origin, isNew := a.enter(s, stripe, key, fresh, &tx)
	if isNew {
		a.note(&event{kind: eventSent, origin: origin, bytes: [2][]byte{tx.Payload, tx.PHYPayload}}, uint64(origin))
	}
	return origin
}

func (a *Auditor) enter(s *meterStripe, stripe, key uint32, fresh truth, tx *Transmission) (_ Origin, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.from(key) {
		if t.bears(tx.DevEUI, tx.Session, tx.FCnt) && t.content == fresh.content && bytes.Equal(a.frameOf(s, t), tx.Frame) {
			return Origin(i*stripes + stripe + 1), false
		}
		key++
	}
	if s.index == nil {
		s.index = map[uint32]uint32{}
	}
	i := s.count
	if i%truthsPerChunk == 0 {
		s.chunks = append(s.chunks, new([truthsPerChunk]truth))
	}
	s.count++
	fresh.frame = s.frames.add(tx.Frame, max(frameChunks>>a.config.shrink, a.config.FrameBytes/stripes/chunkBytes), a.archive)
	s.index[key], *s.at(i) = i, fresh
	return Origin(i*stripes + stripe + 1), true
}

// frameOf needs the stripe's lock, and its result is valid only under that.
func (a *Auditor) frameOf(s *meterStripe, t *truth) []byte {
	frame, err := s.frames.get(t.frame, a.archive)
	if err != nil {
		a.findings.add(HistoryInvalid, nil, "%v", err)
	}
	return frame
}

// withFrame is withTruth, with the frame that was sent.
func (a *Auditor) withFrame(o Origin, change func(t *truth, frame []byte)) {
	a.withTruth(o, func(t *truth) { change(t, a.frameOf(&a.meters[(o-1)%stripes], t)) })
}

// wasSentAs reports whether some bytes are a transmission's frame.
func (a *Auditor) wasSentAs(o Origin, data []byte) (same bool) {
	a.withFrame(o, func(_ *truth, frame []byte) { same = bytes.Equal(frame, data) })
	return same
}

// sentWith returns the transmissions that have a meter's counter, in any session.
func (a *Auditor) sentWith(devEUI uint64, fcnt uint32) (all []subject) {
	stripe, key := locate(devEUI, fcnt)
	s := &a.meters[stripe]
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.from(key) {
		if t.devEUI == devEUI && t.fcnt == fcnt {
			all = append(all, transmissionOf(Origin(i*stripes+stripe+1)))
		}
	}
	return all
}

// sentAs returns the transmission that has a meter's counter and some bytes, or Noise.
func (a *Auditor) sentAs(devEUI, session uint64, fcnt uint32, frame []byte) Origin {
	stripe, key := locate(devEUI, fcnt)
	s := &a.meters[stripe]
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.from(key) {
		if t.bears(devEUI, session, fcnt) && bytes.Equal(a.frameOf(s, t), frame) {
			return Origin(i*stripes + stripe + 1)
		}
	}
	return Noise
}

// Settleable records that the service has all it needs to deliver a Kept transmission.
func (a *Auditor) Settleable(at time.Time, o Origin) {
	a.withTruth(o, func(t *truth) { t.state, t.cleanAck = t.state&^txKept, max(t.cleanAck, a.instant(at)) })
}

// Postpone makes a transmission Kept again, as when its meter is removed for a while.
func (a *Auditor) Postpone(o Origin) { a.withTruth(o, func(t *truth) { t.state |= txKept }) }

// Restarted records that a meter has begun counting again. A verdict may then say so of any of its old frames.
func (a *Auditor) Restarted(devEUI uint64) { a.restarted.Store(devEUI, true) }

func (a *Auditor) hasRestarted(devEUI uint64) bool {
	_, ok := a.restarted.Load(devEUI)
	return ok
}

// Forgo makes a transmission Optional after all, as when it has waited for its keys for too long.
func (a *Auditor) Forgo(o Origin) { a.withTruth(o, func(t *truth) { t.state |= txOptional }) }

// Erased records that a transmission's meter has been erased. Its reading may then be withheld, even if a verdict has named it.
func (a *Auditor) Erased(o Origin) { a.withTruth(o, func(t *truth) { t.state |= txErased }) }

// Relayed records that an agent has taken a clean copy. Its reading is then owed,
// with no deadline, since the cluster's acknowledgement cannot be seen.
func (a *Auditor) Relayed(at time.Time, o Origin) {
	a.withTruth(o, func(t *truth) {
		t.state |= txOffered | txIntactOffered | txCleanOffered | txCleanAcked | txKept
		t.firstOffer, t.cleanAck = a.instant(at), a.instant(at)
	})
}

// Corrected records that a meter's keys have been registered again under another EUI.
// A verdict may then turn its old frames away in the new name, but none may be delivered.
func (a *Auditor) Corrected(mistyped, right uint64) { a.corrected.Store(mistyped, right) }

// withTruth runs change on a transmission, under its lock.
func (a *Auditor) withTruth(o Origin, change func(*truth)) {
	s := &a.meters[(o-1)%stripes]
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.at(uint32(o-1) / stripes)
	before := t.owed()
	change(t)
	switch after := t.owed(); {
	case after && !before:
		a.owed.add(uint64(o), 1)
	case before && !after:
		a.owed.add(uint64(o), -1)
	}
}
