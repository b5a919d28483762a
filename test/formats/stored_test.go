package formats

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/long"
)

// openStored starts this release on a copy of the stored cluster, whose three
// nodes were killed at once.
func openStored(t *testing.T, golden string) *site {
	t.Parallel()
	return openUnpacked(t, unpackStored(t, golden))
}

func openUnpacked(t *testing.T, dir string) *site {
	return start(t, localcluster.Config{Dir: onFreePorts(t, dir)})
}

func unpackStored(t *testing.T, golden string) (dir string) {
	return disksOf(t, golden, "test-cluster.zip")
}

// disksOf returns a copy of a stored cluster, which has been through the migration if it needs that.
func disksOf(t *testing.T, golden, name string) (dir string) {
	if needsMigration(golden) {
		return migrated(t, filepath.Join(golden, name))
	}
	return unpack(t, filepath.Join(golden, name))
}

func unpack(t *testing.T, path string) (dir string) {
	long.Skip(t)
	dir = t.TempDir()
	if err := unzip(path, dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func onFreePorts(t *testing.T, dir string) string {
	if err := movePorts(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

// movePorts changes each address for a free one of the same length, in
// the files from which programs take addresses. Logs and checkpoints stay as
// they are: their topologies are no newer than the topology files.
func movePorts(dir string) error {
	moved := map[string]string{}
	for _, pattern := range []string{"local.json", "*.pem", "node*/credential.pem", "node*/data/topology"} {
		for _, path := range slices.Concat(must(filepath.Glob(filepath.Join(dir, pattern))), must(filepath.Glob(filepath.Join(dir, "restored", pattern)))) {
			data := regexp.MustCompile(`127\.0\.0\.1:\d{5}`).ReplaceAllFunc(must(os.ReadFile(path)), func(old []byte) []byte {
				if moved[string(old)] == "" {
					moved[string(old)] = must(localcluster.FreeAddress())
				}
				return []byte(moved[string(old)])
			})
			if filepath.Base(path) == "topology" {
				binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
			}
			if err := os.WriteFile(path, data, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *site) storedTotals() (all []*api.ShardTotals) {
	for shard := range shards {
		all = append(all, new(api.ShardTotals))
		s.storedAnswer(fmt.Sprint("totals-", shard), all[shard])
	}
	return all
}

func delivered(totals []*api.ShardTotals) (readings int) {
	for _, t := range totals {
		readings += int(t.ReadingsClean + t.ReadingsRecovered)
	}
	return readings
}

// addFingerprints completes the answer of a release that gave none, from the keys that its meters were given.
func addFingerprints(stored *api.MeterInfo) {
	all := slices.Concat(sessionsOf(0), sessionsOf(1))
	for round := range 2 {
		all = append(all, laterMetersOf(round).typed, laterMetersOf(round).offered)
	}
	for _, info := range stored.Sessions {
		for _, one := range all {
			if uint32(one.Addr) == info.DevAddr && info.State != api.SessionState_SESSION_STATE_ENDED {
				fingerprint := one.AppSKey.Fingerprint()
				info.AppSKeyFingerprint = fingerprint[:]
			}
		}
	}
}

// atEachLevel tests each stored cluster as it opens, and again once its upgrade has been made final.
func atEachLevel(t *testing.T, test func(t *testing.T, golden string, s *site)) {
	inEachVersion(t, func(t *testing.T, golden string) {
		t.Parallel()
		t.Run("as-stored", func(t *testing.T) { test(t, golden, openStored(t, golden)) })
		t.Run("final", func(t *testing.T) {
			s := openStored(t, golden)
			s.finalize()
			test(t, golden, s)
		})
	})
}

func TestTheStoredClusterOpensWhole(t *testing.T) { atEachLevel(t, theStoredClusterOpensWhole) }

func theStoredClusterOpensWhole(t *testing.T, golden string, s *site) {
	before := s.storedTotals()
	answers := s.answers(before)
	if hasLaterMeters(golden) {
		s.laterAnswers(answers)
	}
	for name, got := range answers {
		want := got.ProtoReflect().New().Interface()
		s.storedAnswer(name, want)
		if meter, is := want.(*api.MeterInfo); is && !atLevel4(golden) {
			addFingerprints(meter)
			for _, session := range got.(*api.MeterInfo).Sessions {
				session.LastDay = 0 // which no earlier release gave
			}
		}
		if top, is := want.(*api.Topology); is {
			if s.final {
				top = topology.Raise(top, levels.Newest)
			}
			if needsMigration(golden) { // whose steps count too
				top.Version, top.Level = got.(*api.Topology).Version, max(top.Level, levels.Oldest)
			}
			want = top
		}
		if !proto.Equal(got, want) {
			t.Errorf("%s has changed:\n got %.2000v\nwant %.2000v", name, got, want)
		}
	}

	await.Until(s, "the held copies get their verdicts", func() bool {
		totals := s.totals()
		return delivered(totals) > 0 && held(totals) == 0
	})
	for shard, got := range s.totals() {
		want := before[shard]
		want.Unrecoverable[api.Reason_REASON_TOO_DAMAGED] += want.Held
		want.Verdicts, want.Held = want.Verdicts+want.Held, 0
		if want.KeptAdded == 0 { // its release did not give this total, which follows from the others
			want.KeptAdded = want.KeptWaiting + want.KeptDelivered + want.KeptExpired
		}
		if got.KeptOldestS >= want.KeptOldestS { // time has passed, and the disk is another
			want.KeptOldestS, want.KeptRoomUsed = got.KeptOldestS, got.KeptRoomUsed
		}
		if !proto.Equal(got, want) {
			t.Errorf("shard %d's totals:\n got %v\nwant %v", shard, got, want)
		}
	}

	// The cursors were saved between the rounds, which are of equal size.
	lines := s.tail()
	if lineCount(lines) != delivered(before)/2 || bytes.Contains(lines, fmt.Appendf(nil, "%x", newSession(0, 2, 0).eui)) {
		t.Errorf("from the stored cursors, tail printed %d of %d readings, and not just the second half", lineCount(lines), delivered(before))
	}

	revoked := must(client.New(s.credential("revoked.pem"), client.Options{}))
	defer revoked.Close()
	if _, err := revoked.Topology(s.ctx); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the revoked credential got %v", err)
	}

	s.wantNoDamageLogged()
}

// finalize makes the stored cluster's upgrade final, once all its nodes answer.
func (s *site) finalize() {
	await.Until(s, "the upgrade is final", func() bool {
		_, err := s.admin.ChangeTopology(s.ctx, &api.TopologyChange{Change: &api.TopologyChange_Finalize{Finalize: levels.Newest}})
		return err == nil
	})
	s.final = true
}

// A node gets round a file that it cannot read, so only its log tells.
func (s *site) wantNoDamageLogged() {
	for _, n := range s.Nodes() {
		s.wantNoDamageIn(n.Log)
	}
}

func (s *site) wantNoDamageIn(log string) {
	for line := range strings.Lines(string(must(os.ReadFile(log)))) {
		var entry struct{ Level, Msg string }
		s.check(json.Unmarshal([]byte(line), &entry))
		if entry.Level == "ERROR" || regexp.MustCompile(`corrupt|damage|rebuild`).MatchString(entry.Msg) {
			s.Errorf("%s: %s", filepath.Base(log), line)
		}
	}
}

func TestNoDeliveredCounterReopens(t *testing.T) { atEachLevel(t, noDeliveredCounterReopens) }

func noDeliveredCounterReopens(t *testing.T, golden string, s *site) {
	before := s.storedTotals()
	all := slices.Concat(sessionsOf(0), sessionsOf(1))
	var repeats, fresh []*api.Report
	want := map[string]bool{}
	for _, one := range all {
		s.put(one) // which brings the removed meters back
		for fcnt := range uint32(nextCounter + 1) {
			if fcnt != skipped && fcnt != nextCounter {
				repeats = append(repeats, one.report(fcnt))
				continue
			}
			fresh, want[string(one.payload(fcnt))] = append(fresh, one.report(fcnt)), true
		}
	}
	s.offer(repeats...)
	s.offer(fresh...)

	// The spool repeats one of the fresh readings, and adds the next.
	want[string(spooled().payload(nextCounter+1))] = true
	server := semtechtest.NewNetworkServer(t)
	s.agent(server.Address())
	if hasLaterMeters(golden) && slices.Index(versions, golden) < 8 { // later agents keep no spool for the server
		await.Until(s, "the network server gets its frame", func() bool {
			return slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return bytes.Equal(u.Data, forTheServer()) })
		})
	}
	await.Until(s, "the spool empties", func() bool { return len(must(filepath.Glob(s.path("spool/*.spool*")))) == 0 })
	s.wantNewReadings(before, want)
}

// wantNewReadings requires just these payloads after the stored readings.
func (s *site) wantNewReadings(before []*api.ShardTotals, want map[string]bool) {
	await.Until(s, "the fresh readings come", func() bool { return delivered(s.totals()) >= delivered(before)+len(want) })
	for shard, t := range s.totals() {
		for _, r := range s.readings(shard, t.ReadingsClean+t.ReadingsRecovered)[delivered(before[shard:shard+1]):] {
			if !want[string(r.Payload)] {
				s.Errorf("delivered again, or wrong: %q", r.Payload)
			}
			delete(want, string(r.Payload))
		}
	}
	if len(want) > 0 {
		s.Errorf("not delivered: %v", want)
	}
}
