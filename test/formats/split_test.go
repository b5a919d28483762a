package formats

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

func atLevel3(golden string) bool { return slices.Index(versions, golden) >= 3 }
func atLevel4(golden string) bool { return slices.Index(versions, golden) >= 4 }
func atLevel5(golden string) bool { return slices.Index(versions, golden) >= 5 }

// From v4 on, split-cluster.zip has a cluster whose one shard was split. Its meters are as frozen as it is.
const (
	splitMeters   = 12 // of which the last two were never registered
	erasedMeter   = 0
	sentUnsplit   = 3 // the counters below this one were sent before the split
	sentInAll     = 5
	splitInterval = 900
)

func splitFleet() (registered, unknown []session) {
	var all []session
	for number := range splitMeters {
		all = append(all, newSession(50, number, 0))
		all[number].Profile = []frame.Profile{frame.Full, frame.Lean, frame.Spread}[number%3]
	}
	return all[:splitMeters-2], all[splitMeters-2:]
}

func (s *site) send(from, to uint32, sessions ...session) {
	var reports []*api.Report
	for _, one := range sessions {
		for fcnt := from; fcnt < to; fcnt++ {
			reports = append(reports, one.report(fcnt))
		}
	}
	s.offer(reports...)
}

// allReadings returns the lines of tail, sorted, once there are at least so many.
func (s *site) allReadings(count int) (lines []string) {
	await.Until(s, fmt.Sprint(count, " readings"), func() bool {
		out, err := exec.CommandContext(s.ctx, clustertest.Binary(s), "tail", "--no-follow", "--credential", s.path("consumer.pem")).Output()
		lines = nil
		for line := range strings.Lines(string(out)) {
			lines = append(lines, withoutOwnID(line))
		}
		slices.Sort(lines)
		return err == nil && len(lines) >= count
	})
	return lines
}

// withoutOwnID takes out what a line has gained since it was frozen, if that is the id which its meter was given.
func withoutOwnID(line string) string {
	_, rest, _ := strings.Cut(line, `"dev_addr":"`)
	addr, _, _ := strings.Cut(rest, `"`)
	return strings.Replace(line, `,"external_id":"Zähler `+addr+`"`, "", 1)
}

// wantStoredReadings requires tail to print the lines that it printed before the cluster was frozen.
func (s *site) wantStoredReadings() []string {
	stored := slices.Collect(strings.Lines(string(must(os.ReadFile(s.path("readings.jsonl"))))))
	if got := s.allReadings(len(stored)); !slices.Equal(got, stored) {
		s.Errorf("the readings have changed:\n got %.2000s\nwant %.2000s", got, stored)
	}
	return stored
}

// freezeSplit leaves the sealed parent, its children and an erasure in checkpoints, and the last readings in the log.
func freezeSplit(t *testing.T, path string) {
	s := startOnSmallDisk(t, 1, 80).withBuried()
	registered, unknown := splitFleet()
	for _, one := range registered {
		m := one.meter()
		m.IntervalS = new(uint32(splitInterval))
		must(s.admin.PutMeters(s.ctx, m))
	}
	must(s.admin.Register(s.ctx, consumerOf(0)))
	s.send(0, sentUnsplit, slices.Concat(registered, unknown)...)
	s.allReadings(len(registered) * sentUnsplit)
	s.reweave("meters", "erase", fmt.Sprintf("%016x", registered[erasedMeter].eui), "--credential", s.Dir.Admin())
	s.reweave("cluster", "split", "--credential", s.Dir.Admin())
	s.checkpoint(s.Nodes()...)
	s.send(sentUnsplit, sentInAll, registered[erasedMeter+1:]...)
	s.check(os.WriteFile(s.path("readings.jsonl"), []byte(strings.Join(s.allReadings((len(registered)-1)*sentInAll), "")), 0o600))
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.archive(path)
}

func TestTheStoredSplitClusterOpensWhole(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !atLevel3(golden) {
			t.Skip("that release could not split a shard")
		}
		t.Parallel()
		dir := onFreePorts(t, disksOf(t, golden, "split-cluster.zip"))
		s := start(t, localcluster.Config{Dir: dir})
		stored := s.wantStoredReadings()
		registered, unknown := splitFleet()
		if info := must(s.admin.GetMeter(s.ctx, registered[1].eui)); info.Sessions[0].IntervalS != splitInterval {
			t.Errorf("a meter is now %v", info)
		}

		// No counter reopens, in the erased meter or the archive either, and the frames that the parent kept are still there.
		s.put(slices.Concat(registered[:1], unknown)...)
		want := s.reviveBuried()
		for _, one := range unknown {
			for fcnt := range uint32(sentUnsplit) {
				want[string(one.payload(fcnt))] = true
			}
		}
		s.send(0, sentUnsplit, registered...)
		s.send(sentUnsplit, sentInAll, registered[erasedMeter+1:]...)
		s.send(sentInAll, sentInAll+1, registered...)
		for _, one := range registered {
			want[string(one.payload(sentInAll))] = true
		}
		got := []byte(strings.Join(s.allReadings(len(stored)+len(want)), ""))
		for payload := range want {
			if bytes.Count(got, fmt.Appendf(nil, `"payload":"%x"`, payload)) != 1 {
				t.Errorf("%q was not delivered once", payload)
			}
		}
		if lineCount(got) != len(stored)+len(want) {
			t.Errorf("%d readings, want %d", lineCount(got), len(stored)+len(want))
		}
		s.wantNoDamageLogged()
	})
}
