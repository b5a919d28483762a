package api

import (
	"bytes"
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

// RadioCRCField is the number of Radio.crc, and radioRelayField that of Radio.relay.
const RadioCRCField, radioRelayField = 12, 14

// RelayBytes is what SetRelay adds.
const RelayBytes = 2

// ReceivedCRC finds the crc in an encoded Radio, without decoding the rest. It is only the station's word.
func ReceivedCRC(radio []byte) (crc uint16, found bool) {
	if value, found := radioNumber(radio, RadioCRCField); found && value <= math.MaxUint16 {
		return uint16(value), true
	}
	return 0, false
}

func radioNumber(radio []byte, field protowire.Number) (value uint64, found bool) {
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
		if number == field && kind == protowire.VarintType {
			value, _ = protowire.ConsumeVarint(radio)
			found = true
		}
		radio = radio[valueBytes:]
	}
	return value, found
}

func appendRadioNumber(radio []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(radio, field, protowire.VarintType), value)
}

// Relay returns what became of the frame on its direct way to the network server.
func (x *Report) Relay() Relay {
	value, _ := radioNumber(x.GetRadio(), radioRelayField)
	return Relay(value)
}

// SetRelay adds that to the report's radio details, once. A received CRC at their end stays there, where a spool packs it.
func (x *Report) SetRelay(relay Relay) {
	var last []byte
	if crc, found := x.ReceivedCRC(); found {
		last = appendRadioNumber(nil, RadioCRCField, uint64(crc))
	}
	rest, cut := bytes.CutSuffix(x.Radio, last)
	if x.Radio = appendRadioNumber(rest, radioRelayField, uint64(relay)); cut {
		x.Radio = append(x.Radio, last...)
	}
}

// ReceivedCRC returns the bits that the radio received as the frame's CRC, if the station passes them on.
func (x *Report) ReceivedCRC() (crc uint16, found bool) { return ReceivedCRC(x.GetRadio()) }

// AddReceivedCRC appends it to the report's radio details, so call it after those are set.
func (x *Report) AddReceivedCRC(crc uint16) {
	x.Radio = appendRadioNumber(x.Radio, RadioCRCField, uint64(crc))
}
