package admit

import (
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// Live reports go first inside a node. They leave for their shards at the next pulse, while backlog waits in a line for each
// shard, and only tops up what that shard has in flight. So a live report never queues behind more than a short window of work,
// and the cores never wait for a station. The turns of a Replay keep those lines about usualLine long.
const (
	// backlogWindow is two pulses, less a little, so that a shard has its next request as it ends the last.
	backlogWindow = 130 * time.Millisecond
	usualLine     = 300 * time.Millisecond
	// LongestLine is the most that backlog waits in one. Its station must have an answer before it doubts the node.
	LongestLine = timing.ClientSilence * 2 / 3
	// The window shrinks once live work has this Crowding, which is before the stations could be told.
	narrowFrom = 0.6
)

// window is how much of its pace a shard may have in flight, if backlog is to be added. A disk or a link may need more by nature.
func (c *Controller) window(crowding float64) time.Duration {
	return time.Duration(float64(backlogWindow+c.quickIO) / max(1, crowding/narrowFrom))
}

// BacklogRoom returns how many reports of backlog may join those that the shard has in flight.
func (c *Credit[Station]) BacklogRoom(inFlight int, d *Decision) int {
	const least = 64 // from which its pace can grow
	return max(0, max(int(c.pace*d.BacklogWindow.Seconds()), least)-inFlight)
}

// Lines describes a node's lines of backlog.
type Lines struct {
	// Waiting is how many reports they hold, and Wait how long the next of each line has waited, on average.
	Waiting int
	Wait    time.Duration
	// Sent is all that have ever left them.
	Sent uint64
}
