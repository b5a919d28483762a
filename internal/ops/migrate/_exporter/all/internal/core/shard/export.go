package shard

// SecondLevelEntry begins the entries whose rules differ between the builds.
const SecondLevelEntry = modernEntryVersion

// AtSecondLevel reports whether the state has had such an entry.
func (s *State) AtSecondLevel() bool { return s.modern() }
