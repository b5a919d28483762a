package replica

// Applying returns the index of the entry that the machine is being given, or 0 while the
// replica replays its log at a start. Only Machine.Apply may call it.
func (g *Group) Applying() uint64 {
	if g.core == nil {
		return 0
	}
	return g.core.Status().Applied
}
