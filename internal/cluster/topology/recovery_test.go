package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/pki"
)

// Shard 0 has the children 3 and 4, and the metadata group is 2.
func withOneSplit() *api.Topology {
	return &api.Topology{MetadataGroup: 2, Shards: []*api.Placement{{Children: []uint32{3, 4}}, {}, {}, {Parent: new(uint32(0))}, {Parent: new(uint32(0))}}}
}

// afterLoss names the loss by its time.
func afterLoss(t *api.Topology, unix int64, groups ...uint32) *api.Topology {
	h := &api.History{Name: uint64(unix), Groups: groups, Survivors: []uint32{1}}
	h.Recovery = LossRecovery(h, time.Unix(unix, 0), "ff")
	return WithHistories(t, append(slices.Clip(t.Histories), h))
}

func afterStep(t *testing.T, top *api.Topology, step *api.RecoveryStep) *api.Topology {
	t.Helper()
	next, err := Apply(top, &api.TopologyChange{Change: &api.TopologyChange_Recover{Recover: step}})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestALossShutsItsShardsUntilTheNewestRecoveryIsFinished(t *testing.T) {
	wantShut := func(top *api.Topology, want ...int) {
		t.Helper()
		if got := slices.DeleteFunc([]int{1, 3, 4}, func(shard int) bool { return !Shut(top, shard) }); !slices.Equal(got, want) {
			t.Errorf("the shards %v are shut, want %v", got, want)
		}
	}
	first := afterLoss(withOneSplit(), 100, 0)
	wantShut(first, 3, 4)
	second := afterLoss(afterStep(t, first, &api.RecoveryStep{Name: 100, Imported: &api.NamedCount{Name: "list", Count: 5}}), 200, 1)
	wantShut(second, 1, 3, 4)
	if imports := Recovering(second).Imports; len(imports) > 0 {
		t.Errorf("%v count, though the second loss may have taken them", imports)
	}
	if _, err := Apply(second, &api.TopologyChange{Change: &api.TopologyChange_Recover{Recover: &api.RecoveryStep{Name: 100, Finish: true}}}); err == nil {
		t.Error("a step that was held up has finished a later recovery")
	}
	open := afterStep(t, second, &api.RecoveryStep{Name: 200, Finish: true})
	wantShut(open)
	wantShut(second, 1, 3, 4)
	wantShut(afterLoss(open, 300, 3), 3)
	if again := afterStep(t, open, &api.RecoveryStep{Name: 200, Finish: true, Consumers: []string{"new"}}); again != open {
		t.Error("a repeat has changed the topology")
	}
}

func TestOnlyALossOfTheTopologyPutsOlderCredentialsInDoubt(t *testing.T) {
	serial := func(unix int) string { return fmt.Sprintf("%x%016x", unix, 1) }
	billing := pki.Identity{Role: pki.Consumer, Name: "billing"}
	lost := afterLoss(withOneSplit(), 100, 2)
	admitted := afterStep(t, lost, &api.RecoveryStep{Name: 100, Admit: []string{"consumer:billing"}})
	for name, c := range map[string]struct {
		top     *api.Topology
		holder  pki.Identity
		issued  int
		doubted bool
	}{
		"a shard's loss":         {afterLoss(withOneSplit(), 100, 1), billing, 50, false},
		"the same second":        {lost, billing, 100, true},
		"a newer one":            {lost, billing, 101, false},
		"a station":              {lost, pki.StationIdentity(1), 50, true},
		"a lost node":            {lost, pki.NodeIdentity(2), 50, true},
		"a survivor":             {lost, pki.NodeIdentity(1), 50, false},
		"a restore's node":       {&api.Topology{Recoveries: []*api.Recovery{{BackupUnix: 1, BeganUnix: 100}}}, pki.NodeIdentity(101), 100, false},
		"finished":               {afterStep(t, lost, &api.RecoveryStep{Name: 100, Finish: true}), billing, 50, true},
		"admitted":               {admitted, billing, 50, false},
		"an admin of that name":  {admitted, pki.Identity{Role: pki.Admin, Name: "billing"}, 50, true},
		"then a shard's loss":    {afterLoss(admitted, 200, 1), billing, 50, false},
		"then the topology's":    {afterLoss(admitted, 200, 2), billing, 50, true},
		"admitted after a later": {afterStep(t, afterLoss(lost, 200, 1), &api.RecoveryStep{Name: 200, Admit: []string{AdmitAll}}), billing, 50, false},
	} {
		if got := Doubts(c.top, c.holder, serial(c.issued)); got != c.doubted {
			t.Errorf("%s: in doubt: %v", name, got)
		}
	}
}

func TestARestoreKnowsWhatEachConsumerMayHaveMissed(t *testing.T) {
	top := withOneSplit()
	top.Recoveries = []*api.Recovery{{Name: 1, BackupUnix: 1, Stored: []*api.NamedCount{{Name: "slow", Count: 600}, {Name: "table", Count: 7600}}}}
	top = afterStep(t, top, &api.RecoveryStep{Name: 1, Finish: true, Consumers: []string{"billing", "slow", "table"}})
	for name, want := range map[string]string{"billing": "7600 false", "slow": "7000 true", "table": "0 false", "newcomer": ""} {
		got := ""
		for _, period := range ForgotFor(top, name) {
			got += fmt.Sprint(period.Readings, period.Certain)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestARestoreKeepsItsBackupsLevel(t *testing.T) {
	nodes := []*api.Node{{Id: 1, Address: "a:1"}, {Id: 2, Address: "b:1"}, {Id: 3, Address: "c:1"}}
	for _, level := range []uint32{levels.Oldest, levels.Newest} {
		lost := &api.Topology{Level: level, Nodes: nodes, ReadingBytes: 40, Shards: []*api.Placement{{}}}
		if restored, err := Restored(lost, nodes, 1); restored.GetLevel() != level {
			t.Errorf("a backup of level %d gives level %d: %v", level, restored.GetLevel(), err)
		}
	}
}
