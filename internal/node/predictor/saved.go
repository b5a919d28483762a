package predictor

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	saveEvery   = time.Minute
	borrowEvery = 500 * time.Millisecond
)

// keepModels carries the models across a restart, and fetches a peer's for a node
// that has been away or is new. A large fleet would teach them again in seconds,
// but a small one takes hours. No failure here stops the node: it only learns afresh.
func (h *Predictor) keepModels(ctx context.Context) {
	saved, err := vfs.ReadFile(h.cfg.FS, h.cfg.Path)
	if err == nil {
		err = h.Models.UnmarshalBinary(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.cfg.Logger.Warn("cannot read the models of readings, so they are learned again", "error", err)
	}
	for !h.borrow(ctx) && loop.Sleep(ctx, h.cfg.Process, borrowEvery) { //nolint:revive // the work is in the condition
	}
	for running := true; running; {
		running = loop.Sleep(ctx, h.cfg.Process, saveEvery)
		forgot := h.cfg.Erased != nil && h.Models.Forget(h.cfg.Erased()) // each time, since a peer's models may have brought some
		if h.learned.Swap(false) || forgot {
			if err := h.save(); err != nil {
				h.cfg.Logger.Warn("cannot save the models of readings", "error", err)
			}
		}
	}
}

func (h *Predictor) borrow(ctx context.Context) bool {
	saved, err := h.cfg.Borrow(ctx)
	return err == nil && h.Models.UnmarshalBinary(saved) == nil
}

func (h *Predictor) save() error {
	saved, err := h.Models.MarshalBinary()
	if err != nil {
		return err
	}
	return vfs.WriteFile(h.cfg.FS, h.cfg.Path, saved)
}
