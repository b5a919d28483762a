package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

// Events is what one entry did, in order, for the Leader that wrote it.
type Events struct {
	list                 []event
	bytes                []byte // for the frames that they refer to
	stepBytes, keptBytes uint64
}

type eventKind uint8

const (
	eventVerified  eventKind = iota // addr, finding, seen, confirmed, delivered
	eventRecovered                  // finding
	eventHeld                       // held
	eventReleased                   // held
	eventExecuted                   // result
	eventSealed
	eventMoved
)

type event struct {
	kind      eventKind
	delivered bool
	lead      int16
	addr      frame.NwkAddr
	held      *held.Copy
	result    *commandpb.Result
	finding   record.Finding
	seen      sighting
	confirmed []byte
}

// Reset keeps the memory, unless an entry of unusual size has grown it.
func (e *Events) Reset() {
	const mostKept = 4096
	if len(e.list) > mostKept {
		*e = Events{}
	}
	clear(e.list)
	*e = Events{list: e.list[:0], bytes: e.bytes[:0]}
}

// Verified implements effects.Listener.
func (e *Events) Verified(addr frame.NwkAddr, f record.Finding, sent effects.Sent, confirmed []byte, delivered bool) {
	e.list = append(e.list, event{kind: eventVerified, addr: addr, finding: e.copyFinding(f), seen: sightingOf(sent, f.Frame), confirmed: e.copyOf(confirmed), delivered: delivered, lead: int16(max(min(sent.Lead, furthest+1), -furthest-1))})
}

// Recovered implements effects.Listener.
func (e *Events) Recovered(f record.Finding) {
	e.list = append(e.list, event{kind: eventRecovered, finding: e.copyFinding(f)})
}

// Held implements effects.Listener.
func (e *Events) Held(h *held.Copy) { e.add(event{kind: eventHeld, held: h}) }

// Released implements effects.Listener.
func (e *Events) Released(h *held.Copy) { e.add(event{kind: eventReleased, held: h}) }

// Executed implements effects.Listener.
func (e *Events) Executed(result *commandpb.Result) {
	e.add(event{kind: eventExecuted, result: result})
}

// Sealed implements effects.Listener.
func (e *Events) Sealed() { e.add(event{kind: eventSealed}) }

// Moved implements effects.Listener.
func (e *Events) Moved() { e.add(event{kind: eventMoved}) }

// Stepped implements effects.Listener.
func (e *Events) Stepped(s entry.Step, size int) {
	e.stepBytes += uint64(size)
	if s.Code == entry.KeepFrame || s.Code == entry.KeepAgain {
		e.keptBytes += kept.SizeOf(s.Report) + uint64(len(s.Data))
	}
}

func (e *Events) add(one event) {
	e.list = append(e.list, one)
}

// copyFinding copies its frames, which lie in the shard's scratch.
func (e *Events) copyFinding(f record.Finding) record.Finding {
	f.Frame, f.Repeat = e.copyOf(f.Frame), e.copyOf(f.Repeat)
	return f
}

func (e *Events) copyOf(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	e.bytes = append(e.bytes, data...)
	return e.bytes[len(e.bytes)-len(data):]
}
