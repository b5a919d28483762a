package sim

import (
	"cmp"
	"errors"
	"fmt"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

// Sender is what a log says of one meter.
type Sender struct {
	Type         string // empty if none is given
	ReadingBytes int    // 0 if no payload says
	Earlier      []Sent // oldest first
	// Lowest is its first counter, earlier readings included. One far below that
	// later in the log is a meter that has rebooted, which no registry foresees.
	Lowest uint32
}

// EarlierLine is one of a meter's Earlier readings as a line, for Fleet.AppendFrame
// and Fleet.AppendPayload.
func (s Sender) EarlierLine(meter uint32, e Sent) *Transmission {
	return &Transmission{Meter: meter, FCnt: e.FCnt, Payload: e.Payload, RandomBytes: s.ReadingBytes, Type: s.Type}
}

// Senders describes each meter in the log.
func Senders(log []Transmission) map[uint32]Sender {
	const outOfOrder = 16
	senders := make(map[uint32]Sender)
	for i := range log {
		t := &log[i]
		if t.Noise {
			continue
		}
		s, known := senders[t.Meter]
		switch {
		case len(t.Earlier) > 0:
			s.Earlier, s.Lowest = t.Earlier, t.Earlier[0].FCnt
		case !known || len(s.Earlier) == 0 && t.FCnt < s.Lowest && s.Lowest-t.FCnt <= outOfOrder:
			s.Lowest = t.FCnt
		}
		s.Type, s.ReadingBytes = cmp.Or(s.Type, t.Type), cmp.Or(s.ReadingBytes, t.readingBytes())
		senders[t.Meter] = s
	}
	return senders
}

// A census checks each line of a log against the lines before it, and fills in what
// a line need not say again.
type census struct {
	fleet    Fleet
	meters   map[uint32]counted
	payloads map[ReadingID][]byte
}

type counted struct {
	deviceType   string
	readingBytes int
}

func (c *census) enter(t *Transmission) error {
	if t.Noise {
		return c.enterNoise(t)
	}
	m, known := c.meters[t.Meter]
	if known && len(t.Earlier) > 0 {
		return errors.New("earlier belongs on a meter's first line")
	}
	m.deviceType = cmp.Or(m.deviceType, t.Type)
	if t.Type != "" && t.Type != m.deviceType {
		return fmt.Errorf("type is %q, but meter %d was of type %q", t.Type, t.Meter, m.deviceType)
	}
	id := ReadingID{t.Meter, t.FCnt}
	if t.Payload == nil {
		t.Payload = c.payloads[id] // of a retransmission
	} else {
		c.payloads[id] = t.Payload
	}
	lengths := []int{len(t.Payload)}
	for _, e := range t.Earlier {
		lengths = append(lengths, len(e.Payload))
	}
	m.readingBytes = cmp.Or(m.readingBytes, cmp.Or(lengths...), c.fleet.Format.ReadingLen())
	for _, n := range lengths {
		if n != 0 && n != m.readingBytes {
			return fmt.Errorf("a payload has %d bytes, but meter %d sends %d", n, t.Meter, m.readingBytes)
		}
	}
	c.meters[t.Meter], t.Type = m, m.deviceType
	return c.fit(t, m.readingBytes)
}

// enterNoise lets a foreign frame be as long as any meter's.
func (c *census) enterNoise(t *Transmission) error {
	usual := c.fleet.Format.ReadingLen()
	for _, heard := range t.Copies {
		n := len(heard.Flip) - c.fleet.OnAirSize(t) + usual
		if validReadingBytes(n) && !c.fits(t, heard) {
			return c.fit(t, n)
		}
	}
	return c.fit(t, usual)
}

// fits reports whether a copy's mask can be meant for a line's frame. A full frame's length depends on the
// spreading factor, so a log for that profile may have masks of any length from the shortest frame's on.
func (c *census) fits(t *Transmission, heard Copy) bool {
	if c.fleet.Profile != frame.Full || heard.Clean() {
		return heard.Clean() || len(heard.Flip) == c.fleet.OnAirSize(t)
	}
	if t.Noise && len(heard.Flip) > c.fleet.FormatOf(t).Layout(frame.Full).Size() {
		return false
	}
	return len(heard.Flip) >= c.fleet.FormatOf(t).Layout(frame.Lean).Size()
}

// fit checks the masks against the length of the line's reading, and gives them that of its frame.
func (c *census) fit(t *Transmission, readingBytes int) error {
	if t.Payload == nil && readingBytes != c.fleet.Format.ReadingLen() {
		t.RandomBytes = readingBytes
	}
	size := c.fleet.OnAirSize(t)
	if size > maxFrameBytes {
		return fmt.Errorf("the payload and fopts make a frame of %d bytes; want at most %d", size, maxFrameBytes)
	}
	for i := range t.Copies {
		heard := &t.Copies[i]
		if !c.fits(t, *heard) {
			return fmt.Errorf("copy %d: flip covers %d bytes, but the frame has %d; was the log made for another profile or reading length?", i+1, len(heard.Flip), size)
		}
		if !heard.Clean() && len(heard.Flip) != size {
			if heard.Flip = append(heard.Flip, make([]byte, size)...)[:size]; !damage.Flips(heard.Flip) {
				heard.Flip = nil
			}
		}
	}
	return nil
}
