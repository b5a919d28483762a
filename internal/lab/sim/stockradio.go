package sim

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// StockRadio draws what else Semtech's forwarder for the SX1302 would say of a reception, if it has no GPS.
func StockRadio(r *api.Report, seed uint64) *api.Radio {
	const modems, mostOffsetHz = 16, 10_000
	d, channel := dice(mix(seed)), max(slices.Index(channels[:], r.FrequencyHz), 0)
	radio := &api.Radio{
		Jver: new(uint32(1)), Chan: uint32(channel), Mid: new(uint32(d.below(modems))),
		Rssis: new(r.RssiDbm + min(r.SnrQuarterDb/4, 0) - int32(d.below(2))), Foff: new(int32(d.below(2*mostOffsetHz) - mostOffsetHz)),
		SnrRest: [4]int32{0, -5, 0, 5}[r.SnrQuarterDb&3], // it prints quarters of a dB to one decimal
	}
	if channel < 3 {
		radio.Rfch = 1
	}
	return radio
}
