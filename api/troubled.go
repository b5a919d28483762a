package api

import (
	"cmp"
	"slices"
)

// TroubledListed is how many meters a status names for one reason.
const TroubledListed = 100

// MostTroubled sorts meters in place, by reason and then with the most frames first, and keeps TroubledListed of each reason.
func MostTroubled(meters []*TroubledMeter) []*TroubledMeter {
	slices.SortFunc(meters, func(a, b *TroubledMeter) int {
		return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(b.Frames, a.Frames), cmp.Compare(a.DevEui, b.DevEui))
	})
	var most []*TroubledMeter
	for i, m := range meters {
		if i < TroubledListed || meters[i-TroubledListed].Reason != m.Reason {
			most = append(most, m)
		}
	}
	return most
}
