package api

import (
	"crypto/tls"
	"errors"
	"time"
)

// A node that has no room for a station's handshake answers its ClientHello with five bytes in place of a TLS record, and hangs up:
//
//	| "WAIT" | how long to stay away, in steps of 20 ms (1) |
//
// Nothing vouches for them, but whoever can forge them can also drop the connection, and they ask for at most MostBusy.
const (
	busyMark, busyStep = "WAIT", 20 * time.Millisecond
	// MostBusy is the longest that a station can be asked to stay away.
	MostBusy = 255 * busyStep
)

// Busy returns that answer.
func Busy(wait time.Duration) []byte {
	return append([]byte(busyMark), byte(min(wait, MostBusy)/busyStep))
}

// BusyFor returns the wait that a node has asked for, if that is why a handshake failed.
func BusyFor(handshake error) (wait time.Duration, busy bool) {
	var record tls.RecordHeaderError
	if !errors.As(handshake, &record) || string(record.RecordHeader[:len(busyMark)]) != busyMark {
		return 0, false
	}
	return time.Duration(record.RecordHeader[len(busyMark)]) * busyStep, true
}
