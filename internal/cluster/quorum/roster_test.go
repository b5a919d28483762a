package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// However rosters overflow and are joined, one lists every admission that it has met, in the terms for which it claims to.
func TestRosterKnowsWhatItHasForgotten(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			rosters [3]Roster
			met     [3][]Admission
		)
		for term := range uint64(40) {
			i, j := random.IntN(3), random.IntN(3)
			if a := (Admission{NodeID(1 + random.Uint64N(3+seed%3)), Life(random.Uint64N(12)) | 1, term + 1}); i == j {
				rosters[i].Add(a)
				met[i] = append(met[i], a)
			} else {
				rosters[i].Join(&rosters[j])
				met[i] = append(met[i], rosters[j].Admissions()...)
			}
			for _, a := range met[i] {
				listed := slices.ContainsFunc(rosters[i].Admissions(), func(b Admission) bool { return b.Node == a.Node && b.Life == a.Life && b.Term >= a.Term })
				if !listed && a.Term > rosters[i].NamesAfter(a.Node) {
					t.Fatalf("seed %d: %+v lacks %+v", seed, rosters[i], a)
				}
			}
		}
	}
}
