package shard

import (
	"fmt"

	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/stats"
)

// raiseTo takes the shard up to a level, for good, through each on the way. Load and newChild call it on an empty state.
func (p *parts) raiseTo(level levels.Level) {
	for p.level < level {
		p.level++
		p.migrate()
	}
}

// migrate turns the state of the level before into that of the present one. It runs within one entry, so it must be quick.
func (p *parts) migrate() {
	switch p.level {
	case levels.Seventh:
		p.consumers.Exact.Begin()
		p.sessions.ReadEarlyFrames()
		p.kept.NoteUpgrade()
		counters.EndRecoveries(p.counters) // for levels.RescuesInRow
		stats.Rescued(p.accounts).BeginInRows()
	default:
		panic(fmt.Sprintf("a shard has no migration to level %d", p.level))
	}
}
