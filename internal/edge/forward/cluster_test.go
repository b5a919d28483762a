//go:build integration

// These tests run the installed binary against real nodes, Mosquitto and
// PostgreSQL, each started here on loopback.
package forward_test

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

const consumerName = "ops"

var (
	binary string
	fleet  = sim.Fleet{Seed: 1, Format: frame.Default(), Profile: frame.Lean}
)

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "reweave"))
	defer os.RemoveAll(dir)
	install := exec.Command("go", "install", "fernmoor.example/reweave/cmd/...")
	install.Env, install.Stderr = append(os.Environ(), "GOBIN="+dir, "CGO_ENABLED=0"), os.Stderr // as for a gateway
	check(install.Run())
	binary = filepath.Join(dir, "reweave")
	check(os.Setenv("REWEAVE_KAFKA_PASSWORD", "secret-word"))
	check(os.Setenv("REWEAVE_HTTP_SECRET", "b25seSBmb3IgdGhlc2UgdGVzdHMsIGFuZCBwdWJsaWM="))
	check(os.Setenv("REWEAVE_PASSPHRASE", "only for these tests"))
	// Each test has four cores, unless a flag says otherwise. Those that depend on timing run alone.
	check(flag.Set("test.parallel", strconv.Itoa(max(1, runtime.NumCPU()/4))))
	m.Run()
}

// check and must are for the steps that set the scene.
func check(err error) {
	if err != nil {
		failure.Raise(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func file(t testing.TB, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	check(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func run(t testing.TB, argv ...string) (output string) {
	runtime.LockOSThread() // a command may be set to die with its thread, so no goroutine that ends threads must get it
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = os.TempDir()
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, out)
	}
	return string(out)
}

// start runs a program until the test ends, and shows its log if that fails.
func start(t testing.TB, argv ...string) *localcluster.Process {
	p := &localcluster.Process{Argv: argv, Log: file(t, "log", "")}
	check(p.Start())
	t.Cleanup(func() {
		p.Kill()
		if t.Failed() {
			t.Logf("%v:\n%s", argv, p.LogTail())
		}
	})
	return p
}

func logOf(p *localcluster.Process) string { return string(must(os.ReadFile(p.Log))) }

type cluster struct {
	*localcluster.Cluster
	t     testing.TB
	dir   string // for credentials
	nodes []*localcluster.Node
	admin *client.Client
	acked atomic.Int64 // of the load
	// otherCopies of each reading in the load come from other stations, and are not waited for.
	otherCopies int
	// stride, if set, is a prime by which the load steps through the meters.
	stride uint64
	// holdsBack, if set, says whether the load must wait before it offers the reading with a number.
	holdsBack func(number int) bool
}

func startCluster(t testing.TB) *cluster { return startClusterOf(t, localcluster.Config{}) }

func startClusterOf(t testing.TB, config localcluster.Config) *cluster {
	config.Dir, config.Binary = cmp.Or(config.Dir, t.TempDir()), binary
	c := &cluster{t: t, dir: t.TempDir(), Cluster: must(localcluster.Start(t.Context(), config))}
	c.nodes, c.admin = c.Nodes(), must(client.New(c.Admin, client.Options{}))
	t.Cleanup(func() {
		for _, crash := range c.Crashes() {
			t.Error(crash)
		}
		c.admin.Close()
		c.Close()
	})
	failure.Contain(t)
	c.reweave("credential", "issue", "consumer", consumerName, "--out", c.dir)
	return c
}

// reweave runs a command as the admin.
func (c *cluster) reweave(args ...string) (output string) {
	return run(c.t, append(append([]string{binary}, args...), "--credential", c.Dir.Admin())...)
}

func (c *cluster) forwardArgs(args ...string) []string {
	return append(append([]string{binary, "forward"}, args...), "--credential", filepath.Join(c.dir, "consumer-"+consumerName+".pem"))
}

// forward starts a forwarder, and waits until it has reached its target.
func (c *cluster) forward(args ...string) *localcluster.Process {
	p := start(c.t, c.forwardArgs(args...)...)
	await.Until(c.t, "the forwarder", func() bool { return strings.Contains(logOf(p), "forwarding") })
	return p
}

func registered(meter uint32) *api.Meter {
	s := fleet.Session(meter)
	return &api.Meter{DevEui: uint64(fleet.EUI(meter)), DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Type: meterType(meter),
		Profile: api.Profile_PROFILE_LEAN, NextFcnt: 1, Fport: uint32(s.Usual.Port), Confirmed: s.Usual.Confirmed, Adr: s.Usual.ADR}
}

// meterType gives types to two meters in five.
func meterType(meter uint32) *string {
	if meter%5 > 1 {
		return nil
	}
	return new("acme/w'" + strconv.Itoa(int(meter%5)))
}

func (c *cluster) register(meters uint32) {
	must(c.admin.LoadMeters(c.t.Context(), func(yield func(*api.Meter) bool) {
		for meter := range meters {
			if !yield(registered(meter)) {
				return
			}
		}
	}, nil))
}

func onAir(meter, fcnt uint32) []byte {
	return fleet.AppendFrame(nil, &sim.Transmission{Meter: meter, FCnt: fcnt})
}

// load registers meters, and has them send.
func (c *cluster) load(meters uint32, rate int) (stop func() int) {
	c.register(meters)
	return c.send(meters, rate)
}

// send has meters send in turn, at a rate a second. Stopping it waits for
// every acknowledgement, and gives the number of readings.
func (c *cluster) send(meters uint32, rate int) (stop func() int) {
	const otherCopy = 1 << 32
	stations := make([]*client.Station, 1+rate/100)
	for i := range stations {
		stations[i] = must(client.NewStation(must(c.Issue(pki.StationIdentity(uint64(1+i)))),
			client.StationOptions{OnAck: func(ids []uint64) {
				for _, id := range ids {
					if id < otherCopy {
						c.acked.Add(1)
					}
				}
			}}))
		c.t.Cleanup(stations[i].Close)
		check(stations[i].WaitConnected(c.t.Context()))
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	sent := make(chan int, 1)
	go func() {
		var n uint32
		for began := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for due := uint32(time.Since(began).Seconds() * float64(rate)); n < due && (c.holdsBack == nil || !c.holdsBack(int(n))); n++ {
				report := &api.Report{Id: uint64(n), Frame: onAir(uint32(uint64(n)*max(c.stride, 1)%uint64(meters)), 1+n/meters), FrequencyHz: 868_100_000, DataRate: 7, RssiDbm: -100, Tmst: n}
				if stations[int(n)%len(stations)].Offer(report, time.Time{}) != nil {
					break // full, so try again
				}
				for i := 1; i <= c.otherCopies; i++ {
					other := proto.CloneOf(report)
					other.Id += otherCopy
					_ = stations[(int(n)+i)%len(stations)].Offer(other, time.Time{})
				}
			}
		}
		sent <- int(n)
	}()
	return func() int {
		cancel()
		n := <-sent
		await.Until(c.t, "every acknowledgement", func() bool { return c.acked.Load() == int64(n) })
		return n
	}
}

// readings waits for the first n readings, and gives them as they came.
func (c *cluster) readings(n int) (readings []*api.Reading) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*await.Patience)
	defer cancel()
	err := c.admin.ReadReadings(ctx, client.ReadOptions{}, func(b *api.ReadingBatch) error {
		readings = append(readings, b.Readings...)
		if len(readings) >= n {
			cancel()
		}
		return nil
	})
	if len(readings) < n {
		c.t.Fatalf("%d of %d readings: %v", len(readings), n, err)
	}
	return readings
}
