package simulation

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

// throughFaults plays faults that may overlap, and heals them. Unlike withoutMajority, it stops the
// deadline only while more nodes are in trouble than a group outlives. Trouble is judged by what was done to a
// node, so nodes that fail to serve with nothing wrong get no excuse from that.
func (c *cluster) throughFaults(play func()) {
	watching, stop := context.WithCancel(c.ctx)
	hurt, last := troubles{c, map[uint32]*life{}, map[uint32]time.Duration{}}, c.wall()
	for _, m := range c.machines {
		hurt.lives[m.id] = m.life
	}
	c.clients.Go(func() {
		loop.Every(watching, c.clients, 20*ms, func() {
			if hurt.update(); !hurt.atMost(c.tolerance(), nil) {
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
}

func (t troubles) update() {
	const unaware = 500 * ms // for so long, a node may not know what it has missed
	for _, m := range t.c.active() {
		if m.life != t.lives[m.id] || m.hasFault() {
			t.lives[m.id], t.lastAt[m.id] = m.life, t.c.Now()
		} else if at, was := t.lastAt[m.id]; was && t.c.Now() > at+unaware && m.ready() {
			delete(t.lastAt, m.id)
		}
	}
}

// atMost reports whether all nodes are sound and reach each other, but for those that are blamed and so many more.
func (t troubles) atMost(more int, blamed []uint32) bool {
	if more > 0 {
		return slices.ContainsFunc(t.c.activeNodes(), func(id uint32) bool { return t.atMost(more-1, append(blamed, id)) })
	}
	for id := range t.lastAt {
		if !slices.Contains(blamed, id) {
			return false
		}
	}
	for link, cut := range t.c.cut {
		if cut && !slices.Contains(blamed, link[0]) && !slices.Contains(blamed, link[1]) {
			return false
		}
	}
	return true
}

func (m *machine) hasFault() bool {
	c, cutFrom := m.c, 0
	for _, peer := range c.activeNodes() {
		if peer != m.id && (c.cut[[2]uint32{m.id, peer}] || c.cut[[2]uint32{peer, m.id}]) {
			cutFrom++
		}
	}
	return m.life == nil || !m.life.listening || m.life.Paused() || m.life.StepCost > 0 || cutFrom > c.tolerance() || c.delay[m.id] > 0 ||
		c.Now() < m.hungUntil || m.syncTime != c.usualSync || m.readOnly != "" || m.refusing != "" || m.disk.Taken > 0 ||
		m.deleteTime+m.readTime+m.byteTime > 0 || m.undeletable+m.unreadable != ""
}
