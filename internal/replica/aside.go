package replica

import (
	"fmt"
	"io"
)

// Overruled counts the replicas that a Force has overruled, and that have yet to set their data aside.
func (h *Host) Overruled() int { return int(h.overruled.Load()) }

// WaiveSetAside lets those replicas discard their data with no copy, for which the disk may have no room. It says nothing of later ones.
func (h *Host) WaiveSetAside() { h.waivers.Add(1) }

// setAsideUnlessWaived returns false if the group stops first. The caller holds busy.
func (g *Group) setAsideUnlessWaived() bool {
	waivers := g.host.waivers.Load()
	g.host.overruled.Add(1)
	defer g.host.overruled.Add(-1)
	return g.insist(g.ctx, "set the data of an older lineage aside", func() error {
		if g.host.waivers.Load() != waivers {
			return nil
		}
		return g.setAside()
	})
}

// setAside keeps a full snapshot of a replica that a Force has overruled. The caller holds busy.
func (g *Group) setAside() error {
	p, image, err := g.capture()
	if err != nil {
		return err
	}
	defer image.Release(false)
	path := g.host.path(asideDir, fmt.Sprintf("group-%d-term-%d-index-%d", g.id, p.Applied.Term, p.Applied.Index))
	_, err = writeState(g.ctx, g.host.cfg.FS, path, g.host.cfg.Keys.NewSeal(), p, func(w io.Writer) error { return image.Send(w, nil) })
	if err == nil {
		g.logger.Warn("a forced recovery overruled this replica; its data is set aside", "file", path)
	}
	return err
}
