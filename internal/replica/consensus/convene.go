package consensus

import (
	"slices"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A new lineage keeps one survivor's side files, and sets the others' aside. If that survivor is damaged, another may
// have what it lacks, or be able to make that again from its log. So it convenes the survivors instead: it widens the
// electorate to just those that have a log, and needs the vote of each. They then follow it as they would any leader.
//
// That is safe only once the absent disks are barred for good. The winner's log is then the best that is left, and no
// rival can win without one of its voters. However long the election takes, nobody is set aside for it.

// goOn ends a Force, at the survivor that has the best log.
func (s *survivor) goOn() {
	c := s.core
	others := quorum.Every(c.known(), func(id NodeID) bool { return c.peer(id).greeted >= s.forceBegan && c.peer(id).last.Index > 0 })
	if len(others) == 0 || !c.fetcher.yields && !c.skipper.damaged || c.opts.GivesUp == nil || !c.opts.GivesUp() {
		s.beginLineage()
		return
	}
	c.voucher.unwiden()
	s.convened = others
	s.forgetLostEntries()
}

// tickConvening ends the attempt if a survivor fails. The operator counted on it, so only another Force may give it up.
func (s *survivor) tickConvening() {
	c := s.core
	if c.leader != 0 || slices.ContainsFunc(s.convened, func(id NodeID) bool { return c.now-c.peer(id).heard >= gatherFor }) {
		s.adjourn()
	}
}

func (s *survivor) adjourn() {
	if s.convened != nil {
		s.core.drain()
		s.core.voucher.unwiden()
		s.convened = nil
	}
}

// convenes says whether this replica's electorate is the survivors.
func (s *survivor) convenes() bool { return s.convened != nil && s.core.voucher.narrow != nil }

// attends says whether a request for a vote comes from such a replica. What its log lacks is lost, so that is no
// reason to refuse it. It has fetched what it could from behind this replica's gap, and the rest is given up.
func (s *survivor) attends(m *Message) bool {
	c := s.core
	if !m.has(flagForce) || c.leader != 0 {
		return false
	}
	if m.Term > c.Term { // or else that election may be long over
		c.pledge.backed = min(c.pledge.backed, m.Log.Index)
		if c.gap != nil && m.Log.Before(c.log.last()) {
			s.giveUpGap(s.forgetLostEntries)
		}
	}
	return true
}

// forgetLostEntries lets other entries take their indexes, in the same lineage.
func (s *survivor) forgetLostEntries() {
	c := s.core
	c.pledge.backed = min(c.pledge.backed, c.log.lastIndex())
	c.write(c.log.last(), nil)
	c.restartRaft()
}
