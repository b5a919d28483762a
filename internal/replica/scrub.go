package replica

import (
	"errors"
	"io"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Only a start reads a checkpoint. So one that never changes could rot on every node in turn, and nobody would know until all had restarted.
// While the machine is in memory, the cure is to save it again.

const scrubEvery = 5 * time.Second

// newScrubber returns a step that checks one group's checkpoint, of each in turn.
func newScrubber(h *Host) func() {
	turn := 0
	return func() {
		if groups := h.inOrder(); len(groups) > 0 && !h.log.Slow() && h.cfg.Spare.Has(admit.Scrub) {
			began := h.cfg.Process.Now()
			turn++
			groups[turn%len(groups)].scrub()
			h.cfg.Spare.Book(admit.Scrub, h.cfg.Process.Now()-began)
		}
	}
}

func (g *Group) scrub() {
	saved := g.saved.Load()
	if saved == nil {
		return
	}
	// A checkpoint's file is replaced a moment before saved is, and busy is held meanwhile.
	if err := g.checkCheckpoint(saved); vfs.Damaged(err) && !g.Busy() && g.saved.Load() == saved {
		g.SaveAgain(err)
	}
}

// savedCheckpoint is the one that a group last wrote or loaded.
type savedCheckpoint struct {
	sealedBy seal.KeyID
	crc      uint32
}

var errReplaced = errors.New("the checkpoint is not the one that was last saved")

// checkCheckpoint also refuses a sound one that someone has put back, whose log and side files may be gone.
func (g *Group) checkCheckpoint(saved *savedCheckpoint) error {
	return g.readCheckpoint(func(r *frameReader) error {
		_, err := io.Copy(io.Discard, r)
		if err == nil && (saved == nil || r.crc != saved.crc) {
			return errReplaced
		}
		return err
	})
}

// SaveAgain says why a restart could not bring the machine back. The next checkpoint then comes at once, even if nothing has changed.
func (g *Group) SaveAgain(why error) {
	if !g.unsound.Swap(true) && g.ctx.Err() == nil {
		g.logger.Error("this replica's saved state is corrupt or missing; saving it again from memory", "error", why)
	}
}
