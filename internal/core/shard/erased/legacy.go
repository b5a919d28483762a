package erased

// This file is frozen: see the one of its name in package shard.

// LegacyAdd is the fifth level's, which keeps a key's one mark that is latest on the shard's clock.
func (ms Marks) LegacyAdd(m Mark) {
	for r := range ms.Find(uint64(m.Addr)) {
		if earlier := ms.at(r); earlier.Print == m.Print {
			if earlier.Clock < m.Clock {
				copy(ms.Edit(r), m.row())
			}
			return
		}
	}
	ms.Table.Add(m.row())
}
