package commands_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/pilot"
)

func TestPilot(t *testing.T) {
	s := newSite(t)
	s.refused("pilot --log damage.jsonl", "no plain reading was delivered")
	s.refused("pilot --since 1s", "--since must be over")
	s.refused("pilot --log nowhere/damage.jsonl", "no such file")
	if left := must(os.ReadDir(s.work)); len(left) > 0 {
		t.Errorf("a pilot that failed left %v", left)
	}

	s.write("plain.jsonl", s.run("sim generate --scenario storm --profile plain --payloads water --payloads gas --rate 1000 --duration 1s --stations 12 --max-lag 100ms"))
	s.run("sim run --second-passes 0 --profile plain --credential " + s.Dir.Admin() + " plain.jsonl")
	var report pilot.Report
	await.Until(t, "the reports to settle", func() bool {
		_ = os.Remove(filepath.Join(s.work, "damage.jsonl")) // the last try may have written one
		out, err := s.command("pilot --json --log damage.jsonl").Output()
		return err == nil && json.Unmarshal(out, &report) == nil && report.Fleet.Lost > 250
	})
	if len(report.Types) != 2 || len(report.Stations) != 12 || report.Fleet.Savings[1].Recovered.Value < 0.7 {
		t.Errorf("got %+v", report)
	}
	if rate := report.ReadRate; rate == nil || rate.Days != 3 || len(rate.Types) < 2 || rate.ReadWithoutRepair == 0 || rate.ReadWithoutRepair >= rate.Meters {
		t.Fatalf("the meters read are %+v: %s", rate, report.NoReadRate)
	}
	s.run("report --read-within 3", "of "+humanize.Comma(int64(report.ReadRate.Meters))+", and", "POINTS GAINED")
	s.refused("report --read-within 3 --time-zone Mars", "is no time zone")
	s.refused("report --read-within 0", "1 to 400 days")
	s.refused("report --time-zone UTC", "need --read-within")
	s.run("sim score --profile spread "+filepath.Join(s.work, "damage.jsonl"), "recovered")

	// A restore makes the offsets jump, and the pilot must count only the reports that are there.
	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.serveRestored()
	s.write("later.jsonl", s.run("sim generate --seed 2 --scenario storm --profile plain --payloads water --rate 1000 --duration 1s --stations 12 --max-lag 100ms"))
	s.run("sim run --second-passes 0 --seed 2 --profile plain --credential " + s.Dir.Admin() + " later.jsonl")
	await.Until(t, "a pilot of the restored cluster", func() bool {
		out, err := s.command("pilot --json").Output()
		return err == nil && json.Unmarshal(out, &report) == nil && report.Basis.Whole
	})
}
