package predict

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// A sent is one delivered reading.
type sent struct {
	meter   int
	typ     string
	fcnt    uint32
	reading []byte
}

func (s sent) kind() record.ReadingKind { return record.ReadingKind{Type: s.typ, Len: len(s.reading)} }

func (s sent) session() (frame.DevAddr, *frame.Key) {
	var key frame.Key
	binary.LittleEndian.PutUint64(key[:], mix(uint64(s.meter)+1))
	return frame.DevAddr(0x26000000 + s.meter), &key
}

func keyStream(addr frame.DevAddr, appKey *frame.Key) *frame.KeyStream {
	return (&frame.Session{Addr: addr, AppSKey: *appKey}).KeyStream(1)
}

func (s sent) cipher() []byte {
	cipher := slices.Clone(s.reading)
	keyStream(s.session()).XOR(cipher, s.fcnt)
	return cipher
}

// A testNode uses the package as a node does.
type testNode struct {
	models    *Models
	index     *Index
	scribe    *Scribe
	traces    map[int]record.Trace
	every     int // readings between calls of Fit
	delivered int
	refills   int
}

func newNode() *testNode {
	n := &testNode{models: NewModels(), index: NewIndex(), traces: map[int]record.Trace{}, every: 10}
	n.scribe = NewScribe(n.models, n.index)
	return n
}

func (n *testNode) deliver(s sent) {
	if n.traces[s.meter] == nil {
		n.traces[s.meter] = make(record.Trace, record.TraceSize(len(s.reading)))
	}
	t := n.traces[s.meter]
	before := slices.Clone(t)
	n.scribe.Learn(s.kind(), uint64(s.meter), t, s.fcnt, s.reading, false)
	if t.Push(s.fcnt, s.reading) {
		addr, key := s.session()
		n.scribe.Enter(s.kind(), addr, keyStream(addr, key), s.fcnt, before, t)
		n.scribe.Flush()
	}
	n.delivered++
	if n.delivered%n.every == 0 && n.models.Fit() {
		n.refills++
	}
}

// A score is how well readings were foreseen, each before it was delivered.
type score struct {
	asked, predicted, matched, found int
	bits                             float64
	perByte                          [maxLen]float64
}

func (s score) surprise() float64    { return s.bits / float64(s.predicted) }
func (s score) share(of int) float64 { return float64(of) / float64(s.asked) }

func (s score) String() string {
	return fmt.Sprintf("%5.1f bits, predicted %.3f, matched %.3f, found %.3f", s.surprise(), s.share(s.predicted), s.share(s.matched), s.share(s.found))
}

// ask scores a reading that has not been delivered.
func (n *testNode) ask(total *score, s sent) {
	t := n.traces[s.meter]
	if !t.Known() {
		return
	}
	total.asked++
	m := n.models.For(s.kind(), t)
	if m == nil {
		return
	}
	var p Prediction
	m.Predict(&p, t, s.fcnt)
	total.predicted++
	total.bits += p.Surprise(s.reading)
	for i, v := range s.reading {
		total.perByte[i] -= math.Log2(float64(p.Bytes[i].P(v)))
	}
	addr, key := s.session()
	cipher := s.cipher()
	fcnt, likeness := m.Match(t, keyStream(addr, key), s.fcnt+1-uint32(t.Gap(s.fcnt)), 28, [][]byte{cipher})
	if fcnt == s.fcnt && likeness >= Certain {
		total.matched++
	}
	if slices.Contains(n.lookUp(nil, cipher), addr.NwkAddr()) {
		total.found++
	}
}

func (n *testNode) play(all []sent) (total score) {
	for _, s := range all {
		n.ask(&total, s)
		n.deliver(s)
	}
	return total
}

// lookUp appends the addresses that may have sent a cipher text.
func (n *testNode) lookUp(dst []frame.NwkAddr, cipher []byte) []frame.NwkAddr {
	const none = ^frame.NwkAddr(0)
	queries := n.index.Queries(make([]Query, 0, 48), cipher, none)
	n.index.Warm(queries)
	return n.index.Senders(dst, queries)
}
