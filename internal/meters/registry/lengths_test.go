package registry

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// withFullLengths returns a cluster whose meters 1 to 31 have their own numbers for lengths.
func withFullLengths(t *testing.T, level levels.Level) (Registry, *api.Topology) {
	_, g := newClusterAt(level, 3)
	top := &api.Topology{Level: uint32(level), ReadingBytes: 40}
	g.Reached = func(_ context.Context, asked uint32) (bool, error) { return asked <= top.Level, nil }
	g.AddLengths = func(_ context.Context, asked *commandpb.Lengths) error {
		next, err := topology.AddLengths(top, asked)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		top.OtherReadingBytes, top.RetiredReadingBytes = next.OtherReadingBytes, next.RetiredReadingBytes
		return nil
	}
	for eui := uint64(1); eui < topology.MaxLengths; eui++ {
		mustPut(t, g, ofLength(eui, uint32(eui)))
	}
	return g, top
}

func ofLength(eui uint64, length uint32) *api.Meter {
	return with(joined(eui, 1), &api.Meter{ReadingBytes: length})
}

func TestOnlyLengthsInUseCountTowardsTheLimit(t *testing.T) {
	for _, level := range []levels.Level{levels.Sixth, levels.Newest} {
		g, top := withFullLengths(t, level)
		if _, err := put(t, g, ofLength(100, 50)); status.Code(err) != codes.FailedPrecondition {
			t.Fatalf("a 33rd length gives %v", err)
		}
		mustPut(t, g, with(ofLength(6, 6), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: 1, OtherFormats: []*api.UplinkFormat{{ReadingBytes: 7, Fport: 2}}}))
		mustRemove(t, g, false, 5)
		mustRemove(t, g, false, 7)
		_, err := put(t, g, ofLength(100, 50))
		if level == levels.Sixth {
			if status.Code(err) != codes.FailedPrecondition {
				t.Errorf("before the upgrade is final, it gives %v", err)
			}
		} else if err != nil || !slices.Equal(top.RetiredReadingBytes, []uint32{5}) || !slices.Contains(top.OtherReadingBytes, 50) {
			t.Errorf("once a length is free, it gives %v and %v", err, top)
		}
	}
}

func TestKnownMetersMayBeGivenAFewLengthsMore(t *testing.T) {
	g, top := withFullLengths(t, levels.Newest)
	var right, wrong []*api.Meter
	for eui := uint64(1); eui < topology.MaxLengths; eui++ {
		right, wrong = append(right, &api.Meter{DevEui: eui, ReadingBytes: 50}), append(wrong, ofLength(eui, 100+uint32(eui)))
	}
	if _, err := put(t, g, wrong...); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("another wrong list gives %v", err)
	}
	if _, err := g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: right}); err != nil {
		t.Fatal(err)
	}
	if mustPut(t, g, ofLength(100, 3), ofLength(101, 60)); !slices.Equal(top.OtherReadingBytes, []uint32{3, 50, 60}) || len(topology.ReadingBytesEver(top)) != 34 {
		t.Errorf("it has %v", top)
	}
}

// One call needs room, and another stores a length that is unused. Either is held up before any of its steps, while the other runs whole.
func TestALengthThatIsStoredAsItIsRetiredComesBack(t *testing.T) {
	for variant := range 2 * 8 {
		g, top := withFullLengths(t, levels.Newest)
		mustRemove(t, g, false, 5)
		mustRemove(t, g, false, 7)
		first, second := ofLength(100, 50), ofLength(101, 5)
		if variant%2 == 1 {
			first, second = second, first
		}
		left, slow := variant/2, g
		slow.AddLengths = func(ctx context.Context, asked *commandpb.Lengths) error {
			if left--; left == -1 {
				mustPut(t, g, second)
			}
			err := g.AddLengths(ctx, asked)
			if left--; left == -1 {
				mustPut(t, g, second)
			}
			return err
		}
		if mustPut(t, slow, first); left >= 0 {
			mustPut(t, g, second)
		}
		if !slices.Contains(top.OtherReadingBytes, 5) || !slices.Contains(top.OtherReadingBytes, 50) {
			t.Errorf("variant %d leaves %v", variant, top)
		}
	}
}
