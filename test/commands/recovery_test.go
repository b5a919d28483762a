package commands_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// open is an operator who has nothing to tell a recovering cluster.
func (s *site) open() {
	s.Helper()
	s.eventually("credential admit --all")
	s.eventually("cluster recovered --yes --force")
}

// readmit brings back nodes that were given up.
func (s *site) readmit(ids ...uint32) {
	s.Helper()
	for _, id := range ids {
		s.eventually(fmt.Sprint("credential admit node ", id))
	}
	for _, id := range ids {
		s.check(s.Node(id).StartEmpty())
	}
}

func (s *site) eventually(line string) {
	s.Helper()
	await.Until(s, line, func() bool { return s.command(line).Run() == nil })
}

// admitAdmin lets the lost cluster's admin into the one that was restored to a directory.
func (s *site) admitAdmin(dir string) {
	s.Helper()
	s.eventually("credential admit admin admin --credential " + dir + "/admin.pem")
}

func (s *site) killAll() {
	for _, n := range s.Nodes() {
		n.Kill()
	}
}

func (s *site) importFleet(file string, next uint32, fleet ...meter) {
	s.Helper()
	list := "dev_eui,dev_addr,nwk_s_key,app_s_key,profile,fport,confirmed,next_fcnt\n"
	for _, m := range fleet {
		list += fmt.Sprintf("%016x,0x%08x,%x,%x,strong,2,true,%d\n", m.eui, uint32(m.Addr), m.NwkSKey[:], m.AppSKey[:], next)
	}
	s.write(file, list)
	s.run("meters import " + file)
}

// answerTo returns the code with which some node answers a credential's first call.
func (s *site) answerTo(credential *client.Credential) codes.Code {
	c := must(client.New(credential, client.Options{Patience: time.Millisecond}))
	defer c.Close()
	var err error
	await.Until(s, "some node to answer", func() bool {
		_, err = c.Topology(s.oneStep())
		return status.Code(err) != codes.Unavailable || strings.Contains(err.Error(), "credential admit --serial "+pki.Serial(credential.Certificate()))
	})
	return status.Code(err)
}

func TestARestoredClusterDecryptsNothingWithAKeyThatHasChangedSinceItsBackup(t *testing.T) {
	s := newSite(t)
	fleet := s.register(30)
	var refusal atomic.Value
	station := s.station(s.credential("station:"+gateway), client.StationOptions{OnRefusal: func(r *api.Refusal) {
		if r.Reason == api.RefusalReason_REFUSAL_REASON_RECOVERING {
			refusal.Store(r.Detail)
		}
	}})
	s.run("backup site.backup" + withPassphrase)
	s.killAll()
	rekeyed := &fleet[29]
	rekeyed.AppSKey[0]++
	rekeyedAt := time.Now().UTC().Format(time.RFC3339Nano)
	s.check(station.Offer(rekeyed.report(0), time.Time{}))

	s.run("restore site.backup new --accept-repeats"+withPassphrase, "TAKE NO REPORTS", "under three hours", "reweave cluster recovered")
	nodes := s.startRestored("new")
	s.admitAdmin("new")
	s.eventually("credential admit station " + gateway)
	s.awaitHealthy()
	await.Until(s, "an answer to the station", func() bool { return refusal.Load() != nil || len(s.lines("tail --no-follow")) > 0 })
	s.delivered(0)
	if said := refusal.Load().(string); !strings.Contains(said, "reweave cluster recovered") {
		t.Errorf("the station was told %q", said)
	}
	s.refused("status", "0 of 6 shards take reports")
	s.refused("status --json", `"kind":"recovering","state":"unavailable"`)
	s.refused("status --json", "in their order, repeat each import and `reweave meters set`")
	await.Until(s, "the log's reminder", func() bool {
		return strings.Contains(string(must(os.ReadFile(nodes[0].Log))), "the cluster waits for its operator")
	})

	s.refused("cluster recovered --yes", "30 current sessions that it has not been given")
	for _, list := range []string{"north.csv", "north.csv", "export.csv"} {
		s.importFleet(list, 1, fleet[:20]...)
		s.refused("cluster recovered --yes", "10 current sessions that it has not been given")
	}
	s.importFleet("south.csv", 1, fleet[20:]...)
	s.refused("cluster recovered", "add --yes")
	for _, n := range nodes { // a restart opens nothing, and forgets no import
		n.Kill()
		s.check(n.Start())
	}
	s.awaitHealthy()
	s.delivered(0)
	s.run("cluster recovered --yes", "The cluster is open")
	// The frame was heard before the import, so it may have either key until the operator says when that changed.
	await.Until(s, "the frame's verdict", func() bool { return len(s.lines("tail --no-follow --audit")) > 0 })
	s.run("tail --no-follow --audit", "key_in_doubt")
	s.delivered(0)
	s.run("meters import south.csv --old-key-until " + rekeyedAt)
	if got := s.delivered(1)[0].Payload; got != hex.EncodeToString(rekeyed.payload(0)) {
		t.Errorf("the reading is %s", got)
	}
	s.run("cluster recovered", "waits for nothing")
}

// keepHolding counts what a running subscription gets.
func (s *site) keepHolding(c *client.Client, name string) (awaitCount func(int64)) {
	var got atomic.Int64
	ended := make(chan error, 1)
	go func() {
		ended <- c.NewSubscription(name, client.SubscribeOptions{}).Run(s.ctx, func(b *api.ReadingBatch) error {
			got.Add(int64(len(b.Readings)))
			return nil
		})
	}()
	return func(want int64) {
		s.Helper()
		await.Until(s, fmt.Sprint(want, " readings for ", name), func() bool { return got.Load() >= want || len(ended) > 0 })
		if len(ended) > 0 {
			s.Fatal(name, ": ", <-ended)
		} else if got.Load() != want {
			s.Fatalf("%s got %d readings, want %d", name, got.Load(), want)
		}
	}
}

func TestHoldersThatBeganAfterTheBackupGoOnThroughARestore(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	s.delivered(30)
	s.lines("tail --no-follow --subscription ops/restarted")
	s.run("backup site.backup" + withPassphrase)
	reader := s.client(s.credential("consumer:ops"))
	restarted, later := s.keepHolding(reader, "ops/restarted"), s.keepHolding(reader, "ops/later")
	s.eventually("consumers list ops/later")
	s.transmit(station, 1, fleet...)
	restarted(30)
	later(30)
	s.killAll()

	s.run("restore site.backup new --accept-repeats"+withPassphrase, "Consumer ops/restarted has missed those that it had not read")
	s.startRestored("new")
	s.admitAdmin("new")
	s.eventually("credential admit station " + gateway)
	await.Until(s, "the reader to be listed", func() bool {
		said, _ := s.command("status").Output()
		return strings.Contains(string(said), "Not admitted: consumer:ops")
	})
	s.run("credential admit consumer ops")
	s.eventually("consumers list ops/later")
	s.refused("consumers remove ops/later --yes", "while the cluster recovers")
	s.run("cluster recovered --yes --force", "ops/later, ops/restarted")
	s.transmit(station, 2, fleet...)
	restarted(60)
	later(60)

	s.run("consumers remove ops/later --yes")
	s.transmit(station, 3, fleet...)
	restarted(90)
	if must(s.admin.IsRegistered(s.ctx, "ops/later")) {
		t.Error("a holder has brought back a name that was removed")
	}
}

func TestAHolderGoesOnThroughTheLossOfItsName(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	var holder func(int64)
	s.loseAndWait(func() {
		holder = s.keepHolding(s.admin, "lost")
		s.transmit(station, 0, fleet...)
		holder(30)
	})
	s.refused("status", "0 of 6 shards take reports")
	s.run("cluster accept-loss", "TAKE NO REPORTS")
	s.eventually("consumers list lost")
	s.open()
	s.transmit(station, 1, fleet...)
	holder(60)
}

func TestAnAcceptedLossRevivesNoCredentialThatAProgramRevoked(t *testing.T) {
	s := newSite(t)
	leaked, successor, boss := s.credential("consumer:billing"), s.credential("consumer:billing"), s.credential("admin:boss")
	s.loseAndWait(func() { s.revokeByAPI(leaked, boss) })
	expect := func(want ...codes.Code) {
		t.Helper()
		await.Until(s, fmt.Sprint("the answers ", want), func() bool { // a node may be a moment behind
			got := []codes.Code{s.answerTo(leaked), s.answerTo(boss), s.answerTo(successor)}
			if got[0] == codes.OK || got[1] == codes.OK {
				t.Fatal("a revoked credential is not refused")
			}
			return slices.Equal(got, want)
		})
	}
	expect(codes.Unavailable, codes.Unavailable, codes.Unavailable)
	if _, err := s.client(boss).GetStatus(s.ctx, &api.StatusRequest{}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the revoked admin got %v", err)
	}
	s.run("cluster recovered --yes", "consumer:billing (serial "+pki.Serial(successor.Certificate()))
	expect(codes.Unauthenticated, codes.Unauthenticated, codes.Unauthenticated)
	s.run("credential admit --serial " + pki.Serial(successor.Certificate()))
	expect(codes.Unauthenticated, codes.Unauthenticated, codes.OK)
}

func (s *site) revokeByAPI(credentials ...*client.Credential) {
	for _, c := range credentials {
		must(s.admin.ChangeTopology(s.ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: &api.Revocation{Serial: pki.Serial(c.Certificate())}}}))
	}
}

func TestAnAcceptedLossRevivesNoStationOrNodeThatAProgramRevoked(t *testing.T) {
	s := newSite(t)
	leaked, sound, node := s.credential("station:00800000a000dead"), s.credential("station:"+gateway), s.credential("node:4")
	s.loseAndWait(func() { s.revokeByAPI(leaked, node) })
	greeting := func(station *client.Credential) codes.Code {
		_, err := must(api.NewStationClient(s.dial(station.ClientTLS())).Offer(s.ctx)).Recv()
		return status.Code(err)
	}
	if _, err := peerpb.NewPeerClient(s.dial(node.ClientTLS())).GetTopology(s.ctx, &api.GetTopologyRequest{}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the revoked node got %v", err)
	}
	if greeting(leaked) != codes.Unauthenticated || greeting(sound) != codes.Unauthenticated {
		t.Fatal("a station that may have been revoked is not refused")
	}
	s.refused("cluster recovered --yes", "it refuses 2 credentials of stations")
	s.run("cluster recovered --yes --force", "Warning: it refuses 2")
	s.refused("status", "Some stations are refused")
	s.run("credential admit station " + gateway)
	await.Until(s, "only the sound station to be let in", func() bool { return greeting(sound) == codes.OK && greeting(leaked) == codes.Unauthenticated })
	s.revokeByAPI(leaked)
	await.Until(s, "the alert to end", func() bool {
		said, _ := s.command("status").Output()
		return len(said) > 0 && !strings.Contains(string(said), "Some stations are refused")
	})
}

func TestAMetersHistoryShowsWhatARestoreHasForgotten(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(2), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 8, fleet[0])
	s.delivered(1)
	s.lines("tail --no-follow --subscription billing") // so the backup has only the other meter's reading
	s.transmit(station, 8, fleet[1])
	s.delivered(2)
	s.run("backup site.backup" + withPassphrase)
	s.transmit(station, 9, fleet...)
	s.transmit(station, 10, fleet...)
	s.killAll()
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.serveRestored()
	for _, fcnt := range []uint32{11, 13} {
		s.transmit(station, fcnt, fleet...)
	}
	s.delivered(5)
	s.run(fmt.Sprintf("meters history %016x", fleet[0].eui), "2 delivered, 1 lost, perhaps some forgotten", "gap: any readings are forgotten", "The restore of")
	s.run(fmt.Sprintf("meters history %016x", fleet[1].eui), "3 delivered, 1 lost, 2 forgotten", "gap: 2 forgotten")
}
