package consumers

import "fernmoor.example/reweave/internal/control"

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

const firstMaxConsumers = 256

// LegacyRegister is Register at the first level.
func (s *Registry) LegacyRegister(name string) *control.Result {
	return s.register(name, firstMaxConsumers)
}
