//go:build integration

package forward_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
)

var (
	outageLasts    = flag.Duration("outage", time.Minute, "how long BenchmarkOutage keeps the network server deaf")
	outageInterval = flag.Duration("outage-interval", 15*time.Minute, "how often its meters send")
	outageRate     = flag.Int("outage-rate", 45, "its readings a second")
	outageUplinks  = flag.Bool("outage-uplinks", false, "whether its cluster is out of reach too, as when the gateways lose their uplinks")
	outageProgram  = flag.String("outage-program", "", "another release's reweave, for its agents and its forwarder")
)

// outage is one of a network server, which three gateways feed with unmodified meters' frames.
type outage struct {
	lasts, interval time.Duration
	rate            int
	uplinks         bool   // the nodes are frozen meanwhile
	unregistered    int    // one meter in so many, if not 0
	program         string // for the agents and the forwarder, if not this release
}

// aftermath counts the readings from the outage's start until each meter has sent once more.
type aftermath struct {
	sent, used, inDoubt int
	unlisted            int // registered meters' that are neither used nor in doubt
	crowdedOut          int // of those used, for want of The Things Stack's workers
	strangersLost       int // of the frames that unregistered meters sent after the server's return
}

func (o outage) play(t testing.TB) (a aftermath) {
	c, server, plain := startCluster(t), semtechtest.NewNetworkServer(t), fleet
	plain.Profile = frame.Plain
	meters := int(o.interval.Seconds() * float64(o.rate))
	isStranger := func(meter int) bool { return o.unregistered > 0 && meter%o.unregistered == 0 }
	must(c.admin.LoadMeters(t.Context(), func(yield func(*api.Meter) bool) {
		for meter := range meters {
			m := registered(uint32(meter))
			if m.Profile = api.Profile_PROFILE_PLAIN; !isStranger(meter) && !yield(m) {
				return
			}
		}
	}, nil))
	forwarder := start(t, append([]string{cmp.Or(o.program, binary)}, c.forwardArgs("network-server", server.Address())[1:]...)...)
	await.Until(t, "the forwarder", func() bool { return strings.Contains(logOf(forwarder), "forwarding") })
	var gateways []*semtechtest.Gateway
	for eui := frame.EUI64(1); eui <= 3; eui++ {
		c.reweave("credential", "issue", "station", eui.String(), "--out", c.dir)
		address := must(localcluster.FreeAddress())
		agent := start(t, cmp.Or(o.program, binary), "station", "--listen", address, "--network-server", server.Address(), "--spool", t.TempDir(),
			"--credential", filepath.Join(c.dir, "station-"+eui.String()+".pem"))
		awaitLogged(t, agent, "connected")
		gateways = append(gateways, semtechtest.NewGateway(t, uint64(eui), address))
		gateways[eui-1].Pull()
	}

	// Each meter has a gateway that always hears it, and the others hear three frames in five. A frame's tmst is its number.
	warm, back, random := o.rate, o.rate+int(o.lasts.Seconds()*float64(o.rate)), rand.New(rand.NewPCG(1, 2))
	all, began := back+meters, time.Now()
	for n := range all {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(o.rate))))
		server.SetDeaf(n >= warm && n < back)
		for _, node := range c.nodes {
			if o.uplinks && n == warm {
				check(node.Pause())
			} else if o.uplinks && n == back {
				check(node.Resume())
			}
		}
		data := plain.AppendFrame(nil, &sim.Transmission{Meter: uint32(n % meters), FCnt: uint32(1 + n/meters)})
		for i, g := range gateways {
			if i == n%meters%len(gateways) || random.IntN(5) < 3 {
				g.Push(semtechtest.Heard(data, 1, uint32(n), 868.1))
			}
		}
	}
	const quietFor = 6 * time.Second
	for seen := -1; seen < len(server.Record().Uplinks) || c.unconfirmed("network-server") > 0; time.Sleep(quietFor) {
		seen = len(server.Record().Uplinks)
	}

	used, listed := map[int]bool{}, map[int]bool{}
	meterOf := func(u semtechtest.Uplink) uint32 { return u.Tmst % uint32(meters) }
	for _, u := range semtechtest.Used(server.Record().Uplinks, meterOf) {
		used[int(u.Tmst)] = true
	}
	a.crowdedOut = len(used) - len(semtechtest.Used(semtechtest.Uncrowded(server.Record().Uplinks), meterOf))
	for _, r := range c.inDoubt("network-server") {
		listed[int(r.Receptions[0].Report.Tmst)] = true
	}
	a.sent, a.inDoubt = all-warm, len(listed)
	for n := warm; n < all; n++ {
		switch stranger := isStranger(n % meters); {
		case used[n]:
			a.used++
		case stranger && n >= back:
			a.strangersLost++
		case !stranger && !listed[n]:
			a.unlisted++
		}
	}
	return a
}

// Each meter sends again just as the server returns, while it is owed two frames.
func TestTheNetworkServerUsesEveryReadingOfAnOutage(t *testing.T) {
	const unregistered = 10
	o := outage{lasts: 12 * time.Second, interval: 6 * time.Second, rate: 30, unregistered: unregistered}
	if a := o.play(t); a.used < a.sent-a.sent/unregistered || a.unlisted > 0 || a.strangersLost > 0 {
		t.Errorf("%+v", a)
	}
}

// BenchmarkOutage runs in real time. Give it -benchtime 1x.
func BenchmarkOutage(b *testing.B) {
	a := outage{lasts: *outageLasts, interval: *outageInterval, rate: *outageRate, uplinks: *outageUplinks, program: *outageProgram}.play(b)
	b.ReportMetric(outageLasts.Seconds()*float64(*outageRate), "readings-in-outage")
	b.ReportMetric(float64(a.sent-a.used), "lacking")
	b.ReportMetric(float64(a.crowdedOut), "crowded-out")
	b.ReportMetric(float64(a.inDoubt), "in-doubt")
	b.ReportMetric(float64(a.unlisted), "lacking-unlisted")
}
