// Package record has the formats of what a shard stores and passes on: reports, findings, the
// records of its feeds, and the rows of its sessions. It has no state. Integers are little-endian.
package record

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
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
// The radio crc shares its byte with the stamp, timeUncertain, late and hasRadio. If the last is set,
// the frame is followed by an encoded api.Radio, after its length (1).
type Report []byte

const (
	// HeaderBytes is the size of a Report before its frame.
	HeaderBytes   = 41
	hasRadio      = 0x04
	timeUncertain = 0x08
	// So does late.
	late = 0x80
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
		dst = codec.AppendSmall(dst, r.Radio)
	}
	return dst
}

// Reports yields the reports that lie end to end in data.
func Reports(data []byte) iter.Seq[Report] {
	return func(yield func(Report) bool) {
		for c := (codec.Cursor{Data: data}); len(c.Data) > 0; {
			if r := NextReport(&c); c.Short || !yield(r) {
				return
			}
		}
	}
}

// Frame returns the bytes that the station heard.
func (r Report) Frame() []byte { return r[HeaderBytes:r.frameEnd()] }

func (r Report) frameEnd() int { return HeaderBytes + int(r[0]) }

// Radio returns the encoded api.Radio, if there is one.
func (r Report) Radio() []byte { return r[min(r.frameEnd()+1, len(r)):] }

// appendWithoutFrame appends the report as if its frame were empty.
func (r Report) appendWithoutFrame(dst []byte) []byte {
	return append(append(append(dst, 0), r[1:HeaderBytes]...), r[r.frameEnd():]...)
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
func (r Report) SNR() float32 { return float32(r.SNRQuarters()) / 4 }

// Frequency returns the channel's centre in Hz.
func (r Report) Frequency() uint32 { return le.Uint32(r[9:]) }

// CRC returns what the station's radio said of the frame.
func (r Report) CRC() api.RadioCRC {
	return api.RadioCRC(r[1] &^ (byte(stampBits) | hasRadio | timeUncertain | late))
}

// SNRQuarters returns the signal-to-noise ratio in 1/4 dB.
func (r Report) SNRQuarters() int16 { return int16(le.Uint16(r[7:])) }

// Tmst is the concentrator's counter of microseconds.
func (r Report) Tmst() uint32 { return le.Uint32(r[13:]) }

// UnixMs returns when it was heard: a node's time of day, less its wait at the station.
func (r Report) UnixMs() int64 { return StoredTime(r) << 1 >> 1 }

// StoredTime is UnixMs with its top bit inverted if MayPrecedeErasure, for the formats that must give a report back whole.
func StoredTime(r Report) int64 { return int64(le.Uint64(r[33:])) }

// MayPrecedeErasure reports whether it has waited for so long that it may have been heard before a meter was erased.
func (r Report) MayPrecedeErasure() bool { return StoredTime(r) != r.UnixMs() }

// FlagForErasure sets that, in place.
func (r Report) FlagForErasure() { le.PutUint64(r[33:], uint64(r.UnixMs())^1<<63) }

// Dating ends a request's reports. It says that the clock which dated them showed UnixMs when the sender's monotonic clock showed At.
// A reader that does not expect it takes it for a report that is cut short, and stops.
type Dating struct {
	UnixMs int64
	At     time.Duration
}

const datingBytes = 16

// Append puts it after some reports.
func (d Dating) Append(reports []byte) []byte {
	return codec.AppendWords(reports, uint64(d.UnixMs), uint64(d.At))
}

// CutDating undoes Append.
func CutDating(body []byte) (reports []byte, _ Dating, found bool) {
	rest := body
	for size := reportSize(rest); size <= len(rest); size = reportSize(rest) {
		rest = rest[size:]
	}
	if len(rest) != datingBytes {
		return body, Dating{}, false
	}
	return body[:len(body)-datingBytes], DatingOf(body), true
}

// DatingOf is quicker, but gives nonsense if there is none.
func DatingOf(body []byte) Dating {
	c := codec.Cursor{Data: body[max(0, len(body)-datingBytes):]}
	return Dating{int64(c.U64()), time.Duration(c.U64())}
}

// TimeUncertain reports whether UnixMs is only a guess, which may be early or late by any amount.
func (r Report) TimeUncertain() bool { return r[1]&timeUncertain != 0 }

// WaitedBy returns how long before some time it may have been heard.
func (r Report) WaitedBy(unixMs int64) time.Duration {
	if r.TimeUncertain() {
		return math.MaxInt64
	}
	return time.UnixMilli(unixMs).Sub(time.UnixMilli(r.UnixMs()))
}

// Redated returns a copy that was heard at another time.
func (r Report) Redated(unixMs int64) Report {
	r = append(Report(nil), r...)
	le.PutUint64(r[33:], uint64(unixMs))
	return r
}

// DoubtTime sets TimeUncertain, in place.
func (r Report) DoubtTime() { r[1] |= timeUncertain }

func (r Report) dataRate() uint8 { return r[2] }

// Late reports whether it is damaged, and has waited at its station for so long that it may miss its siblings. A leader
// also marks the first source of what a second pass has rebuilt.
func (r Report) Late() bool { return r[1]&late != 0 }

// MarkLate makes it so.
func (r Report) MarkLate() { r[1] |= late }

// HasRadio needs only the header.
func (r Report) HasRadio() bool { return r[1]&hasRadio != 0 }

// NextReport reads one.
func NextReport(c *codec.Cursor) Report {
	size := reportSize(c.Data)
	if size > len(c.Data) {
		c.Fail()
		return codec.Zeros(HeaderBytes)
	}
	r := c.Data[:size:size]
	c.Data = c.Data[size:]
	return r
}

// reportSize measures the report that data begins with. One that is cut short is longer than data.
func reportSize(data []byte) int {
	if len(data) < HeaderBytes {
		return HeaderBytes
	}
	size := HeaderBytes + int(data[0])
	switch {
	case data[1]&hasRadio == 0:
		return size
	case size >= len(data):
		return size + 1
	}
	return size + 1 + int(data[size])
}

// Drift is what changes little from one of a station's reports to its next, for formats that store the steps.
type Drift struct {
	ID uint64
	// Micros is the station's counter less the node's time, and changes only with the delay.
	Micros uint32
}

// DriftOf needs only a report's header.
func DriftOf(r Report) Drift { return Drift{r.ID(), r.Tmst() - uint32(r.UnixMs()*1000)} }

// TmstAt returns the station's counter in a report of some time.
func (d Drift) TmstAt(unixMs int64) uint32 { return d.Micros + uint32(unixMs*1000) }
