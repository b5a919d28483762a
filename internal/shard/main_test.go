package shard

import (
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
)

func TestMain(m *testing.M) {
	long.Shorten(splits, 2)
	long.Shorten(medleys, 4)
	m.Run()
}
