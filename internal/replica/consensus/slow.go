package consensus

import (
	"fernmoor.example/reweave/internal/base/timing"
)

// A slow disk that a majority can do without costs nothing. Once it is needed,
// every vote and commit waits for it, so the rules here spend as few of its syncs
// as they can. They change only when things are tried, never what is allowed.

const (
	// slowFor is how long a disk that lagged counts as slow.
	slowFor = 3 * second
	// forbearFor is how long a leader puts off work that can wait, once it needs a
	// slow disk. By then the reports from before the trouble have their verdicts.
	forbearFor = ticks(timing.Forbear / TickInterval)
)

// ballotAwaitsDisk says whether this term's election may yet be won by a vote that
// is being synced. A new round would cancel it, and then need the same disk.
func (c *Core) ballotAwaitsDisk() bool {
	return c.Term != c.ledTerm && !c.members.Elects(c.rollCall.prompt) && c.members.Elects(c.rollCall.reachable)
}
