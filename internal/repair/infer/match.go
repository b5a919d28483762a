package infer

import (
	"cmp"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
)

// Sender is a meter that may have sent a frame, in one of its formats. A meter
// that sends on port 0 or 226 encrypts with its network key, and cannot be one.
type Sender struct {
	Layout  *frame.Layout // a Picker passes over standard ones
	Session uint64
	Addr    frame.DevAddr
	Next    uint32 // one more than the highest counter delivered or imported
	AppKey  frame.Key
	Trace   record.Trace   // which must not change while the Sender or a Match of it is in use
	Model   *predict.Model // for that trace; nil if it cannot be predicted
	// Usual is the header of its usual frames. If they are confirmed, it waits for an answer.
	Usual frame.Header
	// Provable says that its frames are conformant, and that its leader has the keys to check their tags.
	Provable bool
	// Elsewhere is nil if its frames can only lie just ahead of Next.
	Elsewhere *Elsewhere
}

// Elsewhere has a sender's other counters, as in a backlog or after an outage. It is immutable.
type Elsewhere struct {
	// PickNear tries the Likely ones, and Pick then the Possible ones, in order.
	Likely, Possible []Stretch
	// Bookmarks are traces of earlier readings.
	Bookmarks []record.Trace
}

// Stretch is some counters in a row.
type Stretch struct {
	From  uint32
	Count int
}

// Nearest returns the trace that predicts a counter best. Of two that are as near, that is the earlier.
func (s *Sender) Nearest(fcnt uint32) record.Trace {
	distance := func(t record.Trace) uint { return uint(max(2*t.Gap(fcnt), 1-2*t.Gap(fcnt)) - 2) } // its own counter comes last
	best := s.Trace
	if s.Elsewhere != nil {
		for _, t := range s.Elsewhere.Bookmarks {
			if distance(t) < distance(best) {
				best = t
			}
		}
	}
	return best
}

// Match is the likeliest sender and counter of a transmission. The zero value is
// none. It is immutable.
type Match struct {
	Sender // with the trace that is nearest to FCnt, and the model for that distance
	FCnt   uint32
	// Likeness is how much more like the prediction than chance the best copy is,
	// in standard deviations.
	Likeness float64

	stream []byte // LoRaWAN's key stream
}

// Found reports whether some sender was plausible.
func (m *Match) Found() bool { return m.stream != nil }

// Certain reports whether it is needless to look for a better one.
func (m *Match) Certain() bool { return m.Likeness >= predict.Certain }

// fits reports whether a frame has the match's address and counter.
func (m *Match) fits(data []byte) bool {
	return m.Layout.Addr(data) == m.Addr && m.Layout.Counter(data) == m.FCnt&0xff
}

// A stage is some of the counters that Pick tries. Nearly every frame has one
// of the first, so all senders get those before any gets the rest.
type stage int

const (
	likelyCounters stage = iota
	nearCounters         // as far as verify.Near looks
	possibleCounters
)

// LikelyAhead is how many counters PickNear tries from Next on.
const LikelyAhead = 3

func (s *Sender) counters(space []Stretch, of stage) []Stretch {
	e := cmp.Or(s.Elsewhere, &nowhere)
	switch of {
	case likelyCounters:
		return append(append(space, Stretch{s.Next, LikelyAhead}), e.Likely...)
	case nearCounters:
		return append(space, Stretch{s.Next + LikelyAhead, 28 - LikelyAhead})
	default:
		return e.Possible
	}
}

var nowhere Elsewhere

// plausibleAfar is enough likeness among hundreds of counters. A wrong one has it once in 300,000 tries.
const plausibleAfar = 4.5

// plausibleNext is enough likeness for the very next counter. Another meter has it
// once in 160 tries, which is as often as he is Plausible with any of the others.
const plausibleNext = 2.5

// A Picker finds who sent a transmission. Use one for each goroutine. The zero
// value is ready.
type Picker struct {
	streams []frame.KeyStream // of the senders that may have sent the copies
	ciphers [repair.MaxCopies][]byte
}

// Pick returns the better of best and the senders' best match with any of the
// copies. Senders with no model, or of another length, cost nothing. The others
// cost a key expansion. It allocates nothing unless it finds a match.
func (p *Picker) Pick(best Match, copies []repair.Copy, senders []Sender) Match {
	return p.pick(best, copies, senders, possibleCounters)
}

// PickNear is Pick for senders that have missed two readings at most. Where none
// of them sent the copies, it takes a fraction of the time.
func (p *Picker) PickNear(best Match, copies []repair.Copy, senders []Sender) Match {
	return p.pick(best, copies, senders, likelyCounters)
}

func (p *Picker) pick(best Match, copies []repair.Copy, senders []Sender, last stage) Match {
	p.streams = resize(p.streams, len(senders))
	defer clear(p.streams)
	var space [8]Stretch
	for stage := range last + 1 {
		for i := range senders {
			s := &senders[i]
			if best.Certain() {
				return best
			}
			ciphers := p.ciphersFor(s, copies)
			if len(ciphers) == 0 {
				continue
			}
			if stage == likelyCounters {
				p.streams[i] = *(&frame.Session{Addr: s.Addr, AppSKey: s.AppKey}).KeyStream(1)
			}
			least := predict.Plausible
			if stage == possibleCounters {
				least = plausibleAfar
			}
			for _, some := range s.counters(space[:0], stage) {
				fcnt, likeness := s.Model.Match(s.Nearest(some.From), &p.streams[i], some.From, some.Count, ciphers)
				if likeness > best.Likeness && (likeness >= least || fcnt == s.Next && likeness >= plausibleNext) {
					best = Match{Sender: *s, FCnt: fcnt, Likeness: likeness, stream: make([]byte, s.Layout.ReadingLen())}
					best.Layout, best.Trace, best.Elsewhere = s.Layout.At(int(copies[0].SF)), s.Nearest(fcnt), nil
					best.Model = s.Model.At(best.Trace, fcnt)
					if p.streams[i].XOR(best.stream, fcnt); best.Certain() {
						return best
					}
				}
			}
		}
	}
	return best
}

func (s *Sender) isPredictable() bool {
	return s.Model != nil && s.Layout.HasChecks() && len(s.Trace) == record.TraceSize(s.Layout.ReadingLen())
}

// ciphersFor returns the encrypted readings in those copies that s could have sent.
func (p *Picker) ciphersFor(s *Sender, copies []repair.Copy) [][]byte {
	if !s.isPredictable() {
		return nil
	}
	n := 0
	for _, c := range copies {
		if len(c.Frame) == s.Layout.Size() && n < len(p.ciphers) {
			p.ciphers[n] = s.Layout.AppendCipher(p.ciphers[n][:0], c.Frame)
			n++
		}
	}
	return p.ciphers[:n]
}
