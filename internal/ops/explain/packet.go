package explain

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Solved stands in Packet.Origins for a byte that was right in no copy.
const Solved = '*'

// labels name a packet's copies, and so bound how many are shown.
const labels = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"

// Packet is one transmission, with the copies that stations heard of it.
type Packet struct {
	DevEUI frame.EUI64 `json:"dev_eui"`
	FCnt   uint32      `json:"fcnt"`
	// Outcome is clean, recovered or undelivered, or delivered where verdicts
	// have outlived the reading.
	Outcome string    `json:"outcome"`
	Profile string    `json:"profile,omitempty"`
	Session string    `json:"session,omitempty"`
	Time    time.Time `json:"time,omitzero"`
	// TimeUncertain says that Time is only a guess.
	TimeUncertain bool `json:"time_uncertain,omitempty"`
	Payload       Hex  `json:"payload,omitempty"`
	// Fingerprint names the AppSKey that decrypted the payload.
	Fingerprint Hex `json:"app_s_key_fingerprint,omitempty"`
	// NoAppSKey says that the cluster does not hold that key, so there is only Ciphertext.
	NoAppSKey  bool `json:"no_app_s_key,omitempty"`
	Ciphertext Hex  `json:"ciphertext,omitempty"`
	// Relayed says that the frame carries another device's uplink, and so has no payload.
	Relayed bool `json:"relayed,omitempty"`
	// Expected is the payload that the meter's history predicted, if that helped to rebuild it.
	Expected Hex `json:"expected_payload,omitempty"`
	// Sent is the frame as the meter sent it, if that is known.
	Sent Hex `json:"sent,omitempty"`
	// Origins has a character for each byte of a recovered frame: the label of a
	// copy that the rebuilding used and that had the byte right, Predicted or Solved. It is
	// found by comparing those copies with the result, and is no trace of the search.
	Origins string `json:"origins,omitempty"`
	Copies  []Copy `json:"copies"`
	// Omitted counts copies beyond the 26 that are listed.
	Omitted int `json:"omitted,omitempty"`
}

// Copy is one station's report.
type Copy struct {
	Label   string      `json:"label"`
	Station frame.EUI64 `json:"station"`
	RSSI    int32       `json:"rssi_dbm"`
	SNR     float64     `json:"snr_db"`
	SF      uint32      `json:"sf"`
	// Frame is empty for a clean copy whose verdict has aged out.
	Frame Hex `json:"frame"`
	// ChunkEnds holds the offset after each chunk. A plain frame has none.
	ChunkEnds []int `json:"chunk_ends,omitempty"`
	// Marks has bit k set if the station found chunk k suspect.
	Marks uint32 `json:"marks"`
	// Used says that the reading came from this copy, alone or with others.
	Used    bool   `json:"used"`
	Verdict string `json:"verdict,omitempty"`

	report uint64
}

// Hex is bytes that JSON shows in hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// Delivered describes a reading, with the verdicts that belong to it.
func Delivered(lengths frame.Lengths, r *api.Reading, verdicts []*api.Verdict) Packet {
	p := Packet{DevEUI: frame.EUI64(r.DevEui), FCnt: r.Fcnt, Outcome: "clean", Profile: ProfileName(r.Profile),
		Session: sessionName(r.Session), Time: time.UnixMilli(r.TimeUnixMs).UTC(), Payload: r.Payload, Expected: r.ExpectedPayload, Sent: r.RebuiltFrame,
		Fingerprint: r.AppSKeyFingerprint, Relayed: r.Relayed, TimeUncertain: r.TimeUncertain}
	if p.NoAppSKey = r.NoAppSKey; p.NoAppSKey {
		p.Ciphertext = r.Ciphertext()
	}
	for _, reception := range r.Receptions {
		if c := p.add(lengths, reception.Station, reception.Report); c != nil {
			c.Used = true
		}
	}
	if r.Recovered {
		p.Outcome, p.Origins = "recovered", creditHistory(origins(p.Sent, p.Copies), r)
	}
	p.addVerdicts(lengths, verdicts)
	return p
}

func (p *Packet) addVerdicts(lengths frame.Lengths, verdicts []*api.Verdict) {
	for _, v := range verdicts {
		if len(p.Sent) == 0 && v.Outcome == api.Outcome_OUTCOME_CLEAN {
			p.Sent = v.Report.GetFrame()
		} else if len(p.Sent) == 0 {
			p.Sent = v.RebuiltFrame
		}
	}
	for _, v := range verdicts {
		if c := p.add(lengths, v.Station, v.Report); c != nil {
			c.Verdict = verdictName(v)
		}
	}
}

// add lists a report once, however often it was stored, and returns its copy,
// or nil if the list is full.
func (p *Packet) add(lengths frame.Lengths, station uint64, r *api.Report) *Copy {
	i := slices.IndexFunc(p.Copies, func(c Copy) bool {
		return c.Station == frame.EUI64(station) && c.report == r.GetId() && (len(c.Frame) == 0 || slices.Equal(c.Frame, r.GetFrame()))
	})
	if i < 0 && len(p.Copies) == len(labels) {
		p.Omitted++
		return nil
	}
	if i < 0 {
		i = len(p.Copies)
		p.Copies = append(p.Copies, Copy{Label: labels[i : i+1], Station: frame.EUI64(station), report: r.GetId(),
			RSSI: r.GetRssiDbm(), SNR: float64(r.GetSnrQuarterDb()) / 4, SF: r.GetDataRate() % 16, Marks: r.GetMarks()})
	}
	c := &p.Copies[i]
	c.Frame, c.ChunkEnds = r.GetFrame(), nil
	if layout := p.layoutOf(lengths, r); layout != nil {
		for k := range layout.Chunks() {
			_, end := layout.Chunk(k)
			c.ChunkEnds = append(c.ChunkEnds, end)
		}
	}
	return c
}

// layoutOf returns the layout of a copy that has chunks, or nil. What was sent
// tells it best, since lean and strong frames can have one size.
func (p *Packet) layoutOf(lengths frame.Lengths, r *api.Report) *frame.Layout {
	if r.GetCrc() != api.RadioCRC_RADIO_CRC_ABSENT {
		return nil
	}
	data := r.GetFrame()
	if len(p.Sent) == len(data) {
		data = p.Sent
	}
	layout, _ := lengths.Identify(data)
	return layout
}

// origins credits each chunk to the copy that has most of it right, and each
// byte that is wrong there to the next best copy that has it.
func origins(sent []byte, copies []Copy) string {
	ends := []int{len(sent)}
	for _, c := range copies {
		if len(c.Frame) == len(sent) && len(c.ChunkEnds) > 0 {
			ends = c.ChunkEnds
		}
	}
	has := func(c Copy, i int) bool { return i < len(c.Frame) && c.Frame[i] == sent[i] }
	origins := make([]byte, 0, len(sent))
	for _, to := range ends {
		from := len(origins)
		wrong := func(c Copy) (n int) {
			for i := from; i < to; i++ {
				if !has(c, i) {
					n++
				}
			}
			return n
		}
		ranked := slices.SortedStableFunc(slices.Values(copies), func(a, b Copy) int { return cmp.Compare(wrong(a), wrong(b)) })
		for i := from; i < to; i++ {
			origin := byte(Solved)
			if best := slices.IndexFunc(ranked, func(c Copy) bool { return has(c, i) }); best >= 0 {
				origin = ranked[best].Label[0]
			}
			origins = append(origins, origin)
		}
	}
	return string(origins)
}
