package sim

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Fleet derives meters, and what they send, from a seed. It stores nothing for
// each meter, and is safe for concurrent use. Its keys are for simulation only:
// anyone who knows the seed knows them.
type Fleet struct {
	Seed    uint64
	Format  *frame.Format
	Profile frame.Profile
	// Version is as in a frame.Session.
	Version uint8
	// ReceivedCRC says that its stations pass on the CRC that came with a plain frame.
	ReceivedCRC bool
	// Crowd, if set, is how many meters an address has on average, up to MaxCrowd.
	Crowd float64
	// narrowing is what Narrowed divides the addresses by, or 0.
	narrowing uint32
}

// Size is how many meters the fleet has if it uses every address.
func (f Fleet) Size() int {
	if f.Crowd == 0 {
		return FleetMeters
	}
	return int(f.Crowd * (1 << addressBits))
}

// Narrowed returns the fleet with so few addresses that this many meters make its Crowd. Noise
// shows those addresses too, as it does where all are in use. They are the lowest, so damage to an
// address's high bits still leads to no meter, which in a fleet of that Size it would.
func (f Fleet) Narrowed(meters int) Fleet {
	if f.Crowd > 0 && meters > 0 {
		f.narrowing = uint32(min(math.Round(float64(f.Size())/float64(meters)), 1<<addressBits))
	}
	return f
}

// Narrowing is above 1 if the fleet has only one address in that many.
func (f Fleet) Narrowing() uint32 { return max(f.narrowing, 1) }

// euiBase is locally administered, so no real device has one of the fleet's EUIs.
const euiBase = 0x02fe_0000_0000_0000

// Layout is the layout of the fleet's usual frames, or for full of the longest.
func (f Fleet) Layout() *frame.Layout { return f.Format.Layout(f.Profile) }

// FormatFor is the format of readings of a valid length. For 0 it is the fleet's own.
func (f Fleet) FormatFor(readingBytes int) *frame.Format {
	if readingBytes == 0 || readingBytes == f.Format.ReadingLen() {
		return f.Format
	}
	return frame.FormatOf(readingBytes)
}

// FormatOf is the format of a log line's frame.
func (f Fleet) FormatOf(t *Transmission) *frame.Format { return f.FormatFor(t.readingBytes()) }

// LayoutOf is the layout that a station takes a log line's frame to have.
func (f Fleet) LayoutOf(t *Transmission) *frame.Layout {
	p, size := f.onAir(t)
	if p == frame.Full {
		return frame.LayoutOf(frame.Lean, size)
	}
	return f.FormatOf(t).Layout(p)
}

// OnAirSize is the length of a log line's frame, with any radio CRC.
func (f Fleet) OnAirSize(t *Transmission) int {
	_, size := f.onAir(t)
	return size
}

func (f Fleet) onAir(t *Transmission) (frame.Profile, int) {
	format, s := f.FormatOf(t), frame.Session{Profile: f.Profile}
	return format.OnAir(&s, t.uplink(&s, anyPayload[:f.Profile.PayloadTagLen()+format.ReadingLen()]))
}

var anyPayload [frame.MaxSize]byte

// Key returns the one from which its meters' tag keys derive.
func (f Fleet) Key() *frame.FleetKey {
	key := new(frame.FleetKey)
	streamKeys.fill(key.Key[:], f.Seed, MaxMeters)
	return key
}

// Uplink is what a meter's application hands to its stack, for a log line that has some reading.
func (f Fleet) Uplink(t *Transmission, s *frame.Session, reading []byte) frame.Uplink {
	u := t.uplink(s, reading)
	if f.Profile == frame.Conformant {
		key := f.Key().TagKey(f.EUI(t.Meter))
		u.Payload = key.AppendPayload(nil, u.Header, u.KnownFCtrl(), reading)
	}
	return u
}

func (t *Transmission) uplink(s *frame.Session, payload []byte) frame.Uplink {
	return frame.Uplink{FCnt: t.FCnt, Header: s.Usual, Payload: payload, FOpts: t.FOpts, ADRACKReq: t.ADRACKReq, SF: t.SF}
}

// EUI identifies a meter.
func (Fleet) EUI(meter uint32) frame.EUI64 { return euiBase + frame.EUI64(meter) }

// Meter is the reverse of EUI. It reports false for an EUI that is not the fleet's.
func (Fleet) Meter(eui frame.EUI64) (uint32, bool) {
	return uint32(eui - euiBase), eui-euiBase < MaxMeters
}

func (f Fleet) addresses() addressPlan {
	return addressPlan{uint32(streamAddress.draw(f.Seed, 0)), f.Narrowing()}
}

// Addr is a meter's address. All lie under AddrPrefix, and they are not unique.
func (f Fleet) Addr(meter uint32) frame.DevAddr { return frame.DevAddr(f.addresses().address(meter)) }

// MetersAt yields every meter index below MaxMeters that has the address.
func (f Fleet) MetersAt(addr frame.DevAddr) iter.Seq[uint32] {
	return f.addresses().meters(uint32(addr))
}

// Session is a meter's address, keys and usual header.
func (f Fleet) Session(meter uint32) frame.Session {
	var keys [2 * len(frame.Key{})]byte
	streamKeys.fill(keys[:], f.Seed, uint64(meter))
	h := streamHeader.draw(f.Seed, uint64(meter))
	return frame.Session{
		Addr:    f.Addr(meter),
		NwkSKey: frame.Key(keys[:]),
		AppSKey: frame.Key(keys[len(keys)/2:]),
		Profile: f.Profile,
		Version: f.Version,
		Usual:   frame.Header{Confirmed: h%4 == 0, ADR: h>>2%8 != 0, Port: 1 + uint8(h>>5%4)},
	}
}

// Register fills in and returns the row that registers a meter, whose memory it uses again.
func (f Fleet) Register(row *api.Meter, meter uint32, sender Sender, next uint32) *api.Meter {
	s := f.Session(meter)
	row.DevEui, row.DevAddr, row.Profile = uint64(f.EUI(meter)), uint32(s.Addr), api.Profile_PROFILE_PLAIN+api.Profile(s.Profile)
	row.NwkSKey, row.AppSKey = append(row.NwkSKey[:0], s.NwkSKey[:]...), append(row.AppSKey[:0], s.AppSKey[:]...)
	row.Fport, row.Confirmed, row.Adr, row.NextFcnt = uint32(s.Usual.Port), s.Usual.Confirmed, s.Usual.ADR, next
	row.FrameVersion = uint32(s.Version)
	if row.Type == nil {
		row.Type = new(string)
	}
	*row.Type, row.ReadingBytes = sender.Type, uint32(f.FormatFor(sender.ReadingBytes).ReadingLen())
	return row
}

// RadioCRC is what a radio says of a copy. Only plain frames are sent with its CRC on, and some damaged copies pass it.
func (c Copy) RadioCRC(p frame.Profile) api.RadioCRC {
	switch {
	case !p.HasRadioCRC():
		return api.RadioCRC_RADIO_CRC_ABSENT
	case c.Clean() || frame.PassesRadioCRC(c.Flip):
		return api.RadioCRC_RADIO_CRC_GOOD
	}
	return api.RadioCRC_RADIO_CRC_BAD
}

// CRCHeard returns the CRC that a station passes on with its copy of a frame that has one, if it does.
func (f Fleet) CRCHeard(c Copy, sent []byte) (crc uint16, passed bool) {
	if !f.ReceivedCRC {
		return 0, false
	}
	if crc = frame.RadioCRC(sent); len(c.Flip) >= len(sent)+2 {
		crc ^= binary.LittleEndian.Uint16(c.Flip[len(sent):])
	}
	return crc, true
}

// AddCRC puts CRCHeard in a report whose Crc is set, as its only radio detail.
func (f Fleet) AddCRC(r *api.Report, c Copy, sent []byte) *api.Report {
	r.Radio = r.Radio[:0]
	if crc, passed := f.CRCHeard(c, sent); passed && r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		r.AddReceivedCRC(crc)
	}
	return r
}

// LastCounter is the counter to register a meter with: 1 to 16 below its lowest
// in the log, but not below 0. It reports false if the lowest is 0, for a meter
// that has sent nothing yet.
func (f Fleet) LastCounter(meter, lowest uint32) (last uint32, ok bool) {
	below := 1 + uint32(streamLastCounter.draw(f.Seed, uint64(meter))%16)
	return lowest - min(below, lowest), lowest > 0
}

// NextCounter is the lowest counter that a log's meter is registered to use: that
// of its first earlier reading, or else the one after LastCounter.
func (f Fleet) NextCounter(meter uint32, s Sender) uint32 {
	if last, ok := f.LastCounter(meter, s.Lowest); ok && len(s.Earlier) == 0 {
		return last + 1
	}
	return s.Lowest
}

// AppendReading appends the random bytes that a meter sends with a counter.
func (f Fleet) AppendReading(dst []byte, meter, fcnt uint32) []byte {
	return f.AppendPayload(dst, &Transmission{Meter: meter, FCnt: fcnt})
}

// AppendPayload appends the reading of a log line: its own, or else random bytes.
func (f Fleet) AppendPayload(dst []byte, t *Transmission) []byte {
	if t.Payload != nil {
		return append(dst, t.Payload...)
	}
	return streamReading.append(dst, cmp.Or(t.RandomBytes, f.Format.ReadingLen()), f.Seed, uint64(t.Meter)<<32|uint64(t.FCnt))
}

// AppendFrame appends the frame of a log line, as an unharmed station would
// report it, without any radio CRC.
func (f Fleet) AppendFrame(dst []byte, t *Transmission) []byte {
	if t.Noise {
		line := mix(uint64(t.At)) ^ uint64(t.FreqHz)<<8 ^ uint64(t.SF)
		if len(t.Copies) > 0 {
			line ^= uint64(t.Copies[0].Station) << 40
		}
		layout := f.LayoutOf(t)
		size := layout.Size() + f.Profile.PayloadTagLen()
		dst = streamNoise.append(dst, size, f.Seed, line)
		if f.narrowing > 1 {
			f.narrowNoise(layout, dst[len(dst)-size:])
		}
		return dst
	}
	var reading [frame.MaxReadingLen]byte
	s := f.Session(t.Meter)
	dst, _, err := f.FormatOf(t).Encode(dst, &s, f.Uplink(t, &s, f.AppendPayload(reading[:0], t)))
	if err != nil {
		panic(err) // a log has only uplinks that fit a frame
	}
	return dst
}

// narrowNoise gives a foreign frame one of the fleet's addresses, below whatever prefix it has.
func (f Fleet) narrowNoise(layout *frame.Layout, noise []byte) {
	addr := layout.NwkAddr(noise) / frame.NwkAddr(f.narrowing)
	if layout.Profile() == frame.Plain { // its address follows the MHDR
		binary.LittleEndian.PutUint32(noise[1:], uint32(addr.WithPrefix(layout.Addr(noise).Prefix())))
	} else {
		layout.PutNwkAddr(noise, addr)
	}
}
