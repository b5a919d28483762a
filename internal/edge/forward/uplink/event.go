// Package uplink gives a reading the JSON of ChirpStack 4's uplink event, in protobuf's mapping. That has only
// ChirpStack's fields, because protobuf's parsers reject any other by default. What Reweave adds goes in the device's tags.
package uplink

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/google/uuid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward/jsonout"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// codeRates are ChirpStack's names for a forwarder's codr.
var codeRates = map[string]string{
	"4/5": "CR_4_5", "4/6": "CR_4_6", "2/3": "CR_4_6", "4/7": "CR_4_7", "4/8": "CR_4_8", "1/2": "CR_4_8", "3/8": "CR_3_8", "1/3": "CR_2_6", "2/6": "CR_2_6",
	"1/4": "CR_1_4", "1/6": "CR_1_6", "5/6": "CR_5_6", "4/5LI": "CR_LI_4_5", "4/6LI": "CR_LI_4_6", "4/8LI": "CR_LI_4_8",
}

var crcStatus = map[api.RadioCRC]string{
	api.RadioCRC_RADIO_CRC_ABSENT: "NO_CRC",
	api.RadioCRC_RADIO_CRC_BAD:    "BAD_CRC",
	api.RadioCRC_RADIO_CRC_GOOD:   "CRC_OK",
}

// readingSpace is the namespace of deduplication ids. It must never change.
var readingSpace = uuid.MustParse("5d0f6c1e-8b3a-4f57-9a64-2e7c1b90d3a8")

// deduplicationID is the same whenever and by whomever a reading is published.
func deduplicationID(r *api.Reading) uuid.UUID {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, 20), r.DevEui)
	name = binary.BigEndian.AppendUint64(name, r.Session)
	return uuid.NewSHA1(readingSpace, binary.BigEndian.AppendUint32(name, r.Fcnt))
}

// Append appends a reading's event, after a comma if it follows another. A replay is one that its target may have had.
func Append(t jsonout.Text, application string, r *api.Reading, replay bool) jsonout.Text {
	t = t.Object("").String("deduplicationId", deduplicationID(r).String()).Time("time", time.UnixMilli(r.TimeUnixMs))
	t = t.Object("deviceInfo").String("applicationId", application).StringIfAny("deviceName", r.Labels.GetExternalId()).EUI("devEui", r.DevEui)
	t = appendTags(t.Object("tags"), r, replay).End().End()
	data := r.Payload
	if r.GetFport() == 0 { // the payload is MAC commands, which ChirpStack keeps from applications
		data = nil
	}
	t = t.Addr("devAddr", r.DevAddr).Bool("adr", r.Adr).Uint("fCnt", r.Fcnt).Uint("fPort", r.GetFport()).Bool("confirmed", r.Confirmed).Base64("data", data)
	var last *api.Report
	t = t.Array("rxInfo")
	for _, reception := range r.Receptions {
		t, last = appendRxInfo(t.Object(""), reception).End(), reception.Report
	}
	return appendTxInfo(t.EndArray().Object("txInfo"), last).End().End()
}

func appendTags(t jsonout.Text, r *api.Reading, replay bool) jsonout.Text {
	flag := func(name string, set bool) {
		if set {
			t = t.String(name, "true")
		}
	}
	hasPort := r.GetFport() != 0
	encrypted := hasPort && !r.Relayed // by the AppSKey
	t = t.EUI("reweaveSession", r.Session).String("reweaveRecovered", strconv.FormatBool(r.Recovered))
	flag("reweaveReplay", replay)
	flag("reweaveRelayed", hasPort && r.Relayed)
	flag("reweaveTimeUncertain", r.TimeUncertain)
	flag("reweaveNoAppSKey", encrypted && r.NoAppSKey)
	if ciphertext := r.Ciphertext(); encrypted && len(ciphertext) > 0 {
		t = t.Base64("reweaveCiphertext", ciphertext)
	}
	if encrypted && !r.NoAppSKey && len(r.AppSKeyFingerprint) > 0 {
		t = t.Hex("reweaveAppSKeyFingerprint", r.AppSKeyFingerprint)
	}
	return t.Tags(r.Labels.GetTags()) // whose names never begin with "reweave"
}

func appendRxInfo(t jsonout.Text, reception *api.Reception) jsonout.Text {
	report, radio := reception.Report, reception.Report.DecodeRadio()
	t = t.EUI("gatewayId", reception.Station)
	if at := semtech.TimeOf(radio); !at.IsZero() {
		t = t.Time("gwTime", at)
	}
	t = t.Int("rssi", int64(report.RssiDbm)).Float("snr", float32(semtech.SNR(report, radio)))
	if radio.Chan != 0 {
		t = t.Uint("channel", radio.Chan)
	}
	if radio.Rfch != 0 {
		t = t.Uint("rfChain", radio.Rfch)
	}
	// The context is tmst, as ChirpStack's gateway bridge has it.
	return t.Base64("context", binary.BigEndian.AppendUint32(make([]byte, 0, 4), report.Tmst)).String("crcStatus", crcStatus[report.Crc])
}

// appendTxInfo takes nil if there is no report.
func appendTxInfo(t jsonout.Text, report *api.Report) jsonout.Text {
	var m semtech.Modulation
	if report != nil {
		m = semtech.ModulationOf(report)
	}
	switch t = t.Uint("frequency", report.GetFrequencyHz()).Object("modulation"); {
	case m.SpreadingFactor != 0:
		t = t.Object("lora").Uint("bandwidth", m.BandwidthKHz*1000).Uint("spreadingFactor", m.SpreadingFactor).StringIfAny("codeRate", codeRates[m.CodeRate]).End()
	case m.ChannelWidthKHz != 0:
		t = t.Object("lrFhss").Uint("operatingChannelWidth", m.ChannelWidthKHz*1000).StringIfAny("codeRate", codeRates[m.CodeRate]).Uint("gridSteps", m.GridSteps).End()
	case m.BitRate != 0:
		t = t.Object("fsk").Uint("datarate", m.BitRate).End()
	}
	return t.End()
}
