package formats

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

var freezeInto = flag.String("freeze", "", "write this release's golden files to a new `directory`; see docs/formats.md")

const notice = "TEST KEYS. Everything in this archive is public. Never use its authority, credentials or meters.\n"

// TestFreeze is how the golden files were made, and how a later version adds its own.
func TestFreeze(t *testing.T) {
	if *freezeInto == "" {
		t.Skip("only with -freeze")
	}
	if err := os.Mkdir(*freezeInto, 0o755); err != nil {
		t.Fatal(err)
	}
	s := startOnSmallDisk(t, shards, 32).withBuried()
	s.check(os.WriteFile(filepath.Join(*freezeInto, "schema.txt"), []byte(schemaText()), 0o644))
	s.check(os.WriteFile(filepath.Join(*freezeInto, "messages.jsonl"), sampleVectors(), 0o644))

	// Round 0 is only in checkpoints and feeds, and round 1 only in the log.
	s.live(0)
	s.tail()
	s.fillFiles()
	await.Until(s, "round 0 is resolved", func() bool { return held(s.totals()) == 0 })
	s.checkpoint(s.Nodes()...)
	s.reweave("backup", s.path("backup"), "--credential", s.Dir.Admin())
	s.freezeShelf()
	s.live(1)
	totals := s.totals()
	s.check(os.Mkdir(s.path("answers"), 0o700))
	answers := s.answers(totals)
	s.laterAnswers(answers)
	for shard, t := range totals {
		answers[fmt.Sprint("totals-", shard)] = t
	}
	for name, answer := range answers {
		s.check(os.WriteFile(s.answerPath(name), must(protojson.Marshal(answer)), 0o600))
	}
	if held(s.totals()) != held(totals) {
		t.Fatal("the held copies did not last until the crash")
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.spool()
	s.archive(filepath.Join(*freezeInto, "test-cluster.zip"))
	s.recordSnapshots(filepath.Join(*freezeInto, "snapshots.zip"))
	freezeSplit(t, filepath.Join(*freezeInto, "split-cluster.zip"))
	freezeGap(t, filepath.Join(*freezeInto, "gap-cluster.zip"))
	freezeRestored(t, filepath.Join(*freezeInto, "restored-cluster.zip"))
	freezeSeventh(t, filepath.Join(*freezeInto, "seventh-cluster.zip"))
}

func held(totals []*api.ShardTotals) (copies uint64) {
	for _, t := range totals {
		copies += t.Held
	}
	return copies
}

// startOnSmallDisk makes the cluster on so many megabytes, since a node sizes the files of its log by its disk.
func startOnSmallDisk(t *testing.T, shards, megabytes int) *site {
	config := localcluster.Config{Dir: t.TempDir(), Shards: shards}
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprintf("size=%dm", megabytes), "tmpfs", config.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Cleanup(func() { must(exec.Command("umount", config.Dir).Output()) })
	s := start(t, config)
	s.issueForCenturies()
	s.Close()
	return start(t, config)
}

// withBuried returns the cluster, started again, once the buried meters have come and gone.
func (s *site) withBuried() *site {
	s.hastily(s.bury)
	s.Close()
	return start(s.T, localcluster.Config{Dir: string(s.Dir)})
}

const centuries = 250 * 365 * 24 * time.Hour

// issueForCenturies signs the authority and every credential anew, so that none
// expires while there are releases to test.
func (s *site) issueForCenturies() {
	pair := must(tls.LoadX509KeyPair(s.Dir.Authority(), s.Dir.Authority()))
	pair.Leaf.NotAfter = time.Now().Add(centuries)
	s.check(os.WriteFile(s.Dir.Authority(), slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})), 0o600))
	authority := must(pki.LoadAuthority(s.Dir.Authority()))
	holders := map[string]pki.Identity{
		s.Dir.Admin():          {Role: pki.Admin, Name: "admin"},
		s.path("consumer.pem"): {Role: pki.Consumer, Name: "billing"},
		s.path("revoked.pem"):  {Role: pki.Consumer, Name: "revoked0"},
		s.path("station.pem"):  pki.StationIdentity(gateway),
	}
	for _, n := range s.Nodes() {
		holders[s.Dir.NodeCredential(n.ID)] = pki.NodeIdentity(n.ID)
	}
	for path, id := range holders {
		s.check(must(authority.Issue(id, s.Servers(), centuries)).Save(path))
	}
}

// live leaves something of every kind in the cluster's state.
func (s *site) live(round int) {
	s.liveLater(round)
	sessions := sessionsOf(round)
	s.put(sessions[:metersPerRound]...)
	s.put(sessions[metersPerRound])
	must(s.admin.Register(s.ctx, consumerOf(round)))
	var reports, hopeless []*api.Report
	for number, one := range sessions {
		for fcnt := range uint32(nextCounter) {
			switch repairable := number%3 == 2; {
			case fcnt == skipped && repairable:
				stranger := one // whose keys nobody has, or history would rebuild its reading
				stranger.NwkSKey[0]++
				stranger.AppSKey[0]++
				hopeless = append(hopeless, stranger.damaged(fcnt, 32))
			case fcnt == skipped:
			case fcnt == nextCounter-1 && repairable:
				reports = append(reports, one.damaged(fcnt, 2))
			default:
				reports = append(reports, one.report(fcnt))
			}
		}
	}
	s.offer(reports...)
	if round == 0 {
		s.offer(reports...) // further copies, which also fill the verdicts' first block
	}
	s.offer(newSession(9, 0, 0).report(0), &api.Report{Id: 1, Frame: []byte("noise")})
	await.Until(s, "the damaged copies are repaired", func() bool {
		totals := s.totals()
		return held(totals) == 0 && delivered(totals) == (round+1)*(laterReadings+len(reports))
	})
	must(s.admin.RemoveMeters(s.ctx, sessions[removed].eui))
	must(s.admin.ChangeTopology(s.ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{
		Revoke: &api.Revocation{Identity: fmt.Sprint("consumer:revoked", round), IssuedUpToUnix: time.Now().Unix()},
	}}))
	s.leaveInDoubt(consumerOf(round))
	s.offer(hopeless...)
	await.Until(s, "the hopeless copies are held", func() bool { return int(held(s.totals())) == len(hopeless) })
}

// leaveInDoubt lets one holder confirm some readings of each shard, and a second take over.
func (s *site) leaveInDoubt(name string) {
	for holder := range 2 {
		ctx, crash := context.WithCancel(s.ctx)
		atEnd := map[uint32]bool{}
		err := s.admin.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true}).Run(ctx, func(b *api.ReadingBatch) error {
			if b.NextOffset >= b.EndOffset {
				atEnd[b.Shard] = true
			}
			if len(atEnd) == shards {
				crash()
			}
			return nil
		})
		crash()
		if !errors.Is(err, context.Canceled) {
			s.Fatal(err)
		}
		for _, span := range must(s.admin.GetConsumer(s.ctx, name)).Unconfirmed {
			if holder == 0 {
				s.check(s.admin.Confirm(s.ctx, name, client.Cursors{span.Shard: span.From + confirmedEach}))
			}
		}
	}
}

// checkpoint gives some nodes new storage keys, so that they write every checkpoint
// again and drop their logs. An encrypted log would make the archive larger by all of its size.
func (s *site) checkpoint(nodes ...*localcluster.Node) {
	const kind = "REWEAVE STORAGE KEY"
	begin, fresh := []byte("-----BEGIN "+kind), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: fmt.Appendf(nil, "%-32s", "TEST KEY of the storage")})
	for _, n := range nodes {
		s.check(n.Stop(s.ctx))
		path := s.Dir.NodeCredential(n.ID)
		s.check(os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), begin, slices.Concat(fresh, begin), 1), 0o600))
		before := len(must(os.ReadFile(n.Log)))
		s.check(n.Start())
		await.Until(s, "the old log is gone", func() bool {
			return bytes.Contains(must(os.ReadFile(n.Log))[before:], []byte("keys of meters are encrypted"))
		})
	}
}

// spool runs an agent while the cluster is down.
func (s *site) spool() {
	agent, address := s.agent(semtechtest.Listen(s).LocalAddr().String())
	forwarder := semtechtest.NewGateway(s, gateway, address)
	forwarder.Pull()
	for fcnt := range uint32(2) {
		forwarder.Push(semtechtest.Heard(spooled().report(nextCounter+fcnt).Frame, 0, fcnt, 868.1))
	}
	s.check(agent.Stop(s.ctx))
}

func (s *site) archive(path string) {
	s.check(os.WriteFile(s.path("README"), []byte(notice), 0o600))
	for _, log := range must(fs.Glob(os.DirFS(string(s.Dir)), "*.log")) {
		s.check(os.Remove(s.path(log)))
	}
	file := must(os.Create(path))
	w := zip.NewWriter(file)
	w.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) { return flate.NewWriter(out, flate.BestCompression) })
	s.check(errors.Join(w.SetComment(notice), w.AddFS(os.DirFS(string(s.Dir))), w.Close(), file.Close()))
}
