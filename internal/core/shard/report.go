package shard

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

var le = binary.LittleEndian

// Report is a station's report in the form in which nodes pass and store it.
// It is written once, at intake, and only copied after that.
//
//	0 frame length (1)    5 rssi, dBm (2)      17 id (8)
//	1 radio crc (1)       7 snr, 1/4 dB (2)    25 station (8)
//	2 data rate (1)       9 frequency, Hz (4)  33 time, Unix ms (8)
//	3 marks (2)          13 tmst (4)           41 frame
//
// The radio crc shares its byte with the stamp and with hasRadio. If that is set,
// the frame is followed by an encoded api.Radio, after its length (1).
//
// Integers here, and in all of this package's formats, are little-endian.
type Report []byte

const (
	reportHeader = 41
	hasRadio     = 0x04
)

// CheckReport says why r cannot be stored as it is, if it cannot.
func CheckReport(r *api.Report) error {
	switch {
	case len(r.Frame) == 0 || len(r.Frame) > api.MaxFrameBytes:
		return errors.New("a frame must have 1 to 255 bytes")
	case len(r.Radio) > api.MaxRadioBytes:
		return errors.New("radio must have at most 255 bytes")
	case r.Marks > math.MaxUint16:
		return errors.New("marks name at most 16 chunks")
	case r.Crc < 0 || r.Crc > api.RadioCRC_RADIO_CRC_BAD:
		return errors.New("crc is not a RadioCRC")
	case r.DataRate > math.MaxUint8:
		return errors.New("data_rate is over 255")
	case r.RssiDbm != int32(int16(r.RssiDbm)) || r.SnrQuarterDb != int32(int16(r.SnrQuarterDb)):
		return errors.New("rssi_dbm and snr_quarter_db must fit 16 bits")
	}
	return nil
}

// AppendReport appends the stored form of a report that passed CheckReport.
func AppendReport(dst []byte, r *api.Report, station uint64, unixMs int64) []byte {
	flags := byte(r.Crc)
	if len(r.Radio) > 0 {
		flags |= hasRadio
	}
	dst = append(dst, byte(len(r.Frame)), flags, byte(r.DataRate))
	dst = le.AppendUint16(dst, uint16(r.Marks))
	dst = le.AppendUint16(dst, uint16(r.RssiDbm))
	dst = le.AppendUint16(dst, uint16(r.SnrQuarterDb))
	dst = le.AppendUint32(dst, r.FrequencyHz)
	dst = le.AppendUint32(dst, r.Tmst)
	dst = le.AppendUint64(dst, r.Id)
	dst = le.AppendUint64(dst, station)
	dst = le.AppendUint64(dst, uint64(unixMs))
	dst = append(dst, r.Frame...)
	if len(r.Radio) > 0 {
		dst = appendSmall(dst, r.Radio)
	}
	return dst
}

// Reports yields the reports that lie end to end in data.
func Reports(data []byte) iter.Seq[Report] {
	return func(yield func(Report) bool) {
		for c := (cursor{data: data}); len(c.data) > 0; {
			if r := c.report(); c.short || !yield(r) {
				return
			}
		}
	}
}

// Frame returns the bytes that the station heard.
func (r Report) Frame() []byte { return r[reportHeader:r.frameEnd()] }

func (r Report) frameEnd() int { return reportHeader + int(r[0]) }

// radio returns the encoded api.Radio, if there is one.
func (r Report) radio() []byte { return r[min(r.frameEnd()+1, len(r)):] }

// appendWithoutFrame appends the report as if its frame were empty.
func (r Report) appendWithoutFrame(dst []byte) []byte {
	return append(append(append(dst, 0), r[1:reportHeader]...), r[r.frameEnd():]...)
}

// ID returns the number that the station gave the report.
func (r Report) ID() uint64 { return le.Uint64(r[17:]) }

// Station returns the gateway's EUI.
func (r Report) Station() uint64 { return le.Uint64(r[25:]) }

// Marks returns the station's suspect chunks.
func (r Report) Marks() frame.Marks { return frame.Marks(le.Uint16(r[3:])) }

// SF returns the spreading factor, or 0 for FSK.
func (r Report) SF() uint8 { return r[2] & 15 }

// RSSI returns the signal strength in dBm.
func (r Report) RSSI() int16 { return int16(le.Uint16(r[5:])) }

// SNR returns the signal-to-noise ratio in dB.
func (r Report) SNR() float32 { return float32(r.snrQuarters()) / 4 }

// Frequency returns the channel's centre in Hz.
func (r Report) Frequency() uint32 { return le.Uint32(r[9:]) }

func (r Report) crc() api.RadioCRC  { return api.RadioCRC(r[1] &^ (byte(stampBits) | hasRadio)) }
func (r Report) dataRate() uint8    { return r[2] }
func (r Report) snrQuarters() int16 { return int16(le.Uint16(r[7:])) }
func (r Report) tmst() uint32       { return le.Uint32(r[13:]) }
func (r Report) unixMs() int64      { return int64(le.Uint64(r[33:])) }
