package commands_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func firstBatch[Batch any](stream grpc.ServerStreamingClient[Batch], err error) (*Batch, error) {
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

// served returns all that one node gives of both feeds, encoded, once it serves every shard.
func (s *site) served(n *localcluster.Node) (all []byte) {
	conn := must(grpc.NewClient(n.Address, grpc.WithTransportCredentials(credentials.NewTLS(s.Admin.ClientTLS())), grpc.WithNoProxy()))
	defer conn.Close()
	feed := api.NewFeedClient(conn)
	await.Until(s, "a node to serve its feeds", func() bool {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		all = nil
		for shard := range uint32(6) {
			request := &api.ReadRequest{ShardsFromOldest: []uint32{shard}, FollowsSplits: true}
			readings, err := firstBatch(feed.ReadReadings(ctx, request)) // the first batch holds all of so short a feed
			verdicts, verdictsErr := firstBatch(feed.ReadVerdicts(ctx, request))
			if err != nil || verdictsErr != nil || readings.NextOffset < readings.EndOffset || verdicts.NextOffset < verdicts.EndOffset {
				return false
			}
			all = slices.Concat(all, must(proto.Marshal(readings)), must(proto.Marshal(verdicts)))
		}
		return true
	})
	return all
}

func TestAnErasedMetersDataIsGivenToNobody(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(12), s.station(s.credential("station:"+gateway), client.StationOptions{})
	sessions := []meter{fleet[3], newMeter(3, 1)}
	eui := fmt.Sprintf("%016x", sessions[0].eui)
	s.run("meters rekey " + sessions[1].arguments())
	fleet = append(fleet, sessions[1])
	s.transmit(station, 0, fleet...)
	s.transmit(station, 1, fleet...)
	mendable, hopeless := sessions[1].report(2), sessions[1].report(3)
	mendable.Frame[20] ^= 0x10
	clear(hopeless.Frame[20:50])
	s.check(station.Offer(mendable, time.Time{}))
	others := slices.DeleteFunc(s.delivered(27), func(l line) bool { return l.DevEUI == eui })
	s.check(station.Offer(hopeless, time.Time{}))
	s.check(station.Flush(s.ctx))

	secrets := [][]byte{sessions[1].payload(2), mendable.Frame, hopeless.Frame}
	for _, m := range sessions {
		secrets = append(secrets, m.payload(0), m.payload(1), m.report(0).Frame, m.report(1).Frame)
	}
	wantNone := func(source, given string) {
		t.Helper()
		for i, secret := range secrets {
			if strings.Contains(given, string(secret)) || strings.Contains(given, hex.EncodeToString(secret)) {
				t.Errorf("%s gives secret %d", source, i)
			}
		}
	}
	wantErased := func(nodes ...*localcluster.Node) {
		t.Helper()
		for _, n := range nodes {
			given := string(s.served(n))
			wantNone(fmt.Sprint("node ", n.ID), given)
			if !strings.Contains(given, string(fleet[0].payload(1))) || !strings.Contains(given, string(fleet[0].report(1).Frame)) {
				t.Errorf("node %d withholds another meter's data", n.ID)
			}
		}
		for _, command := range []string{"tail --no-follow --audit", "meters history --json " + eui, "explain " + eui + " 1", "explain --json " + eui + " 2", "explain --json " + eui + " 3"} {
			said, _ := s.command(command).CombinedOutput()
			wantNone(command, string(said))
		}
		wantNone("the status", string(must(proto.Marshal(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{Detail: true}))))))
	}
	wantOthers := func(more int) {
		t.Helper()
		got := s.delivered(len(others) + more)
		for _, l := range others {
			if !slices.ContainsFunc(got, func(g line) bool { return fmt.Sprint(g) == fmt.Sprint(l) }) {
				t.Errorf("%+v has moved or gone", l)
			}
		}
	}

	s.Node(3).Kill()
	s.run("meters erase "+eui, "Erased 1 meter, of which 1")
	wantErased(s.Node(1), s.Node(2))
	await.Until(s, "the held copy's verdict", func() bool {
		said, _ := s.command("status --json").Output()
		return strings.Contains(string(said), `"held_copies":0`)
	})
	s.check(s.Node(3).Start())
	s.check(s.Node(3).WaitReady(s.ctx))
	s.check(s.Node(1).Restart(s.ctx))
	wantErased(s.Nodes()...)
	wantOthers(0)

	// Its counters stay closed, and what it sends from now on is new.
	s.run("meters add " + sessions[1].arguments() + " --profile strong --fport 2 --confirmed")
	s.transmit(station, 4, sessions[1])
	wantOthers(1)
	wantErased(s.Nodes()...)
	s.run("backup site.backup" + withPassphrase)
	s.transmit(station, 1, sessions[1])
	s.transmit(station, 5, sessions[1])
	wantOthers(2)

	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.serveRestored()
	wantOthers(1)
	for _, path := range must(filepath.Glob(filepath.Join(s.work, "new/node101/data/feeds/*/*/*"))) {
		wantNone(path, string(must(os.ReadFile(path))))
	}
}
