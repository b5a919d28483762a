package station

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// maxCapture leaves room for a datagram's JSON after indenting, in UTF-16.
const maxCapture = 8 * semtech.MaxDatagram

type inspected struct {
	Station         string  `json:"station,omitempty"`
	Profile         string  `json:"profile"`
	Intact          bool    `json:"intact"`
	DevAddr         string  `json:"dev_addr,omitempty"`
	Marks           uint32  `json:"marks"`
	SuspectChunks   []int   `json:"suspect_chunks"`
	CRC             string  `json:"crc"`
	ReceivedCRC     *uint16 `json:"received_crc,omitempty"`
	FrequencyHz     uint32  `json:"frequency_hz"`
	SpreadingFactor uint32  `json:"sf"`
	BandwidthKHz    uint32  `json:"bandwidth_khz"`
	RSSI            int32   `json:"rssi"`
	SNR             float64 `json:"snr"`
	Tmst            uint32  `json:"tmst"`
	Frame           string  `json:"frame"`
}

// Inspect reads one captured PUSH_DATA datagram, or its JSON alone. It writes a
// JSON line to out for each report that the agent would make of it, and tells
// notes what becomes of the rest.
func (t Triage) Inspect(capture io.Reader, out, notes io.Writer) error {
	station, body, err := readCapture(capture)
	if err != nil {
		return err
	}
	push, err := semtech.ParsePush(body)
	if err != nil {
		return err
	}
	sorted := t.Sort(push.Uplinks)
	for _, report := range sorted.Reports {
		if err := json.NewEncoder(out).Encode(t.describe(station, report)); err != nil {
			return err
		}
	}
	for _, cause := range push.Malformed {
		fmt.Fprintln(notes, cause)
	}
	fmt.Fprintf(notes, "%d rxpk: %d reported, %d passed to the network server, %d noise, %d malformed\n",
		len(push.Uplinks)+len(push.Malformed), len(sorted.Reports), len(sorted.Passed), sorted.Noise, len(push.Malformed))
	return nil
}

func readCapture(capture io.Reader) (station string, body []byte, err error) {
	raw, err := io.ReadAll(io.LimitReader(capture, maxCapture+1))
	if err != nil {
		return "", nil, err
	}
	if len(raw) > maxCapture {
		return "", nil, fmt.Errorf("over %d KiB is too much for one datagram", (maxCapture+1023)>>10)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), raw)
	if err != nil {
		return "", nil, err
	}
	// The stock forwarder logs each datagram's JSON after this label.
	body = bytes.TrimSpace(bytes.TrimPrefix(bytes.TrimSpace(text), []byte("JSON up:")))
	if !bytes.HasPrefix(body, []byte("{")) {
		d, err := semtech.Parse(raw)
		if err != nil {
			return "", nil, fmt.Errorf("%w; give one datagram's own bytes (not pcap, hex or base64), or its JSON alone", err)
		}
		if d.Kind != semtech.PushData {
			return "", nil, fmt.Errorf("this is a %v, and only a PUSH_DATA holds uplinks", d.Kind)
		}
		station, body = frame.EUI64(d.Gateway).String(), d.JSON
	}
	first := json.NewDecoder(bytes.NewReader(body))
	if first.Decode(new(json.RawMessage)) == nil && len(bytes.Trim(body[first.InputOffset():], " \t\r\n\x00")) > 0 {
		return "", nil, errors.New("more follows the datagram's JSON; give one datagram a file")
	}
	return station, body, nil
}

func (t Triage) describe(station string, r *api.Report) inspected {
	modulation := semtech.ModulationOf(r)
	line := inspected{
		Station: station, Profile: "unknown", Marks: r.Marks, SuspectChunks: []int{},
		CRC:         strings.ToLower(strings.TrimPrefix(r.Crc.String(), "RADIO_CRC_")),
		FrequencyHz: r.FrequencyHz, SpreadingFactor: modulation.SpreadingFactor, BandwidthKHz: modulation.BandwidthKHz,
		RSSI: r.RssiDbm, SNR: float64(r.SnrQuarterDb) / 4, Tmst: r.Tmst, Frame: hex.EncodeToString(r.Frame),
	}
	if crc, found := r.ReceivedCRC(); found {
		line.ReceivedCRC = &crc
	}
	layout := t.layout(r)
	if layout == nil {
		return line
	}
	line.Profile = layout.Profile().String()
	line.Intact = r.Crc != api.RadioCRC_RADIO_CRC_BAD && layout.Intact(r.Frame)
	if line.Intact {
		line.DevAddr = layout.Addr(r.Frame).String()
	}
	for chunk := range layout.Chunks() {
		if frame.Marks(r.Marks).Has(chunk) {
			line.SuspectChunks = append(line.SuspectChunks, chunk)
		}
	}
	return line
}
