package report

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// Meter is what the registry has of one, without its keys.
type Meter struct {
	DevEUI frame.EUI64 `json:"dev_eui"`
	Labels
	Sessions []Settings `json:"sessions"`
}

// Settings are a session's, under the names that a list gives them.
type Settings struct {
	Session
	Shard        uint32      `json:"shard"`
	FPort        uint32      `json:"fport"`
	Confirmed    bool        `json:"confirmed"`
	ADR          bool        `json:"adr"`
	ReadingBytes uint32      `json:"reading_bytes"`
	OtherFormats string      `json:"other_formats"`
	Interval     string      `json:"interval"`
	FrameVersion uint32      `json:"frame_version"`
	Sends        string      `json:"sends"`
	Suspended    bool        `json:"suspended"`
	NoAppSKey    bool        `json:"no_app_s_key"`
	Fingerprint  explain.Hex `json:"app_s_key_fingerprint,omitempty"`
}

// NewMeter takes the cluster's own length of reading.
func NewMeter(info *api.MeterInfo, readingBytes uint32) Meter {
	m := Meter{DevEUI: frame.EUI64(info.DevEui), Labels: NewLabels(info.ExternalId, info.Tags), Sessions: []Settings{}}
	for _, s := range info.Sessions {
		m.Sessions = append(m.Sessions, Settings{
			Session: sessionOf(s), Shard: s.Shard, FPort: s.Fport, Confirmed: s.Confirmed, ADR: s.Adr, ReadingBytes: cmp.Or(s.ReadingBytes, readingBytes),
			OtherFormats: meterlist.OtherFormats(s), Interval: meterlist.Interval(s), FrameVersion: max(s.FrameVersion, 1), Sends: Sends(s),
			Suspended: s.Suspended, NoAppSKey: s.NoAppSKey, Fingerprint: s.AppSKeyFingerprint,
		})
	}
	return m
}

func (m Meter) String() string {
	var b strings.Builder
	if m.ExternalID != "" {
		fmt.Fprintf(&b, "Meter %s has the external id %s.\n", m.DevEUI, m.ExternalID)
	}
	if m.Tags != nil {
		fmt.Fprintf(&b, "Its tags are %s.\n", m.TagsText())
	}
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SESSION\tDEV ADDR\tSHARD\tPROFILE\tPORT\tCONFIRMED\tADR\tNEXT FCNT\tBYTES\tOTHER FORMATS\tTYPE\tSENDS\tINTERVAL\tSTATE")
	for _, s := range m.Sessions {
		state := s.State
		if s.NoAppSKey {
			state += ", with no AppSKey"
		}
		if s.Suspended {
			state += ", and suspended: only its AppSKey has changed at the network server"
		}
		if s.CounterReset {
			state += ", and its counter was reset: the meter needs new keys"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d\t%t\t%t\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", s.ID, s.DevAddr, s.Shard, s.Profile, s.FPort, s.Confirmed, s.ADR, s.NextFCnt,
			s.ReadingBytes, cmp.Or(s.OtherFormats, "-"), cmp.Or(s.Type, "-"), cmp.Or(s.Sends, "-"), cmp.Or(s.Interval, "-"), state)
	}
	_ = table.Flush() // a Builder takes all
	return b.String()
}
