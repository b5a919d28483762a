package metrics

import (
	"sync"

	"fernmoor.example/reweave/api"
)

// accruer turns the totals that a shard's replicas share into counters of one
// node: it adds up their growth between two looks at which the node led the
// shard in the same term. A term has one leader, so nothing is counted twice,
// and neither a new leader nor a rebuilt replica counts the shard's past. What
// is committed around a change of leader, between two looks, is not counted.
type accruer struct {
	mu      sync.Mutex
	leading map[uint32]*api.ReplicaStatus // by group, at the last look
	counts  counts
}

// reasons is one more than the highest api.Reason.
const reasons = int(api.Reason_REASON_ONLY_IF_KEPT) + 1

type counts struct {
	clean, recovered, verdicts               uint64
	unrecoverable                            [reasons]uint64
	airtimeUs, recoveredUs, asPlainUs        uint64
	keptAdded, keptDuplicates                uint64
	keptDelivered, keptExpired, keptDropped  uint64
	rescues, rescuesBack, losses, lossesBack uint64
	elections                                uint64
}

// update takes a look. It calls status under the lock, so that looks are in order.
func (l *accruer) update(status func() *api.NodeStatus) (*api.NodeStatus, counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := status()
	leading := map[uint32]*api.ReplicaStatus{}
	for _, now := range s.GetReplicas() {
		if now.Leader != s.Id {
			continue
		}
		leading[now.Group] = now
		before := l.leading[now.Group]
		switch {
		case before == nil || before.Term != now.Term:
			l.counts.elections++
		case before.Ready && before.Totals != nil && now.Totals != nil:
			// A leader that was not ready may have been applying its predecessor's entries.
			l.counts.add(before.Totals, now.Totals)
		}
	}
	l.leading = leading
	return s, l.counts
}

func (c *counts) add(before, now *api.ShardTotals) {
	c.clean += growth(before.ReadingsClean, now.ReadingsClean)
	c.recovered += growth(before.ReadingsRecovered, now.ReadingsRecovered)
	c.rescues += growth(before.Rescues, now.Rescues)
	c.rescuesBack += growth(before.RescuesTakenBack, now.RescuesTakenBack)
	c.losses += growth(before.Losses, now.Losses)
	c.lossesBack += growth(before.LossesTakenBack, now.LossesTakenBack)
	c.keptAdded += growth(before.KeptAdded, now.KeptAdded)
	c.keptDuplicates += growth(before.KeptDuplicates, now.KeptDuplicates)
	c.keptDelivered += growth(before.KeptDelivered, now.KeptDelivered)
	c.keptExpired += growth(before.KeptExpired, now.KeptExpired)
	c.keptDropped += growth(before.KeptDropped, now.KeptDropped)
	c.verdicts += growth(before.Verdicts, now.Verdicts)
	c.airtimeUs += growth(before.AirtimeUs, now.AirtimeUs)
	c.recoveredUs += growth(before.AirtimeRecoveredUs, now.AirtimeRecoveredUs)
	c.asPlainUs += growth(before.AirtimeAsPlainUs, now.AirtimeAsPlainUs)
	var was, is [reasons]uint64
	copy(was[:], before.Unrecoverable)
	copy(is[:], now.Unrecoverable)
	for reason := range reasons {
		c.unrecoverable[reason] += growth(was[reason], is[reason])
	}
}

func growth(before, now uint64) uint64 { return max(now, before) - before }
