package frame_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

// A radio takes CRC-16/XMODEM of all but the last two bytes, whose check value is 0x31c3, and adds those to it.
func TestTheRadiosCRCMissesEqualErrorsOnBothSidesOfAFramesEnd(t *testing.T) {
	for onAir, passes := range map[string]bool{
		"123456789\x00\x00\xc3\x31": true,
		"123456789\x00\x04\xc7\x31": true,
		"123456789\x10\x00\xc3\x21": true,
		"123456789\x00\x04\xc3\x31": false,
		"123456788\x00\x00\xc3\x31": false,
		"1":                         false,
	} {
		if frame.PassesRadioCRC([]byte(onAir)) != passes {
			t.Errorf("%x: want %t", onAir, passes)
		}
	}
}
