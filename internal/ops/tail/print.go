// Package tail prints the feeds as JSON Lines.
package tail

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Printer writes each batch in one call, so a batch that has been confirmed is
// never left in a buffer.
type Printer struct {
	Out io.Writer
	// Relayed also prints the frames in which relays pass on other devices' uplinks. They are no readings.
	Relayed bool
	buffer  bytes.Buffer
}

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(hexBytes{}, text)
	return err
}

type reading struct {
	Shard     uint32        `json:"shard"`
	Offset    uint64        `json:"offset"`
	Time      time.Time     `json:"time"`
	DevEUI    frame.EUI64   `json:"dev_eui"`
	DevAddr   frame.DevAddr `json:"dev_addr"`
	Session   frame.EUI64   `json:"session"`
	FCnt      uint32        `json:"fcnt"`
	FPort     *uint32       `json:"fport,omitempty"`
	Confirmed bool          `json:"confirmed"`
	Payload   hexBytes      `json:"payload"`
	Outcome   string        `json:"outcome"`
	Profile   string        `json:"profile"`
	Stations  []frame.EUI64 `json:"stations"`
	Replay    bool          `json:"replay,omitempty"`

	Ciphertext     hexBytes `json:"ciphertext"`
	Fingerprint    hexBytes `json:"app_s_key_fingerprint,omitempty"`
	NoAppSKey      bool     `json:"no_app_s_key,omitempty"`
	Correction     bool     `json:"correction,omitempty"`
	Relayed        bool     `json:"relayed,omitempty"`
	RelayedPayload hexBytes `json:"relayed_payload,omitempty"`
	TimeUncertain  bool     `json:"time_uncertain,omitempty"`
	InDoubt        bool     `json:"in_doubt,omitempty"`
	labels
}

type labels struct {
	ExternalID string          `json:"external_id,omitempty"`
	Tags       json.RawMessage `json:"tags,omitempty"`
}

func labelsOf(l *api.Labels) labels { return labels{l.GetExternalId(), api.TagsAsJSON(l.GetTags())} }

type verdict struct {
	Shard       uint32      `json:"shard"`
	Offset      uint64      `json:"offset"`
	Time        time.Time   `json:"time"`
	Station     frame.EUI64 `json:"station"`
	ReportID    uint64      `json:"report_id,string"` // a JSON number keeps only 53 bits
	Outcome     string      `json:"outcome"`
	Reason      string      `json:"reason,omitempty"`
	DevEUI      frame.EUI64 `json:"dev_eui,omitzero"`
	Session     frame.EUI64 `json:"session,omitzero"`
	FCnt        *uint32     `json:"fcnt,omitempty"`
	Frame       hexBytes    `json:"frame"`
	Marks       uint32      `json:"marks"`
	Rebuilt     hexBytes    `json:"rebuilt_frame,omitempty"`
	CRC         string      `json:"crc"`
	FrequencyHz uint32      `json:"frequency_hz"`
	SF          uint32      `json:"sf"`
	RSSI        int32       `json:"rssi_dbm"`
	SNR         float64     `json:"snr_db"`

	Presumed      bool `json:"presumed,omitempty"`
	TimeUncertain bool `json:"time_uncertain,omitempty"`
	LateCleanCopy bool `json:"late_clean_copy,omitempty"`
	labels
}

func word(enum fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(enum.String(), prefix))
}

// Readings prints a line for each reading.
func (p *Printer) Readings(b *api.ReadingBatch) error {
	readings := slices.DeleteFunc(slices.Clone(b.Readings), func(r *api.Reading) bool { return r.Erased || r.Relayed && !p.Relayed })
	return printAll(p, readings, func(r *api.Reading) any {
		line := &reading{
			Shard: b.Shard, Offset: r.Offset, Time: time.UnixMilli(r.TimeUnixMs).UTC(), TimeUncertain: r.TimeUncertain, InDoubt: r.InDoubt,
			DevEUI: frame.EUI64(r.DevEui), DevAddr: frame.DevAddr(r.DevAddr), Session: frame.EUI64(r.Session),
			FCnt: r.Fcnt, FPort: r.Fport, Confirmed: r.Confirmed, Payload: r.Payload,
			Outcome: "clean", Profile: word(r.Profile, "PROFILE_"), Replay: b.Replay, labels: labelsOf(r.Labels),
			Ciphertext: r.Ciphertext(), Fingerprint: r.AppSKeyFingerprint, NoAppSKey: r.NoAppSKey, Correction: r.Correction, Relayed: r.Relayed, RelayedPayload: r.RelayedPayload,
		}
		if r.Recovered {
			line.Outcome = "recovered"
		}
		for _, reception := range r.Receptions {
			line.Stations = append(line.Stations, frame.EUI64(reception.Station))
		}
		return line
	})
}

// Verdicts prints a line for each verdict.
func (p *Printer) Verdicts(b *api.VerdictBatch) error {
	return printAll(p, slices.DeleteFunc(slices.Clone(b.Verdicts), (*api.Verdict).GetErased), func(v *api.Verdict) any {
		r := v.Report
		line := &verdict{
			Shard: b.Shard, Offset: v.Offset, Time: time.UnixMilli(v.TimeUnixMs).UTC(), TimeUncertain: v.TimeUncertain,
			Station: frame.EUI64(v.Station), ReportID: r.GetId(), Outcome: word(v.Outcome, "OUTCOME_"),
			DevEUI: frame.EUI64(v.DevEui), Session: frame.EUI64(v.Session), Presumed: v.Presumed, LateCleanCopy: v.LateCleanCopy, labels: labelsOf(v.Labels),
			Frame: r.GetFrame(), Marks: r.GetMarks(), Rebuilt: v.RebuiltFrame, CRC: word(r.GetCrc(), "RADIO_CRC_"),
			FrequencyHz: r.GetFrequencyHz(), SF: r.GetDataRate() % 16, RSSI: r.GetRssiDbm(), SNR: float64(r.GetSnrQuarterDb()) / 4,
		}
		if v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE {
			line.Reason = word(v.Reason, "REASON_")
		}
		if v.Session != 0 {
			line.FCnt = &v.Fcnt
		}
		return line
	})
}

func printAll[Record any](p *Printer, records []Record, line func(Record) any) error {
	p.buffer.Reset()
	encoder := json.NewEncoder(&p.buffer)
	for _, record := range records {
		if err := encoder.Encode(line(record)); err != nil {
			return err
		}
	}
	_, err := p.buffer.WriteTo(p.Out)
	return err
}

// FormatSpan writes a span as SHARD:FROM-TO, where TO is not included.
// A sparse one ends in sparseMark.
func FormatSpan(s *api.Span) string {
	text := fmt.Sprintf("%d:%d-%d", s.Shard, s.From, s.To)
	if s.Sparse {
		return text + sparseMark
	}
	return text
}

// sparseMark is for "restore", which is what leaves such spans.
const sparseMark = "r"

// ParseSpan reads what FormatSpan writes.
func ParseSpan(text string) (*api.Span, error) {
	s := &api.Span{Sparse: strings.HasSuffix(text, sparseMark)}
	if _, err := fmt.Sscanf(text, "%d:%d-%d", &s.Shard, &s.From, &s.To); err != nil || FormatSpan(s) != text || s.From >= s.To {
		return nil, fmt.Errorf("a span is SHARD:FROM-TO, with FROM below TO, not %q", text)
	}
	return s, nil
}
