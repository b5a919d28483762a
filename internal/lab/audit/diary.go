package audit

import (
	"encoding/binary"
	"iter"
	"sync"
)

// event is one thing that happened. The diary has every one, so that a violation can be traced
// to the bytes, however long after them it shows. Each kind uses the first few of the numbers.
type event struct {
	kind    eventKind
	at      instant
	origin  Origin
	numbers [mostNumbers]uint64
	bytes   [2][]byte
}

type eventKind uint8

const (
	// eventSent has the payload and the standard frame. The meters' own tapes have the frame.
	eventSent eventKind = iota
	// eventOffered is station, id, radio CRC, marks, and how many bytes at the start and at
	// the end are as the meter sent them. It has the bytes between.
	eventOffered
	// eventAcked and eventRefused are station and id.
	eventAcked
	eventRefused
	// eventReading is source, shard, offset and whether it was recovered. It is as the meter sent it.
	eventReading
	// eventOtherReading goes on with the meter, session and counter. It has the payload and the
	// standard frame, if the meter is audited.
	eventOtherReading
	// eventVerdict is source, shard, offset, station, id, outcome and reason.
	eventVerdict
)

const mostNumbers = 7

var eventShapes = [...]struct{ numbers, bytes int }{
	eventSent: {0, 2}, eventOffered: {6, 1}, eventAcked: {2, 0}, eventRefused: {2, 0},
	eventReading: {4, 0}, eventOtherReading: {7, 2}, eventVerdict: {7, 0},
}

// mostBytes of a field are kept, which is four times the longest frame.
const mostBytes = 1024

// diary is one stripe of the events.
type diary struct {
	mu      sync.Mutex
	tape    tape
	scratch []byte
	_       apart
}

// The tapes keep 256 MB of events in memory, and 128 MB of frames, which is 7 s of
// them at a million reports a second. So a copy seldom finds its frame on the disk.
const eventChunks, frameChunks = 64, 32

// note enters an event. spread picks the stripe, and should be the same for events that one core notes in a row.
func (a *Auditor) note(e *event, spread uint64) {
	d, shape := &a.diaries[spread%stripes], eventShapes[e.kind]
	d.mu.Lock()
	defer d.mu.Unlock()
	b := binary.LittleEndian.AppendUint64(append(d.scratch[:0], byte(e.kind)), uint64(e.at)<<32|uint64(e.origin))
	for _, n := range e.numbers[:shape.numbers] {
		b = binary.AppendUvarint(b, n)
	}
	for _, field := range e.bytes[:shape.bytes] {
		field = field[:min(len(field), mostBytes)]
		b = append(binary.AppendUvarint(b, uint64(len(field))), field...)
	}
	d.scratch = b
	d.tape.add(b, eventChunks>>a.config.shrink, a.archive)
}

// eventsIn yields the events of a chunk. Each is valid until the next.
func eventsIn(b []byte) iter.Seq[*event] {
	number := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[size:]
		return n
	}
	return func(yield func(*event) bool) {
		var e event
		for len(b) > 0 {
			head := binary.LittleEndian.Uint64(b[1:])
			e, b = event{kind: eventKind(b[0]), at: instant(head >> 32), origin: Origin(head)}, b[9:]
			for i := range eventShapes[e.kind].numbers {
				e.numbers[i] = number()
			}
			for i := range eventShapes[e.kind].bytes {
				size := number()
				e.bytes[i], b = b[:size], b[size:]
			}
			if !yield(&e) {
				return
			}
		}
	}
}

// difference returns how many bytes at the start and at the end of a copy are those of its frame.
func difference(frame, heard []byte) (start, end int) {
	shared := min(len(frame), len(heard))
	for start < shared && frame[start] == heard[start] {
		start++
	}
	for start+end < shared && frame[len(frame)-1-end] == heard[len(heard)-1-end] {
		end++
	}
	return start, end
}

// sources gives a number to each consumer and the node that it reads from.
type sources struct {
	mu      sync.Mutex
	names   []string
	numbers map[string]uint64
}

func (s *sources) number(name string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, ok := s.numbers[name]
	if !ok {
		if s.numbers == nil {
			s.numbers = map[string]uint64{}
		}
		n, s.names = uint64(len(s.names)), append(s.names, name)
		s.numbers[name] = n
	}
	return n
}

func (s *sources) name(number uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names[number]
}

// consumer is what every kind of consumer has: a name, and the node that serves each shard to it.
type consumer struct {
	auditor *Auditor
	name    string
	serving sync.Map // from a shard to a source
}

// ServedBy records the node from which the consumer gets a shard from now on.
func (c *consumer) ServedBy(shard uint32, node string) {
	c.serving.Store(shard, c.auditor.sources.number(c.name+", from "+node+","))
}

func (c *consumer) source(shard uint32) uint64 {
	if source, ok := c.serving.Load(shard); ok {
		return source.(uint64)
	}
	return c.auditor.sources.number(c.name)
}

// where names the consumer, and the node that serves it a shard.
func (c *consumer) where(shard uint32) string { return c.auditor.sources.name(c.source(shard)) }
