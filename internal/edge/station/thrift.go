package station

import (
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

// thrift is how the outboxes of a shared agent spare its CPU, its disk and its network server. The zero value is for one gateway.
type thrift struct {
	// writeAfter is how long a live report may wait in memory alone.
	writeAfter time.Duration
	// loadEvery is how often more backlog is read while all is refused.
	loadEvery time.Duration
	// isBehind says that new frames wait for the CPU. They have no other copy, so backlog gives way.
	isBehind func() bool
	// An outage gives all outboxes the same work at once. These keep that from crowding out the reading of the socket.
	tidyTurns, syncTurns turns
	// toServer is for the resent frames of all gateways, which meet in one socket's buffer at the network server.
	toServer *semtech.Throttle
}

// Nearly every report is acknowledged within sharedWriteAfter, and so costs no write. A killed agent
// misses more than that while it starts again, since gateways send nothing twice.
const sharedWriteAfter, sharedLoadEvery = 500 * time.Millisecond, 2 * time.Second

func sharedThrift(isBehind func() bool) thrift {
	return thrift{sharedWriteAfter, sharedLoadEvery, isBehind, make(turns, 2), make(turns, 8), semtech.NewThrottle()}
}

// turns lets so many work at once, or any number if it is nil.
type turns chan struct{}

func (t turns) take(work func()) {
	if t != nil {
		t <- struct{}{}
		defer func() { <-t }()
	}
	work()
}

func (o *outbox) tidyAndSync() {
	var paths []string
	if o.tidyTurns.take(func() { paths = o.tidy(time.Now()) }); len(paths) > 0 {
		o.syncTurns.take(func() { o.complainOfDisk(spool.Sync(paths)) })
	}
}
