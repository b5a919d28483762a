package predictor

import "testing"

func TestTheIndexIsSmallBeforeEachLeap(t *testing.T) {
	for _, sessions := range []int{100_000, 9_000_000, 27_000_000, 67_500_000} {
		last := indexSize(sessions, 0)
		for traces := 1; traces <= sessions; traces += 1 + traces/10 {
			size := indexSize(sessions, traces)
			if size < traces || size > sessions || size != last && size < 8*last {
				t.Fatalf("%d traces of %d sessions take room for %d, after %d", traces, sessions, size, last)
			}
			last = size
		}
	}
}
