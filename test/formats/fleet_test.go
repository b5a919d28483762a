package formats

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

// These describe the stored cluster, and are as frozen as it is.
const (
	shards  = 3
	gateway = 0x00800000a0001234

	metersPerRound = 30
	rekeyed        = 0 // in each round, the meter that joins again
	removed        = 1 // and the one that is removed
	// Each session has sent the counters below this one, except skipped.
	nextCounter, skipped = 20, 4
	// confirmedEach readings of each shard have been confirmed by each consumer.
	confirmedEach = 10
)

// versions are the directories of golden files.
var versions = []string{"testdata/v1", "testdata/v2", "testdata/v3", "testdata/v4", "testdata/v5", "testdata/v6", "testdata/v7", "testdata/v8"}

func inEachVersion(t *testing.T, test func(t *testing.T, golden string)) {
	t.Parallel()
	for _, golden := range versions {
		t.Run(filepath.Base(golden), func(t *testing.T) { test(t, golden) })
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		failure.Raise(err)
	}
	return v
}

// session is one join of a test meter.
type session struct {
	eui    uint64
	length int // of its readings, if not the cluster's
	frame.Session
}

func newSession(round, number, join int) session {
	number += round * metersPerRound
	s := session{eui: 0x70b3d57ed0000000 + uint64(number)}
	s.Addr, s.Profile = frame.DevAddr(0x26000000+number*1000+join), frame.Profile(number%3)
	s.Usual = frame.Header{Port: uint8(1 + number%5), Confirmed: number%2 == 0, ADR: number%4 < 2}
	copy(s.NwkSKey[:], fmt.Sprintf("TEST KEY n %03d/%d", number, join))
	copy(s.AppSKey[:], fmt.Sprintf("TEST KEY a %03d/%d", number, join))
	return s
}

// sessionsOf lists a round's sessions. The last replaces that of meter rekeyed.
func sessionsOf(round int) (all []session) {
	for number := range metersPerRound {
		all = append(all, newSession(round, number, 0))
	}
	return append(all, newSession(round, rekeyed, 1))
}

func (s session) meter() *api.Meter {
	return &api.Meter{
		DevEui: s.eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:],
		Profile: api.Profile(s.Profile) + api.Profile_PROFILE_PLAIN, Fport: uint32(s.Usual.Port), Confirmed: s.Usual.Confirmed, Adr: s.Usual.ADR,
		ReadingBytes: uint32(s.length),
	}
}

func (s session) payload(fcnt uint32) []byte {
	text := fmt.Appendf(nil, "reading %10d of the meter %v", fcnt, s.Addr)
	return text[len(text)-cmp.Or(s.length, len(text)):]
}

func (s session) report(fcnt uint32) *api.Report {
	air, profile, err := frame.FormatOf(len(s.payload(fcnt))).Encode(nil, &s.Session, frame.Uplink{FCnt: fcnt, Header: s.Usual, Payload: s.payload(fcnt)})
	r := &api.Report{Id: uint64(s.Addr)<<16 | uint64(fcnt), Frame: must(air, err), FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -110, SnrQuarterDb: -14, Tmst: fcnt}
	if profile == frame.Plain {
		r.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	return r
}

// damaged spoils count bytes of the reading in a lean or strong report.
func (s session) damaged(fcnt uint32, count int) *api.Report {
	r := s.report(fcnt)
	for i, flips := range sha256.Sum256(r.Frame) {
		if i < count {
			r.Frame[10+i] ^= flips | 1
		}
	}
	r.Marks = uint32(frame.Default().Layout(s.Profile).Marks(r.Frame))
	return r
}

// site is a running cluster with the stored cluster's file names.
type site struct {
	final bool // the test has made its upgrade final
	*testing.T
	*localcluster.Cluster
	ctx   context.Context
	admin *client.Client
	// processes are its nodes, if it has no Nodes.
	processes []*localcluster.Process
}

// The stored verdicts grow older than any default history.
const longHistory = "--history=2000000h"

func start(t *testing.T, config localcluster.Config) *site {
	config.ServeFlags = func(uint32) []string { return []string{longHistory} }
	return siteOf(t, clustertest.Start(t, config))
}

func siteOf(t *testing.T, cluster *localcluster.Cluster) *site {
	s := &site{T: t, Cluster: cluster}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s.ctx, s.admin = ctx, must(client.New(s.Admin, client.Options{}))
	t.Cleanup(s.admin.Close)
	failure.Contain(t)
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) path(name string) string { return filepath.Join(string(s.Dir), name) }

func (s *site) credential(name string) *client.Credential {
	return must(client.LoadCredential(s.path(name)))
}

func (s *site) put(sessions ...session) {
	var meters []*api.Meter
	for _, one := range sessions {
		meters = append(meters, one.meter())
	}
	must(s.admin.PutMeters(s.ctx, meters...))
}

// offer returns once the reports are acknowledged.
func (s *site) offer(reports ...*api.Report) {
	station := must(client.NewStation(s.credential("station.pem"), client.StationOptions{}))
	defer station.Close()
	for _, r := range reports {
		s.check(station.Offer(r, time.Time{}))
	}
	s.check(station.Flush(s.ctx))
}

// tail prints the readings after those in the cursors file.
func (s *site) tail() []byte {
	cmd := exec.CommandContext(s.ctx, clustertest.Binary(s), "tail", "--no-follow", "--credential", s.path("consumer.pem"), "--cursors", s.path("cursors.json"))
	cmd.Stderr = os.Stderr
	return must(cmd.Output())
}

// reweave runs a command that must succeed.
func (s *site) reweave(args ...string) {
	cmd := exec.CommandContext(s.ctx, clustertest.Binary(s), args...)
	cmd.Env = append(os.Environ(), passphrase)
	if out, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%v: %v\n%s", args, err, out)
	}
}

// agent starts a station agent on the spool, and returns its address.
func (s *site) agent(networkServer string) (*localcluster.Process, string) {
	address := must(localcluster.FreeAddress())
	p := &localcluster.Process{Log: s.path("agent.log"), Argv: []string{
		clustertest.Binary(s), "station", "--credential", s.path("station.pem"), "--spool", s.path("spool"), "--listen", address, "--network-server", networkServer,
	}}
	s.check(p.Start())
	s.Cleanup(p.Kill)
	return p, address
}

// totals gives each shard's counts, once its replicas agree. They may be a moment old.
func (s *site) totals() (all []*api.ShardTotals) {
	await.Until(s, "the replicas agree", func() bool {
		all = make([]*api.ShardTotals, shards)
		for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
			if node.Error != "" {
				return false
			}
			for _, r := range node.Replicas {
				if r.Group >= shards {
					continue
				}
				if r.Totals == nil || r.Totals.Behind || all[r.Group] != nil && !proto.Equal(all[r.Group], r.Totals) {
					return false
				}
				all[r.Group] = r.Totals
			}
		}
		return true
	})
	for _, totals := range all {
		totals.SilentUnscheduledMeters = 0 // it is not stored, and follows from today's date
	}
	return all
}

// readings returns a shard's readings before an offset.
func (s *site) readings(shard int, end uint64) []*api.Reading { return s.readingsFrom(shard, 0, end) }

func (s *site) readingsFrom(shard int, from, end uint64) (all []*api.Reading) {
	s.check(s.admin.Replay(s.ctx, &api.Span{Shard: uint32(shard), From: from, To: end}, func(b *api.ReadingBatch) error {
		all = append(all, b.Readings...)
		return nil
	}))
	return all
}

// verdicts returns a shard's verdicts before an offset.
func (s *site) verdicts(shard int, end uint64) (all []*api.Verdict) {
	ctx, done := context.WithCancel(s.ctx)
	defer done()
	err := s.admin.ReadVerdicts(ctx, client.ReadOptions{Cursors: client.Cursors{uint32(shard): 0}}, func(b *api.VerdictBatch) error {
		if int(b.Shard) == shard {
			all = append(all, b.Verdicts...)
			if b.NextOffset >= end {
				done()
			}
		}
		return nil
	})
	if uint64(len(all)) < end {
		s.Fatal(err)
	}
	return all[:end]
}

// answers asks the public API for all that the cluster holds, by file name.
// The feeds are read as far as the given totals say.
func (s *site) answers(totals []*api.ShardTotals) map[string]proto.Message {
	answers := map[string]proto.Message{}
	for shard, t := range totals {
		answers[fmt.Sprint("readings-", shard)] = &api.ReadingBatch{Readings: s.readings(shard, t.ReadingsClean+t.ReadingsRecovered)}
		answers[fmt.Sprint("verdicts-", shard)] = &api.VerdictBatch{Verdicts: s.verdicts(shard, t.Verdicts)}
	}
	for round := range 2 {
		for number := range 6 { // of each profile and header
			eui := newSession(round, number, 0).eui
			answers[fmt.Sprintf("meter-%x", eui)] = must(s.admin.GetMeter(s.ctx, eui))
		}
		answers[fmt.Sprint("consumer-", round)] = must(s.admin.GetConsumer(s.ctx, consumerOf(round)))
	}
	top := proto.CloneOf(must(s.admin.Topology(s.ctx)))
	for _, n := range top.Nodes {
		n.Address = ""
	}
	answers["topology"] = top
	return answers
}

func consumerOf(round int) string { return fmt.Sprint("billing/", round) }

// spooled is the session whose next two readings wait in the stored spool.
func spooled() session { return newSession(0, 5, 0) }

// forTheServer is the frame that waits in the spool for the network server, from v3 to v8. It has been delivered.
func forTheServer() []byte { return newSession(0, 3, 0).report(0).Frame }

func (s *site) answerPath(name string) string { return s.path("answers/" + name + ".json") }

func (s *site) storedAnswer(name string, into proto.Message) {
	s.check(protojson.Unmarshal(must(os.ReadFile(s.answerPath(name))), into))
}

func lineCount(text []byte) int { return bytes.Count(text, []byte("\n")) }
