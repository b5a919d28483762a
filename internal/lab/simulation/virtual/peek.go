package virtual

import "unsafe"

// channelFields is how the runtime's channels begin. TestPeekingAgreesWithReceiving fails if that changes.
type channelFields struct {
	queued uint
	_      uint           // its room
	_      unsafe.Pointer // its buffer
	_      uint16         // the size of an element
	closed uint32
}

// mayReceive reports whether a receive would succeed, for a channel that no thread is blocked on. A process asks
// that of every waiting task after every event, and a select for each took a tenth of a run's time.
func mayReceive(c <-chan struct{}) bool {
	fields := *(**channelFields)(unsafe.Pointer(&c))
	return fields != nil && fields.queued|uint(fields.closed) != 0
}
