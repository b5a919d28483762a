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
}

func usedBy(readings []*api.Reading, listed bool) []usedCounter {
	used := make([]usedCounter, len(readings))
	for i, r := range readings {
		used[i] = usedCounter{r.Session, r.Fcnt, listed, r.TimeUnixMs}
	}
	return used
}

// neighbours returns those of the unlisted readings that bound a gap beside a listed one. It goes by counters, since
// a station's clock may date them in any order. Each session's lowest is there too, as it follows the parent shard's last.
func neighbours(listed []*api.Reading, unlisted []usedCounter) (beside []*api.Reading) {
	all := slices.Concat(usedBy(listed, true), unlisted)
	slices.SortFunc(all, func(a, b usedCounter) int {
		return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.fcnt, b.fcnt))
	})
	for i, u := range all {
		if !u.listed && (i == 0 || all[i-1].session != u.session || all[i-1].listed || i+1 < len(all) && all[i+1].listed) {
			beside = append(beside, &api.Reading{Session: u.session, Fcnt: u.fcnt, TimeUnixMs: u.unixMs})
		}
	}
	return beside
}
