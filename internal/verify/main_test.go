package verify_test

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
)

func TestMain(m *testing.M) {
	long.Shorten(foretold, 30)
	m.Run()
}
