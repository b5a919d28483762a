package station

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
)

func TestMain(m *testing.M) {
	long.Overlap()
	m.Run()
}
