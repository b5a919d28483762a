// Package evidence is the proof of a recovered reading, in the form that PostgreSQL and Kafka keep after the cluster has deleted it.
package evidence

import (
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Record is stored as JSON, so its members keep their names and meanings for good.
type Record struct {
	// Frame is what the meter sent, and bears its tag.
	Frame []byte `json:"frame"`
	// PHYPayload is the standard frame that it stands for. It has the header, which the tag covers.
	PHYPayload []byte `json:"phy_payload"`
	// Expected is what the meter's history predicted. It proves nothing.
	Expected []byte `json:"expected_payload,omitempty"`
	Copies   []Copy `json:"copies"`
}

// Copy is what one station heard.
type Copy struct {
	Station     frame.EUI64 `json:"station"`
	Frame       []byte      `json:"frame"`
	Marks       uint32      `json:"marks,omitempty"`
	CRC         string      `json:"crc,omitempty"` // bad or good, if the frame had one
	ReceivedCRC *uint32     `json:"received_crc,omitempty"`
	FrequencyHz uint32      `json:"hz"`
	DataRate    uint32      `json:"data_rate"`
	RSSI        int32       `json:"rssi"`
	SNR         float64     `json:"snr"`
}

const crcPrefix = "RADIO_CRC_"

// Of returns nil for a clean reading, of which the cluster keeps no copy.
func Of(r *api.Reading) *Record {
	if !r.Recovered {
		return nil
	}
	e := &Record{Frame: r.RebuiltFrame, PHYPayload: r.PhyPayload, Expected: r.ExpectedPayload, Copies: make([]Copy, len(r.Receptions))}
	for i, heard := range r.Receptions {
		report := heard.GetReport()
		e.Copies[i] = Copy{Station: frame.EUI64(heard.Station), Frame: report.GetFrame(), Marks: report.GetMarks(), ReceivedCRC: report.DecodeRadio().Crc,
			FrequencyHz: report.GetFrequencyHz(), DataRate: report.GetDataRate(), RSSI: report.GetRssiDbm(), SNR: float64(report.GetSnrQuarterDb()) / 4}
		if crc := report.GetCrc(); crc != api.RadioCRC_RADIO_CRC_ABSENT {
			e.Copies[i].CRC = strings.ToLower(strings.TrimPrefix(crc.String(), crcPrefix))
		}
	}
	return e
}

// ForRestore returns what a restore needs to deliver a repaired reading again, or nil if e is.
func (e *Record) ForRestore(addr uint32, profile string, heard time.Time, timeUncertain bool) *api.Reading {
	if e == nil {
		return nil
	}
	r := &api.Reading{DevAddr: addr, Profile: api.Profile(api.Profile_value["PROFILE_"+strings.ToUpper(profile)]), TimeUnixMs: heard.UnixMilli(), TimeUncertain: timeUncertain}
	e.PutIn(r)
	return r
}

// PutIn is the reverse of Of. The reports are numbered, since two of one station may be alike.
func (e *Record) PutIn(r *api.Reading) {
	r.RebuiltFrame, r.PhyPayload, r.ExpectedPayload, r.Receptions = e.Frame, e.PHYPayload, e.Expected, nil
	for i, c := range e.Copies {
		radio, _ := (&api.Radio{Crc: c.ReceivedCRC}).MarshalVT() // which cannot fail
		r.Receptions = append(r.Receptions, &api.Reception{Station: uint64(c.Station), Report: &api.Report{
			Id: uint64(i), Frame: c.Frame, Marks: c.Marks, Crc: api.RadioCRC(api.RadioCRC_value[crcPrefix+strings.ToUpper(c.CRC)]),
			FrequencyHz: c.FrequencyHz, DataRate: c.DataRate, RssiDbm: c.RSSI, SnrQuarterDb: int32(4 * c.SNR), Radio: radio,
		}})
	}
}
