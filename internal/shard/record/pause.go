package record

import "fernmoor.example/reweave/api"

// Pause is the stored form of an api.Pause, and is empty for none.
//
//	| since, Unix s (4) | interval, s (4) |
type Pause []byte

// PauseBytes is the size of one that is not empty.
const PauseBytes = 8

// NewPause takes milliseconds.
func NewPause(sinceMs, intervalMs int64) Pause {
	return le.AppendUint32(le.AppendUint32(nil, uint32(max(sinceMs, 0)/1000)), uint32(intervalMs/1000))
}

// Message returns nil for none.
func (p Pause) Message() *api.Pause {
	if len(p) == 0 {
		return nil
	}
	return &api.Pause{SinceUnix: le.Uint32(p), IntervalS: le.Uint32(p[4:])}
}
