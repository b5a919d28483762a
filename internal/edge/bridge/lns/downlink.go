package lns

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"fernmoor.example/reweave/api"
)

// Downlink is a dnmsg, or one entry of a dnsched.
type Downlink struct {
	DevEui  json.RawMessage // a dnsched has none, and is not confirmed
	Class   int             `json:"dC"`
	DIID    json.Number     `json:"diid"`
	PDU     string          `json:"pdu"`
	XTime   XTime           `json:"xtime"`
	GPSTime uint64          `json:"gpstime"`

	RxDelay, DR, RX1DR, RX2DR int
	Freq, RX1Freq, RX2Freq    uint32
}

const classC = 2

// Window is one chance to transmit a downlink.
type Window struct {
	TXPK  []byte // the JSON of a PULL_RESP
	XTime XTime  // or 0 if the gateway chooses the time
}

type txpk struct {
	Imme bool    `json:"imme,omitempty"`
	Tmst *uint32 `json:"tmst,omitempty"`
	Tmms uint64  `json:"tmms,omitempty"`
	Freq float64 `json:"freq"`
	RFCh int     `json:"rfch"`
	Powe int     `json:"powe"`
	Modu string  `json:"modu"`
	Datr any     `json:"datr"`
	Codr string  `json:"codr,omitempty"`
	Fdev int     `json:"fdev,omitempty"`
	Ipol bool    `json:"ipol"`
	NCRC bool    `json:"ncrc"`
	Size int     `json:"size"`
	Data []byte  `json:"data"`
}

// Windows returns a downlink's chances in order. There is at least one.
func (p *Plan) Windows(d Downlink) (windows []Window, err error) {
	const second = 1_000_000
	phy, err := hex.DecodeString(d.PDU)
	if err != nil || len(phy) == 0 || len(phy) > api.MaxFrameBytes {
		return nil, errors.New("its pdu is not 1 to 255 bytes in hexadecimal")
	}
	add := func(rate int, hz uint32, at XTime, gpsMicros uint64) {
		if hz == 0 {
			return
		} else if rate < 0 || rate >= len(p.Rates) || p.Rates[rate][0] < 0 {
			err = fmt.Errorf("the plan has no data rate %d", rate)
			return
		}
		tx := txpk{Imme: at == 0 && gpsMicros == 0, Tmms: gpsMicros / 1000, Freq: float64(hz) / 1e6, Powe: p.power(hz), Modu: "FSK", Datr: fskBitRate, Fdev: fskBitRate / 2, Size: len(phy), Data: phy}
		if r := p.Rates[rate]; r[0] > 0 {
			tx.Modu, tx.Datr, tx.Codr, tx.Fdev, tx.Ipol, tx.NCRC = "LORA", fmt.Sprintf("SF%dBW%d", r[0], r[1]), "4/5", 0, true, true
		}
		if at != 0 {
			tx.Tmst = new(at.Tmst())
		}
		encoded, _ := json.Marshal(map[string]txpk{"txpk": tx}) // it has no field that can fail
		windows = append(windows, Window{encoded, at})
	}
	rx1 := d.XTime + XTime(max(1, d.RxDelay))*second
	switch {
	case d.Freq != 0 && d.GPSTime != 0: // a ping slot
		add(d.DR, d.Freq, 0, d.GPSTime)
	case d.Freq != 0 && d.XTime != 0:
		add(d.DR, d.Freq, d.XTime+XTime(d.RxDelay)*second, 0)
	case d.XTime != 0:
		if add(d.RX1DR, d.RX1Freq, rx1, 0); d.Class != classC {
			add(d.RX2DR, d.RX2Freq, rx1+second, 0)
		}
	}
	if d.Class == classC {
		add(d.RX2DR, d.RX2Freq, 0, 0)
	}
	if len(windows) > 0 {
		return windows, nil
	}
	return nil, cmp.Or(err, errors.New("it has no time or no frequency"))
}

// Confirmation is the dntxed of a downlink that goes on air at some time, or nil if it needs none.
func (d Downlink) Confirmation(at XTime) []byte {
	if d.DevEui == nil || d.DIID == "" {
		return nil
	}
	message, _ := json.Marshal(map[string]any{"msgtype": "dntxed", "diid": d.DIID, "DevEui": d.DevEui, "rctx": 0, "xtime": at, "txtime": float64(at&(1<<48-1)) / 1e6, "gpstime": 0}) // all were decoded from JSON
	return message
}
