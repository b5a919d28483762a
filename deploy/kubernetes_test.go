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
	run(t, "go", "build", "-o", dir+"/bin/reweave", "../cmd/reweave")
	t.Setenv("PATH", dir+"/bin:"+os.Getenv("PATH"))
	t.Chdir(dir)
	addresses := make([]string, 3)
	for i := range addresses {
		addresses[i], err = localcluster.FreeAddress()
		if err != nil {
			t.Fatal(err)
		}
	}
	// The page's own commands, pasted into a shell, where the pods take too long to start.
	_, steps, _ := strings.Cut(string(page), "```sh\n")
	steps, _, _ = strings.Cut(steps, "```")
	for i, address := range addresses {
		steps = strings.Replace(steps, fmt.Sprintf("reweave-%d.reweave:7400", i), address, 1)
	}
	const kubectl = `kubectl() { echo "kubectl $*"; case $1 in wait|rollout) return 1;; esac; }` + "\n"
	said := string(run(t, "sh", "-c", kubectl+steps+"true"))
	if strings.Contains(said, "kubectl delete") {
		t.Errorf("the first state was deleted before any pod had it:\n%s", said)
	}
	_, timeout, _ := strings.Cut(said, "--timeout ")
	if wait, err := time.ParseDuration(strings.TrimSpace(timeout)); err != nil || wait < 10*time.Minute {
		t.Errorf("the wait is too short to pull an image and make a volume:\n%s", said)
	}
	pod := func(ordinal int) (kill func(), log *strings.Builder) {
		volume := fmt.Sprint("volume", ordinal)
		run(t, "sh", "-c", "rm -rf "+volume+"; mkdir "+volume)
		cmd, log := exec.Command(script, "--listen", addresses[ordinal]), new(strings.Builder)
		cmd.Env = append(os.Environ(), fmt.Sprint("HOSTNAME=reweave-", ordinal), "CREDENTIALS=nodes", "GENESIS=genesis", "VOLUME="+volume)
		cmd.Stderr = log
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(kill)
		return kill, log
	}
	// A new node is ready only once it votes in every group.
	allVote := func() {
		await.Until(t, "three ready nodes", func() bool {
			out, _ := exec.Command("reweave", "status", "--credential", "prod/admin.pem").Output()
			time.Sleep(100 * time.Millisecond)
			return strings.Contains(string(out), "healthy")
		})
	}
	kill, _ := pod(0)
	pod(1)
	pod(2)
	allVote()

	// A lost volume, where the secret has been forgotten for two days.
	kill()
	run(t, "sh", "-ec", "touch -d '2 days ago' prod/node1/data/topology; tar -czf genesis/node1.tar.gz -C prod/node1/data .")
	kill, log := pod(0)
	await.Until(t, "the topology from the other nodes", func() bool {
		_, err := os.Stat("volume0/data/topology")
		return err == nil
	})
	allVote()
	kill()
	if !strings.Contains(log.String(), "starts empty") {
		t.Errorf("the old first state was used:\n%s", log)
	}
}
