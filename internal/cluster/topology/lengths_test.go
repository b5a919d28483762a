package topology

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A disabled or removed meter's backlog may still have it.
func TestARetiredLengthIsStillSearched(t *testing.T) {
	top := &api.Topology{Level: uint32(levels.Newest), ReadingBytes: 40, OtherReadingBytes: []uint32{24}}
	top, err := AddLengths(top, &commandpb.Lengths{ReadingBytes: []uint32{50}, InUse: []uint32{0}})
	if err != nil || !slices.Equal(top.RetiredReadingBytes, []uint32{24}) || !slices.Contains(Lengths(top), 24) {
		t.Errorf("%v searches %v: %v", top, Lengths(top), err)
	}
}
