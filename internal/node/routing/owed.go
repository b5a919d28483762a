package routing

import "sync"

// owed counts the Store requests of each peer that the leaders here have yet to answer. Their entries
// commit one by one, and a peer sends no receipt before it has all its answers. So each answer waits for the
// last, and they share a write. It waits no longer than the leaders' next turn, since a shard may be stuck.
type owed struct {
	mu   sync.Mutex
	turn uint64
	// coming is for the next turn, and served for the present one.
	coming, served map[uint32]int
}

// add returns the turn in which a request that has just come will be served.
func (o *owed) add(peer uint32) (turn uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.coming == nil {
		o.coming = map[uint32]int{}
	}
	o.coming[peer]++
	return o.turn + 1
}

// pay notes an answer, and reports whether it should wait for more.
func (o *owed) pay(peer uint32, turn uint64) (more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch turn {
	case o.turn:
		o.served[peer]--
		return o.served[peer] > 0
	case o.turn + 1: // it slipped into the present turn, or was refused at once
		o.coming[peer]--
	}
	return false
}

// nextTurn gives up on the present turn's last answers, and names each peer whose others have waited for them.
func (o *owed) nextTurn(release func(peer uint32)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for peer, answers := range o.served {
		if answers > 0 {
			release(peer)
		}
	}
	clear(o.served)
	o.turn, o.coming, o.served = o.turn+1, o.served, o.coming
}
