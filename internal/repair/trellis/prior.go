package trellis

import (
	"slices"

	"fernmoor.example/reweave/frame"
)

// The places of a data uplink's fields.
const (
	addrAt, ctrlAt, fcntAt, foptsAt = 1, 5, 6, 8

	mostFOpts = 15
	micLen    = 4
	leastSize = foptsAt + micLen

	unconfirmedUp, confirmedUp, ctrlADR = 0x40, 0x80, 0x80
)

// A bytePrior is the chance of each value of one byte, as that of its low nibble and then that of its high one.
// The low nibbles after which all high ones are alike share a row, so that their paths merge at once.
type bytePrior struct {
	low     row
	highKey [16]key // which row of high follows each low nibble
	high    [17]row

	// In FOpts, the prior in use is among places, and after has the next place by the row and the high nibble.
	places *[placeCount]*bytePrior
	after  *[17][16]key
}

func (p *bytePrior) begin() { p.low, p.highKey = row{}, [16]key{} }

func (p *bytePrior) add(v byte, chance float32) {
	low := v & 15
	if p.highKey[low] == 0 {
		p.highKey[low], p.high[low+1] = key(low+1)<<rowAt, row{}
	}
	p.low[low] += chance
	p.high[low+1][v>>4] += chance
}

// finish spreads some more chance evenly over all values, and makes each row of high add up to 1.
func (p *bytePrior) finish(even float32) {
	p.high[0] = evenRow
	for low, k := range &p.highKey {
		if p.low[low] += even / 16; k != 0 && p.low[low] > 0 {
			scale, high := 1/p.low[low], &p.high[low+1]
			for v := range high {
				high[v] = (high[v] + even/256) * scale
			}
		}
	}
}

var evenRow = row(slices.Repeat([]float32{1.0 / 16}, 16))

var anyByte = func() *bytePrior {
	p := new(bytePrior)
	p.finish(1)
	return p
}()

func (s *Solver) expectAnything() {
	s.priors = s.priors[:0]
	for range len(s.heard[0]) / 2 {
		s.priors = append(s.priors, anyByte)
	}
}

// expect sets s.priors to what a suspect would send.
func (s *Solver) expect(who *suspect, lore *Lore) {
	s.expectAnything()
	for len(s.space) < s.size {
		s.space = append(s.space, new(bytePrior))
	}
	var evens [frame.MaxSize]float32
	at := func(i int, even float32) *bytePrior {
		s.priors[i], evens[i] = s.space[i], even
		s.space[i].begin()
		return s.space[i]
	}
	usual, other, adr := byte(unconfirmedUp), byte(confirmedUp), byte(0)
	if who.Usual.Confirmed {
		usual, other = other, usual
	}
	if who.Usual.ADR {
		adr = ctrlADR
	}
	at(0, 0).add(usual, 1-lore.unusual[typeField])
	s.priors[0].add(other, lore.unusual[typeField])
	for i := range 4 {
		at(addrAt+i, 0).add(byte(who.Addr>>(8*i)), 1)
	}
	ctrl, fopts := at(ctrlAt, 0), foptsLen(who.Sender, s.size)
	for n := range min(mostFOpts, s.size-leastSize) + 1 {
		if length := who.chanceOfFOpts(n, fopts); length > 0 {
			for flags := range lore.flags {
				v, chance := byte(flags<<4|n), length*lore.flags[flags]
				ctrl.add(v|adr, chance*(1-lore.unusual[adrField]))
				ctrl.add(v|adr^ctrlADR, chance*lore.unusual[adrField])
			}
		}
	}
	if who.model != nil {
		at(fcntAt, 0).add(byte(who.fcnt), 1)
		at(fcntAt+1, 0).add(byte(who.fcnt>>8), 1)
		s.predict(who)
		for i := range s.prediction.Bytes {
			b, pad := &s.prediction.Bytes[i], s.pad[i]
			p := at(s.size-micLen-len(s.pad)+i, 256*b.Floor())
			b.AboveFloor(func(v byte, chance float32) { p.add(v^pad, chance) })
		}
	} else { // the two bytes are taken apart, which allows a few more counters where the low one wraps
		low, high := at(fcntAt, farCounters), at(fcntAt+1, farCounters/8)
		for gap := -behind; gap < ahead; gap++ {
			fcnt := who.Next + uint32(gap)
			low.add(byte(fcnt), chanceOfGap(gap))
			high.add(byte(fcnt>>8), chanceOfGap(gap))
		}
	}
	if fopts >= 0 {
		for i := range lore.fopts[fopts] {
			s.priors[foptsAt+i] = &lore.fopts[fopts][i]
		}
		port, other := at(foptsAt+fopts, 0), lore.unusual[portField]
		if who.Usual.Port == UnknownPort {
			other = 1
		}
		port.add(who.Usual.Port, 1-other)
		for v, chance := range lore.ports {
			port.add(byte(v), other*chance)
		}
	}
	for i, p := range s.space[:s.size] {
		if p == s.priors[i] {
			p.finish(evens[i])
		}
	}
}

// predict sets s.prediction, and s.pad to the key stream.
func (s *Solver) predict(who *suspect) {
	n := who.Layout.ReadingLen()
	s.pad = append(s.pad[:0], make([]byte, n)...)
	(&frame.Session{Addr: who.Addr, AppSKey: who.AppKey}).KeyStream(1).ForReadings(who.Layout.Profile()).XOR(s.pad, who.fcnt)
	var space [frame.MaxReadingLen]byte
	for i, v := range Cipher(s.copies[0].Frame, n) {
		space[i] = v ^ s.pad[i]
	}
	who.model.Predict(&s.prediction, who.trace, who.fcnt)
	who.model.Refine(&s.prediction, who.trace, space[:n])
}
