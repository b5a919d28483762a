package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

// Of three servers, one refuses, one never answers, and one is far away.
func TestATopologyIsAwaitedOverLongRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 8 * 400 * time.Millisecond // twice the usual four round trips
		answers, began := make(chan *api.Topology, 3), time.Now()
		answers <- nil
		time.AfterFunc(takes, func() { answers <- &api.Topology{Version: 7} })
		top := newestOf(answers, 3, new(atomic.Pointer[api.Topology]))
		if took := time.Since(began); top.Version != 7 || took > takes+askOthersFor || takes >= askFor {
			t.Errorf("version %d came after %v", top.Version, took)
		}
	})
}
