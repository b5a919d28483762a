//go:build integration

package forward_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

var (
	toolsMeters   = flag.Uint("meters", 1_000_000, "the fleet, for BenchmarkTools")
	toolsReadings = flag.Int("readings", 300_000, "how many it sends. An agent gets a six-thousandth of that each second")
	toolsSkipped  = flag.String("skip-tools", "^$", "a pattern for the commands that it leaves out")
	toolsEarlier  = flag.String("earlier", "", "another release's program. Its forwarders are timed in turn with this one's, three times each")
	toolsNodes    = flag.Int("nodes", 3, "in the cluster")
)

// BenchmarkTools times the operator's commands, the forwarders and an agent, on meters that have
// external ids and two tags, and readings that were heard three times. Run it with -benchtime 1x.
func BenchmarkTools(b *testing.B) {
	b.Setenv("REWEAVE_KAFKA_PASSWORD", "")
	meters, readings, skipped := uint32(*toolsMeters), *toolsReadings, regexp.MustCompile(*toolsSkipped)
	c, db, dir := startClusterOf(b, localcluster.Config{Nodes: *toolsNodes}), startPostgres(b), b.TempDir()
	c.otherCopies = 2
	command := func(name string, args ...string) {
		if skipped.MatchString(name) {
			return
		}
		b.Setenv("REWEAVE_CREDENTIAL", c.Dir.Admin())
		p := start(b, append([]string{"sh", "-c", `exec "$@" >/dev/null`, "sh", binary}, args...)...)
		c.time(name, p, func() bool { return !p.Running() })
		if log := logOf(p); log != "" {
			fmt.Print(log)
		}
	}
	programs, sent := []string{binary}, 0
	if *toolsEarlier != "" {
		programs = slices.Repeat([]string{binary, *toolsEarlier}, 3)
	}
	backlog := func(args ...string) {
		for run, program := range programs {
			name := fmt.Sprint(args[0], run)
			if skipped.MatchString(name) {
				return
			}
			probes := must(localcluster.FreeAddress())
			argv := append(c.forwardArgs(args...), "--name", consumerName+"/"+name, "--http", probes)
			if place := map[string]string{"postgres": "--table", "kafka": "--topic"}[args[0]]; run > 0 && place != "" {
				argv = append(argv, place, name)
			}
			argv[0] = program
			p := start(b, argv...)
			c.time(args[0]+", by "+filepath.Base(program), p, func() bool { return forwardedBy(probes) >= sent })
			check(p.Stop(b.Context()))
		}
	}

	list := writeList(dir, meters, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,fport,confirmed,adr,external_id,district", func(meter uint32) string {
		s := fleet.Session(meter)
		return fmt.Sprintf("0x%v,%v,%x,%x,1,%d,%t,%t,%s,D%d", fleet.EUI(meter), s.Addr, s.NwkSKey[:], s.AppSKey[:], s.Usual.Port, s.Usual.Confirmed, s.Usual.ADR, externalID(meter), meter%200)
	})
	command("meters import", "meters", "import", "--profile", "lean", "--tag-column", "district", "--tag", "wave=3", list)
	check(os.Remove(list))
	backup := filepath.Join(dir, "backup")
	command("backup", "backup", backup)
	for _, target := range []string{"postgres", "kafka", "mqtt", "http", "network-server"} {
		for run := range programs {
			c.reweave("consumers", "register", fmt.Sprint(consumerName, "/", target, run))
		}
	}
	c.stride = 7919 // neighbours in the list do not send one after the other
	stop := c.send(meters, 30_000)
	for c.acked.Load() < int64(readings) {
		time.Sleep(10 * time.Millisecond)
	}
	sent = stop()

	oldest, ended := fleet.EUI(0).String(), time.Now()
	for _, line := range []string{
		"status", "status --json", "stations list", "consumers list", "credential list", "report", "report --json", "report --html",
		"meters worst", "meters worst --json --limit 1000", "meters expiring", "meters export --silent",
		"meters show " + oldest, "meters show " + externalID(meters/2), "meters history " + externalID(0), "explain " + oldest + " 1",
		"meters set " + externalID(1) + " --interval 15m",
		"tail --no-follow", "tail --no-follow --audit", "tail --no-follow --meter " + externalID(0), "tail --no-follow --audit --meter " + oldest,
		"tail --no-follow --since " + ended.Add(-time.Second).Format(time.RFC3339), "tail --no-follow --station 0000000000000001",
		"meters export", "meters export --json", "report --read-within 3", "worklist", "alarms list",
	} {
		command(line, strings.Fields(line)...)
	}
	list = writeList(dir, min(meters, 1_000_000), "dev_eui,interval", func(meter uint32) string { return fmt.Sprintf("0x%v,1h", fleet.EUI(meter)) })
	command("meters set --list, of a million", "meters", "set", "--list", list)
	backlog("postgres", db.url)
	command("report --read-within 3 --postgres", "report", "--read-within", "3", "--postgres", db.url)
	command("restore", "restore", backup, filepath.Join(dir, "restored"), "--postgres", db.url)
	check(os.RemoveAll(filepath.Join(dir, "restored")))

	kafka := must(kfake.NewCluster())
	backlog("kafka", kafka.ListenAddrs()[0])
	kafka.Close()
	mqtt := startMosquitto(b)
	backlog("mqtt", mqtt.url(), "--allow-unsubscribed", "--rate", "1000000")
	backlog("http", startReceiver(b).URL)
	server := semtechtest.NewNetworkServer(b)
	backlog("network-server", server.Address(), "--settle-late", "--gateway-rate", "1000000")
	server.TakeUplinks()
	command("meters erase", "meters", "erase", externalID(meters-1), "--yes")

	const seconds = 10
	g, heard := c.startGateway(1<<20, server.Address()), 0
	awaitPage(b, g.http, "/readyz", "200")
	began := time.Now()
	c.time("agent", g.agent, func() bool {
		for ; heard < int(time.Since(began).Seconds()*float64(readings/6000)); heard++ {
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
	fmt.Printf("%-50s %7.2f s %7.2f s of CPU %5d MB, nodes %7.2f s of CPU\n",
		name, time.Since(began).Seconds(), used.CPU.Seconds(), used.PeakResident/1e6, (nodesCPU() - before).Seconds())
}

// forwardedBy asks a forwarder for its count, which is sooner than its confirmations.
func forwardedBy(probes string) (count int) {
	time.Sleep(50 * time.Millisecond)
	response, err := http.Get("http://" + probes + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if found := forwardedCount.FindSubmatch(must(io.ReadAll(response.Body))); found != nil {
		count = int(must(strconv.ParseFloat(string(found[1]), 64)))
	}
	return count
}

var forwardedCount = regexp.MustCompile(`reweave_forward_readings_total\{.*\} (.*)`)

// externalID gives serial numbers that are in another order than the EUIs.
func externalID(meter uint32) string { return fmt.Sprintf("W-%010d", uint64(meter)*7919%1_000_000_007) }

func writeList(dir string, meters uint32, header string, row func(meter uint32) string) (path string) {
	file := must(os.Create(filepath.Join(dir, "meters.csv")))
	defer file.Close()
	w := bufio.NewWriter(file)
	fmt.Fprintln(w, header)
	for meter := range meters {
		fmt.Fprintln(w, row(meter))
	}
	check(w.Flush())
	return file.Name()
}
