package frame

import "encoding/binary"

// RadioCRC returns the CRC that a LoRa radio sends after a frame, low byte first. It is the frame itself,
// as a polynomial, modulo x¹⁶ + x¹² + x⁵ + 1. No zeros are appended first, so the frame's last two bytes enter by
// a plain XOR, and equal errors in them and in the CRC beside them go unseen. One wrong symbol can do that.
func RadioCRC(phy []byte) (crc uint16) {
	for _, b := range phy {
		top := crc>>8 ^ crc>>12
		crc = crc<<8 ^ top<<12 ^ top<<5 ^ top ^ uint16(b)
	}
	return crc
}

// PassesRadioCRC reports whether a radio would call a reception good, given its bytes with the CRC.
// The CRC is linear, so the bits that were flipped in a reception give the same answer.
func PassesRadioCRC(onAir []byte) bool {
	end := len(onAir) - radioCRCLen
	return end >= 0 && RadioCRC(onAir[:end]) == binary.LittleEndian.Uint16(onAir[end:])
}

// MICErrors returns the bits in which a data uplink's MIC differs from the one that its other bytes call for,
// with the first byte lowest. Whoever learns any of them has that much less to guess: see package verify.
func MICErrors(phy []byte, s *Session, fcnt uint32) uint32 {
	end := len(phy) - micLen
	mac := messageMAC(s, fcnt, phy[:end])
	return binary.LittleEndian.Uint32(mac[:]) ^ binary.LittleEndian.Uint32(phy[end:])
}
