package simulation

import "fernmoor.example/reweave/internal/store/seal"

// storageKeys are those of a credential that has been renewed after every rotation.
func (m *machine) storageKeys() (keys []seal.Key) {
	for rotation := int(m.c.rotations); rotation >= 0; rotation-- {
		keys = append(keys, seal.Key{byte(m.id), byte(rotation)})
	}
	return keys
}
