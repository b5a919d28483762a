package metersync

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// lateSessions has the sessions that an earlier run has left, by device, oldest first. The registry takes one that it has not seen for
// the newest, but an import may have given it a later one meanwhile. So each later answer names them, and takes its place back.
// Only the goroutine that stores answers uses it.
type lateSessions map[deviceName][]uint64

// mostLate bounds what a meter that has joined thousands of times adds to each put. Only the last can be current.
const mostLate = 16

// order takes each answer in its turn, just before it is put.
func (l lateSessions) order(a answer) {
	name := nameOf(a.device)
	for _, m := range a.sessions {
		if m.Pending {
			continue
		}
		own := record.SessionID(m)
		m.LaterThan = slices.DeleteFunc(slices.Clone(l[name]), func(id uint64) bool { return id == own })
		if a.saved {
			l[name] = append(slices.Clone(m.LaterThan[max(0, len(m.LaterThan)-mostLate):]), own)
		}
	}
}
