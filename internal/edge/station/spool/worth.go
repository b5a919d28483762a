package spool

import "fernmoor.example/reweave/api"

// worth ranks a report by the chance that it is a reading which no other station keeps.
//
// Stations cannot confer in an outage. But if each keeps what it hears best, each transmission is kept by its nearest
// station, and few by two. A network also sets a meter's data rate so that its best gateway has about 10 dB to spare,
// so a copy with little to spare has a better one elsewhere. At the slowest rate that does not follow.
type worth uint8

const (
	doubtful worth = iota // its radio CRC is bad, so it may be noise, and is the hardest to repair
	faint
	fair
	strong
	worths
)

func worthOf(r *api.Report) worth {
	const slowest, fairFrom, strongFrom = 12, 4 * 5, 4 * 10 // the last two in quarters of a dB
	sf := int32(r.DataRate % 16)
	switch spare := r.SnrQuarterDb + 10*(sf-4); { // SF7 needs -7.5 dB, and each further step 2.5 dB less
	case r.Crc == api.RadioCRC_RADIO_CRC_BAD:
		return doubtful
	case sf == 0 || spare >= strongFrom: // of what is not LoRa, nothing is known
		return strong
	case sf == slowest || spare >= fairFrom:
		return fair
	}
	return faint
}

// census counts records by their worth.
type census [worths]int32

func (c *census) add(records ...record) {
	for _, r := range records {
		c[worthOf(r.report)]++
	}
}

// below counts those that are worth less than bar.
func (c *census) below(bar worth) (n int) {
	for _, some := range c[:bar] {
		n += int(some)
	}
	return n
}

func (c *census) all() int { return c.below(worths) }
