package pilot

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

const (
	// plainOverhead is the bytes that a station reports around a reading, with no FOpts.
	plainOverhead = 13
	// mostLag is how far apart the copies of one transmission may come.
	mostLag = 4 * time.Second
	// mostCopies bounds what one frame, repeated without end, can take.
	mostCopies = 64
)

var plain = frame.Default().Layout(frame.Plain)

// A heard is one station's copy.
type heard struct {
	station   uint64
	unixMs    int64
	damaged   []byte // its bytes, if it failed the radio's CRC
	freqHz    uint32
	rssi, snr float32
	sf        uint8
	// known says that the cluster has a meter at the address shown, but for the prefix.
	known bool
	// ours says that the prefix is in use too, so that the copy would be counted even if it were alone.
	ours bool
}

func (h heard) time() time.Time { return time.UnixMilli(h.unixMs) }
func (h heard) clean() bool     { return h.damaged == nil }

// onAirWith reports whether two copies may be of one transmission, by their time and channel.
func (h heard) onAirWith(other heard) bool {
	return h.freqHz == other.freqHz && h.sf == other.sf && h.time().Sub(other.time()).Abs() < mostLag
}

// A reading is all the copies of one frame, retransmissions included.
type reading struct {
	sent   []byte  // nil if no copy was clean
	copies []heard // oldest first
	// repaired says that no copy was clean, but the cluster has rebuilt it. It counts as lost, since it is to an ordinary network.
	repaired bool
}

func (r *reading) delivered() bool { return r.sent != nil }

// shown is the frame as sent, or else a copy that seems to be of the fleet.
func (r *reading) shown() []byte {
	if r.delivered() {
		return r.sent
	}
	return r.copies[max(slices.IndexFunc(r.copies, func(h heard) bool { return h.ours }), 0)].damaged
}

func (r *reading) confirmed() bool { return r.shown()[0] == 0x80 }

func compareReadings(a, b *reading) int {
	return cmp.Or(cmp.Compare(a.copies[0].unixMs, b.copies[0].unixMs), bytes.Compare(a.shown(), b.shown()))
}

// transmissions divides the copies by time and channel, and leaves out reports that were resent.
func (r *reading) transmissions() (all [][]heard) {
	for _, h := range r.copies {
		i := slices.IndexFunc(all, func(t []heard) bool { return t[0].onAirWith(h) })
		if i < 0 {
			all = append(all, []heard{h})
		} else if !slices.ContainsFunc(all[i], func(other heard) bool { return other.station == h.station }) {
			all[i] = append(all[i], h)
		}
	}
	return all
}

// prefixes says which address prefixes the fleet uses.
type prefixes [1 << frame.PrefixBits]bool

// A matcher gathers one window's reports into readings. The cluster has matched the
// damaged copies that kept their address. The rest are matched here, by their bytes.
type matcher struct {
	verified map[counter]*reading
	loose    []heard
	// unverified are the clean copies that gave no reading, as of a meter whose keys are missing. No profile would help those.
	unverified []reading
	// strays are the damaged copies that finish could give to no reading of the fleet.
	strays []heard
}

type counter struct {
	session uint64
	fcnt    uint32
}

func newMatcher() *matcher { return &matcher{verified: map[counter]*reading{}} }

func (m *matcher) add(v *api.Verdict) {
	report := v.GetReport()
	sf, size := uint8(report.GetDataRate()%16), len(report.GetFrame())
	if report.GetCrc() == api.RadioCRC_RADIO_CRC_ABSENT || sf < 7 || sf > 12 || size <= plainOverhead {
		return
	}
	h := heard{
		station: v.Station, unixMs: v.TimeUnixMs, freqHz: report.FrequencyHz, sf: sf,
		rssi: float32(report.RssiDbm), snr: float32(report.SnrQuarterDb) / 4, known: v.Reason != api.Reason_REASON_NOISE,
	}
	sent := report.Frame
	if report.Crc == api.RadioCRC_RADIO_CRC_BAD {
		h.damaged, sent = slices.Clone(report.Frame), v.RebuiltFrame
	}
	switch {
	case v.Session != 0 && len(sent) == size:
		key := counter{v.Session, v.Fcnt}
		h.known = plain.NwkAddr(report.Frame) == plain.NwkAddr(sent) // its verdict has no reason to show that
		if m.verified[key] == nil {
			m.verified[key] = &reading{sent: slices.Clone(sent)}
		}
		if r := m.verified[key]; len(r.sent) == size && len(r.copies) < mostCopies {
			r.copies = append(r.copies, h)
		}
	case h.clean():
		m.unverified = append(m.unverified, reading{sent: slices.Clone(sent), copies: []heard{h}})
	default:
		m.loose = append(m.loose, h)
	}
}

// finish returns the fleet's readings, in order, and adds their prefixes to those in use.
func (m *matcher) finish(inUse *prefixes) (all []*reading) {
	slices.SortFunc(m.loose, compareCopies)
	index := wordIndex{}
	var lost []*reading
	for _, h := range m.loose {
		r := index.find(h.damaged, h)
		if r == nil {
			r = new(reading)
			lost = append(lost, r)
		}
		if len(r.copies) < mostCopies {
			r.copies = append(r.copies, h)
			index.add(h.damaged, r)
		}
	}
	takeSiblings := func(r *reading) {
		for sibling := index.find(r.sent, r.copies[0]); sibling != nil; sibling = index.find(r.sent, r.copies[0]) {
			r.copies, sibling.copies = append(r.copies, sibling.copies...), nil
		}
	}
	for _, r := range m.verified {
		inUse[plain.Addr(r.sent).Prefix()] = true
		takeSiblings(r)
		if !slices.ContainsFunc(r.copies, heard.clean) { // as a donor it would lend only damage that can be repaired
			r.sent, r.repaired = nil, true
		}
		all = append(all, r)
	}
	for i := range m.unverified {
		takeSiblings(&m.unverified[i])
	}
	all = slices.DeleteFunc(append(all, lost...), func(r *reading) bool {
		slices.SortFunc(r.copies, compareCopies)
		for i := range r.copies {
			h := &r.copies[i]
			h.ours = h.clean() || h.known && inUse[plain.Addr(h.damaged).Prefix()]
		}
		foreign := !r.delivered() && !slices.ContainsFunc(r.copies, func(h heard) bool { return h.ours })
		if foreign {
			m.strays = append(m.strays, r.copies...)
		}
		return foreign || len(r.copies) == 0
	})
	slices.SortFunc(all, compareReadings)
	return all
}

func compareCopies(a, b heard) int {
	return cmp.Or(cmp.Compare(a.unixMs, b.unixMs), cmp.Compare(a.station, b.station), bytes.Compare(a.damaged, b.damaged))
}
