package releases

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/localcluster"
)

// Under load, the cluster gains three nodes and loses one. All are killed while another is being drained.
func TestGrownDraftsMigrate(t *testing.T) {
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			s, f := newSite(t, commit), profiles[:3]
			s.register(s.earlier, f)
			s.forwardToPostgres()
			s.followWithTail()
			next := s.load(f, 1, func() {
				for range 3 {
					s.addNode()
				}
				s.do(s.earlier, "cluster", "remove", "1")
				s.targets["tail"]()
				s.do(s.earlier, "cluster", "drain", "--no-wait", "2")
				s.killNodes()
			})
			s.wantRefusal("leave out its directory", s.earlier, 1, 2, 3, 4, 5, 6)
			s.do(migrator(), s.migration(s.earlier, 2, 3, 4, 5, 6)...)
			s.addresses = s.addresses[1:]
			s.startMigrated(nil)
			s.wantEachOnce("once migrated")
			s.send(f, 1, next-1, next)
			s.wantEachOnce("after repeats")
		})
	}
}

func (s *site) addNode() {
	address := must(localcluster.FreeAddress())
	s.addresses = append(s.addresses, address)
	s.do(s.earlier, "cluster", "add", "--no-wait", address)
	s.startNode(s.earlier, "prod", len(s.addresses), address)
	s.repeat(s.earlier, "status")
}
