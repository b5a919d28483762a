package main

import (
	"errors"
	"testing"
	"testing/synctest"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/backup"
)

func TestABackupBeginsAgainOnlyWhileTheTopologyMovesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for movesBy, want := range map[uint64]error{0: backup.ErrSplit, 1: nil} {
			var tries uint64
			err := repeatIfOvertaken(func() (*api.Topology, error) { return &api.Topology{Version: tries * movesBy}, nil }, func(*api.Topology) error {
				if tries++; tries < 20 {
					return backup.ErrSplit
				}
				return nil
			})
			if !errors.Is(err, want) {
				t.Errorf("after %d tries it gave %v, want %v", tries, err, want)
			}
		}
	})
}
