package consumers

// These rules begin at the fourth level. A name that is new to a shard may have been registered in a part of its
// history that was lost, and been sent readings there. A subscription must find those in doubt, and not get them again.

// NoteRestore records the end of a restored backup. A sealed shard has no fork that would show it.
func (s *Registry) NoteRestore() { s.restoredAt = s.end() }

// AssumeSentBefore is for a name that has just been added, and the position of the feed's last fork. It returns the consumer's sent.
func (s *Registry) AssumeSentBefore(name string, fork uint64) uint64 {
	c := s.consumer(name)
	c.sent = max(c.sent, fork, s.restoredAt)
	return c.sent
}
