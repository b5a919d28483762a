package commands_test

import (
	"fmt"
	"testing"
)

func TestExitCodesAndCountsSayWhatWasDone(t *testing.T) {
	s := newSite(t)
	fleet := []meter{newMeter(1, 0), newMeter(2, 0)}
	s.write("fleet.csv", listOf(fleet...))
	s.run("meters import fleet.csv")
	twin := fleet[0]
	twin.eui += 100
	s.write("twin.csv", listOf(twin, newMeter(3, 0)))
	s.write("settings.csv", fmt.Sprintf("dev_eui,interval,is_disabled\n0x%016x,1h,false\n0x%016x,1h,true\n", fleet[0].eui, fleet[1].eui))
	for line, want := range map[string]int{
		"meters import twin.csv --dry-run": 2, "meters import twin.csv": 2,
		"credential issue viewer desk --days 0": 80, "credential issue auditor audit": 80, "credential revoke auditor audit": 80,
	} {
		command := s.command(line)
		if said, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != want {
			t.Errorf("reweave %s: want %d, got %v: %s", line, want, command.ProcessState, said)
		}
	}
	s.run("meters set --list settings.csv", "Set 2 meters")
	s.run("consumers register billing")
	s.run("consumers settle billing 0:0-100", "Settled 0 readings")
}
