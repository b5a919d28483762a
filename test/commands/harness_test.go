// Package commands_test uses the reweave program and the Go client as an
// operator would, on clusters of real processes.
package commands_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/pki"
)

var program string

func TestMain(m *testing.M) {
	program = must(clustertest.Build())
	long.Overlap()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		failure.Raise(err)
	}
	return v
}

// site is a cluster, with its operator's directory and admin client.
type site struct {
	*testing.T
	*localcluster.Cluster
	ctx   context.Context
	stuck *time.Timer // ends ctx, unless another step begins or ends
	admin *client.Client
	work  string
}

func newSite(t *testing.T) *site { return newSiteOf(t, 3) }

func newSiteOf(t *testing.T, nodes int, serveFlags ...string) *site {
	long.Skip(t)
	t.Parallel()
	// Each step has its own limit. One for all of a test's steps together would measure the machine.
	ctx, giveUp := context.WithCancel(t.Context())
	stuck := time.AfterFunc(longestStep, giveUp)
	t.Cleanup(giveUp)
	if deadline, has := t.Deadline(); has { // in time for the nodes' logs to be shown
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-10*time.Second))
		t.Cleanup(cancel)
	}
	s := &site{T: t, ctx: ctx, stuck: stuck, work: t.TempDir()}
	var err error
	s.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Dir: t.TempDir(), Binary: program, Shards: 6, Nodes: nodes,
		ServeFlags: func(uint32) []string { return serveFlags },
	})
	s.check(err)
	t.Cleanup(func() {
		for _, crash := range s.Crashes() {
			t.Error(crash)
		}
		for _, n := range s.Nodes() {
			if t.Failed() {
				t.Logf("node %d:\n%s", n.ID, n.LogTail())
			}
		}
		s.Close()
	})
	failure.Contain(t)
	s.admin = s.client(s.Admin)
	s.awaitLeaders()
	return s
}

// awaitLeaders waits until each group's first node leads it. Until then leaders
// move, and a call that is repeated for that does not count what its first try did.
func (s *site) awaitLeaders() {
	groups := topology.Groups(must(s.admin.Topology(s.oneStep())))
	await.Until(s, "leaders to stop moving", func() bool {
		settled := 0
		for _, node := range must(s.admin.GetStatus(s.oneStep(), &api.StatusRequest{})).Nodes {
			for _, r := range node.Replicas {
				if r.Leader == groups[r.Group].Nodes[0] {
					settled++
				}
			}
		}
		return settled == len(groups[0].Nodes)*len(groups)
	})
}

func (s *site) check(err error) {
	s.Helper()
	s.noteStep()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) credential(identity string) *client.Credential {
	return must(s.Issue(must(pki.ParseIdentity(identity))))
}

func (s *site) client(credential *client.Credential) *client.Client {
	c := must(client.New(credential, client.Options{}))
	s.Cleanup(c.Close)
	return c
}

// command passes the words that start with REWEAVE_ in the environment.
func (s *site) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.oneStep(), program)
	cmd.Dir, cmd.Env = s.work, append(os.Environ(), "REWEAVE_CREDENTIAL="+s.Dir.Admin())
	for word := range strings.FieldsSeq(line) {
		if strings.HasPrefix(word, "REWEAVE_") {
			cmd.Env = append(cmd.Env, word)
		} else {
			cmd.Args = append(cmd.Args, word)
		}
	}
	return cmd
}

// run returns the output of a command, which must succeed and say all of want.
func (s *site) run(line string, want ...string) string {
	s.Helper()
	cmd, complaints := s.command(line), new(bytes.Buffer)
	cmd.Stderr = complaints
	out, err := cmd.Output()
	for _, w := range want {
		if err == nil && !strings.Contains(string(out), w) {
			err = fmt.Errorf("it did not say %q", w)
		}
	}
	if err != nil {
		s.Fatalf("reweave %s: %v\n%s%s", line, err, out, complaints)
	}
	return string(out)
}

// refused runs a command that must fail, and say why.
func (s *site) refused(line, why string) string {
	s.Helper()
	out, err := s.command(line).CombinedOutput()
	if err == nil || !strings.Contains(string(out), why) {
		s.Fatalf("reweave %s: want a failure with %q, got %v:\n%s", line, why, err, out)
	}
	return string(out)
}

// alerts returns the alerts of all nodes that answer.
func (s *site) alerts() (all string) {
	for _, node := range must(s.admin.GetStatus(s.oneStep(), &api.StatusRequest{})).Nodes {
		all += strings.Join(node.Alerts, "\n")
	}
	return all
}

func (s *site) write(name, text string) {
	s.check(os.WriteFile(filepath.Join(s.work, name), []byte(text), 0o600))
}

// line is what tail prints.
type line struct {
	Shard                             uint32
	Offset                            uint64
	DevEUI                            string `json:"dev_eui"`
	Session, Payload, Outcome, Reason string
	FCnt                              uint32
	Station                           string
	ReportID                          string `json:"report_id"`
	Stations                          []string
	Replay                            bool
}

func (s *site) lines(command string) (all []line) {
	s.Helper()
	for text := range strings.Lines(s.run(command)) {
		var l line
		s.check(json.Unmarshal([]byte(text), &l))
		all = append(all, l)
	}
	return all
}

// meter is one session of a simulated meter.
type meter struct {
	eui uint64
	frame.Session
}

func newMeter(number, join int) meter {
	m := meter{eui: 0x70b3d57ed0000000 + uint64(number)}
	m.Addr, m.Profile, m.Usual = frame.DevAddr(0x26000000+number*1000+join), frame.Strong, frame.Header{Port: 2, Confirmed: true}
	copy(m.NwkSKey[:], fmt.Sprintf("nwk%06d/%06d", number, join))
	copy(m.AppSKey[:], fmt.Sprintf("app%06d/%06d", number, join))
	return m
}

// joined is what a join event tells of the meter.
func (m meter) joined() *api.Meter {
	return &api.Meter{DevEui: m.eui, DevAddr: uint32(m.Addr), NwkSKey: m.NwkSKey[:], AppSKey: m.AppSKey[:]}
}

func (m meter) payload(fcnt uint32) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(m.Addr)), fcnt), 5)
}

func (m meter) report(fcnt uint32) *api.Report {
	air, _, err := frame.Default().Encode(nil, &m.Session, frame.Uplink{FCnt: fcnt, Header: m.Usual, Payload: m.payload(fcnt)})
	return &api.Report{Id: uint64(m.Addr)<<32 | uint64(fcnt), Frame: must(air, err), FrequencyHz: 868_100_000, DataRate: 9}
}

func (s *site) register(count int) (fleet []meter) {
	var meters []*api.Meter
	for number := range count {
		fleet = append(fleet, newMeter(number, 0))
		m := fleet[number].joined()
		m.Profile, m.Fport, m.Confirmed = api.Profile_PROFILE_STRONG, 2, true
		meters = append(meters, m)
	}
	_, err := s.admin.PutMeters(s.oneStep(), meters...)
	s.check(err)
	return fleet
}

const gateway = "00800000a0001234"

func (s *site) station(credential *client.Credential, options client.StationOptions) *client.Station {
	station := must(client.NewStation(credential, options))
	s.Cleanup(station.Close)
	return station
}

// transmit returns once one uplink of each meter is acknowledged.
func (s *site) transmit(station *client.Station, fcnt uint32, meters ...meter) {
	s.Helper()
	for _, m := range meters {
		s.check(station.Offer(m.report(fcnt), time.Time{}))
	}
	s.check(station.Flush(s.oneStep()))
}

// delivered waits until the feed has count readings, and returns them.
func (s *site) delivered(count int) (all []line) {
	s.Helper()
	await.Until(s, fmt.Sprint(count, " readings"), func() bool {
		all = s.lines("tail --no-follow")
		return len(all) >= count
	})
	if len(all) != count {
		s.Fatalf("%d readings, want %d", len(all), count)
	}
	return all
}

const longestStep = 2 * time.Minute

// oneStep limits a single command or call.
func (s *site) oneStep() context.Context {
	s.noteStep()
	ctx, cancel := context.WithTimeout(s.ctx, longestStep)
	s.Cleanup(cancel)
	return ctx
}

func (s *site) noteStep() {
	if s.stuck != nil {
		s.stuck.Reset(longestStep)
	}
}
