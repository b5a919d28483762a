package search

import (
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/leader"
)

// A search that starts at once is prompt, but two in five prove needless, since
// a clean copy was on its way, and the rest are repeated as siblings come. That
// is worth it while there is CPU to spare. Otherwise the leaders keep each copy back until its
// siblings have come, and it is searched once. The short wait saves three quarters of what the long one does.
//
// The longer wait also keeps all faint copies in the lobby. They cost ten times as much for each reading as the rest.
var paces = [...]leader.Pace{
	admit.Calm:   {},
	admit.Batch:  {Wait: 100 * time.Millisecond},
	admit.Defer:  {Wait: patience, Choosy: true},
	admit.Refuse: {Wait: patience, Choosy: true},
}

// Pace returns what the pool asks of leaders.
// With no history and CPU to spare, it takes faint copies whatever they bring. They are then
// cheap, and most of what they help to find is found by their gatherer, whose accounts are its own.
func (p *Pool) Pace() leader.Pace {
	level := p.cfg.Level()
	pace := paces[level]
	pace.Probing = !p.prices.faint.solvent() && (level > admit.Calm || p.cfg.Predicts())
	pace.Learning = p.lessons.wanted()
	return pace
}

// Wait returns how long the next Quick search had waited, when a worker last looked.
func (p *Pool) Wait() time.Duration { return time.Duration(p.wait.Load()) }

// calm reports whether there is CPU for work that only makes readings sooner.
func (p *Pool) calm() bool { return p.cfg.Level() == admit.Calm }
