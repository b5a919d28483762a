package replica

// Applying returns the index of the entry that the machine is being given. Only Machine.Apply may call it.
func (g *Group) Applying() uint64 { return g.core.Status().Applied }
