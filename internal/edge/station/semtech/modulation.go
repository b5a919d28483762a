package semtech

import (
	"fmt"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
)

// Modulation is how a frame was sent. At most one of SpreadingFactor,
// ChannelWidthKHz and BitRate is set.
type Modulation struct {
	SpreadingFactor, BandwidthKHz uint32 // LoRa
	ChannelWidthKHz, GridSteps    uint32 // LR-FHSS
	BitRate                       uint32 // FSK
	CodeRate                      string // such as 4/5; not for FSK
}

// ModulationOf unpacks a report's data_rate, and what its radio details add.
func ModulationOf(r *api.Report) Modulation {
	members := gjson.Parse("{" + otherMembers(r, r.DecodeRadio()) + "}")
	rate, m := members.Get("datr"), Modulation{CodeRate: members.Get("codr").Str}
	switch {
	case r.DataRate&15 != 0:
		m.SpreadingFactor, m.BandwidthKHz = loRaOf(r.DataRate)
	case rate.Type == gjson.Number:
		m.BitRate = uint32(rate.Uint())
	case scans(rate.Str, "M0CW%d", &m.ChannelWidthKHz):
		m.GridSteps = uint32(members.Get("hpw").Uint())
	case !scans(rate.Str, "SF%dBW%d", &m.SpreadingFactor, &m.BandwidthKHz):
		return Modulation{}
	}
	return m
}

func scans(text, format string, into ...any) bool {
	_, err := fmt.Sscanf(text, format, into...)
	return err == nil
}

func loRaOf(dataRate uint32) (spreadingFactor, bandwidthKHz uint32) {
	return dataRate & 15, 125 << (dataRate >> 4 & 3)
}

// usualModulation is the JSON members that a report's data_rate stands for, with
// LoRaWAN's coding rate, or the only FSK rate in its regional plans.
func usualModulation(r *api.Report) string { return usualModulations[r.DataRate%64] }

var usualModulations = func() (members [64]string) {
	for rate := range members {
		members[rate] = `"modu":"FSK","datr":50000`
		if sf, width := loRaOf(uint32(rate)); sf != 0 {
			members[rate] = fmt.Sprintf(`"modu":"LORA","datr":"SF%dBW%d","codr":"4/5"`, sf, width)
		}
	}
	return members
}()
