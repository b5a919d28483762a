package kept

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// MostShutOut bounds the addresses at which a station was, since a forger is never readmitted.
const MostShutOut = 1 << 18

// ShutOut has the addresses at which a put's look has found a plain frame's station shut out. Each says whether
// some station has been readmitted since. A leader has its own list of them, and this one lets the next go on from there.
type ShutOut map[frame.DevAddr]bool

// ShutOut returns them. Only entries may change it.
func (v *View) ShutOut() ShutOut { return v.shutOut }

// Note adds one.
func (s ShutOut) Note(addr frame.DevAddr) {
	if len(s) == MostShutOut {
		clear(s)
	}
	s[addr] = false
}

// Readmit says that some station has been.
func (s ShutOut) Readmit() {
	for addr := range s {
		s[addr] = true
	}
}

// AppendHead appends each as | address (4) | 1 if a station has been readmitted since, or 0 (1) |.
func (s ShutOut) AppendHead(head []byte) []byte {
	for _, addr := range slices.Sorted(maps.Keys(s)) {
		if head = append(le.AppendUint32(head, uint32(addr)), 0); s[addr] {
			head[len(head)-1] = 1
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (s ShutOut) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		addr := frame.DevAddr(c.U32())
		s[addr] = c.U8() == 1
	}
}
