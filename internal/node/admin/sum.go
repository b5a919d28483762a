package admin

import (
	"cmp"
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
)

// accountSum adds up accounts.
type accountSum struct {
	days                   map[uint32]*api.DayAccount
	types                  map[string]*api.TypeAccount
	stations               map[uint64]*api.StationAccount
	daysFrom, stationsFrom uint32
}

func newAccountSum() *accountSum {
	return &accountSum{days: map[uint32]*api.DayAccount{}, types: map[string]*api.TypeAccount{}, stations: map[uint64]*api.StationAccount{}}
}

// addAccount takes over the first account for each key, and returns that one.
func addAccount[K comparable, A interface{ GetTally() *api.Tally }](sums map[K]A, key K, a A) A {
	sum, known := sums[key]
	if !known {
		sums[key] = a
		return a
	}
	sum.GetTally().Add(a.GetTally())
	return sum
}

func (s *accountSum) add(part *api.Accounts) *accountSum {
	for _, a := range part.Days {
		addAccount(s.days, a.Day, a)
	}
	for _, a := range part.Types {
		addAccount(s.types, a.Type, a)
	}
	for _, a := range part.Stations {
		sum := addAccount(s.stations, a.Station, a)
		if sum != a {
			sum.SilentMeters += a.SilentMeters
		}
		sum.LastReadingUnix = max(sum.LastReadingUnix, a.LastReadingUnix)
	}
	s.daysFrom, s.stationsFrom = max(s.daysFrom, part.DaysFrom), max(s.stationsFrom, part.StationsFrom)
	return s
}

func inOrderOfKeys[K cmp.Ordered, V any](m map[K]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

func (s *accountSum) accounts() *api.Accounts {
	// A day that some shards have merged would be short.
	for _, a := range inOrderOfKeys(s.days) {
		if a.Day != 0 && a.Day < s.daysFrom {
			delete(s.days, a.Day)
			a.Day = 0
			addAccount(s.days, 0, a)
		}
	}
	return &api.Accounts{
		Days: inOrderOfKeys(s.days), Types: inOrderOfKeys(s.types), Stations: inOrderOfKeys(s.stations),
		DaysFrom: s.daysFrom, StationsFrom: s.stationsFrom,
	}
}
