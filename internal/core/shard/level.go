package shard

// A cluster is upgraded one node at a time, and every replica must give the
// same feeds for the same log. So a shard keeps to the rules and formats of the
// first level until every node knows the second. Its leader then writes entries
// of modernEntryVersion, and the first of them raises the shard for good.
const (
	modernEntryVersion = 3
	// modernImage is added to the version of a raised shard's image, whose head
	// always ends with the list of forks.
	modernImage = 4
)

// modern reports whether the shard is at the second level.
func (s *State) modern() bool { return s.raised }

// raise takes the shard to the second level.
func (s *State) raise() {
	if s.raised {
		return
	}
	s.raised, s.sessions.stored = true, sessionShape
	s.digests.follow(s.sessions)
	s.findTwins()
	s.openAccounts()
}

// appendModernHead ends the head of a raised shard's image. After the forks it has
// the kinds, the kept frames, the digests' head, the gaps' hand (8), the accounts' head, the lengths that have traces,
// the vocabulary, and the count of spills (8) unless it is 0.
func (s *State) appendModernHead(head []byte) []byte {
	head = s.kept.append(s.kinds.append(head))
	head = appendWords(s.digests.append(head), uint64(s.gaps.hand))
	head = s.vocabulary.appendImage(s.traces.append(s.accounts.append(head)))
	if s.HasSpilled() {
		head = appendWords(head, s.spills)
	}
	return head
}

func (s *State) readModernHead(c *cursor) error {
	s.kinds.read(c)
	s.kept.read(c)
	s.digests, s.gaps.hand = readDigests(c), row(c.u64())
	s.accounts.read(c)
	s.traces.read(c)
	s.vocabulary.readImage(c)
	if len(c.data) > 0 {
		s.spills = c.u64()
	}
	return c.err()
}

// Raise says that every node knows the second level. All entries that Flush
// returns from now on are of it.
func (l *Leader) Raise() { l.raising = true }

// modern reports whether what the leader writes now is applied at the second level.
func (l *Leader) modern() bool { return l.raising || l.state.modern() }

// stored returns an entry as the log takes it.
func (l *Leader) stored(entry []byte) []byte {
	if !l.modern() {
		return entry
	}
	if l.compactor == nil {
		l.compactor = l.state.vocabulary.newCompactor()
	}
	compact := l.compactor.compact(l.spareCompact[:0], entry)
	l.spareCompact = nil
	if cap(entry) <= entryTarget {
		l.spare = entry
	}
	return compact
}
