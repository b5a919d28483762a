//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/health"
)

func TestASharedAgentSendsAgainWhatARestoreLacks(t *testing.T) {
	t.Parallel()
	c, backup, address := startCluster(t), filepath.Join(t.TempDir(), "backup"), must(localcluster.FreeAddress())
	a := &air{meters: 2000}
	c.register(a.meters)
	list := file(t, "gateways.txt", "0000000000000001 127.0.0.1\n0000000000000002 127.0.0.1\n0000000000000003 127.0.0.1\n")
	c.reweave("credential", "issue", "agent", "all", "--gateways", list, "--out", c.dir)
	agent := start(t, binary, "shared-agent", "--listen", address, "--gateways", list,
		"--credential", filepath.Join(c.dir, "agent-all.pem"), "--network-server", "none", "--spool", t.TempDir())
	for eui := range uint64(3) {
		a.gateways = append(a.gateways, gateway{Gateway: semtechtest.NewGateway(t, 1+eui, address), agent: agent})
		a.gateways[eui].Pull()
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() { defer close(stopped); a.play(stop) }()
	stopAir := sync.OnceFunc(func() { close(stop); <-stopped })
	defer stopAir()

	a.await(t, 3500) // so that the agent can say that it began before the backup
	c.reweave("backup", backup)
	backedUp := a.sent.Load()
	a.await(t, 1000)
	stopAir()
	for _, n := range c.nodes {
		n.Kill()
		check(os.RemoveAll(n.Data))
	}
	check(agent.Stop(t.Context()))
	check(agent.Start())
	c.restore(backup, "--accept-repeats")

	await.Until(t, "each gateway's answer", func() bool { return len(c.resending().In(health.Done)) == len(a.gateways) })
	await.Until(t, "the readings from after the backup", func() bool {
		var printed tally
		printed.addLines(c.reweave("tail", "--no-follow"))
		for n := backedUp; n < a.sent.Load(); n++ {
			if printed.sent[fmt.Sprint(fleet.EUI(uint32(n)%a.meters), "/", 1+uint32(n)/a.meters)] != 1 {
				return false
			}
		}
		return true
	})
}
