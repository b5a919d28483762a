package localcluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

func TestAClusterComesBackAsItWas(t *testing.T) {
	elsewhere := filepath.Join(t.TempDir(), "a disk")
	config := localcluster.Config{Dir: t.TempDir(), Binary: clustertest.Binary(t), Shards: 4, Specs: []localcluster.NodeSpec{{Data: elsewhere}}}
	cluster := clustertest.Start(t, config)
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	key := []byte("sixteen byte key")
	if _, err := admin.PutMeters(t.Context(), &api.Meter{DevEui: 9, DevAddr: 9, NwkSKey: key, AppSKey: key, Profile: api.Profile_PROFILE_LEAN, Fport: 1}); err != nil {
		t.Fatal(err)
	}
	if files, _ := os.ReadDir(elsewhere); len(files) == 0 {
		t.Error("the first node's data is not where it was asked to be")
	}
	if _, err := localcluster.Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "running already") {
		t.Errorf("a second start: %v", err)
	}

	if err := cluster.Node(2).Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.AddNode(t.Context(), localcluster.NodeSpec{}); err != nil {
		t.Fatal(err)
	}
	if err := cluster.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Stop(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.Close()

	if _, err := localcluster.Start(t.Context(), localcluster.Config{Dir: config.Dir, Nodes: 3}); err == nil || !strings.Contains(err.Error(), "has 4 nodes, not 3") {
		t.Errorf("a start with another size: %v", err)
	}
	if nodes := clustertest.Start(t, config).Nodes(); len(nodes) != 4 {
		t.Errorf("it came back with %d nodes", len(nodes))
	}
	if _, err := admin.GetMeter(t.Context(), 9); err != nil {
		t.Errorf("the meter is gone: %v", err)
	}
}

func TestAClusterComesBackWithTheNodeThatReplacedAnother(t *testing.T) {
	config := localcluster.Config{Dir: t.TempDir(), Binary: clustertest.Binary(t), Shards: 2}
	cluster := clustertest.Start(t, config)
	cluster.Node(2).Kill()
	replace := exec.CommandContext(t.Context(), config.Binary, "cluster", "replace", "2", "--no-wait", "--credential", cluster.Dir.Admin())
	if out, err := replace.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := cluster.Stop(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.Close()
	if again := clustertest.Start(t, config); len(again.Nodes()) != 3 || again.Node(2) != nil || !again.Node(4).Ready() {
		t.Errorf("it came back on %v", again.Servers())
	}
}

func TestAFailedStartSaysWhy(t *testing.T) {
	_, err := localcluster.Start(t.Context(), localcluster.Config{
		Dir: t.TempDir(), Binary: clustertest.Binary(t), ServeFlags: func(uint32) []string { return []string{"--no-such-flag"} },
	})
	if err == nil || !strings.Contains(err.Error(), "no-such-flag") {
		t.Errorf("got %v", err)
	}
}
