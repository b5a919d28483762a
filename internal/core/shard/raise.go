package shard

import (
	"fmt"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

// raiseTo takes the shard up to a level, for good, through each on the way. Load and newChild call it on an empty state.
func (p *parts) raiseTo(level levels.Level) {
	for p.level < level {
		p.level++
		p.counters.Level, p.accounts.Level, p.sessions.Level, p.consumers.Level = p.level, p.level, p.level, p.level
		p.migrate()
	}
}

// migrate turns the state of the level before into that of the present one. It runs within one entry, so it must be quick.
func (p *parts) migrate() {
	switch p.level {
	case levels.Second:
		legacy{p}.toSecond()
	case levels.Third:
		legacy{p}.toThird()
	case levels.Fourth:
		legacy{p}.toFourth()
	case levels.Fifth:
		counters.ByRow{Sets: p.counters}.StoreShortRings() // the level's new tables begin a new table file
		p.accounts.Ledgers.StoreShort()
		chill{&lifecycle{parts: p}}.migrate()
	case levels.Sixth:
		kept.CountRanges(p.kept)
	case levels.Seventh:
	default:
		panic(fmt.Sprintf("a shard has no migration to level %d", p.level))
	}
}
