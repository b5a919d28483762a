// Package uplink gives a reading the JSON of ChirpStack 4's uplink event.
package uplink

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/station/semtech"
)

// event is ChirpStack 4's UplinkEvent in protobuf's JSON mapping. It has only
// ChirpStack's fields, because protobuf's parsers reject any other by default;
// what Reweave adds goes in the device's tags.
type event struct {
	DeduplicationID uuid.UUID  `json:"deduplicationId"`
	Time            time.Time  `json:"time"`
	DeviceInfo      deviceInfo `json:"deviceInfo"`
	DevAddr         string     `json:"devAddr"`
	ADR             bool       `json:"adr"`
	FCnt            uint32     `json:"fCnt"`
	FPort           uint32     `json:"fPort"`
	Confirmed       bool       `json:"confirmed"`
	Data            []byte     `json:"data"`
	RxInfo          []rxInfo   `json:"rxInfo"`
	TxInfo          txInfo     `json:"txInfo"`
}

type deviceInfo struct {
	ApplicationID string `json:"applicationId"`
	DeviceName    string `json:"deviceName,omitempty"`
	DevEUI        string `json:"devEui"`
	Tags          tags   `json:"tags"`
}

type tags struct {
	Session       string `json:"reweaveSession"`
	Recovered     string `json:"reweaveRecovered"`
	Replay        string `json:"reweaveReplay,omitempty"`
	Relayed       string `json:"reweaveRelayed,omitempty"`
	TimeUncertain string `json:"reweaveTimeUncertain,omitempty"`
	NoAppSKey     string `json:"reweaveNoAppSKey,omitempty"`
	// These two are for a payload that the AppSKey encrypted.
	Ciphertext  []byte `json:"reweaveCiphertext,omitempty"`
	Fingerprint string `json:"reweaveAppSKeyFingerprint,omitempty"`

	Own jsontext.Value `json:",embed"` // the meter's, whose names never begin with "reweave"
}

type rxInfo struct {
	GatewayID   string    `json:"gatewayId"`
	GatewayTime time.Time `json:"gwTime,omitzero"`
	RSSI        int32     `json:"rssi"`
	SNR         float32   `json:"snr"`
	Channel     uint32    `json:"channel,omitzero"`
	RFChain     uint32    `json:"rfChain,omitzero"`
	Context     []byte    `json:"context"` // tmst, as ChirpStack's gateway bridge has it
	CRCStatus   string    `json:"crcStatus"`
}

type txInfo struct {
	Frequency  uint32 `json:"frequency"`
	Modulation struct {
		LoRa   lora   `json:"lora,omitzero"`
		FSK    fsk    `json:"fsk,omitzero"`
		LRFHSS lrFHSS `json:"lrFhss,omitzero"`
	} `json:"modulation"`
}

type lora struct {
	Bandwidth       uint32 `json:"bandwidth"`
	SpreadingFactor uint32 `json:"spreadingFactor"`
	CodeRate        string `json:"codeRate,omitempty"`
}

type fsk struct {
	Datarate uint32 `json:"datarate"`
}

type lrFHSS struct {
	OperatingChannelWidth uint32 `json:"operatingChannelWidth"`
	CodeRate              string `json:"codeRate,omitempty"`
	GridSteps             uint32 `json:"gridSteps"`
}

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

// JSON returns a reading's event. A replay is one that its target may have had.
func JSON(application string, r *api.Reading, replay bool) []byte {
	e := event{
		DeduplicationID: deduplicationID(r),
		Time:            time.UnixMilli(r.TimeUnixMs).UTC(),
		DeviceInfo: deviceInfo{application, r.Labels.GetExternalId(), frame.EUI64(r.DevEui).String(),
			tags{Session: frame.EUI64(r.Session).String(), Recovered: strconv.FormatBool(r.Recovered), Own: api.TagsAsJSON(r.Labels.GetTags())}},
		DevAddr: frame.DevAddr(r.DevAddr).String(),
		ADR:     r.Adr, FCnt: r.Fcnt, FPort: r.GetFport(), Confirmed: r.Confirmed,
		Data: append([]byte{}, r.Payload...), // "" rather than null
	}
	switch own := &e.DeviceInfo.Tags; {
	case e.FPort == 0: // the payload is MAC commands, which ChirpStack keeps from applications
		e.Data = []byte{}
	case r.Relayed:
		own.Relayed = "true"
	case r.NoAppSKey:
		own.NoAppSKey, own.Ciphertext = "true", r.Ciphertext()
	default:
		own.Ciphertext, own.Fingerprint = r.Ciphertext(), hex.EncodeToString(r.AppSKeyFingerprint)
	}
	if r.TimeUncertain {
		e.DeviceInfo.Tags.TimeUncertain = "true"
	}
	if replay {
		e.DeviceInfo.Tags.Replay = "true"
	}
	for _, reception := range r.Receptions {
		report, radio := reception.Report, reception.Report.DecodeRadio()
		e.RxInfo = append(e.RxInfo, rxInfo{frame.EUI64(reception.Station).String(), semtech.TimeOf(radio), report.RssiDbm,
			float32(semtech.SNR(report, radio)), radio.Chan, radio.Rfch, binary.BigEndian.AppendUint32(nil, report.Tmst), crcStatus[report.Crc]})
		e.TxInfo = txInfoOf(report)
	}
	payload, _ := json.Marshal(&e, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // fails only for a time past the year 9999. It need not check the names
	return payload
}

func txInfoOf(report *api.Report) txInfo {
	info := txInfo{Frequency: report.FrequencyHz}
	switch m := semtech.ModulationOf(report); {
	case m.SpreadingFactor != 0:
		info.Modulation.LoRa = lora{m.BandwidthKHz * 1000, m.SpreadingFactor, codeRates[m.CodeRate]}
	case m.ChannelWidthKHz != 0:
		info.Modulation.LRFHSS = lrFHSS{m.ChannelWidthKHz * 1000, codeRates[m.CodeRate], m.GridSteps}
	default:
		info.Modulation.FSK = fsk{m.BitRate}
	}
	return info
}
