package replica

import (
	"io"
	"time"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Only a start reads a checkpoint. So one that never changes could rot on every node in turn, and nobody would know until all had restarted.
// While the machine is in memory, the cure is to save it again.

const scrubEvery = 5 * time.Second

// newScrubber returns a step that checks one group's checkpoint, of each in turn.
func newScrubber(h *Host) func() {
	turn := 0
	return func() {
		if groups := h.inOrder(); len(groups) > 0 && !h.log.Slow() {
			turn++
			groups[turn%len(groups)].scrub()
		}
	}
}

func (g *Group) scrub() {
	saved := g.sealedBy.Load()
	if saved == nil {
		return
	}
	err := g.readCheckpoint(func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
	if vfs.Damaged(err) && g.sealedBy.Load() == saved {
		g.SaveAgain(err)
	}
}

// SaveAgain says why a restart could not bring the machine back. The next checkpoint then comes at once, even if nothing has changed.
func (g *Group) SaveAgain(why error) {
	if !g.unsound.Swap(true) && g.ctx.Err() == nil {
		g.logger.Error("this replica's saved state is corrupt or missing; saving it again from memory", "error", why)
	}
}
