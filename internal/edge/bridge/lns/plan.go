package lns

import (
	"slices"

	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// Plan is what a router_config says of data rates and power. Its channels go unused, since the packet forwarder has its own.
type Plan struct {
	Region  string     `json:"region"`
	MaxEIRP *float64   `json:"max_eirp"`
	Rates   []dataRate `json:"DRs"`
}

// dataRate is a spreading factor, a bandwidth in kHz, and 1 if it is only for downlinks. The factor is 0 for FSK, and -1 for no rate.
type dataRate [3]int

const fskBitRate = 50_000

func (p *Plan) uplinkRate(m semtech.Modulation) (rate int, found bool) {
	rate = slices.IndexFunc(p.Rates, func(r dataRate) bool {
		isLoRa := r[0] > 0 && r[0] == int(m.SpreadingFactor) && r[1] == int(m.BandwidthKHz)
		return r[2] == 0 && (isLoRa || r[0] == 0 && m.BitRate == fskBitRate)
	})
	return rate, rate >= 0
}

// power is in dBm. The protocol leaves it to the gateway, and these are the figures that Basics Station uses.
func (p *Plan) power(hz uint32) int {
	dBm := 14
	switch p.Region {
	case "EU868", "EU863":
		if dBm = 16; hz >= 869_400_000 && hz <= 869_650_000 {
			dBm = 27
		}
	case "IL915":
		if hz >= 916_200_000 && hz <= 916_400_000 {
			dBm = 20
		}
	case "KR920":
		dBm = 23
	case "AS923-1", "AS923JP":
		dBm = 13
	case "US915", "US902":
		dBm = 26
	case "AU915":
		dBm = 30
	}
	if p.MaxEIRP != nil && *p.MaxEIRP < float64(dBm) {
		return int(*p.MaxEIRP)
	}
	return dBm
}
