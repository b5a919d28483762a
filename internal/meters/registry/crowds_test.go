package registry

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/verify"
)

func TestAnAddressIsNotCrowdedOverManyCalls(t *testing.T) {
	const late, elsewhere = 5000, 5001
	there := func(eui uint64, join int) *api.Meter {
		return with(joined(eui, 0), &api.Meter{DevAddr: 7, NwkSKey: fmt.Appendf(nil, "%8d%8d", eui, join)})
	}
	_, g := newCluster(3)
	var crowd []*api.Meter
	for eui := range uint64(verify.MostAtOneAddress(3)) {
		crowd = append(crowd, there(1+eui, 0))
	}
	mustPut(t, g, append(crowd, joined(late, 1))...)
	if _, err := put(t, g, there(late, 0), joined(elsewhere, 1)); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("one too many gave %v", err)
	}
	if r := mustPut(t, g, joined(late, 1), joined(elsewhere, 1)); r.Known != 2 || len(sessionsOf(t, g, late)) != 1 {
		t.Errorf("the refused one has replaced a session, or kept another meter out: %v", r)
	}
	mustPut(t, g, there(1, 1))
	mustRemove(t, g, false, 2)
	mustPut(t, g, there(late, 0))
}

func TestFewerMetersShareAnAddressAsShardsGetSmaller(t *testing.T) {
	for shards, most := range map[int]uint64{3: 128, 384: 42} {
		_, g := newCluster(shards)
		var crowd []*api.Meter
		for eui := range most + 1 {
			crowd = append(crowd, with(joined(1+eui, 0), &api.Meter{DevAddr: 7, NwkSKey: fmt.Appendf(nil, "%16d", eui)}))
		}
		mustPut(t, g, crowd[:most]...)
		if _, err := put(t, g, crowd[most]); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), fmt.Sprintf("at most %d meters", most)) {
			t.Errorf("with %d shards, one too many gave %v", shards, err)
		}
	}
}

func TestRemovedMetersReturnOnlyAsFarAsTheirShardCanVouchForThem(t *testing.T) {
	const atOnce, most = 40, 160
	_, g := newCluster(384)
	var removed []*api.Meter
	for eui := range uint64(most + 1) {
		removed = append(removed, with(joined(1+eui, 0), &api.Meter{DevAddr: 7, NwkSKey: fmt.Appendf(nil, "%16d", eui)}))
		mustPut(t, g, removed[eui])
		mustRemove(t, g, false, 1+eui)
	}
	for some := range slices.Chunk(removed[:most], atOnce) {
		mustPut(t, g, some...)
	}
	if _, err := put(t, g, removed[most]); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("one too many gave %v", err)
	}
}

func TestAnEUIIsNotCrowdedOverManyCalls(t *testing.T) {
	_, g := newCluster(3)
	joins := func(from, count uint32) (all []*api.Meter) {
		for join := range count {
			all = append(all, joined(1, from+join))
		}
		return all
	}
	const half = mostOfOneMeter / 2
	for _, from := range []uint32{0, half, half} {
		mustPut(t, g, joins(from, half)...)
	}
	if _, err := put(t, g, joins(mostOfOneMeter, fewOfOneMeter+1)...); status.Code(err) != codes.InvalidArgument || len(sessionsOf(t, g, 1)) != mostOfOneMeter {
		t.Errorf("many more gave %v", err)
	}
	mustPut(t, g, joins(mostOfOneMeter, fewOfOneMeter)...)
}
