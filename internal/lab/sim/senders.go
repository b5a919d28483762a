package sim

import (
	"cmp"
	"errors"
	"fmt"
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
	usual, overhead int // bytes of a reading that no payload describes, and of the frame around any
	meters          map[uint32]counted
	payloads        map[ReadingID][]byte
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
	m.readingBytes = cmp.Or(m.readingBytes, cmp.Or(lengths...), c.usual)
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
	for _, heard := range t.Copies {
		if n := len(heard.Flip) - c.overhead; validReadingBytes(n) {
			return c.fit(t, n)
		}
	}
	return c.fit(t, c.usual)
}

// fit checks the masks against the length of the line's reading.
func (c *census) fit(t *Transmission, readingBytes int) error {
	if t.Payload == nil && readingBytes != c.usual {
		t.RandomBytes = readingBytes
	}
	for i, heard := range t.Copies {
		if want := readingBytes + c.overhead; !heard.Clean() && len(heard.Flip) != want {
			return fmt.Errorf("copy %d: flip covers %d bytes, but the frame has %d; was the log made for another profile or reading length?", i+1, len(heard.Flip), want)
		}
	}
	return nil
}
