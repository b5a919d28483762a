package effects

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// Observer makes a replica's derived state, on leaders and followers alike.
type Observer interface {
	// Delivered says that a frame, sent in some layout, has become a reading.
	Delivered(sent *frame.Layout, data []byte)
	// Decrypted gives the payload of a reading on an application's port.
	Decrypted(m record.Session, port uint8, payload []byte)
	// Traced gives a reading that belongs in its session's trace. The pointer is to the shard's scratch.
	Traced(*Traced)
	// Inherited gives the trace that a new session has taken over from the one which it replaces.
	Inherited(record.ReadingKind, record.Session, record.Trace)
	// Forgotten says that a session's readings must no longer count: it has ended, or its AppSKey was wrong.
	Forgotten(session uint64)

	stats.Setbacks
	// Judged gives the verdict on a frame, which has so many verdicts before it.
	Judged(before uint64, data []byte, reason api.Reason)
	// Redeemed says that a frame which had a verdict without a meter now has its reading.
	Redeemed(data []byte)

	// Applied ends an entry.
	Applied()
	// Sealed says that the shard's sessions have gone to its children.
	Sealed()
	// Idle comes every second or so, between entries.
	Idle()
}

// Traced is a reading, with its session's trace.
type Traced struct {
	Row     table.Row
	Session record.Session
	Kind    record.ReadingKind
	FCnt    uint32
	Payload []byte
	// Keys have decrypted it. They are nil if they are not its session's any more.
	Keys *frame.KeyStream
	// Before and After are the trace without the reading and with it. They are alike if it was Overtaken by a later one.
	Before, After record.Trace
	Overtaken     bool
	// WasKept says that its frame has waited for keys.
	WasKept bool
}

// Unobserved is the Observer of a shard that has none.
var Unobserved Observer = blind{}

type blind struct{}

func (blind) Delivered(*frame.Layout, []byte)                            {}
func (blind) Decrypted(record.Session, uint8, []byte)                    {}
func (blind) Traced(*Traced)                                             {}
func (blind) Inherited(record.ReadingKind, record.Session, record.Trace) {}
func (blind) Forgotten(uint64)                                           {}
func (blind) Lost(_, _ uint64, _, _ uint32)                              {}
func (blind) Found(_ uint64, _, _ uint32)                                {}
func (blind) Judged(uint64, []byte, api.Reason)                          {}
func (blind) Redeemed([]byte)                                            {}
func (blind) Applied()                                                   {}
func (blind) Sealed()                                                    {}
func (blind) Idle()                                                      {}
