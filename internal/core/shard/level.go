package shard

// A cluster is upgraded one node at a time, and every replica must give the same feeds
// for the same log. So a shard's level, which chooses its rules and formats, is in its log:
// the first entry of a higher level raises the shard for good.
//
// A leader writes the second level, which the last release reads and applies in the same
// way, until it is told that the upgrade is final. The first level is only ever replayed.
const (
	modernEntryVersion, finalEntryVersion = 3, 4
	// One of these is added to the version of a raised shard's image, whose head
	// always ends with the list of forks.
	modernImage, finalImage = 4, 6
)

// modern reports whether the shard is at the second level or above.
func (s *State) modern() bool { return s.raised }

// final reports whether the shard is at the third level. Until it is, entries must be
// applied, and images and feeds written, exactly as the last release does.
func (s *State) final() bool { return s.finalized }

// finalize takes the shard to the third level.
func (s *State) finalize() {
	s.raise()
	s.finalized = true
}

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

// Finalize says that no node will go back to the last release. All entries that
// Flush returns from now on are of the third level, and there is one even if the shard is idle.
func (l *Leader) Finalize() {
	if !l.final() {
		l.finalizing, l.entry = true, le.AppendUint64(l.op(opGiveUp), l.givenUp)
	}
}

// final reports whether what the leader writes now is applied at the third level.
func (l *Leader) final() bool { return l.finalizing || l.state.final() }

// stored returns an entry as the log takes it.
func (l *Leader) stored(entry []byte) []byte {
	entry[0] = modernEntryVersion
	if l.final() {
		entry[0] = finalEntryVersion
	}
	compact := l.compactor.compact(l.spareCompact[:0], entry)
	l.spareCompact = nil
	if cap(entry) <= entryTarget {
		l.spare = entry
	}
	return compact
}
