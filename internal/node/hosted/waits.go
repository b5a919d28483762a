package hosted

import "time"

// Queued returns the longest that the groups' work has been waiting for a core.
func (set *Set) Queued() time.Duration {
	longest := set.Host().Health().TurnWait
	for h := range set.All() {
		longest = max(longest, h.queued())
	}
	return longest
}

// queued leaves out requests that only wait for the pulse.
func (h *Group) queued() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.inbox) == 0 || !h.scheduled.Load() || !h.Replica.Status().Leading {
		return 0
	}
	return h.env.Process.Now() - h.inbox[0].CameAt
}
