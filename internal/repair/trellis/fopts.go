package trellis

// A place is where a byte of FOpts lies in its MAC command, which the bytes before it fix.
type place uint8

const (
	atCommand place = iota
	inLinkADRAns
	inRXParamSetupAns
	inChannelAns
	atBattery
	atMargin
	inOtherCommand // of two bytes
	inUnknownCommand
	placeCount
)

// after returns the place that follows a value, by the uplink commands of LoRaWAN 1.0.4.
func (p place) after(v byte) place {
	switch {
	case p == atBattery:
		return atMargin
	case p == inUnknownCommand:
		return p
	case p != atCommand:
		return atCommand
	}
	switch v {
	case 0x02, 0x04, 0x08, 0x09, 0x0d:
		return atCommand
	case 0x03:
		return inLinkADRAns
	case 0x05:
		return inRXParamSetupAns
	case 0x06:
		return atBattery
	case 0x07, 0x0a:
		return inChannelAns
	case 0x10, 0x11, 0x13:
		return inOtherCommand
	}
	return inUnknownCommand
}

// commandCounts has, for each byte of the FOpts of one length, how often it had each value in each place.
type commandCounts [][placeCount]*[256]float32

func (all commandCounts) add(fopts []byte) {
	at := atCommand
	for i, v := range fopts {
		if all[i][at] == nil {
			all[i][at] = new([256]float32)
		}
		all[i][at][v]++
		at = at.after(v)
	}
}

// conclude also ages the counts, to some share of what they were.
func (all commandCounts) conclude(kept float32) []bytePrior {
	priors := make([]bytePrior, len(all))
	for i := range all {
		priors[i].places = new([placeCount]*bytePrior)
		for at, counts := range all[i] {
			if counts == nil {
				counts = new([256]float32)
			}
			priors[i].places[at] = place(at).prior(counts, i == len(all)-1)
			age(counts[:], kept)
		}
	}
	return priors
}

// prior takes a new value to be about as likely as new values have been so far.
func (p place) prior(counts *[256]float32, last bool) *bytePrior {
	prior, novel := new(bytePrior), float32(1)
	for _, count := range counts {
		novel += min(count, 1)
	}
	total := sum(counts[:]) + novel
	for v, count := range counts {
		if count > 0 {
			prior.add(byte(v), count/total)
		}
	}
	prior.finish(novel / total)
	for low := range prior.highKey {
		prior.highKey[low] |= key(p) << placeAt
	}
	if !last {
		prior.after = new([17][16]key)
		for high := range byte(16) {
			prior.after[0][high] = key(p.after(0xff)) << placeAt
			for low := range byte(16) {
				prior.after[low+1][high] = key(p.after(high<<4|low)) << placeAt
			}
		}
	}
	return prior
}
