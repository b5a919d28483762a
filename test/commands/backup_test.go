package commands_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/provision"
)

const withPassphrase = " REWEAVE_PASSPHRASE=only-for-these-tests"

// serveRestored starts the nodes that were restored to the directory "new", in the lost ones' places.
func (s *site) serveRestored() []*localcluster.Process {
	nodes := s.startRestored("new")
	s.admitAdmin("new")
	s.awaitHealthy()
	s.open()
	return nodes
}

func (s *site) startRestored(name string) []*localcluster.Process {
	var addresses []string
	for _, lost := range s.Nodes() {
		addresses = append(addresses, lost.Address)
	}
	return s.startAt(name, addresses)
}

func (s *site) startAt(name string, addresses []string) (nodes []*localcluster.Process) {
	dir := provision.Dir(filepath.Join(s.work, name))
	for i, address := range addresses {
		id := uint32(101 + i)
		p := &localcluster.Process{Log: dir.Node(id) + ".log",
			Argv: []string{program, "serve", "--credential", dir.NodeCredential(id), "--data", dir.NodeData(id), "--listen", address}}
		s.check(p.Start())
		s.Cleanup(func() {
			p.Kill()
			if s.Failed() {
				s.Log(p.LogTail())
			}
		})
		nodes = append(nodes, p)
	}
	return nodes
}

func (s *site) awaitHealthy() {
	s.Helper()
	await.Until(s, "a healthy cluster", func() bool { return s.command("status --nodes-only").Run() == nil })
}

func TestARestoredClusterTakesTheLostOnesPlace(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	thief := s.credential("consumer:thief")
	s.run("credential revoke consumer thief")
	s.run("consumers register billing")
	s.transmit(station, 0, fleet...)
	s.delivered(30)
	s.lines("tail --no-follow --subscription billing")
	s.transmit(station, 1, fleet...)
	late := newMeter(30, 0)
	s.transmit(station, 0, late)
	// A report that was still held would get its verdict in the restored cluster.
	await.Until(s, "a kept frame that has its verdict", func() bool {
		said, err := s.command("status --json").Output() // which fails for as long as a node stalls
		return err == nil && strings.Contains(string(said), `"waiting":1`) && strings.Contains(string(said), `"held_copies":0`)
	})
	s.Node(1).Kill()
	s.run("backup site.backup" + withPassphrase)
	s.transmit(station, 2, fleet...)
	s.delivered(90)
	s.lines("tail --no-follow --cursors place.json")
	s.Node(2).Kill()
	s.Node(3).Kill()

	s.run("restore site.backup new --accept-repeats"+withPassphrase, "30 sessions", "node101")
	nodes := s.serveRestored()
	if _, err := s.client(thief).Topology(s.ctx); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a revoked credential got %v", err)
	}
	if got := counters(s.lines("tail --no-follow")); got != "map[1:30]" {
		t.Errorf("the backup held the counters %s, and only 1 was unconfirmed", got)
	}
	if reports := s.lines("tail --no-follow --audit"); len(reports) > 0 {
		t.Errorf("the backup held these reports: %+v", reports)
	}
	s.transmit(station, 1, fleet...)
	s.transmit(station, 3, fleet...)
	meter := late.joined()
	meter.Profile, meter.Fport, meter.Confirmed = api.Profile_PROFILE_STRONG, 2, true
	must(s.admin.PutMeters(s.ctx, meter))
	if got := counters(s.delivered(61)); got != "map[0:1 1:30 3:30]" {
		t.Errorf("the feed has the counters %s", got)
	}
	// The subscription may have been sent counter 1 after the backup, and either reader the kept frame's reading, had its meter been imported.
	for _, reader := range []string{"--cursors place.json", "--subscription billing"} {
		if got := counters(s.lines("tail --no-follow " + reader)); got != "map[3:30]" {
			t.Errorf("tail %s gave the counters %s", reader, got)
		}
	}
	for replay, want := range map[string]string{"tail --cursors place.json --replay": "map[0:1]", "consumers replay billing": "map[0:1 1:30]"} {
		if got := counters(s.lines(replay)); got != want {
			t.Errorf("%s gave the counters %s", replay, got)
		}
	}
	// Shard 9 might have come from a split that the restore undid.
	s.check(s.admin.Confirm(s.ctx, "billing", client.Cursors{0: 0, 9: 5}))
	var doubted uint64
	for _, span := range must(s.admin.GetConsumer(s.ctx, "billing")).InDoubt {
		doubted += span.To - span.From - span.Gap
	}
	if doubted != 31 {
		t.Errorf("%d readings are in doubt, want 31", doubted)
	}

	await.Until(s, "status to tell of counter 2, which only the lost cluster had", func() bool {
		said, _ := s.command("status").Output()
		return bytes.Contains(said, []byte("were lost"))
	})

	// A node with an empty disk gets what came before the log, too.
	nodes[0].Kill()
	s.check(os.RemoveAll(filepath.Join(s.work, "new/node101/data")))
	s.check(nodes[0].Start())
	s.awaitHealthy()
	for _, n := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
		var sessions uint64
		for _, r := range n.Replicas {
			sessions += r.Totals.GetSessions()
		}
		if sessions != 31 {
			t.Errorf("node %d has %d sessions", n.Id, sessions)
		}
	}
}

func TestABadBackupChangesNothing(t *testing.T) {
	s := newSite(t)
	fleet := s.register(3000)
	s.refused("backup site.backup", "REWEAVE_PASSPHRASE")
	s.refused("backup site.backup REWEAVE_PASSPHRASE=short", "at least 16")
	s.refused("backup "+s.Dir.Authority()+withPassphrase, "is not a backup")
	s.refused("backup site.backup --authority nowhere"+withPassphrase, "needs the cluster's authority")
	s.run("backup site.backup" + withPassphrase)
	whole := must(os.ReadFile(filepath.Join(s.work, "site.backup")))
	if bytes.Contains(whole, []byte("PRIVATE KEY")) || bytes.Contains(whole, fleet[0].NwkSKey[:]) {
		t.Error("the backup shows a key")
	}
	s.write("cut", string(whole[:len(whole)-1]))
	s.write("text", "dev_eui,dev_addr\n")
	for line, why := range map[string]string{
		"site.backup new --accept-repeats REWEAVE_PASSPHRASE=another": "the passphrase is wrong",
		"cut new --accept-repeats" + withPassphrase:                   "cut short or damaged",
		"text new --accept-repeats" + withPassphrase:                  "not a Reweave backup",
		"site.backup new" + withPassphrase:                            "--postgres URL",
		"site.backup . --accept-repeats" + withPassphrase:             "is not empty",
	} {
		s.refused("restore "+line, why)
		if left := must(os.ReadDir(s.work)); len(left) != 3 {
			t.Fatalf("restore %s left %v", line, left)
		}
	}
}

func TestAdminCallsAreLoggedAndGetNoKey(t *testing.T) {
	s := newSite(t)
	fleet := s.register(2)
	s.run("meters remove 70b3d57ed0000001")
	erase := "meters erase"
	for number := range 40 {
		erase += fmt.Sprintf(" %016x", newMeter(100+number, 0).eui)
	}
	s.run(erase)
	s.run("credential revoke station " + gateway)
	if _, err := s.client(s.credential("consumer:billing")).GetStatus(s.ctx, &api.StatusRequest{}); err == nil {
		t.Error("a consumer got the status")
	}
	conn := must(grpc.NewClient(s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(s.Admin.ClientTLS())), grpc.WithNoProxy()))
	defer conn.Close()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	if _, err := must(backuppb.NewBackupClient(conn).Export(ctx, &backuppb.ExportRequest{})).Recv(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("an admin who asked for a shard got %v", err)
	}

	var logs string
	for _, n := range s.Nodes() {
		logs += string(must(os.ReadFile(n.Log)))
	}
	for _, want := range [][]string{
		{`"call":"PutMeters"`, `"by":"admin:admin"`, `"from":"127.`, `"outcome":"OK"`, `"meters":2`},
		{`"call":"RemoveMeters"`, "70b3d57ed0000001"},
		{`"call":"EraseMeters"`, fmt.Sprintf("%016x", newMeter(139, 0).eui)},
		{`"call":"ChangeTopology"`, "station:" + gateway},
		{`"call":"GetStatus"`, `"by":"consumer:billing"`, "PermissionDenied"},
		{`"call":"Export"`, "PermissionDenied"},
	} {
		if !slices.ContainsFunc(strings.Split(logs, "\n"), func(line string) bool {
			return !slices.ContainsFunc(want, func(part string) bool { return !strings.Contains(line, part) })
		}) {
			t.Errorf("no line has %q", want)
		}
	}
	key := fleet[0].NwkSKey[:]
	for _, spelling := range []string{string(key), hex.EncodeToString(key), base64.StdEncoding.EncodeToString(key)} {
		if strings.Contains(logs, spelling) {
			t.Errorf("the log has a key, as %s", spelling)
		}
	}
}
