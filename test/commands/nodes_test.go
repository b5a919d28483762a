package commands_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.check(s.Node(1).Start())
	await.Until(s, "every group to wait", func() bool {
		said, _ := s.command("cluster accept-loss").CombinedOutput()
		return bytes.Count(said, []byte("\ngroup ")) == 6
	})
	s.refused("cluster accept-loss", "add --yes")
	s.run("cluster accept-loss --yes", "Restarted 7 of 7", "Repeat the removals and erasures of meters")
	// Node 2's machine is gone for good.
	address := must(localcluster.FreeAddress())
	s.run("cluster replace --no-wait 2 "+address, "Node 4 ")
	s.check(must(s.Adopt(4, localcluster.NodeSpec{Address: address})).Start())
	s.transmit(station, 1, fleet...)
	await.Until(s, "new readings", func() bool {
		return len(slices.DeleteFunc(s.lines("tail --no-follow"), func(l line) bool { return l.FCnt != 1 })) == 30
	})

	// Node 3's turns up after all, and is overruled.
	s.check(s.Node(3).Start())
	aside := filepath.Join(s.Dir.NodeData(3), "replicas", "set-aside")
	await.Until(s, "an alert about what was set aside", func() bool { return strings.Contains(s.alerts(), "overruled 7 of its replicas") })
	s.check(s.Node(3).WaitReady(s.ctx)) // the alert counts a file that is still being written
	s.check(os.RemoveAll(aside))
	if alerts := s.alerts(); strings.Contains(alerts, "overruled") {
		t.Errorf("the files are gone, and yet: %s", alerts)
	}
}
