package commands_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// The calls wait for the node, so they are the first that it gets.
func TestARevocationHoldsOnANodeThatWasAwayFromItsFirstCall(t *testing.T) {
	for name, absence := range map[string]struct{ leave, comeBack func(*localcluster.Node) error }{
		"stopped": {func(n *localcluster.Node) error { return n.Stop(context.Background()) }, (*localcluster.Node).Start},
		"paused":  {(*localcluster.Node).Pause, (*localcluster.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			fleet, away := s.register(1), s.Node(3)
			station := s.station(s.credential("station:"+gateway), client.StationOptions{})
			for round := range uint32(3) {
				former := must(client.New(s.credential(fmt.Sprint("admin:former", round)), client.Options{Servers: []string{away.Address}}))
				s.Cleanup(former.Close)
				must(former.GetMeter(s.oneStep(), fleet[0].eui))
				s.check(absence.leave(away))
				s.run(fmt.Sprint("credential revoke admin former", round))
				s.transmit(station, round, fleet...)

				var calls sync.WaitGroup
				for i := range 20 {
					ctx := s.oneStep()
					calls.Go(func() {
						revocation := &api.Revocation{Identity: fmt.Sprint("consumer:victim", i), IssuedUpToUnix: 1}
						_, _ = former.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: revocation}}) // the topology tells
					})
					calls.Go(func() {
						if _, err := former.GetMeter(ctx, fleet[0].eui); err == nil {
							t.Error("a revoked admin was told of a meter")
						}
					})
					time.Sleep(35 * time.Millisecond) // so that their repeats fall at all times, and the node is long away
				}
				s.check(absence.comeBack(away))
				calls.Wait()
				s.check(s.WaitReady(s.oneStep()))
				if slices.ContainsFunc(must(s.admin.Topology(s.oneStep())).Revoked, func(r *api.Revocation) bool { return strings.Contains(r.Identity, "victim") }) {
					t.Fatal("a revoked admin changed the cluster")
				}
			}
		})
	}
}
