package trellis

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
)

// A suspect is a meter that may have sent the copies. With a model, it sent
// a predictable reading under one counter. Without, it sent any bytes under any, of which fcnt is the likeliest.
type suspect struct {
	*infer.Sender
	model *predict.Model
	trace record.Trace
	fcnt  uint32
	share float32 // of that meter's frames
	fit   float64 // in bits: a cheap guess at how much better than chance it explains the best copy
}

const (
	// Nearly all counters lie so near a meter's next. The others have the chance farCounters.
	behind, ahead = 4, 28
	farCounters   = 0.002
	// unpredicted is the share of a predictable meter's frames that are nothing like the prediction.
	unpredicted = 0.01

	mostSuspects = 3
	// A suspect needs leastFit, and to be within closeFit of the best. The address alone gives 30.
	leastFit, closeFit = 33, 16
)

func chanceOfGap(gap int) float32 {
	switch {
	case gap == 0:
		return 0.88
	case gap < -behind || gap >= ahead:
		return farCounters / 256
	case gap < 0:
		return 0.01 / behind
	}
	return 0.11 / float32(gap*(gap+1))
}

// foptsLen returns how long the FOpts are if a frame of some size has the sender's reading, or -1 if it cannot.
func foptsLen(s *infer.Sender, size int) int {
	if Fits(size, s.Layout.Profile().PayloadTagLen()+s.Layout.ReadingLen()) {
		return size - s.Layout.Size()
	}
	return -1
}

// Fits reports whether FOpts can make up the rest of a frame that has a reading.
func Fits(size, readingLen int) bool {
	fopts := size - leastSize - 1 - readingLen
	return fopts >= 0 && fopts <= mostFOpts
}

// Cipher returns where a frame would have an encrypted reading of some length, or nil if that does not fit.
func Cipher(data []byte, readingLen int) []byte {
	if !Fits(len(data), readingLen) {
		return nil
	}
	return data[len(data)-micLen-readingLen : len(data)-micLen]
}

// chanceOfFOpts is that of n bytes of them, given what foptsLen has returned.
func (who *suspect) chanceOfFOpts(n, fitting int) float32 {
	switch {
	case n == fitting:
		return 1
	case who.model != nil:
		return 0
	case fitting >= 0:
		return unpredicted / mostFOpts
	case n == 0:
		return 0.6
	}
	return 0.4 / mostFOpts
}

// headerFit compares the address and counter that a frame shows with a suspect's.
func headerFit(data []byte, addr frame.DevAddr, fcnt uint32) (fit float64) {
	const equal, differing = 7.6, -2
	le := binary.LittleEndian
	errors := uint64(le.Uint32(data[addrAt:])^uint32(addr)) | uint64(le.Uint16(data[fcntAt:])^uint16(fcnt))<<32
	for i := range 6 {
		if fit += equal; byte(errors>>(8*i)) != 0 {
			fit += differing - equal
		}
	}
	return fit
}

// shownCounter returns the counter that a frame shows, taken to be near next.
func shownCounter(data []byte, next uint32) uint32 {
	return next + uint32(int16(binary.LittleEndian.Uint16(data[fcntAt:])-uint16(next)))
}

// ShowsSameCounter reports whether two frames of one size do.
func ShowsSameCounter(a, b []byte) bool {
	return len(a) >= leastSize && shownCounter(a, 0) == shownCounter(b, 0)
}

// ShowsUplink reports whether a frame shows the type of a data uplink, or else the prefix that the fleet's addresses have.
func ShowsUplink(data []byte, mask, prefix frame.DevAddr) bool {
	return len(data) >= leastSize &&
		(data[0] == unconfirmedUp || data[0] == confirmedUp || mask != 0 && frame.DevAddr(binary.LittleEndian.Uint32(data[addrAt:]))&mask == prefix)
}

// Identity is what is known of the likeliest sender.
type Identity struct {
	Certain bool // it is needless to look for another
	// Promising says that history or a second copy can show where the damage is.
	Promising bool
	Listens   bool // it seems to wait for an answer
	// Match has it with its likeliest counter, if a frame of this size can have its reading.
	Match infer.Match
}

// Identify chooses the likeliest senders of some copies of one size, for Candidates.
func (s *Solver) Identify(copies []Copy, senders []infer.Sender) Identity {
	s.suspects = s.suspects[:0]
	if !s.take(copies) {
		return Identity{}
	}
	predicted := false
	for _, wide := range [...]bool{false, true} {
		for i := 0; i < len(senders) && !predicted; i++ {
			predicted = s.suspectByPrediction(&senders[i], wide)
		}
	}
	for i := 0; i < len(senders) && !predicted; i++ {
		s.suspectByHeader(&senders[i], senders)
	}
	slices.SortStableFunc(s.suspects, func(a, b suspect) int { return cmp.Compare(b.fit, a.fit) })
	for n := len(s.suspects); n > mostSuspects || n > 0 && s.suspects[n-1].fit < max(leastFit, s.suspects[0].fit-closeFit); n-- {
		s.suspects = s.suspects[:n-1]
	}
	const wholeHeader = 43 // with the next counter or the one after
	if len(s.suspects) == 0 {
		return Identity{}
	}
	first := s.copies[0].Frame[0]
	listens := first == confirmedUp || first != unconfirmedUp && s.suspects[0].Usual.Confirmed
	who := &s.suspects[0]
	identity := Identity{Certain: predicted || who.fit >= wholeHeader, Promising: who.model != nil || len(s.copies) > 1, Listens: listens}
	if foptsLen(who.Sender, s.size) >= 0 {
		identity.Match = infer.Match{Sender: *who.Sender, FCnt: who.fcnt}
		if who.Model != nil { // even if the copies are nothing like it, since a collision can take a whole reading
			identity.Match.Trace = who.Nearest(who.fcnt)
			identity.Match.Model = who.Model.At(identity.Match.Trace, who.fcnt)
		}
	}
	return identity
}

// Header returns what the Match of the last Identify would have sent before its payload, with zeros for the flags and FOpts. It is valid until the next call.
func (s *Solver) Header() []byte {
	who, le := &s.suspects[0], binary.LittleEndian
	fopts := foptsLen(who.Sender, s.size)
	s.path = append(le.AppendUint32(append(s.path[:0], unconfirmedUp), uint32(who.Addr)), byte(fopts))
	s.path = append(append(le.AppendUint16(s.path, uint16(who.fcnt)), make([]byte, fopts)...), who.Usual.Port)
	return s.path
}

// suspectByPrediction tries the counters that the copies show and the meter's next, or if wide the others
// that are near. It reports whether one is certain.
func (s *Solver) suspectByPrediction(sender *infer.Sender, wide bool) (certain bool) {
	if sender.Model == nil || foptsLen(sender, s.size) < 0 {
		return false
	}
	var space [mostCopies][]byte
	ciphers, stream := space[:0], (&frame.Session{Addr: sender.Addr, AppSKey: sender.AppKey}).KeyStream(1).ForReadings(sender.Layout.Profile())
	for _, c := range s.copies {
		ciphers = append(ciphers, Cipher(c.Frame, sender.Layout.ReadingLen()))
	}
	try := func(from uint32, count int) bool {
		fcnt, likeness := sender.Model.Match(sender.Nearest(from), stream, from, count, ciphers)
		if likeness < 1 || slices.ContainsFunc(s.suspects, func(who suspect) bool { return who.Sender == sender && who.fcnt == fcnt }) {
			return false
		}
		who := suspect{Sender: sender, trace: sender.Nearest(fcnt), fcnt: fcnt, share: chanceOfGap(int(int32(fcnt - sender.Next)))}
		who.model, who.fit = sender.Model.At(who.trace, fcnt), s.headerFit(sender.Addr, fcnt)
		who.fit += math.Log2(float64(who.share)) + likeness*likeness/2*math.Log2E
		s.suspects = append(s.suspects, who)
		return likeness >= predict.Certain
	}
	if wide {
		return try(sender.Next+1, ahead-1)
	}
	return try(sender.Next, 1) || slices.ContainsFunc(s.copies, func(c Copy) bool {
		shown := shownCounter(c.Frame, sender.Next)
		return shown != sender.Next && try(shown, 1)
	})
}

func (s *Solver) headerFit(addr frame.DevAddr, fcnt uint32) float64 {
	fit := math.Inf(-1)
	for _, c := range s.copies {
		fit = max(fit, headerFit(c.Frame, addr, fcnt))
	}
	return fit
}

// suspectByHeader adds a meter with no prediction. Of its formats, that takes the one with the fewest FOpts.
func (s *Solver) suspectByHeader(sender *infer.Sender, all []infer.Sender) {
	for i := range all {
		if other := &all[i]; other != sender && other.Session == sender.Session && other.Addr == sender.Addr &&
			uint(foptsLen(other, s.size)) < uint(foptsLen(sender, s.size)) {
			return
		}
	}
	who := suspect{Sender: sender, fcnt: sender.Next, share: 1, fit: s.headerFit(sender.Addr, sender.Next)}
	if slices.ContainsFunc(s.suspects, func(o suspect) bool { return o.model == nil && o.Session == who.Session && o.Addr == who.Addr }) {
		return
	}
	for _, c := range s.copies {
		shown := shownCounter(c.Frame, sender.Next)
		if fit := s.headerFit(sender.Addr, shown) + math.Log2(float64(chanceOfGap(int(int32(shown-sender.Next))))); fit > who.fit {
			who.fit, who.fcnt = fit, shown
		}
	}
	if sender.Model != nil && foptsLen(sender, s.size) >= 0 {
		who.share, who.fit = unpredicted, who.fit+math.Log2(unpredicted)
	}
	s.suspects = append(s.suspects, who)
}
