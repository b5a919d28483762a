package commands_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// A node that was given up answers for a moment at each start, with a topology that lacks the loss.
func TestAReaderThatRetracedByALostNodesTopologyGetsNoRepeat(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	stale := must(s.admin.Topology(s.ctx))
	s.lose(func() {})
	var place client.Place
	for round := range 2 {
		s.transmit(station, uint32(round), fleet...)
		s.delivered(30 * (round + 1))
		place.Retrace(stale)
		got := 0
		s.check(s.admin.ReadReadings(s.ctx, client.ReadOptions{Cursors: place.Cursors, Eras: place.Eras, ToEnd: true}, func(b *api.ReadingBatch) error {
			got += len(b.Readings)
			place.Move(b.Shard, b.NextOffset, b.History)
			return nil
		}))
		if got != 30 {
			t.Errorf("the reader got %d readings in round %d", got, round)
		}
	}
}

func TestAStationThatHasHeardOfALossRefusesTheLostNodes(t *testing.T) {
	s := newSite(t)
	fleet, path := s.register(2), filepath.Join(s.work, "station.pem")
	s.check(s.credential("station:" + gateway).Save(path))
	first := s.station(must(client.LoadCredential(path)), client.StationOptions{})
	s.awaitEqualLogs()
	s.Node(2).Kill()
	s.Node(3).Kill()
	s.acceptLoss()
	await.Until(s, "the station to hear of the loss", func() bool { return must(client.LoadCredential(path)).TrustsData(nil) != nil })
	first.Close()
	s.Node(1).Kill()
	s.check(errors.Join(s.Node(2).Start(), s.Node(3).Start()))
	var refused sync.Map
	var refusals, acks atomic.Int32
	restarted := s.station(must(client.LoadCredential(path)), client.StationOptions{
		OnAck: func([]uint64) { acks.Add(1) },
		OnConnection: func(server string, err error) {
			if errors.Is(err, pki.ErrGivenUp) {
				if _, again := refused.LoadOrStore(server, true); !again {
					refusals.Add(1)
				}
			}
		},
	})
	s.check(restarted.Offer(fleet[0].report(0), time.Time{}))
	await.Until(s, "the station to judge both lost nodes", func() bool { return refusals.Load() == 2 || acks.Load() > 0 })
	if acks.Load() > 0 {
		t.Error("it took their acknowledgement")
	}
}

// This station has heard from no survivor.
func TestLostNodesAcknowledgeNothingWhileTheSurvivorIsDown(t *testing.T) {
	s := newSite(t)
	fleet := s.register(30)
	s.awaitEqualLogs()
	s.Node(2).Kill()
	s.Node(3).Kill()
	s.acceptLoss()
	s.Node(1).Kill()
	s.check(errors.Join(s.Node(2).Start(), s.Node(3).Start()))
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	s.killAll()
	s.check(errors.Join(s.Node(1).Start(), s.Node(2).StartEmpty(), s.Node(3).StartEmpty()))
	await.Until(s, "the survivor to go on", func() bool {
		_ = s.command("cluster accept-loss --yes").Run() // again, since it has restarted with the only copy
		_ = s.command("credential admit node 2 3").Run()
		return s.command("status --nodes-only").Run() == nil
	})
	knownbug.Expect(t, "lost-nodes-acknowledge", func() error {
		if got := len(s.lines("tail --no-follow")); got < 30 {
			return fmt.Errorf("%d of 30 acknowledged reports gave a reading", got)
		}
		return nil
	})
}

// The call stands for an accept-loss that was killed before it could repeat what its record has.
func TestOpeningAClusterRepeatsTheRecordedRevocations(t *testing.T) {
	s := newSite(t)
	stolen := s.credential("station:" + gateway)
	s.Node(1).Kill()
	s.run("credential revoke station " + gateway)
	s.killAll()
	s.check(s.Node(1).Start())
	await.Until(s, "every group to be forced", func() bool {
		forced, _ := s.admin.GiveUp(s.ctx, []uint32{2, 3}, 0, 1, 2, 3, 4, 5, 6) // the node may still be starting
		return len(forced) == 7
	})
	s.check(provision.Admit(s.ctx, s.admin, must(s.admin.Topology(s.ctx)), topology.AdmitAll)) // the command would repeat the record too
	s.check(errors.Join(s.Node(2).StartEmpty(), s.Node(3).StartEmpty(), s.WaitReady(s.ctx)))
	s.eventually("cluster recovered --yes")
	offers := must(api.NewStationClient(s.dial(stolen.ClientTLS())).Offer(s.ctx))
	if _, err := offers.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the revoked station got %v", err)
	}
}

// A recovered cluster is opened on the strength of that list.
func TestAConsumerIsListedAsSoonAsItIsRegistered(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"archive", "billing", "leaks"} {
		must(s.admin.AwaitRegistration(s.ctx, name))
		if names := must(s.admin.ConsumerNames(s.ctx)); !slices.Contains(names, name) {
			t.Errorf("%v lacks %s", names, name)
		}
	}
}
