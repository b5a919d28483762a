package node

import (
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/numbering"
)

// proposeFork begins a term. If the group has accepted a loss and its feeds have
// not forked since, they do so before anything else is stored. Every leader
// checks, because the first one's entry may not have been committed.
func (s *shardService) proposeFork() {
	if entry := s.leader.Fork(numbering.Base(consensus.Era(s.group.Status().Lineage))); entry != nil {
		s.unsent, s.sentAt = append(s.unsent, entry), append(s.sentAt, s.node.now())
	}
}

// renumber gives the feeds the state's forks, and must come before they show its records.
func (s *shardService) renumber() {
	if readings, verdicts := s.state.Forks(); readings.Last() != s.readings.Numbered().Forks().Last() {
		s.readings.Renumber(readings)
		s.verdicts.Renumber(verdicts)
	}
}
