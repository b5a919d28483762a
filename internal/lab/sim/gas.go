package sim

import (
	"encoding/binary"
	"time"
)

// gas is a made-up meter that reports every four hours, little-endian, with
// volumes in decimal digits of 10 litres as M-Bus has them:
//
//	 0 medium          1 access number      2 total          6 minute, hour, day, month, year
//	11 total at midnight                   15 temperature   17 pressure
//	19 battery, days  21 status            22 alarm detail  23 sum of the bytes before
type gas struct{}

const gasBytes = 24

func (gas) reading(p []byte, key uint64, n uint32) uint32 {
	le, home := binary.LittleEndian, newHousehold(key, 2500, 20)
	own, now := dice(streamDevice.draw(key, 0)), dice(streamDevice.draw(key, 1+uint64(n)))
	hour := uint32(own.below(60_000)) + 4*n
	var totals [24]uint32
	home.totals(totals[:hour%24+1], hour-hour%24)

	p[0], p[1] = 0x03, byte(uint32(own.next())+n)
	putDigits(p[2:6], totals[hour%24]/10)
	year, month, day := time.Unix(epoch+3600*int64(hour), 0).UTC().Date()
	p[6], p[7], p[8], p[9], p[10] = byte(own.below(60)), byte(hour%24), byte(day), byte(month), byte(year%100)
	putDigits(p[11:15], totals[0]/10)
	le.PutUint16(p[15:], uint16(int16(float64(60+own.below(120))+110*warmth(hour)+12*now.unit()))) // tenths of a degree
	le.PutUint16(p[17:], uint16(195+own.below(30)+now.below(4)))                                   // tenths of a millibar
	le.PutUint16(p[19:], uint16(5500-hour/24%5500))
	if _, leaking := home.leaked(hour); leaking {
		p[21] = leakStatus
	}
	if alarm := home.alarm(hour); alarm != 0 {
		p[21], p[22] = p[21]|2<<(alarm%7), byte(alarm>>8)
	}
	putSum(p)
	return n
}

func (gas) leak(p []byte, litres uint32) {
	var total uint32
	for i := 5; i >= 2; i-- {
		total = 100*total + uint32(10*(p[i]>>4)+p[i]&15)
	}
	putDigits(p[2:6], total+litres/10)
	p[21] |= leakStatus
	putSum(p)
}

// putDigits writes two decimal digits a byte, the lowest first.
func putDigits(p []byte, v uint32) {
	for i := range p {
		p[i] = byte(v/10%10<<4 | v%10)
		v /= 100
	}
}

func putSum(p []byte) {
	var sum byte
	for _, b := range p[:len(p)-1] {
		sum += b
	}
	p[len(p)-1] = sum
}
