package api

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxRadioBytes is the limit of a report's radio field.
const MaxRadioBytes = 255

// MaxSharedRadioBytes is its limit for a shared agent, whose name a node stores with it.
const MaxSharedRadioBytes = MaxRadioBytes - 5

// DecodeRadio returns the report's radio details, which are empty if it has
// none that can be read.
func (x *Report) DecodeRadio() *Radio {
	radio := new(Radio)
	if radio.UnmarshalVT(x.GetRadio()) != nil {
		return new(Radio)
	}
	return radio
}

// RadioCRCField is the number of Radio.crc.
const RadioCRCField = 12

// ReceivedCRC finds the crc in an encoded Radio, without decoding the rest. It is only the station's word.
func ReceivedCRC(radio []byte) (crc uint16, found bool) {
	for len(radio) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(radio)
		if tagBytes < 0 {
			return 0, false
		}
		radio = radio[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, radio)
		if valueBytes < 0 {
			return 0, false
		}
		if number == RadioCRCField && kind == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(radio)
			if crc, found = 0, value <= math.MaxUint16; found {
				crc = uint16(value)
			}
		}
		radio = radio[valueBytes:]
	}
	return crc, found
}

// ReceivedCRC returns the bits that the radio received as the frame's CRC, if the station passes them on.
func (x *Report) ReceivedCRC() (crc uint16, found bool) { return ReceivedCRC(x.GetRadio()) }

// AddReceivedCRC appends it to the report's radio details, so call it after those are set.
func (x *Report) AddReceivedCRC(crc uint16) {
	x.Radio = protowire.AppendVarint(protowire.AppendTag(x.Radio, RadioCRCField, protowire.VarintType), uint64(crc))
}
