package commands_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func TestInitMakesAClusterThatStarts(t *testing.T) {
	t.Parallel()
	s := &site{T: t, Cluster: &localcluster.Cluster{}, ctx: t.Context(), work: t.TempDir()}
	s.refused("cluster init c 127.0.0.1:1 127.0.0.1:2", "at least 3")
	s.refused("cluster init c 127.0.0.1:1 127.0.0.1:2 127.0.0.1", "not host:port")
	command := "cluster init c --shards 3"
	for zone := range 3 {
		command += fmt.Sprintf(" %s@z%d", must(localcluster.FreeAddress()), zone)
	}
	s.run(command, "reweave serve --credential c/node3/credential.pem --data c/node3/data")
	s.refused(command, "not empty")
	s.run("credential issue admin spare --authority c/authority.pem --credential c/admin.pem")
	for id := 1; id <= 3; id++ {
		node := s.command(fmt.Sprintf("serve --credential c/node%d/credential.pem --data c/node%[1]d/data --http %s", id, must(localcluster.FreeAddress())))
		s.check(node.Start())
		t.Cleanup(func() { _ = node.Wait() }) // the test's context has killed it
	}
	s.run("consumers register c --credential admin-spare.pem", "is registered")
}

// bringIn runs a command that waits for a new node, and starts that node, with
// traffic all the while.
func (tr *traffic) bringIn(command string, id uint32, address string) {
	tr.Helper()
	cmd, said := tr.command(command), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = said, said
	done := make(chan error, 1)
	go func() { done <- cmd.Run() }()
	await.Until(tr, "the new node's credential", func() bool {
		_, err := os.Stat(tr.Dir.NodeCredential(id))
		return err == nil || len(done) > 0
	})
	tr.check(must(tr.Adopt(id, localcluster.NodeSpec{Address: address})).Start())
	await.Until(tr, command, func() bool {
		tr.round()
		return len(done) > 0
	})
	if err := <-done; err != nil || !bytes.Contains(said.Bytes(), []byte("7 of 7 groups are in place")) {
		tr.Fatalf("reweave %s: %v\n%s", command, err, said)
	}
}

func TestEveryFirstNodeCanGoWhileClientsRun(t *testing.T) {
	tr := newSite(t).startTraffic()
	tr.round()
	tr.refused("cluster remove 1", "add a node first")
	tr.refused("cluster replace 1", "still running")
	tr.refused("cluster drain 9", "no node 9")
	tr.run("cluster accept-loss --yes", "No group is waiting")

	fourth := must(localcluster.FreeAddress())
	tr.bringIn("cluster add "+fourth, 4, fourth)
	tr.run("cluster add "+fourth, "Node 4 ")
	tr.run("cluster drain 1")
	tr.run("cluster remove 1", "Node 1 is removed")
	tr.Node(1).Kill()
	tr.round()

	tr.Node(2).Kill()
	tr.bringIn("cluster replace 2", 5, tr.Node(2).Address)
	sixth := must(localcluster.FreeAddress())
	tr.bringIn("cluster replace 3 "+sixth, 6, sixth)
	tr.Node(3).Kill()
	tr.Node(5).Kill() // the last address that any credential was issued with
	tr.round()
	tr.expectNoDoubt()
	tr.delivered(tr.rounds * len(tr.fleet))
	if text := must(os.ReadFile(tr.Dir.Admin())); !bytes.Contains(text, []byte(sixth)) {
		t.Error("the admin's credential does not list the newest node")
	}
}

func TestAcceptLossRestartsAClusterThatLostTwoDisks(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	await.Until(s, "the first readings", func() bool { return len(s.lines("tail --no-follow")) == 30 })
	await.Until(s, "three copies of each", func() bool { return s.storedReadings(s.admin) == 3*30 })
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.check(s.Node(1).Start())
	await.Until(s, "every group to wait", func() bool {
		said, _ := s.command("cluster accept-loss").CombinedOutput()
		return bytes.Count(said, []byte("\ngroup ")) == 6
	})
	s.refused("cluster accept-loss", "add --yes")
	s.refused("cluster accept-loss --yes 0 6", "group 1 waits too")
	s.run("cluster accept-loss --yes", "gives up the nodes [2 3]", "Restarted 7 of 7", "Repeat the removals and erasures of meters")
	// Node 2's machine is gone for good.
	address := must(localcluster.FreeAddress())
	s.run("cluster replace --no-wait 2 "+address, "Node 4 ")
	s.check(must(s.Adopt(4, localcluster.NodeSpec{Address: address})).Start())
	s.open()
	s.transmit(station, 1, fleet...)
	await.Until(s, "new readings", func() bool {
		return len(slices.DeleteFunc(s.lines("tail --no-follow"), func(l line) bool { return l.FCnt != 1 })) == 30
	})

	// Both turn up after all.
	s.requireGivenUp(s.Node(2))
	s.requireGivenUp(s.Node(3))
	if alerts := s.alerts(); !strings.Contains(alerts, "node:3 is refused") {
		t.Errorf("the alerts are: %s", alerts)
	}
	// With the survivors gone, their disks still serve.
	s.Node(1).Kill()
	s.Node(4).Kill()
	s.check(errors.Join(s.Node(2).Start(), s.Node(3).Start()))
	old := must(client.New(s.credential("admin:salvage"), client.Options{Servers: []string{s.Node(2).Address, s.Node(3).Address}}))
	defer old.Close()
	await.Until(s, "the first readings on the old disks", func() bool {
		_ = old.Vouch(s.ctx, 2, 3) // they may not have met yet
		return s.storedReadings(old) == 2*30
	})
}

// storedReadings adds up those of every replica that answers.
func (s *site) storedReadings(admin *client.Client) (readings uint64) {
	for _, n := range must(admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
		for _, r := range n.Replicas {
			readings += r.Totals.GetReadingsClean()
		}
	}
	return readings
}

// requireGivenUp starts a node on its old disk, and waits for it to end with its advice.
func (s *site) requireGivenUp(n *localcluster.Node) {
	s.Helper()
	s.check(n.Start())
	await.Until(s, "the end of a node that was given up", func() bool { return n.Crash() != nil })
	if err := n.Crash(); !strings.Contains(err.Error(), "start the node with an empty data directory") {
		s.Fatal(err)
	}
}

func TestADamagedRecordHoldsUpNoAcceptedLoss(t *testing.T) {
	s := newSite(t)
	s.check(os.WriteFile(s.Dir.Admin()+".changes", []byte("{"), 0o600))
	s.Node(2).Kill()
	s.Node(3).Kill()
	s.acceptLoss("Warning: ", "with this credential file too", "Restarted ")
}
