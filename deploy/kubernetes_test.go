//go:build integration

package deploy_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

func TestPodsStartFromEmptyVolumes(t *testing.T) {
	script, err := filepath.Abs("kubernetes/start.sh")
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../docs/kubernetes.md")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	t.Setenv("PATH", filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"))
	t.Chdir(dir)
	addresses := make([]string, 3)
	for i := range addresses {
		addresses[i], err = localcluster.FreeAddress()
		if err != nil {
			t.Fatal(err)
		}
	}
	// The page's own commands, pasted into a shell, where the pods never get ready.
	_, steps, _ := strings.Cut(string(page), "```sh\n")
	steps, _, _ = strings.Cut(steps, "```")
	for i, address := range addresses {
		steps = strings.Replace(steps, fmt.Sprintf("reweave-%d.reweave:7400", i), address, 1)
	}
	run(t, "sh", "-ec", "mkdir -p nodes volume0/data volume1/data volume2/data") // as the pods' first start leaves them
	kubectl := `kubectl() { echo "kubectl $*"; case $1 in rollout) return 1;; exec) HOSTNAME=$3 VOLUME=volume${3#*-} ` + script + ` $6;; esac; }` + "\n"
	said := string(run(t, "sh", "-c", kubectl+steps+"true"))
	if _, err := os.Stat("prod/node1/data"); err != nil {
		t.Errorf("the first state was deleted before the pods were ready:\n%s", said)
	}
	for _, timeout := range strings.Split(said, "--timeout ")[1:] {
		if wait, err := time.ParseDuration(strings.Fields(timeout)[0]); err != nil || wait < 10*time.Minute {
			t.Errorf("a wait is too short to pull an image and make a volume:\n%s", said)
		}
	}
	run(t, "sh", "-ec", "for n in node1 node2 node3; do cp prod/$n/credential.pem nodes/$n.pem; done")
	pod := func(ordinal int, args ...string) *exec.Cmd {
		cmd := exec.Command(script, args...)
		cmd.Env = append(os.Environ(), fmt.Sprint("HOSTNAME=reweave-", ordinal), "CREDENTIALS=nodes", fmt.Sprint("VOLUME=volume", ordinal))
		return cmd
	}
	kill := make([]func(), 3)
	start := func(ordinal int) {
		cmd := pod(ordinal, "--listen", addresses[ordinal])
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		kill[ordinal] = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(kill[ordinal])
	}
	loseVolume := func(ordinal int) {
		kill[ordinal]()
		run(t, "sh", "-ec", fmt.Sprintf("rm -r volume%d; mkdir volume%[1]d", ordinal))
	}
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	// A new node is ready only once it votes in every group.
	allVote := func() {
		await.Until(t, "three ready nodes", func() bool {
			out, _ := exec.Command("reweave", "status", "--credential", "prod/admin.pem").Output()
			time.Sleep(100 * time.Millisecond)
			return strings.Contains(string(out), "healthy")
		})
	}
	for ordinal := range 3 {
		// Its empty node ran on after the first state was stored, and has learnt the topology from a pod that restarted first.
		_ = os.WriteFile(fmt.Sprintf("volume%d/data/topology", ordinal), nil, 0o600) // which it must not be able to store
		start(ordinal)
	}
	allVote()
	if said, err := pod(0, "--first-state").CombinedOutput(); err == nil || !strings.Contains(string(said), "in a cluster already") {
		t.Errorf("a running node that was given a first state said: %s", said)
	}

	loseVolume(0)
	start(0)
	await.Until(t, "the topology from the other nodes", func() bool { return exists("volume0/data/topology") })
	allVote()

	// With every volume lost, on the first day, nothing is left to begin a second cluster from.
	for ordinal := range 3 {
		loseVolume(ordinal)
	}
	for ordinal := range 3 {
		start(ordinal)
		data := fmt.Sprint("volume", ordinal, "/data")
		await.Until(t, "a node to start", func() bool { return exists(data) })
		if exists(data + "/topology") {
			t.Errorf("pod %d has begun a new cluster", ordinal)
		}
	}
}
