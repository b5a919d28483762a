package admin

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
)

// usedCounter is all that a history needs to know of a reading which it does not list.
type usedCounter struct {
	session uint64
	fcnt    uint32
	listed  bool
	unixMs  int64
	pause   *api.Pause
}

func usedBy(readings []*api.Reading, listed bool) []usedCounter {
	used := make([]usedCounter, len(readings))
	for i, r := range readings {
		used[i] = usedCounter{r.Session, r.Fcnt, listed, r.TimeUnixMs, r.Pause}
	}
	return used
}

// neighbours returns those of the unlisted readings that bound a gap beside a listed one, and each session's
// lowest. It goes by counters, since a station's clock may date them in any order.
func neighbours(listed []*api.Reading, unlisted []usedCounter) []*api.Reading {
	return unlistedWhere(listed, unlisted, func(below, _, above usedCounter) bool { return below.listed || above.listed })
}

// endsOfRuns is neighbours for one shard. Any counter that it lacks may be listed by its parent or its child.
func endsOfRuns(listed []*api.Reading, unlisted []usedCounter) []*api.Reading {
	return unlistedWhere(listed, unlisted, func(below, u, above usedCounter) bool {
		return below.listed || above.listed || above.session != u.session || below.fcnt+1 != u.fcnt || above.fcnt != u.fcnt+1
	})
}

func unlistedWhere(listed []*api.Reading, unlisted []usedCounter, wanted func(below, u, above usedCounter) bool) (some []*api.Reading) {
	all := slices.Concat(usedBy(listed, true), unlisted)
	slices.SortFunc(all, func(a, b usedCounter) int {
		return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.fcnt, b.fcnt))
	})
	for i, u := range all {
		var above usedCounter
		if i+1 < len(all) {
			above = all[i+1]
		}
		if !u.listed && (i == 0 || all[i-1].session != u.session || wanted(all[i-1], u, above)) {
			some = append(some, &api.Reading{Session: u.session, Fcnt: u.fcnt, TimeUnixMs: u.unixMs, Pause: u.pause})
		}
	}
	return some
}
