package sim

import "encoding/binary"

// water is a made-up household meter that reports every hour, big-endian:
//
//	 0 version          1 status           2 Unix time        6 total, litres
//	10 reverse total   12 peak flow, l/h  14 temperature     15 battery
//	16 litres in each of the last 11 hours, newest first     38 alarm detail
type water struct{}

const (
	waterBytes  = 40
	loggedHours = 11
	leakStatus  = 0x01
	// epoch is the Unix time of hour 0, the start of 2020.
	epoch = 1_577_836_800
)

func (water) reading(p []byte, key uint64, n uint32) uint32 {
	be, home := binary.BigEndian, newHousehold(key, 280, 14)
	own, now := dice(streamDevice.draw(key, 0)), dice(streamDevice.draw(key, 1+uint64(n)))
	hour := loggedHours + uint32(own.below(60_000)) + n
	var totals [loggedHours + 1]uint32
	home.totals(totals[:], hour-loggedHours)
	latest := totals[loggedHours] - totals[loggedHours-1]

	p[0] = 0x21 + byte(own.below(3))
	if _, leaking := home.leaked(hour); leaking {
		p[1] = leakStatus
	}
	if alarm := home.alarm(hour); alarm != 0 {
		p[1] |= 2 << (alarm % 7)
		be.PutUint16(p[38:], uint16(alarm>>8))
	}
	be.PutUint32(p[2:], epoch+3600*hour+uint32(own.below(3600)+now.below(8))) // it waits a little at random
	be.PutUint32(p[6:], totals[loggedHours])
	be.PutUint16(p[10:], uint16(own.below(40)))
	if latest > 0 {
		be.PutUint16(p[12:], uint16(latest)+uint16(10*(12+now.below(64))))
	}
	p[14] = byte(float64(24+own.below(12)) + 10*warmth(hour) + 2*now.unit()) // half degrees
	p[15] = byte(254 - hour/600%200)
	for i := range loggedHours {
		be.PutUint16(p[16+2*i:], uint16(totals[loggedHours-i]-totals[loggedHours-i-1]))
	}
	return n
}

func (water) leak(p []byte, litres uint32) {
	be := binary.BigEndian
	p[1] |= leakStatus
	be.PutUint32(p[6:], be.Uint32(p[6:])+litres)
	be.PutUint16(p[12:], be.Uint16(p[12:])+uint16(litres))
	be.PutUint16(p[16:], be.Uint16(p[16:])+uint16(litres))
}
