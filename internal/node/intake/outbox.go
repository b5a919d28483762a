package intake

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
)

// outbox gathers one shard's reports until the next pulse.
type outbox struct {
	mu       sync.Mutex
	reports  []byte
	senders  []sender
	inFlight int // admitted, and not yet answered by the shard
	shut     bool
	// lastBytes and lastCount are of the last pulse that had reports.
	lastBytes, lastCount int
	// zeroMs is the time of day at which the monotonic clock began. If that has been set, it is the earliest that dated any of the reports.
	zeroMs int64

	line    line
	credit  admit.Credit[*stream]
	sentAt  []time.Duration // of each request that has no answer, oldest first
	waiting waitingList
}

// sender is whom to tell about one report.
type sender struct {
	stream *stream
	id     uint64
	key    uint64 // by which it is sorted
}

// add counts a report that is about to be appended. The caller holds mu, here and below.
func (box *outbox) add(from sender, zeroMs int64) {
	if box.senders == nil { // only now, since memory that was cleared a pulse ago has left the cache
		box.reports, box.senders, box.zeroMs = make([]byte, 0, box.lastBytes*5/4), make([]sender, 0, box.lastCount*5/4), zeroMs
	}
	box.zeroMs = min(box.zeroMs, zeroMs)
	box.inFlight++
	box.senders = append(box.senders, from)
}

// wait returns the age of the oldest request that has no answer.
func (box *outbox) wait(now time.Duration) time.Duration {
	if len(box.sentAt) == 0 {
		return 0
	}
	return now - box.sentAt[0]
}

// answered ends a request of so many reports.
func (box *outbox) answered(sentAt time.Duration, reports int, o Outcome) {
	i := slices.Index(box.sentAt, sentAt)
	box.sentAt, box.inFlight = slices.Delete(box.sentAt, i, i+1), box.inFlight-reports
	if o.All != taken {
		reports = 0
	}
	box.credit.Answered(reports)
}

// refuse turns a report away for its whole shard's sake, and has it invited back if its station heeds that.
func (box *outbox) refuse(now time.Duration, shard int, from sender, reason api.RefusalReason) {
	from.stream.turnAwayFrom(now, from.id, reason, shard, box.credit.FullFor(box.inFlight+box.waiting.reports))
	if from.stream.takesInvitations.Load() {
		box.waiting.add(now, from.stream)
	}
}
