package infer

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/repair"
)

// Sender is a meter that may have sent a frame, in one of its formats. A meter
// that sends on port 0 or 226 encrypts with its network key, and cannot be one.
type Sender struct {
	Layout  *frame.Layout // of any profile but plain
	Session uint64
	Addr    frame.DevAddr
	Next    uint32 // one more than the highest counter delivered or imported
	AppKey  frame.Key
	Trace   history.Trace  // which must not change while the Sender or a Match of it is in use
	Model   *history.Model // for that trace; nil if it cannot be predicted
}

// Match is the likeliest sender and counter of a transmission. The zero value is
// none. It is immutable.
type Match struct {
	Sender
	FCnt uint32
	// Likeness is how much more like the prediction than chance the best copy is,
	// in standard deviations.
	Likeness float64

	stream []byte // LoRaWAN's key stream
}

// Found reports whether some sender was plausible.
func (m *Match) Found() bool { return m.stream != nil }

// Certain reports whether it is needless to look for a better one.
func (m *Match) Certain() bool { return m.Likeness >= history.Certain }

// fits reports whether a frame has the match's address and counter.
func (m *Match) fits(data []byte) bool {
	return m.Layout.Addr(data) == m.Addr && m.Layout.Counter(data) == m.FCnt&0xff
}

// The counters that Pick tries, from a sender's next. Nearly every frame has one
// of the first, so all senders get those before any gets the rest. The last is as
// far as verify.Near looks.
var counterRanges = [...]span{{0, 2}, {2, 28}}

// plausibleNext is enough likeness for the very next counter. Another meter has it
// once in 160 tries, which is as often as he is Plausible with any of the others.
const plausibleNext = 2.5

// A Picker finds who sent a transmission. Use one for each goroutine. The zero
// value is ready.
type Picker struct {
	streams []*frame.KeyStream
	ciphers [repair.MaxCopies][]byte
}

// Pick returns the better of best and the senders' best match with any of the
// copies. Senders with no model, or of another length, cost nothing. The others
// cost a key expansion, which is its only allocation unless it finds a match.
func (p *Picker) Pick(best Match, copies []repair.Copy, senders []Sender) Match {
	return p.pick(best, copies, senders, counterRanges[:])
}

// PickNear is Pick for senders that have missed one reading at most. Where none
// of them sent the copies, it takes a fifth of the time.
func (p *Picker) PickNear(best Match, copies []repair.Copy, senders []Sender) Match {
	return p.pick(best, copies, senders, counterRanges[:1])
}

func (p *Picker) pick(best Match, copies []repair.Copy, senders []Sender, ranges []span) Match {
	p.streams = resize(p.streams, len(senders))
	defer clear(p.streams)
	for _, counters := range ranges {
		for i := range senders {
			s := &senders[i]
			if best.Certain() {
				return best
			}
			ciphers := p.ciphersFor(s, copies)
			if len(ciphers) == 0 {
				continue
			}
			if p.streams[i] == nil {
				p.streams[i] = (&frame.Session{Addr: s.Addr, AppSKey: s.AppKey}).KeyStream(1)
			}
			fcnt, likeness := s.Model.Match(s.Trace, p.streams[i], s.Next+uint32(counters.from), counters.to-counters.from, ciphers)
			if likeness > best.Likeness && (likeness >= history.Plausible || fcnt == s.Next && likeness >= plausibleNext) {
				best = Match{Sender: *s, FCnt: fcnt, Likeness: likeness, stream: make([]byte, s.Layout.ReadingLen())}
				best.Layout = s.Layout.At(int(copies[0].SF))
				p.streams[i].XOR(best.stream, fcnt)
			}
		}
	}
	return best
}

// ciphersFor returns the encrypted readings in those copies that s could have sent.
func (p *Picker) ciphersFor(s *Sender, copies []repair.Copy) [][]byte {
	if s.Model == nil || s.Layout.Profile() == frame.Plain || len(s.Trace) != history.TraceSize(s.Layout.ReadingLen()) {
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
