package commands_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// The calls wait for the node, so they are the first that it gets.
func TestARevocationHoldsOnANodeThatWasAwayFromItsFirstCall(t *testing.T) {
	for name, absence := range map[string]struct {
		leave, comeBack func(*localcluster.Node) error
	}{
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

func TestARevocationThatMatchesNobodySaysSo(t *testing.T) {
	s := newSite(t)
	s.run("credential issue admin Night.Shift")
	s.run("report --credential admin-Night.Shift.pem")
	var serial string
	await.Until(s, "the holder is listed", func() bool {
		_, row, listed := strings.Cut(s.run("credential list"), "admin:Night.Shift")
		if listed {
			serial = strings.Fields(row)[0]
		}
		return listed
	})
	for _, slip := range []string{"admin night.shift", "viewer Night.Shift", "--serial " + serial[:len(serial)-1], "--serial " + serial[1:]} {
		s.refused("credential revoke "+slip, "admin:Night.Shift, with the serial number "+serial+", is still valid")
	}
	const unseen = "no credential that has connected"
	if said := string(must(s.command("credential revoke consumer laptop").CombinedOutput())); !strings.Contains(said, unseen) {
		t.Errorf("for a name that nobody has used, it said: %s", said)
	}
	if said := string(must(s.command("credential revoke admin Night.Shift").CombinedOutput())); said != "revoked admin:Night.Shift\n" {
		t.Errorf("for the right name, it said: %s", said)
	}
}

func TestARevocationBarsACredentialThatIsDatedLater(t *testing.T) {
	s := newSite(t)
	var early *client.Credential
	ahead := time.Now().Add(time.Hour)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(ahead))
		early = s.credential("consumer:laptop")
	})
	laptop := s.client(early)
	must(laptop.Topology(s.oneStep()))
	await.Until(s, "the holder is listed", func() bool { return strings.Contains(s.run("credential list"), "consumer:laptop") })
	s.run("credential revoke consumer laptop")
	await.Until(s, "it is refused", func() bool {
		_, err := laptop.Topology(s.oneStep())
		return status.Code(err) == codes.Unauthenticated
	})
}

// Each of the two vouches for the other's old topology, and the calls wait on them for a leader.
func TestARevocationHoldsOnTwoNodesThatComeBackTogether(t *testing.T) {
	s := newSiteOf(t, 5)
	metadata := must(s.admin.Topology(s.oneStep())).Metadata.Nodes
	var away, others []*localcluster.Node
	for _, n := range s.Nodes() {
		if slices.Contains(metadata, n.ID) {
			others = append(others, n)
		} else {
			away = append(away, n)
		}
	}
	former := must(client.New(s.credential("admin:former"), client.Options{Servers: []string{away[0].Address}}))
	s.Cleanup(former.Close)
	each := func(nodes []*localcluster.Node, do func(*localcluster.Node) error) {
		for _, n := range nodes {
			s.check(do(n))
		}
	}
	each(away, func(n *localcluster.Node) error { return n.Stop(s.oneStep()) })
	s.run("credential revoke admin former")
	each(others, (*localcluster.Node).Pause)
	each(away, (*localcluster.Node).Start)
	must(former.Topology(s.oneStep()))

	var calls sync.WaitGroup
	for i := range 10 {
		ctx := s.oneStep()
		calls.Go(func() {
			revocation := &api.Revocation{Identity: fmt.Sprint("consumer:victim", i), IssuedUpToUnix: 1}
			_, _ = former.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: revocation}}) // the topology tells
		})
		time.Sleep(100 * time.Millisecond)
	}
	each(others, (*localcluster.Node).Resume)
	calls.Wait()
	s.check(s.WaitReady(s.oneStep()))
	if slices.ContainsFunc(must(s.admin.Topology(s.oneStep())).Revoked, func(r *api.Revocation) bool { return strings.Contains(r.Identity, "victim") }) {
		t.Fatal("a revoked admin changed the cluster")
	}
}

// The two that were away know nothing of the revocation, and see just what an outage of the other three looks like.
func TestARevocationHoldsOnNodesThatAreCutOffTogether(t *testing.T) {
	s := newSiteOf(t, 5)
	top := must(s.admin.Topology(s.oneStep()))
	var away, others []*localcluster.Node
	for _, n := range s.Nodes() {
		if slices.Contains(top.Metadata.Nodes, n.ID) {
			others = append(others, n)
		} else {
			away = append(away, n)
		}
	}
	shard := slices.IndexFunc(top.Shards, func(p *api.Placement) bool {
		return slices.Contains(p.Nodes, away[0].ID) && slices.Contains(p.Nodes, away[1].ID)
	})
	if shard < 0 {
		t.Fatal("the two are a majority of no shard")
	}
	must(s.admin.Register(s.oneStep(), "billing"))
	fleet := s.register(100)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	s.delivered(len(fleet))
	former := must(client.New(s.credential("admin:former"), client.Options{Servers: []string{away[0].Address, away[1].Address}}))
	s.Cleanup(former.Close)
	for _, n := range away {
		s.check(n.Stop(s.oneStep()))
	}
	s.run("credential revoke admin former")
	for _, n := range others {
		n.Kill()
	}
	for _, n := range away {
		s.check(n.Start())
	}
	knownbug.Expect(t, "cut-off-majority-serves-revoked", func() error {
		var err error
		await.Until(s, "an answer", func() bool {
			err = former.Confirm(s.oneStep(), "billing", client.Cursors{uint32(shard): 1})
			return status.Code(err) != codes.Unavailable
		})
		if err == nil {
			return errors.New("a revoked admin has confirmed a reading in billing's name")
		}
		if status.Code(err) != codes.Unauthenticated {
			t.Fatal(err)
		}
		return nil
	})
}
