package forward

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/store/numbering"
)

func TestEveryBlockBetweenTwoLossesIsFound(t *testing.T) {
	const firstEraEnds = 9000
	base := numbering.Base(1, 77)
	for _, sound := range []uint64{1, 33, 2048, 2049, 8000, base, base + 4000} {
		got := firstSound(0, base+5000, func(offset uint64) error {
			switch {
			case offset == sound:
				return nil
			case firstEraEnds <= offset && offset < base:
				return status.Error(codes.OutOfRange, "no such offset")
			}
			return context.DeadlineExceeded
		}, func() bool { return true })
		if got != sound {
			t.Errorf("a block at %d was found at %d", sound, got)
		}
	}
}

func TestAShortBlockBetweenTwoLossesIsFound(t *testing.T) {
	const sound, soundEnd, end = 100, 120, 200
	got := firstSound(0, end, func(offset uint64) error {
		if sound <= offset && offset < soundEnd {
			return nil
		}
		return context.DeadlineExceeded
	}, func() bool { return true })
	if got != sound {
		t.Errorf("it would skip to %d, though %d-%d can be read", got, sound, soundEnd)
	}
}

func TestSlowProbesGiveUpNoSoundReadings(t *testing.T) {
	for _, sound := range []uint64{1, 32, 100, 199} {
		if got := startOfSound(0, 200, func(offset uint64) bool { return offset >= sound }); got != sound {
			t.Errorf("readings come from %d on, and it would skip to %d", sound, got)
		}
	}
}
