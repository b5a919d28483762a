package simulation

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// throughFaults plays faults that may overlap, and heals them. Unlike withoutMajority, it stops the
// deadline only while more of some shard's nodes are in trouble than it outlives. Trouble is judged by what was done to a
// node, so nodes that fail to serve with nothing wrong get no excuse from that.
func (c *cluster) throughFaults(play func()) {
	watching, stop := context.WithCancel(c.ctx)
	hurt, last := &troubles{c: c, lives: map[uint32]*life{}, lastAt: map[uint32]time.Duration{}}, c.wall()
	for _, m := range c.machines {
		hurt.lives[m.id] = m.life
	}
	c.clients.Go(func() {
		loop.Every(watching, c.clients, 20*ms, func() {
			if hurt.update(); slices.ContainsFunc(hurt.groups, func(nodes []uint32) bool { return !hurt.atMost(c.tolerance(), nodes) }) {
				c.history.Excuse(last, c.wall())
			}
			last = c.wall()
		})
	})
	play()
	c.heal()
	c.clients.After(0, stop)
	c.settle()
}

// troubles has the nodes that have had a fault, and have not caught up since.
type troubles struct {
	c     *cluster
	lives map[uint32]*life
	// lastAt is when each such node's fault was last seen.
	lastAt map[uint32]time.Duration
	// groups has every node that each shard has had meanwhile, since one that is being replaced may still vote.
	groups [][]uint32
}

func (t *troubles) update() {
	const unaware = 500 * ms // for so long, a node may not know what it has missed
	for _, m := range t.c.active() {
		if m.life != t.lives[m.id] || m.hasFault() {
			t.lives[m.id], t.lastAt[m.id] = m.life, t.c.Now()
		} else if at, was := t.lastAt[m.id]; was && t.c.Now() > at+unaware && m.ready() {
			delete(t.lastAt, m.id)
		}
	}
	for i, shard := range t.c.topology().Shards {
		if i == len(t.groups) {
			t.groups = append(t.groups, nil)
		}
		for _, id := range shard.Nodes {
			if !slices.Contains(t.groups[i], id) {
				t.groups[i] = append(t.groups[i], id)
			}
		}
	}
}

// atMost reports whether some nodes are sound and reach each other, but for so many. One more may be slow within the limits of promise 4.
func (t *troubles) atMost(blamed int, nodes []uint32) bool {
	if blamed > 0 {
		return slices.ContainsFunc(nodes, func(id uint32) bool {
			return t.atMost(blamed-1, slices.DeleteFunc(slices.Clone(nodes), func(other uint32) bool { return other == id }))
		})
	}
	slow := 0
	for _, id := range nodes {
		if _, hurt := t.lastAt[id]; hurt || slices.ContainsFunc(nodes, func(to uint32) bool { return t.c.cut[[2]uint32{id, to}] && to != id }) {
			return false
		}
		slow += t.c.machine(id).slownesses()
	}
	return slow <= 1
}

// slownesses counts a long link and a slow disk. Promise 4 covers either beside a dead node, and both are a known issue.
func (m *machine) slownesses() (n int) {
	if m.c.delay[m.id] > 0 {
		n++
	}
	if m.syncTime != m.c.usualSync {
		n++
	}
	return n
}

func (m *machine) hasFault() bool {
	const longestRoundTrip, slowestSync = 400 * ms, time.Second
	c, cutFrom := m.c, 0
	for _, peer := range c.activeNodes() {
		if peer != m.id && (c.cut[[2]uint32{m.id, peer}] || c.cut[[2]uint32{peer, m.id}]) {
			cutFrom++
		}
	}
	return m.life == nil || !m.life.listening || m.life.Paused() || m.life.StepCost > 0 || cutFrom > c.tolerance() || 2*(c.delay[m.id]+c.latency) > longestRoundTrip ||
		c.Now() < m.hungUntil || m.syncTime > slowestSync || m.readOnly != "" || m.refusing != "" || m.disk.Taken > 0 ||
		m.deleteTime+m.readTime+m.byteTime > 0 || m.undeletable+m.unreadable != ""
}
