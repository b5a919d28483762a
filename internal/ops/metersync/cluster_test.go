//go:build integration

// These tests run the commands against real nodes and mock network servers, all on loopback.
package metersync_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/pki"
)

type mock interface {
	args() []string
	start()
	stop()
	join(number int) meter
	announce(meter)
}

var mocks = map[string]func(testing.TB, *fleet) mock{"chirpstack": newChirpStack, "things-stack": newThingsStack}

func file(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// newCertificate returns a file with a key, and a certificate for loopback that it has signed itself.
func newCertificate(t testing.TB) string {
	return file(t, string(must(exec.Command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=lns",
		"-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "-").Output())))
}

var aSecret = regexp.MustCompile(`[[:xdigit:]]{32}|SECRET`)

// start runs a program until the test ends, and then looks for secrets in its log.
func start(t testing.TB, argv ...string) *localcluster.Process {
	p := &localcluster.Process{Argv: argv, Log: file(t, "")}
	check(p.Start())
	t.Cleanup(func() {
		p.Kill()
		if aSecret.MatchString(logOf(p)) || t.Failed() {
			t.Errorf("%v:\n%s", argv, logOf(p))
		}
	})
	return p
}

func logOf(p *localcluster.Process) string { return string(must(os.ReadFile(p.Log))) }

// site is a cluster with one station, and a network server.
type site struct {
	*localcluster.Cluster
	*fleet
	t        testing.TB
	server   mock
	admin    *client.Client
	station  *client.Station
	argv     []string
	http     string
	reports  uint64
	readings sync.Map // of payloads, by address and counter
}

const rules = "type,profile,fport,confirmed,reading_bytes\nacme/w2,lean,2,true,40\nacme/g4,spread,7,false,24\ncellar,strong,2,true,40\n"

func newSite(t testing.TB, server func(testing.TB, *fleet) mock, meters int) *site {
	s := &site{Cluster: clustertest.Start(t, localcluster.Config{}), fleet: newFleet(meters), t: t, http: must(localcluster.FreeAddress())}
	s.server, s.admin = server(t, s.fleet), must(client.New(s.Admin, client.Options{Patience: await.Patience}))
	s.station = must(client.NewStation(must(s.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	s.argv = append(append([]string{clustertest.Binary(t), "sync"}, s.server.args()...),
		"--credential", s.Dir.Admin(), "--rules", file(t, rules), "--state", filepath.Join(t.TempDir(), "state"), "--http", s.http, "--rate", "1000000")
	t.Setenv("REWEAVE_API_KEY", apiKey)
	s.server.start()
	t.Cleanup(func() {
		s.server.stop()
		s.station.Close()
		s.admin.Close()
	})
	failure.Contain(t)
	return s
}

func (s *site) sync() *localcluster.Process {
	return start(s.t, s.argv...)
}

func (s *site) awaitRounds(p *localcluster.Process, n int) {
	await.Until(s.t, "a round", func() bool { return strings.Count(logOf(p), "the round is over") >= n })
}

// page returns "" if there is no answer.
func (s *site) page(path string) string {
	response, err := http.Get("http://" + s.http + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	return response.Status + "\n" + string(must(io.ReadAll(response.Body)))
}

func (s *site) sessionOf(m meter, join int) *api.SessionInfo {
	info, _ := s.admin.GetMeter(s.t.Context(), m.eui())
	for _, session := range info.GetSessions() {
		if session.DevAddr == uint32(m.session(join).Addr) {
			return session
		}
	}
	return nil
}

// send has the station report a frame as the meter's firmware builds it, and returns a wait for its reading.
func (s *site) send(m meter, join int, fcnt uint32) (delivered func()) {
	session, length := m.session(join), 40
	session.Profile, session.Usual = frame.Lean, frame.Header{Port: 2, Confirmed: true}
	if m.model == "g4" {
		session.Profile, session.Usual, length = frame.Spread, frame.Header{Port: 7}, 24
	}
	s.reports++
	payload := bytes.Repeat([]byte{byte(s.reports)}, length)
	onAir, _, err := frame.FormatOf(length).Encode(nil, &session, frame.Uplink{FCnt: fcnt, Header: session.Usual, Payload: payload})
	check(err)
	check(s.station.Offer(&api.Report{Id: s.reports, Frame: onAir, FrequencyHz: 868_100_000, DataRate: 7, RssiDbm: -100}, time.Time{}))
	check(s.station.Flush(s.t.Context()))
	return func() {
		await.Until(s.t, fmt.Sprintf("reading %d of meter %d after join %d", fcnt, m.number, join), func() bool {
			got, _ := s.readings.Load(fmt.Sprint(m.eui(), uint32(session.Addr), fcnt))
			return got == string(payload)
		})
	}
}

func (s *site) collectReadings() {
	done := make(chan error)
	go func() {
		done <- s.admin.ReadReadings(s.t.Context(), client.ReadOptions{}, func(b *api.ReadingBatch) error {
			for _, r := range b.Readings {
				if _, twice := s.readings.LoadOrStore(fmt.Sprint(r.DevEui, r.DevAddr, r.Fcnt), string(r.Payload)); twice {
					s.t.Errorf("twice: %v", r)
				}
			}
			return nil
		})
	}()
	s.t.Cleanup(func() {
		if err := <-done; !errors.Is(err, context.Canceled) {
			s.t.Error(err)
		}
	})
}

func TestAMixedFleetFollowsJoinsThroughRestarts(t *testing.T) {
	for name, server := range mocks {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server, 2500)
			s.collectReadings()
			s.change(1, func(m *meter) { m.laterVersion = true })
			s.change(2, func(m *meter) { m.withheld = true })
			s.change(3, func(m *meter) { m.broken = true })
			s.change(4, func(m *meter) { m.current, m.sent = 0, 0 })
			cellar := s.change(5, func(m *meter) { m.label = "cellar" })
			unruled := s.change(6, func(m *meter) { m.model = "h1" })
			promoted := s.change(7, func(m *meter) { m.current, m.sent = 2, 1 })
			gas := s.change(2499, func(m *meter) { m.model = "g4" })

			p := s.sync()
			s.awaitRounds(p, 1)
			for _, want := range []string{"stored=2496 no_session=1 unsupported=1 bad=1 failed=1", "app_s_key is encrypted", "a type has no rule type=acme/h1"} {
				if !strings.Contains(logOf(p), want) {
					t.Errorf("the log lacks %q", want)
				}
			}
			if a, b := s.sessionOf(cellar, 1), s.sessionOf(unruled, 1); a.GetProfile() != api.Profile_PROFILE_STRONG || a.Type != "cellar" || a.NextFcnt != 5000 ||
				b.GetProfile() != api.Profile_PROFILE_PLAIN || b.Type != "acme/h1" {
				t.Errorf("%v, and %v", a, b)
			}
			s.send(gas, 1, 5000)()
			s.send(promoted, 2, 1)()

			// A meter rejoins, and a new one is installed. Neither has been seen by the server since.
			rejoined, installed := s.server.join(10), s.server.join(s.add("g4").number)
			s.server.announce(rejoined)
			s.server.announce(installed)
			s.send(rejoined, 2, 0)()
			s.send(installed, 1, 0)()
			s.send(rejoined, 1, 5000)()
			before := map[string]api.SessionState{"things-stack": api.SessionState_SESSION_STATE_CURRENT, "chirpstack": api.SessionState_SESSION_STATE_SUPERSEDED}[name]
			await.Until(t, "the state of the session before the join", func() bool { return s.sessionOf(rejoined, 1).GetState() == before })
			if metrics := s.page("/metrics"); !strings.Contains(metrics, "reweave_sync_round_faults 2\n") || !strings.Contains(metrics, `reweave_sync_up{part="events"} 1`) {
				t.Error(metrics)
			}

			// The server restarts, and a join's event is lost.
			s.server.stop()
			await.Until(t, "a failing health check", func() bool { return strings.HasPrefix(s.page("/readyz"), "503 Service Unavailable\nevents: ") })
			delivered := s.send(s.server.join(11), 2, 0)
			s.server.start()
			delivered()
			s.awaitRounds(p, 2)

			// While nothing follows joins, a new meter joins, and the server counts its first frames.
			p.Kill()
			unseen := s.change(s.add("w2").number, func(m *meter) { m.current, m.sent = 1, 2 })
			first, second := s.send(unseen, 1, 0), s.send(unseen, 1, 1)
			s.change(10, func(m *meter) { m.current, m.pending, m.sent = 2, 0, 1 })
			p = s.sync()
			first()
			second()
			s.awaitRounds(p, 1)
			if a, b := s.sessionOf(rejoined, 1), s.sessionOf(rejoined, 2); a.State != api.SessionState_SESSION_STATE_SUPERSEDED || b.State != api.SessionState_SESSION_STATE_CURRENT {
				t.Errorf("once the server has seen the new session: %v, and %v", a, b)
			}

			// A join comes while the whole cluster is down.
			for _, n := range s.Nodes() {
				n.Kill()
			}
			late := s.server.join(12)
			s.server.announce(late)
			await.Until(t, "a failing health check", func() bool { return strings.Contains(s.page("/readyz"), "cluster: ") })
			for _, n := range s.Nodes() {
				check(n.Start())
			}
			s.send(late, 2, 0)()
			await.Until(t, "health", func() bool { return strings.HasPrefix(s.page("/readyz"), "200") })
			if err := p.Stop(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestWhatCannotBeStoredIsNamed(t *testing.T) {
	for name, server := range mocks {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server, 50)
			once := func(key string) (output string, ok bool) {
				ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
				defer cancel()
				command := exec.CommandContext(ctx, s.argv[0], append(s.argv[1:], "--once")...)
				command.Env = append(os.Environ(), "REWEAVE_API_KEY="+key)
				out, err := command.CombinedOutput()
				if aSecret.Match(out) {
					t.Errorf("%s", out)
				}
				return string(out), err == nil
			}
			if out, ok := once(apiKey + "0"); ok || !strings.Contains(out, "the server refused") {
				t.Errorf("with a wrong key: %s", out)
			}
			if out, ok := once(apiKey); !ok || !strings.Contains(out, "new_sessions=50") {
				t.Errorf("%s", out)
			}
			put := func(eui uint64, session frame.Session) {
				must(s.admin.PutMeters(t.Context(), &api.Meter{DevEui: eui, DevAddr: uint32(session.Addr), NwkSKey: session.NwkSKey[:], AppSKey: session.AppSKey[:]}))
			}
			ahead, twin := meter{number: 33}, s.change(20, func(m *meter) { m.current = 2 })
			put(ahead.eui(), ahead.session(2))
			put(0xABCD, twin.session(2))
			out, ok := once(apiKey)
			if ok || !regexp.MustCompile(`dev_eui=70b3d57e00000021 outcome=superseded`).MatchString(out) || !strings.Contains(strings.ToLower(out), "000000000000abcd has the same address") {
				t.Errorf("%s", out)
			}
		})
	}
}

func TestNoKeyGoesToAServerThatIsNotVouchedFor(t *testing.T) {
	for name, server := range mocks {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server, 5)
			s.argv[slices.Index(s.argv, "--ca")+1] = newCertificate(t)
			p := s.sync()
			await.Until(t, "the cause in the log", func() bool { return strings.Contains(logOf(p), "unknown authority") })
			if s.sessionOf(meter{}, 1) != nil {
				t.Error("a meter was loaded")
			}
			s.argv[3] = strings.Replace(s.argv[3], "https:", "http:", 1)
			if name == "things-stack" { // ChirpStack's broker still needs the certificate
				p = s.sync()
				await.Until(t, "a refusal", func() bool { return strings.Contains(logOf(p), "would send keys in the clear") })
			}
		})
	}
}

// BenchmarkLoad loads a fleet of b.N meters into three nodes. Try -benchtime 1000000x.
func BenchmarkLoad(b *testing.B) {
	for name, server := range mocks {
		b.Run(name, func(b *testing.B) {
			s := newSite(b, server, b.N)
			b.ResetTimer()
			p := s.sync()
			for !strings.Contains(logOf(p), "the round is over") && p.Running() {
				time.Sleep(100 * time.Millisecond)
			}
			b.StopTimer()
			// The log's count may be short, since a call that is repeated counts what it added as known.
			await.Until(b, "a session for each meter on all three nodes", func() bool {
				var sessions uint64
				for _, node := range must(s.admin.GetStatus(b.Context(), &api.StatusRequest{})).Nodes {
					for _, replica := range node.Replicas {
						sessions += replica.Totals.GetSessions()
					}
				}
				return sessions == 3*uint64(b.N)
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "meters/s")
			b.ReportMetric(float64(p.Usage().PeakResident>>20), "MiB")
		})
	}
}
