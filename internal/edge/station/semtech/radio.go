package semtech

import (
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
)

// An rxpk's members travel in three ways: the report's own fields, api.Radio's
// fields for those that the stock forwarders write, and JSON for the rest.

// ofModulation are kept before any other, if not all fit.
var ofModulation = []string{"modu", "datr", "codr", "hpw"}

// radioOf encodes what an rxpk says beyond the report that was made of it.
func radioOf(m *rxpkMembers, snr gjson.Result, r *api.Report) []byte {
	radio := &api.Radio{
		Chan: uint32(within(m.channel.Float(), 0, math.MaxUint8)), Rfch: uint32(within(m.rfch.Float(), 0, math.MaxUint8)),
		Mid: number[uint32](m.mid), Rssis: number[int32](m.rssis), Foff: number[int32](m.foff),
		Tmms: number[uint64](m.tmms), Ftime: number[uint32](m.ftime), Jver: number[uint32](m.jver),
		SnrRest: int32(within(snr.Float()*100-float64(r.SnrQuarterDb)*25, -25, 25)),
	}
	if crc := number[uint32](m.crc); crc != nil && *crc <= math.MaxUint16 && r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		radio.Crc = crc
	}
	if m.time.Exists() {
		if at, err := time.Parse(time.RFC3339, m.time.Str); err == nil && at.Unix() > 0 {
			radio.Time = uint64(at.UnixMicro())
		}
	}
	usual := "{" + usualModulation(r) + "}"
	var first, rest []string
	for _, other := range m.others {
		ofTheModulation := slices.Contains(ofModulation, other.key.Str)
		if ofTheModulation && strings.EqualFold(gjson.Get(usual, other.key.Str).Raw, other.value.Raw) {
			continue
		}
		switch member := other.String(); {
		case !isWellFormed(member):
		case ofTheModulation:
			first = append(first, member)
		default:
			rest = append(rest, member)
		}
	}
	for _, member := range append(first, rest...) {
		before := radio.Other
		radio.Other = strings.TrimPrefix(before+","+member, ",")
		if radio.SizeVT() > api.MaxSharedRadioBytes-api.RelayBytes {
			radio.Other = before
		}
	}
	encoded, _ := radio.MarshalVT() // it has no field that can fail
	return encoded
}

// number gives nil for what is not a number that fits.
func number[T int32 | uint32 | uint64](value gjson.Result) *T {
	whole := int64(math.Round(value.Num))
	if value.Type != gjson.Number || !(math.Abs(value.Num) < 1<<53) || int64(T(whole)) != whole || (T(whole) < 0) != (whole < 0) {
		return nil
	}
	return new(T(whole))
}

// eachOther visits the well-formed members of an object that have no field.
func eachOther(object gjson.Result, visit func(name, member string, value gjson.Result)) {
	object.ForEach(func(key, value gjson.Result) bool {
		if member := (member{key, value}).String(); !hasField(key.Str) && isWellFormed(member) {
			visit(key.Str, member, value)
		}
		return true
	})
}

// SNR is a report's signal-to-noise ratio in dB, as the gateway gave it.
func SNR(r *api.Report, radio *api.Radio) float64 {
	return (float64(r.SnrQuarterDb)*25 + float64(radio.SnrRest)) / 100
}

// TimeOf is the gateway's own time of a reception, or the zero time.
func TimeOf(radio *api.Radio) time.Time {
	if at := time.UnixMicro(int64(radio.Time)).UTC(); at.Unix() > 0 && at.Year() <= 9999 {
		return at
	}
	return time.Time{}
}

var statByCRC = [...]string{api.RadioCRC_RADIO_CRC_ABSENT: "0", api.RadioCRC_RADIO_CRC_GOOD: "1", api.RadioCRC_RADIO_CRC_BAD: "-1"}

// RXPK writes a report as the JSON object that its packet forwarder sent, but for the received CRC, which no server reads.
func RXPK(r *api.Report) string { return RXPKOf(r.Frame, r.Crc, r) }

// RXPKOf is RXPK as if the reception had been of another frame.
func RXPKOf(frame []byte, crc api.RadioCRC, r *api.Report) string {
	radio := r.DecodeRadio()
	b := strconv.AppendUint(append(make([]byte, 0, 384), `{"tmst":`...), uint64(r.Tmst), 10)
	b = strconv.AppendFloat(append(b, `,"freq":`...), float64(r.FrequencyHz)/1e6, 'f', 6, 64)
	b = appendNumber(appendNumber(appendNumber(b, "chan", &radio.Chan), "rfch", &radio.Rfch), "mid", radio.Mid)
	b = appendNumber(appendNumber(appendNumber(b, "rssi", &r.RssiDbm), "rssis", radio.Rssis), "foff", radio.Foff)
	b = appendNumber(appendNumber(appendNumber(b, "tmms", radio.Tmms), "ftime", radio.Ftime), "jver", radio.Jver)
	if snr := SNR(r, radio); snr != 0 || r.DataRate != 0 {
		b = strconv.AppendFloat(append(b, `,"lsnr":`...), snr, 'f', -1, 64)
	}
	if at := TimeOf(radio); !at.IsZero() {
		b = append(at.AppendFormat(append(b, `,"time":"`...), "2006-01-02T15:04:05.000000Z"), '"')
	}
	b = append(append(b, ','), otherMembers(r, radio)...)
	b = append(append(b, `,"stat":`...), statByCRC[crc]...)
	b = strconv.AppendInt(append(b, `,"size":`...), int64(len(frame)), 10)
	return string(append(base64.StdEncoding.AppendEncode(append(b, `,"data":"`...), frame), `"}`...))
}

func appendNumber[T int32 | uint32 | uint64](b []byte, name string, value *T) []byte {
	if value == nil {
		return b
	}
	return strconv.AppendInt(append(append(append(b, `,"`...), name...), `":`...), int64(*value), 10)
}

// otherMembers are those that have no field, the modulation among them. A station
// may have written anything there, so only well-formed ones pass.
func otherMembers(r *api.Report, radio *api.Radio) string {
	if radio.Other == "" {
		return usualModulation(r)
	}
	var names, members []string
	eachOther(gjson.Parse("{"+radio.Other+"}"), func(name, member string, _ gjson.Result) {
		names, members = append(names, name), append(members, member)
	})
	eachOther(gjson.Parse("{"+usualModulation(r)+"}"), func(name, member string, _ gjson.Result) {
		if !slices.Contains(names, name) {
			members = append(members, member)
		}
	})
	return strings.Join(members, ",")
}
