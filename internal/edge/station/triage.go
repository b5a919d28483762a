package station

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// Prefix is a range of addresses, written as 26000000/7.
type Prefix struct {
	addr frame.DevAddr
	bits uint64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Prefix) UnmarshalText(text []byte) error {
	addrText, bitsText, _ := strings.Cut(string(text), "/")
	addr, badAddr := frame.ParseDevAddr(addrText)
	bits, badBits := strconv.ParseUint(bitsText, 10, 8)
	if badAddr != nil || badBits != nil || bits > 32 {
		return fmt.Errorf("%q is not 8 hexadecimal digits, a slash and a length of 0 to 32 bits, such as 26000000/7", text)
	}
	*p = Prefix{addr, bits}
	return nil
}

func (p Prefix) contains(addr frame.DevAddr) bool { return (addr^p.addr)>>(32-p.bits) == 0 }

// Triage decides where each received frame goes.
//
// A frame with a good radio CRC is always for the network server, as it was before
// the agent was there. So is one with no radio CRC, if it may be standard LoRaWAN.
type Triage struct {
	// Lengths are those of the meters' readings, until Learned has the cluster's.
	Lengths frame.Lengths
	Learned *Learned // or nil, if Lengths are known to be all
	// Prefixes limits which plain uplinks are also reported. With none, all are.
	Prefixes []Prefix
}

// Sorted is the outcome for one datagram. A frame may be both reported and passed.
type Sorted struct {
	Reports []*api.Report    // for the cluster, with their marks
	Passed  []semtech.Uplink // for the network server
	Noise   int              // frames that go to neither
}

// Sort divides a datagram's uplinks, and marks the chunks of the reports.
func (t Triage) Sort(uplinks []semtech.Uplink) (s Sorted) {
	for _, u := range uplinks {
		passed, reported := t.standard(u.Report), t.ours(u.Report)
		if passed {
			s.Passed = append(s.Passed, u)
		}
		if reported {
			if layout := t.layout(u.Report); layout != nil {
				u.Report.Marks = uint32(layout.Marks(u.Report.Frame))
			}
			s.Reports = append(s.Reports, u.Report)
		}
		if !passed && !reported {
			s.Noise++
		}
	}
	return s
}

// layout is nil for a frame of no profile.
func (t Triage) layout(r *api.Report) *frame.Layout {
	if r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		if _, known := frame.Default().Classify(len(r.Frame), true); !known {
			return nil
		}
		return frame.Default().Layout(frame.Plain)
	}
	return t.lengths().Guess(r.Frame)
}

func (t Triage) lengths() frame.Lengths {
	if learned := t.Learned.lengths(); learned != nil {
		return learned
	}
	return t.Lengths
}

// The first byte of each kind of frame that a LoRaWAN device sends.
const (
	joinRequest   = 0x00
	unconfirmedUp = 0x40
	confirmedUp   = 0x80
	rejoinRequest = 0xc0
	proprietary   = 0xe0
)

func isJoin(data []byte) bool { return data[0] == joinRequest || data[0] == rejoinRequest }

// standard reports whether the network server can use a frame as it is. A damaged
// lean or strong frame may look like an uplink, and fails its MIC there. A
// proprietary frame has no MIC, so nothing of the fleet's sizes passes as one.
func (t Triage) standard(r *api.Report) bool {
	if r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		return r.Crc == api.RadioCRC_RADIO_CRC_GOOD
	}
	const longestJoin = 24
	switch first := r.Frame[0]; {
	case isJoin(r.Frame):
		return len(r.Frame) <= longestJoin && !t.intact(r)
	case first == unconfirmedUp, first == confirmedUp:
		return !t.intact(r)
	case first == proprietary:
		return t.layout(r) == nil && !t.intact(r)
	}
	return false
}

// intact also knows the frames of lengths that the agent has yet to learn.
func (t Triage) intact(r *api.Report) bool {
	layout := t.layout(r)
	return layout != nil && layout.Intact(r.Frame) || frame.IntactAtAnyLength(r.Frame)
}

func (t Triage) ours(r *api.Report) bool {
	// LoRaWAN uplinks have the CRC on, so few frames without it are foreign. Their
	// address may be damaged, and their length is not checked either: an agent
	// that does not know a reading length must cost marks, not readings.
	if r.Crc == api.RadioCRC_RADIO_CRC_ABSENT {
		return true
	}
	// A plain frame with a bad CRC may have a damaged header too, so only its length can show that it is a meter's.
	plain := frame.Default().Layout(frame.Plain)
	if r.Crc == api.RadioCRC_RADIO_CRC_BAD && t.mayBeReading(len(r.Frame)-plain.Size()+plain.ReadingLen()) {
		return true
	}
	return plain.Intact(r.Frame) && (len(t.Prefixes) == 0 ||
		slices.ContainsFunc(t.Prefixes, func(p Prefix) bool { return p.contains(plain.Addr(r.Frame)) }))
}

// mayBeReading reports whether a meter's reading, with or without MAC commands, can have so many bytes. A flag's guess rules out none.
func (t Triage) mayBeReading(bytes int) bool {
	const mostFOpts = 15
	if t.Learned.awaited() {
		return 1 <= bytes && bytes <= frame.MaxReadingLen+mostFOpts
	}
	return slices.ContainsFunc(t.lengths(), func(n int) bool { return n <= bytes && bytes <= n+mostFOpts })
}
