package consensus

// A replica whose checkpoint is missing, damaged or too old cannot use its log, and goes on without it. But the same may have
// befallen every replica, and the files may yet be put back. So it shelves the log, until a leader has given it another.
// No record says so: that follows from one whose log ends before the last one's began.
//
// A shelved log that is taken up again is no worse than an old disk, and its replica keeps every promise that it has made meanwhile.

// shelf is such a log. It is immutable.
type shelf struct {
	log     entryLog
	commit  uint64
	lineage uint64
	oldest  Position // of the records that it needs
}

// reach readies the log for a machine or a record that is at an entry. It shelves one that begins later, or takes up one that fits.
func (s *Stored) reach(id EntryID) {
	switch {
	case s.log.holds(id):
	case s.shelf != nil && s.shelf.log.holds(id):
		s.log, s.commit, s.shelf = s.shelf.log, s.shelf.commit, nil
	case s.shelf == nil && id.Index < s.log.base.Index:
		s.shelf = &shelf{s.log, s.commit, Lineage(s.Term), s.Needs(Point{Applied: s.log.base})}
	}
}

// startAt is reach for a machine that starts. Its log may go on only after a gap.
func (s *Stored) startAt(p Point) {
	from, _ := s.resumes(p)
	s.reach(from.Applied)
}

// after returns nil if a record shows that the log is needed no more.
func (sh *shelf) after(r *Record) *shelf {
	if sh == nil || r.Dropped || len(r.Entries) > 0 || r.Prev.Index >= sh.log.base.Index || Lineage(r.Term) != sh.lineage {
		return nil
	}
	return sh
}

// outranks says whether the log has entries that one which ends at last lacks.
func (sh *shelf) outranks(last EntryID) bool { return sh != nil && last.Before(sh.log.last()) }

// Shelves says whether the replica keeps a log that it cannot use, and no leader shows that the group can do without it.
func (c *Core) Shelves() bool { return c.shelf != nil && c.leader == 0 }
