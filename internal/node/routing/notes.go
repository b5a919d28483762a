package routing

import (
	"iter"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// A note is a request that needs no reply. A storm makes one for every three reports,
// and each costs less to serve than to carry. So a pulse's notes to a shard go as one
// request, whose body has each as a protobuf field, with its Kind as the number.

// notesBytes is the size at which a shard's notes go without waiting for the pulse.
const notesBytes = 32 << 10

// notes are those that wait for one shard.
type notes struct {
	mu   sync.Mutex
	body []byte
}

type note interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Resolve tells a shard what some of its copies were.
func (r *Router) Resolve(number int, resolution *peerpb.Resolution) {
	r.note(number, Resolve, resolution)
}

// Refer asks a shard whether one of its meters sent a copy.
func (r *Router) Refer(number int, stray *peerpb.Stray) { r.note(number, Refer, stray) }

func (r *Router) notesEnded(_ []byte, served bool) {
	if !served {
		r.lostNotes.Add(1)
	}
}

func (r *Router) note(number int, kind Kind, message note) {
	n, size := &r.notes[number], message.SizeVT()
	n.mu.Lock()
	n.body = protowire.AppendVarint(protowire.AppendTag(n.body, protowire.Number(kind), protowire.BytesType), uint64(size))
	n.body = append(n.body, make([]byte, size)...)
	_, _ = message.MarshalToSizedBufferVT(n.body) // it fills the end, and cannot fail
	full := len(n.body) >= notesBytes
	n.mu.Unlock()
	if full {
		r.sendNotes(number)
	}
}

// SendNotes sends those that wait. It is due once a pulse.
func (r *Router) SendNotes() {
	for number := range r.Map().Len() {
		r.sendNotes(number)
	}
}

// sendOwnNotes gives this node's leaders theirs, which need not wait for a write.
func (r *Router) sendOwnNotes() {
	for _, number := range r.Map().Live() {
		if r.Leads(number) {
			r.sendNotes(number)
		}
	}
}

func (r *Router) sendNotes(number int) {
	n := &r.notes[number]
	n.mu.Lock()
	body := n.body
	n.body = make([]byte, 0, len(body)+len(body)/4)
	n.mu.Unlock()
	if len(body) > 0 {
		r.sendOrHandDown(number, Notes, body, r.notesEnded, timing.Hold)
	}
}

// EachNote yields the kind and body of each note in a Notes request, up to any that is malformed.
func EachNote(body []byte) iter.Seq2[Kind, []byte] {
	return func(yield func(Kind, []byte) bool) {
		for {
			kind, _, head := protowire.ConsumeTag(body)
			if head < 0 {
				return
			}
			note, size := protowire.ConsumeBytes(body[head:])
			if size < 0 || !yield(Kind(kind), note) {
				return
			}
			body = body[head+size:]
		}
	}
}
