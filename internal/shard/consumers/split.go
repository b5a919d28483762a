package consumers

import "slices"

// CopyTo registers every consumer in a child's new registry, at the start of its feed. Each keeps its holder,
// so a claim that has been fenced off here is there too. Their places in this shard's feed stay here.
func (s *Registry) CopyTo(child *Registry) {
	child.holders, child.Removed = s.holders, slices.Clone(s.Removed)
	if _, holds := s.hold.From(); holds {
		child.BeginHold(0)
	}
	for _, c := range s.consumers {
		child.consumers = append(child.consumers, &consumer{name: c.name, holder: c.holder, provisional: c.provisional, unused: c.unused, reused: c.reused})
	}
}
