package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/held"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// Events is what one entry did, in order, for the Leader that wrote it. The nil one ignores them.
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
	result    *control.Result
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

// Verified says that a tag has held. confirmed is the standard form of the frame, if its meter waits for an acknowledgement.
func (e *Events) Verified(addr frame.NwkAddr, f *record.Finding, sent Sent, confirmed []byte, delivered bool) {
	if e != nil {
		e.list = append(e.list, event{kind: eventVerified, addr: addr, finding: e.copyFinding(f), seen: sent.sighting(f.Frame), confirmed: e.copyOf(confirmed), delivered: delivered, lead: int16(max(min(sent.Lead, furthest+1), -furthest-1))})
	}
}

// Recovered gives the outcome of a candidate.
func (e *Events) Recovered(f *record.Finding) {
	if e != nil {
		e.list = append(e.list, event{kind: eventRecovered, finding: e.copyFinding(f)})
	}
}

// Held says that a copy has been stored.
func (e *Events) Held(h *held.Copy) { e.add(event{kind: eventHeld, held: h}) }

// Released says that it has its verdict.
func (e *Events) Released(h *held.Copy) { e.add(event{kind: eventReleased, held: h}) }

// Executed gives the result of a command.
func (e *Events) Executed(result *control.Result) { e.add(event{kind: eventExecuted, result: result}) }

// Sealed says that the last command has split the shard.
func (e *Events) Sealed() { e.add(event{kind: eventSealed}) }

// Moved stands for Recovered after that.
func (e *Events) Moved() { e.add(event{kind: eventMoved}) }

// Stepped says that a step of the kept frames has been applied, which has some size.
func (e *Events) Stepped(s *entry.Step, size int) {
	if e == nil {
		return
	}
	e.stepBytes += uint64(size)
	if s.Code == entry.KeepFrame || s.Code == entry.KeepAgain {
		e.keptBytes += kept.SizeOf(s.Report) + uint64(len(s.Data))
	}
}

func (e *Events) add(one event) {
	if e != nil {
		e.list = append(e.list, one)
	}
}

// copyFinding copies its frames, which lie in the shard's scratch.
func (e *Events) copyFinding(f *record.Finding) record.Finding {
	own := *f
	own.Frame, own.Repeat = e.copyOf(f.Frame), e.copyOf(f.Repeat)
	return own
}

func (e *Events) copyOf(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	e.bytes = append(e.bytes, data...)
	return e.bytes[len(e.bytes)-len(data):]
}
