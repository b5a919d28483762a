//go:build integration

package forward_test

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

var scale = flag.Int("scale", 1, "times the usual input, for BenchmarkTools")

// BenchmarkTools times the operator's commands on a million meters and 300,000 readings that were
// heard three times, and an agent at 50 frames a second; or on -scale times as much. Run it with -benchtime 1x.
func BenchmarkTools(b *testing.B) {
	b.Setenv("REWEAVE_KAFKA_PASSWORD", "")
	meters, readings := uint32(*scale*1_000_000), *scale*300_000
	c, db, dir := startCluster(b), startPostgres(b), b.TempDir()
	c.otherCopies = 2
	command := func(name string, args ...string) {
		b.Setenv("REWEAVE_CREDENTIAL", c.Dir.Admin())
		p := start(b, append([]string{"sh", "-c", `exec "$@" >/dev/null`, "sh", binary}, args...)...)
		c.time(name, p, func() bool { return !p.Running() })
		if log := logOf(p); log != "" {
			b.Logf("%s: %s", name, log)
		}
	}
	backlog := func(args ...string) {
		p := start(b, c.forwardArgs(args...)...)
		c.time(args[0], p, func() bool { return c.unconfirmed(args[0]) == 0 })
		check(p.Stop(b.Context()))
	}

	command("import", "meters", "import", "--profile", "lean", writeList(dir, meters))
	backup := filepath.Join(dir, "backup")
	c.reweave("backup", backup)
	for _, target := range []string{"postgres", "kafka", "mqtt", "network-server"} {
		c.reweave("consumers", "register", consumerName+"/"+target)
	}
	stop := c.send(meters, 30_000)
	for c.acked.Load() < int64(readings) {
		time.Sleep(10 * time.Millisecond)
	}
	stop()

	oldest := fleet.EUI(0).String()
	command("explain", "explain", oldest, "1")
	command("history", "meters", "history", oldest)
	command("tail", "tail", "--no-follow")
	command("tail --audit", "tail", "--no-follow", "--audit")
	command("export", "meters", "export")
	command("worst", "meters", "worst")
	command("report", "report")
	command("backup", "backup", filepath.Join(dir, "later"))
	backlog("postgres", db.url)
	command("restore", "restore", backup, filepath.Join(dir, "restored"), "--postgres", db.url)

	kafka := must(kfake.NewCluster())
	backlog("kafka", kafka.ListenAddrs()[0])
	kafka.Close()
	mqtt := startMosquitto(b)
	backlog("mqtt", mqtt.url(), "--allow-unsubscribed")
	server := semtechtest.NewNetworkServer(b)
	backlog("network-server", server.Address())
	server.TakeUplinks()

	const seconds = 10
	g, heard := c.startGateway(1<<20, server.Address()), 0
	awaitPage(b, g.http, "/readyz", "200")
	began := time.Now()
	c.time("agent", g.agent, func() bool {
		for ; heard < int(time.Since(began).Seconds()*float64(*scale*50)); heard++ {
			g.Push(semtechtest.Heard(onAir(uint32(heard), 2), 0, uint32(heard), 868.1))
		}
		return time.Since(began) > seconds*time.Second
	})
}

// time prints how long a process takes until done, what it uses, and what the nodes use meanwhile.
func (c *cluster) time(name string, p *localcluster.Process, done func() bool) {
	nodesCPU := func() (cpu time.Duration) {
		for _, n := range c.nodes {
			cpu += n.Usage().CPU
		}
		return cpu
	}
	began, before := time.Now(), nodesCPU()
	for ; !done(); time.Sleep(10 * time.Millisecond) {
		p.Usage() // which notes the peak
	}
	used := p.Usage()
	fmt.Printf("%-15s %7.2f s %7.2f s of CPU %5d MB, nodes %7.2f s of CPU\n",
		name, time.Since(began).Seconds(), used.CPU.Seconds(), used.PeakResident/1e6, (nodesCPU() - before).Seconds())
}

func writeList(dir string, meters uint32) (path string) {
	file := must(os.Create(filepath.Join(dir, "meters.csv")))
	defer file.Close()
	w := bufio.NewWriter(file)
	fmt.Fprintln(w, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,fport,confirmed,adr")
	for meter := range meters {
		s := fleet.Session(meter)
		fmt.Fprintf(w, "0x%v,%v,%x,%x,1,%d,%t,%t\n", fleet.EUI(meter), s.Addr, s.NwkSKey[:], s.AppSKey[:], s.Usual.Port, s.Usual.Confirmed, s.Usual.ADR)
	}
	check(w.Flush())
	return file.Name()
}
