package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

// Events is what one entry did, in order, for the Leader that wrote it.
type Events struct {
	list  []event
	bytes []byte // for the frames that they refer to
	// While they are unwanted, each is written to discard.
	unwanted bool
	discard  event
}

type eventKind uint8

const (
	eventVerified  eventKind = iota // a tag has held: addr, finding, confirmed, delivered
	eventRecovered                  // that was of a candidate: finding
	eventHeld                       // held
	eventReleased                   // held has its verdict
	eventKept                       // keptBytes
	eventExecuted                   // result
)

type event struct {
	kind      eventKind
	delivered bool
	addr      frame.NwkAddr
	keptBytes uint64
	held      *Held
	result    *control.Result
	finding   Finding
	confirmed []byte // the standard form of a frame whose meter waits for an acknowledgement
}

// reset keeps the memory, unless an entry of unusual size has grown it.
func (e *Events) reset() {
	const mostKept = 4096
	if len(e.list) > mostKept {
		*e = Events{}
	}
	clear(e.list)
	e.list, e.bytes, e.unwanted = e.list[:0], e.bytes[:0], false
}

// add returns a new event to fill in.
func (e *Events) add(kind eventKind) *event {
	if e.unwanted {
		return &e.discard
	}
	e.list = append(e.list, event{kind: kind})
	return &e.list[len(e.list)-1]
}

// addFinding copies the finding's frames, which lie in the State's scratch.
func (e *Events) addFinding(kind eventKind, f *Finding) *event {
	added := e.add(kind)
	added.finding = *f
	added.finding.Frame, added.finding.Repeat = e.copyOf(f.Frame), e.copyOf(f.Repeat)
	return added
}

func (e *Events) copyOf(data []byte) []byte {
	if len(data) == 0 || e.unwanted {
		return nil
	}
	e.bytes = append(e.bytes, data...)
	return e.bytes[len(e.bytes)-len(data):]
}

// Applied tells the leader what the oldest of its entries under way has done.
func (l *Leader) Applied(events *Events) {
	for from := 0; from < len(events.list); from += warmBatch {
		batch := events.list[from:min(from+warmBatch, len(events.list))]
		l.warmEvents(batch)
		for i := range batch {
			l.hear(&batch[i])
		}
	}
	for _, a := range pop(&l.inFlight) {
		l.answer(a)
	}
}

func (l *Leader) hear(e *event) {
	switch e.kind {
	case eventVerified:
		l.verified(e.addr, e.finding, e.confirmed, e.delivered)
	case eventRecovered:
		l.answer(Answer{To: pop(&l.recoveries), Finding: e.finding.Append(nil)})
	case eventHeld:
		l.watch(e.held)
	case eventReleased:
		l.released(e.held)
	case eventKept:
		l.keeper.unapplied -= e.keptBytes
	case eventExecuted:
		l.answer(Answer{To: pop(&l.commands), Result: e.result})
	}
}
