package replica

import (
	"context"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// Copy has the group's goroutine capture an image of the machine, and gives it to use. No checkpoint
// or snapshot is made until use returns.
func (g *Group) Copy(ctx context.Context, capture func() Image, use func(Image) error) error {
	for !g.process.Wait(ctx, g.busy, retryInterval) {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if g.ctx.Err() != nil { // a group that has stopped stays busy for good
			return errStopped
		}
	}
	defer g.busy.Release()
	var image Image
	if err := g.call(func() { image = capture() }); err != nil {
		return err
	}
	defer image.Release(false)
	return use(image)
}

// WatchLog is for a Copy that is about to begin, since no group's log can be trimmed past this one's last checkpoint. The result reports
// whether the copy must end, for the log to stay within its share of the disk. One that began just before a checkpoint still gets half of that.
func (g *Group) WatchLog() (overdue func() bool) {
	_, began := g.host.log.Bounds()
	return func() bool {
		_, head := g.host.log.Bounds()
		return head > max(g.needs.Load()+g.host.logShare(), began+g.host.logShare()/2)
	}
}

// Busy reports whether a copy, a checkpoint or a snapshot is under way, for which Drop would wait.
func (g *Group) Busy() bool { return len(g.busy) == 0 }

// Seed is the beginning of a group whose machine is not empty. Every member must be
// given the same.
type Seed struct {
	Voters []NodeID
	// Era and Salt name its lineage: see consensus.Era.
	Era, Salt uint64
}

// OpenIdle returns a Host that runs no groups, and is only for Plant.
func OpenIdle(cfg Config) (*Host, error) { return open(cfg) }

// Plant gives an idle Host a new group, and releases the image of its machine.
func (h *Host) Plant(ctx context.Context, id GroupID, seed Seed, image Image) error {
	point, record := consensus.Seed(seed.Voters, seed.Era, seed.Salt)
	_, err := writeState(ctx, h.cfg.FS, h.checkpointPath(id), h.cfg.Keys.NewSeal(), point, image.Save)
	image.Release(err == nil)
	if err == nil {
		h.write(id, &record, nil)
	}
	return err
}
