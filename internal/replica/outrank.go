package replica

// Outrank must precede a Force of a group that may have lost every replica, on each of its members: see consensus.Core.Outrank.
// It reports false if the replica is too busy to hear it.
func (g *Group) Outrank(era uint64) bool {
	return g.Do(func() {
		if g.core != nil {
			g.core.Outrank(era)
		}
	})
}
