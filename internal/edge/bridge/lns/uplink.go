// Package lns speaks the gateway's side of the LNS protocol of LoRa Basics Station 2.0.6: JSON messages over a WebSocket.
package lns

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// XTime is a concentrator's counter of microseconds, extended to 48 bits, below a session number that is never 0.
type XTime int64

// Tmst is the counter as the packet forwarder has it.
func (x XTime) Tmst() uint32 { return uint32(x) }

var (
	// ErrNotLoRaWAN is for a frame that the protocol has no message for, and that no server could use.
	ErrNotLoRaWAN = errors.New("the frame is no LoRaWAN uplink")
	// ErrNoDataRate is for a frame whose modulation the server's plan does not have.
	ErrNoDataRate = errors.New("the network server's plan has no data rate for the frame")
)

// Reception is a frame as a gateway heard it.
type Reception struct {
	Report *api.Report
	XTime  XTime
	// RefTime is the server's last MuxTime plus the time since, from which the server learns the round trip. It may be 0.
	RefTime float64
	Now     time.Time
}

type uplinkRadio struct {
	RefTime float64
	DR      int
	Freq    uint32
	UpInfo  upInfo `json:"upinfo"`
}

type upInfo struct {
	RCtx    int     `json:"rctx"`
	XTime   XTime   `json:"xtime"`
	GPSTime uint64  `json:"gpstime"`
	FTS     int64   `json:"fts"`
	RSSI    int32   `json:"rssi"`
	SNR     float64 `json:"snr"`
	RxTime  float64 `json:"rxtime"`
}

type uplinkHeader struct {
	MsgType string `json:"msgtype"`
	MHdr    byte
	MIC     int32
}

type dataFrame struct {
	uplinkHeader
	DevAddr    int32
	FCtrl      byte
	FCnt       uint16
	FOpts      string
	FPort      int // -1 for none
	FRMPayload string
	uplinkRadio
}

type joinRequest struct {
	uplinkHeader
	JoinEui, DevEui string
	DevNonce        uint16
	uplinkRadio
}

type proprietaryFrame struct {
	MsgType    string `json:"msgtype"`
	FRMPayload string // the whole frame
	uplinkRadio
}

// The first byte of each kind of frame that has a message. A rejoin request has one in name only: neither ChirpStack nor The Things Stack reads it.
const joinRequestUp, unconfirmedUp, confirmedUp, proprietaryUp = 0x00, 0x40, 0x80, 0xe0

// Uplink returns the message for a frame, which the protocol takes apart into its fields.
func (p *Plan) Uplink(r Reception) ([]byte, error) {
	const micBytes, optionsAt, joinBytes = 4, 8, 23
	le, phy := binary.LittleEndian, r.Report.Frame
	radio, hasRate := p.radioOf(r)
	var message any
	switch end := len(phy) - micBytes; {
	case len(phy) > 0 && phy[0] == proprietaryUp:
		message = proprietaryFrame{"propdf", hex.EncodeToString(phy), radio}
	case len(phy) == joinBytes && phy[0] == joinRequestUp:
		message = joinRequest{uplinkHeader{"jreq", phy[0], int32(le.Uint32(phy[end:]))}, dashed(le.Uint64(phy[1:])), dashed(le.Uint64(phy[9:])), le.Uint16(phy[17:]), radio}
	case end >= optionsAt && (phy[0] == unconfirmedUp || phy[0] == confirmedUp) && optionsAt+int(phy[5]&15) <= end:
		portAt := optionsAt + int(phy[5]&15)
		data := dataFrame{uplinkHeader{"updf", phy[0], int32(le.Uint32(phy[end:]))}, int32(le.Uint32(phy[1:])), phy[5], le.Uint16(phy[6:]), hex.EncodeToString(phy[optionsAt:portAt]), -1, "", radio}
		if portAt < end {
			data.FPort, data.FRMPayload = int(phy[portAt]), hex.EncodeToString(phy[portAt+1:end])
		}
		message = data
	default:
		return nil, ErrNotLoRaWAN
	}
	if !hasRate {
		return nil, ErrNoDataRate
	}
	return json.Marshal(message)
}

func (p *Plan) radioOf(r Reception) (_ uplinkRadio, hasRate bool) {
	radio, heard := r.Report.DecodeRadio(), r.Now
	if at := semtech.TimeOf(radio); !at.IsZero() {
		heard = at
	}
	info := upInfo{XTime: r.XTime, GPSTime: 1000 * radio.GetTmms(), FTS: -1, RSSI: r.Report.RssiDbm, SNR: semtech.SNR(r.Report, radio), RxTime: float64(heard.UnixMicro()) / 1e6}
	if radio.Ftime != nil {
		info.FTS = int64(*radio.Ftime)
	}
	rate, hasRate := p.uplinkRate(semtech.ModulationOf(r.Report))
	return uplinkRadio{r.RefTime, rate, r.Report.FrequencyHz, info}, hasRate
}

func dashed(eui uint64) string {
	return fmt.Sprintf("%02X-%02X-%02X-%02X-%02X-%02X-%02X-%02X", byte(eui>>56), byte(eui>>48), byte(eui>>40), byte(eui>>32), byte(eui>>24), byte(eui>>16), byte(eui>>8), byte(eui))
}
