package frame

import "time"

const (
	// MinSF is the lowest spreading factor that LoRaWAN uses.
	MinSF = 7
	// MaxSF is the highest.
	MaxSF = 12
	// DwellLimit is the longest that one frame may take in US915, and in AU915 and AS923 where their limit is on.
	DwellLimit = 400 * time.Millisecond

	radioCRCLen = 2
)

// BitsPerSymbol returns how many bits a LoRa payload symbol carries at
// spreading factor sf, at 125 kHz. SF11 and SF12 give up two bits to the low
// data rate optimisation.
func BitsPerSymbol(sf int) int {
	if sf >= 11 {
		return sf - 2
	}
	return sf
}

// SymbolOf numbers the LoRa symbol that carries a frame's bit at spreading factor sf (7 to 12). The first
// SF-7 nibbles share a block with the radio's header, and symbol k of a block has bit k of each of its nibbles.
func SymbolOf(bit, sf int) int {
	rows := BitsPerSymbol(sf)
	return (bit/4+rows-(sf-MinSF))/rows*4 + bit%4
}

// Airtime returns how long onAirSize bytes, any radio CRC included, take at
// spreading factor sf (7 to 12), with LoRaWAN's usual settings: 125 kHz, coding
// rate 4/5, an explicit header and a preamble of 8 symbols.
func Airtime(onAirSize, sf int) time.Duration {
	quarterSymbols := 49 + 4*(8+5*blocks(onAirSize, sf)) // the preamble and sync word take 12.25
	return time.Duration(quarterSymbols) * 2 * time.Microsecond << sf
}

// BlockEnd returns the longest frame that takes no more airtime than one of onAirSize
// bytes at spreading factor sf. If sf is not 7 to 12, as for FSK, that is onAirSize.
func BlockEnd(onAirSize, sf int) int {
	if sf < MinSF || sf > MaxSF {
		return onAirSize
	}
	return (blocks(onAirSize, sf)*4*BitsPerSymbol(sf) + firstBlockBits(sf)) / 8
}

// firstBlockBits is how many of a frame's bits share a block with the radio's header.
func firstBlockBits(sf int) int { return 4*sf - 28 }

// blocks counts those that follow.
func blocks(onAirSize, sf int) int {
	perBlock := 4 * BitsPerSymbol(sf)
	return max(0, (8*onAirSize-firstBlockBits(sf)+perBlock-1)/perBlock)
}

// Airtime returns how long one reading takes in this layout.
// A full frame is shorter than its layout at the rates that have less room.
func (l *Layout) Airtime(sf int) time.Duration {
	if l.profile == Full {
		return Airtime(l.readingLen+leanOverhead, sf)
	}
	return Airtime(l.OnAirSize(), sf)
}
