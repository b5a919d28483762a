package spool

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
)

// details are a record's numbers. Each is stored as its difference from what expect gives. All here is part of the format.
type details [numbers]int64

const (
	reportID = iota
	heardMs
	radioCRC
	// shape has bit n if api.Radio's optional field n is there, and bit 0 if any radio details are.
	shape
	frameBytes
	marks
	frequencySteps // of 100 kHz
	frequencyRest
	dataRate
	rssi
	snr
	tmst // which does not wrap within a chunk
	// These are the fields 1 to 9 of api.Radio.
	channel
	rfChain
	modem
	signalRSSI
	frequencyOffset
	snrRest
	unixMicros
	gpsMs
	fineTime
	receivedCRC // which comes after the radio's other bytes
	// newOther is 0 if those are the anchor's, and otherwise their length plus 1.
	newOther
	numbers
)

const frequencyStep = 100_000

// anchored are the numbers that an anchor holds, in their order there.
var anchored = [...]int{reportID, heardMs, radioCRC, shape, frameBytes, frequencySteps, frequencyRest, tmst, unixMicros, gpsMs}

// code is how a number's difference is written: in so many plain bits, and if those are all
// ones, or are none, with an Exp-Golomb code of that order for the rest.
type code struct {
	width, order int
	signed       bool // it goes in zigzag form
	// A record's first bit says whether any of the steady numbers differs. If none does, they are left out.
	steady bool
}

var codes = [numbers]code{
	reportID: {width: 9, order: 8}, heardMs: {order: 11}, radioCRC: {signed: true, steady: true}, shape: {steady: true},
	frameBytes: {order: 1, signed: true, steady: true}, frequencySteps: {order: 4, signed: true}, frequencyRest: {signed: true, steady: true},
	dataRate: {width: 3, order: 4}, rssi: {width: 7, order: 5}, snr: {width: 7, order: 4}, tmst: {order: 14, signed: true},
	channel: {width: 3}, rfChain: {width: 1}, modem: {width: 4}, signalRSSI: {signed: true}, frequencyOffset: {order: 14, signed: true},
	snrRest: {signed: true, steady: true}, unixMicros: {order: 2, signed: true}, gpsMs: {signed: true}, fineTime: {width: 30}, receivedCRC: {width: 16},
	newOther: {order: 1, steady: true},
}

// expect predicts a number, or its least usual value, from the anchor and from this record's numbers before it.
func (a *anchor) expect(number int, d *details) int64 {
	switch number {
	case dataRate:
		return 6
	case rssi:
		return -145
	case snr:
		return -88
	case tmst:
		return a.details[tmst] + 1000*(d[heardMs]-a.details[heardMs])
	case signalRSSI:
		return d[rssi] + min(d[snr]/4, 0)
	case snrRest: // stock forwarders print quarters of a dB to one decimal
		return [4]int64{0, -5, 0, 5}[d[snr]&3]
	case unixMicros:
		return a.details[unixMicros] + d[tmst] - a.details[tmst]
	case gpsMs:
		return a.details[gpsMs] + d[unixMicros]/1000 - a.details[unixMicros]/1000
	}
	return a.details[number]
}

func (d *details) hasRadio() bool { return d[shape]&1 != 0 }

func radioField(number int) protowire.Number {
	if number == receivedCRC {
		return api.RadioCRCField
	}
	return protowire.Number(number - channel + 1)
}

// isImplicit says that a number of the radio's is stored whenever it has any. Protobuf leaves those out if they are 0.
func isImplicit(number int) bool {
	return number == channel || number == rfChain || number == snrRest || number == newOther
}

func isSigned(number int) bool { return number >= signalRSSI && number <= snrRest }

func (d *details) has(number int) bool {
	return number < channel || d.hasRadio() && isImplicit(number) || number < newOther && d[shape]>>radioField(number)&1 != 0
}

// code writes or reads a record's numbers. One that the record lacks is taken to be as expected.
func (a *anchor) code(g *golomb, d *details) {
	var unsteady uint64
	for n := 0; g.writing && n < numbers; n++ {
		if codes[n].steady && d.has(n) && d[n] != a.expect(n, d) {
			unsteady = 1
		}
	}
	unsteady = g.plain(unsteady, 1)
	for n := 0; n < numbers && !g.broken; n++ {
		c, expected := &codes[n], a.expect(n, d)
		switch {
		case !d.has(n) || c.steady && unsteady == 0:
			d[n] = expected
		case n == shape:
			d[n] = expected ^ int64(g.number(uint64(d[n]^expected), c.width, c.order))
		case c.signed:
			d[n] = expected + protowire.DecodeZigZag(g.number(protowire.EncodeZigZag(d[n]-expected), c.width, c.order))
		default:
			d[n] = expected + int64(g.number(uint64(d[n]-expected), c.width, c.order))
		}
	}
}

// detailsOf takes a record apart. Other is what remains of the radio's bytes without the fields that would be written again as they are.
func (a *anchor) detailsOf(of record) (d details, other []byte) {
	r := of.report
	d = details{
		reportID: int64(r.Id), heardMs: of.heardUnixMs, radioCRC: int64(r.Crc), shape: int64(min(len(r.Radio), 1)), frameBytes: int64(len(r.Frame)), marks: int64(r.Marks),
		frequencySteps: int64(r.FrequencyHz / frequencyStep), frequencyRest: int64(r.FrequencyHz % frequencyStep),
		dataRate: int64(r.DataRate), rssi: int64(r.RssiDbm), snr: int64(r.SnrQuarterDb),
	}
	d[tmst] = a.expect(tmst, &d)
	d[tmst] += int64(int32(r.Tmst - uint32(d[tmst])))
	var room [1 + 10]byte
	var found bool
	other = r.Radio
	if crc, has := r.ReceivedCRC(); has {
		if other, found = bytes.CutSuffix(other, appendRadioField(room[:0], receivedCRC, int64(crc))); found {
			d[receivedCRC], d[shape] = int64(crc), d[shape]|1<<radioField(receivedCRC)
		}
	}
	for n := channel; n <= fineTime && len(other) > 1; n++ {
		value, _ := protowire.ConsumeVarint(other[1:])
		if n == unixMicros {
			value, _ = protowire.ConsumeFixed64(other[1:])
		}
		number := int64(value)
		if isSigned(n) {
			number = protowire.DecodeZigZag(value)
		}
		if other, found = bytes.CutPrefix(other, appendRadioField(room[:0], n, number)); found {
			if d[n] = number; !isImplicit(n) {
				d[shape] |= 1 << radioField(n)
			}
		}
	}
	return d, other
}

func appendRadioField(b []byte, number int, value int64) []byte {
	switch {
	case isImplicit(number) && value == 0:
		return b
	case number == unixMicros:
		return protowire.AppendFixed64(protowire.AppendTag(b, radioField(number), protowire.Fixed64Type), uint64(value))
	case isSigned(number):
		value = int64(protowire.EncodeZigZag(value))
	}
	return protowire.AppendVarint(protowire.AppendTag(b, radioField(number), protowire.VarintType), uint64(value))
}

// record is the reverse of detailsOf. It copies the bytes.
func (d *details) record(other, frame []byte) record {
	const usualRadio = 40
	b := append(make([]byte, 0, len(frame)+usualRadio), frame...)
	for n := channel; n <= fineTime; n++ {
		if d.has(n) {
			b = appendRadioField(b, n, d[n])
		}
	}
	if b = append(b, other...); d.has(receivedCRC) {
		b = appendRadioField(b, receivedCRC, d[receivedCRC])
	}
	return record{d[heardMs], &api.Report{
		Id: uint64(d[reportID]), Frame: b[:len(frame):len(frame)], Marks: uint32(d[marks]), Crc: api.RadioCRC(d[radioCRC]),
		FrequencyHz: uint32(d[frequencySteps]*frequencyStep + d[frequencyRest]), DataRate: uint32(d[dataRate]),
		RssiDbm: int32(d[rssi]), SnrQuarterDb: int32(d[snr]), Tmst: uint32(d[tmst]), Radio: b[len(frame):],
	}}
}
