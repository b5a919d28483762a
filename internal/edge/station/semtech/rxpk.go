package semtech

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
)

// dataRates maps each LoRa `datr` to a report's data_rate. Any other modulation
// is left as 0, and named in the radio details.
var dataRates = func() map[string]uint32 {
	rates := map[string]uint32{}
	for sf := uint32(5); sf <= 12; sf++ {
		for width := range uint32(3) {
			rates[fmt.Sprintf("SF%dBW%d", sf, 125<<width)] = sf + 16*width
		}
	}
	return rates
}()

var crcByStat = map[string]api.RadioCRC{
	"1":  api.RadioCRC_RADIO_CRC_GOOD,
	"0":  api.RadioCRC_RADIO_CRC_ABSENT,
	"-1": api.RadioCRC_RADIO_CRC_BAD,
}

// PROTOCOL.md asks for padded base64, but its own example has no padding and
// mixes in the URL alphabet.
var toRawBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "")

var errNoStat = errors.New(`"stat" is not 1, 0 or -1`)

// parseRXPK insists only on what a reading depends on: the bytes, and what the
// radio made of their CRC. A missing or odd signal level must not cost a frame.
func parseRXPK(rxpk gjson.Result) (*api.Report, error) {
	if !rxpk.IsObject() || !strings.HasSuffix(rxpk.Raw, "}") {
		return nil, errors.New("not a whole JSON object")
	}
	m := rxpkMembers{others: make([]member, 0, len(ofModulation))}
	m.read(gjson.Parse(strings.ReplaceAll(strings.ReplaceAll(rxpk.Raw, ":NaN", ":null"), ": NaN", ":null"))) // the scanner steps over only C's "nan" and "inf"
	data := m.data
	if data.Type != gjson.String {
		return nil, errors.New(`"data" is missing or not a string`)
	}
	frame, err := base64.RawStdEncoding.DecodeString(toRawBase64.Replace(data.Str))
	if err != nil {
		return nil, fmt.Errorf(`"data": %w`, err)
	}
	if len(frame) == 0 || len(frame) > api.MaxFrameBytes {
		return nil, fmt.Errorf(`"data" holds %d bytes, not 1 to %d`, len(frame), api.MaxFrameBytes)
	}
	crc, known := crcByStat[m.stat.String()]
	if !known {
		return &api.Report{Frame: frame}, errNoStat
	}
	rssi, snr := m.rssi, m.lsnr
	if !rssi.Exists() { // gateways with several antennas list the levels by antenna
		rssi, snr = m.rsig.Get("0.rssic"), m.rsig.Get("0.lsnr")
	}
	report := &api.Report{
		Frame:        frame,
		Crc:          crc,
		FrequencyHz:  uint32(within(m.freq.Float()*1e6, 0, math.MaxUint32)),
		DataRate:     dataRates[strings.ToUpper(m.datr.Str)],
		RssiDbm:      int32(within(rssi.Float(), -255, 255)),
		SnrQuarterDb: int32(within(snr.Float()*4, -255, 255)),
		Tmst:         uint32(m.tmst.Int()), // right too if it was printed as signed
	}
	report.Radio = radioOf(&m, snr, report)
	return report, nil
}

// IsUsual reports whether an rxpk may share a datagram with others. A server acknowledges a datagram that it can parse, and
// drops all its frames if it cannot convert one. ChirpStack's Gateway Bridge does so for a data rate or a
// coding rate that it does not know, and The Things Stack for another alphabet of base64.
func IsUsual(rxpk string) bool { return isWrittenAsUsual(rxpk) || hasUsualMembers(rxpk) }

// isWrittenAsUsual knows what RXPKOf and the stock forwarders write without parsing it, which took a third of a busy pusher's time.
func isWrittenAsUsual(rxpk string) bool {
	_, rest, _ := strings.Cut(rxpk, `,"datr":"`)
	rate, rest, _ := strings.Cut(rest, `","codr":"4/5"`)
	_, data, found := strings.Cut(rest, `,"data":"`)
	_, isLoRa := dataRates[rate]
	return found && isLoRa && !strings.Contains(rxpk[1:], "{") && !strings.ContainsAny(data, `-_\`)
}

func hasUsualMembers(rxpk string) bool {
	_, isLoRa := dataRates[gjson.Get(rxpk, "datr").Str]
	return isLoRa && gjson.Get(rxpk, "codr").Str == "4/5" && !strings.ContainsAny(gjson.Get(rxpk, "data").Str, "-_")
}

// within rounds x, or gives 0 if it is out of range or not a number.
func within(x, lowest, highest float64) int64 {
	if x >= lowest && x <= highest {
		return int64(math.Round(x))
	}
	return 0
}
