// Package sim makes and reads reception logs, and derives the fleet of meters
// that sends them. A log says what was sent and how each station heard it. It
// knows nothing of the frame format but its frames' lengths.
package sim

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// Transmission is one line of a reception log: one frame on the air.
type Transmission struct {
	At time.Duration // since the start of the log, in whole microseconds
	// Noise marks a foreign frame of random bytes. Meter and FCnt are then zero.
	Noise  bool
	Meter  uint32 // index into the Fleet, below MaxMeters
	FCnt   uint32 // the same Meter and FCnt again is a retransmission
	FreqHz uint32
	SF     int
	Copies []Copy // empty if no station heard it

	// Payload is the reading. If it is nil the Fleet derives random bytes: as many as
	// RandomBytes says, or if that is 0 as many as its Format has.
	Payload     []byte
	RandomBytes int
	// FOpts and ADRACKReq are as in LoRaWAN. With either, only the profile full does not send plain.
	FOpts     []byte
	ADRACKReq bool
	// Type is the meter's device type, if one is given.
	Type string
	// Earlier, on a meter's first line, is what arrived clean before the log began, oldest first.
	Earlier []Sent
}

// Sent is one reading of a meter. A nil Payload stands for random bytes.
type Sent struct {
	FCnt    uint32
	Payload []byte
	// Station heard it, if the log says.
	Station *uint32
}

// readingBytes is 0 if the line leaves the length to the Fleet.
func (t *Transmission) readingBytes() int { return cmp.Or(len(t.Payload), t.RandomBytes) }

// Copy is how one station heard a transmission.
type Copy struct {
	Station  uint32
	Lag      time.Duration // the station offers its report at At + Lag
	ClockErr time.Duration // added to the station's timestamp
	RSSI     float32       // dBm
	SNR      float32       // dB
	// Flip is the XOR mask over the whole on-air frame. It is nil for a clean
	// copy, and otherwise has the frame's length and flips at least one bit.
	Flip   []byte
	Repeat int // the station sends the report this many more times
}

// Clean reports whether the station heard every bit right.
func (c Copy) Clean() bool { return c.Flip == nil }

// AppendHeard appends what the station heard when sent was on the air. A
// radio does not hand over its own CRC, so the mask may be longer than sent.
func (c Copy) AppendHeard(dst, sent []byte) []byte {
	at := len(dst)
	dst = append(dst, sent...)
	for i, b := range c.Flip[:min(len(c.Flip), len(sent))] {
		dst[at+i] ^= b
	}
	return dst
}

// HasCleanCopy reports whether today's network would have received t.
func (t Transmission) HasCleanCopy() bool { return slices.ContainsFunc(t.Copies, Copy.Clean) }

// IdealSplice reports whether every byte is right in at least one of the copies,
// which is the most that any way of splicing can recover.
func IdealSplice(copies []Copy) bool {
	if len(copies) == 0 {
		return false
	}
	for i := range copies[0].Flip {
		if !slices.ContainsFunc(copies, func(c Copy) bool { return c.Clean() || c.Flip[i] == 0 }) {
			return false
		}
	}
	return true
}

// WriteLog writes transmissions as JSON Lines.
func WriteLog(w io.Writer, log iter.Seq[Transmission]) error {
	out := bufio.NewWriterSize(w, 1<<16)
	var line []byte
	for t := range log {
		line = t.appendLine(line[:0])
		if _, err := out.Write(line); err != nil {
			return fmt.Errorf("write reception log: %w", err)
		}
	}
	return out.Flush()
}

func (t Transmission) appendLine(b []byte) []byte {
	b = appendInt(b, `{"t_us":`, t.At.Microseconds())
	if t.Noise {
		b = append(b, `,"noise":true`...)
	} else {
		b = appendInt(b, `,"meter":`, int64(t.Meter))
		b = appendInt(b, `,"fcnt":`, int64(t.FCnt))
		b = t.appendContent(b)
	}
	b = appendInt(b, `,"freq_hz":`, int64(t.FreqHz))
	b = appendInt(b, `,"sf":`, int64(t.SF))
	b = append(b, `,"copies":[`...)
	for i, c := range t.Copies {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendInt(b, `{"station":`, int64(c.Station))
		b = appendInt(b, `,"lag_ms":`, c.Lag.Milliseconds())
		b = appendInt(b, `,"clock_err_us":`, c.ClockErr.Microseconds())
		b = strconv.AppendFloat(append(b, `,"rssi":`...), float64(c.RSSI), 'f', -1, 32)
		b = strconv.AppendFloat(append(b, `,"snr":`...), float64(c.SNR), 'f', -1, 32)
		b = appendHex(b, `,"flip":"`, c.Flip)
		if c.Repeat > 0 {
			b = appendInt(b, `,"repeat":`, int64(c.Repeat))
		}
		b = append(b, '}')
	}
	return append(b, "]}\n"...)
}

func (t Transmission) appendContent(b []byte) []byte {
	b = appendHex(b, `,"payload":"`, t.Payload)
	b = appendHex(b, `,"fopts":"`, t.FOpts)
	if t.ADRACKReq {
		b = append(b, `,"adr_ack_req":true`...)
	}
	if t.Type != "" {
		b, _ = jsontext.AppendQuote(append(b, `,"type":`...), t.Type) // it mends bad UTF-8, and says so
	}
	if len(t.Earlier) == 0 {
		return b
	}
	b = append(b, `,"earlier":[`...)
	for _, e := range t.Earlier {
		b = appendInt(b, `{"fcnt":`, int64(e.FCnt))
		if e.Station != nil {
			b = appendInt(b, `,"station":`, int64(*e.Station))
		}
		b = append(appendHex(b, `,"payload":"`, e.Payload), "},"...)
	}
	return append(b[:len(b)-1], ']')
}

// appendHex leaves out a key that has no bytes.
func appendHex(b []byte, key string, v []byte) []byte {
	if v == nil {
		return b
	}
	return append(hex.AppendEncode(append(b, key...), v), '"')
}

func appendInt(b []byte, key string, v int64) []byte {
	return strconv.AppendInt(append(b, key...), v, 10)
}
