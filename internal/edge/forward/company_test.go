package forward

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// Standbys have any shares, and some cannot reach the target. They act one at a time, in any order.
func TestStandbysComeToRestWithNoShardServedTwice(t *testing.T) {
	const families = 12
	for seed := range uint64(2000) {
		r, holders := rand.New(rand.NewPCG(seed, 0)), uint64(0)
		crew, count, mixed := make([]*api.Forwarder, 2+r.IntN(5)), 1+r.Uint32N(3), r.IntN(2) == 0
		for i := range crew {
			if mixed {
				count = 1 + r.Uint32N(4)
			}
			crew[i] = &api.Forwarder{Id: uint64(i), ShareIndex: r.Uint32N(count), ShareCount: count, Standby: true, Waiting: true, Problem: []string{"", "", "down"}[r.IntN(3)]}
		}
		viewOf := func(i int) company { return company{crew[i], slices.Delete(slices.Clone(crew), i, i+1), families} }
		acts := func(i int) bool {
			switch vacant, displaces := viewOf(i).vacancy(); {
			case crew[i].Waiting && vacant && (!displaces || crew[i].Problem == ""):
				holders++
				if crew[i].Waiting = false; crew[i].Problem == "" || seed%2 == 0 { // UDP begins without an answer
					crew[i].Holder = holders
				}
			case !crew[i].Waiting && viewOf(i).replaced():
				crew[i].Waiting, crew[i].Holder = true, 0
			default:
				return false
			}
			return true
		}
		for steps := 0; slices.ContainsFunc(r.Perm(len(crew)), acts); steps++ {
			if steps > 100 {
				t.Fatalf("seed %d: they take turns for ever: %v", seed, crew)
			}
		}
		for i, f := range crew {
			served := slices.ContainsFunc(viewOf(i).rivals(), func(rival *api.Forwarder) bool { return !rival.Waiting && rival.Problem == "" })
			if !f.Waiting && served || !mixed && f.Waiting && f.Problem == "" && !served {
				t.Fatalf("seed %d: forwarder %d is wrong among %v", seed, i, crew)
			}
		}
	}
}

func TestAStandbyIsQuickOnlyIfItSawTheOtherGo(t *testing.T) {
	began, self := time.Now(), &api.Forwarder{Id: 2, Standby: true, Waiting: true}
	const goes = 500 * time.Millisecond
	for name, c := range map[string]struct {
		since  time.Time
		others []*api.Forwarder
		want   time.Duration
	}{
		"it died":                     {began, nil, vacantFor},
		"another standby is ahead":    {began, []*api.Forwarder{{Id: 1, Standby: true, Waiting: true}}, vacantFor + turnLasts},
		"the cluster has come back":   {began.Add(goes), nil, acquaintFor + vacantFor},
		"most nodes are out of reach": {time.Time{}, nil, time.Minute},
	} {
		var watch vacancyWatch
		watch.look(began.Add(goes/2), began, company{self, []*api.Forwarder{{Holder: 1}}, 3})
		var waited time.Duration
		for ; waited < time.Minute; waited += reviewEvery {
			if due, _ := watch.look(began.Add(goes+waited), c.since, company{self, c.others, 3}); due {
				break
			}
		}
		if waited != c.want {
			t.Errorf("%s: it waited %v, want %v", name, waited, c.want)
		}
	}
}

func TestTheTurnsOfTwoNewStandbysNeverFallTogether(t *testing.T) {
	began := time.Now()
	// dueAt is when one would begin, if the other did not.
	dueAt := func(self, other uint64, starts, otherStarts time.Duration) time.Duration {
		var watch vacancyWatch
		for at := starts; ; at += reviewEvery {
			c := company{self: &api.Forwarder{Id: self, Standby: true, Waiting: true}, families: 3}
			if at >= otherStarts {
				c.others = []*api.Forwarder{{Id: other, Standby: true, Waiting: true}}
			}
			if due, _ := watch.look(began.Add(at), began.Add(starts), c); due {
				return at
			}
		}
	}
	for gap := -3 * time.Second; gap <= 3*time.Second; gap += reviewEvery {
		if apart := (dueAt(1, 2, gap, 0) - dueAt(2, 1, 0, gap)).Abs(); apart < turnLasts {
			t.Errorf("after starts %v apart, their turns are %v apart", gap, apart)
		}
	}
}
