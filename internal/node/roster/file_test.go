package roster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/pki"
)

const stationSeven = "station:0000000000000007"

// behindAfterRestore backs up a node of release 0.4 that has served a station and consumer:job, and takes a rotation's first step.
func behindAfterRestore(renewed []*api.Holder, revoked ...*api.Revocation) (names []string) {
	old := &api.NodeStatus{Stations: []*api.StationStatus{{Station: 7, LastReportUnixMs: now.UnixMilli()}}, Credentials: new(api.Credentials)}
	restored := Merged([]*api.NodeStatus{old}, nil, now)
	restored.Credentials.OwnStep = 1
	restored.Credentials.Holders = append(restored.Credentials.Holders, renewed...)
	for _, l := range health.Behind(&api.ClusterStatus{Nodes: []*api.NodeStatus{restored}, Topology: &api.Topology{Revoked: revoked}}, 1) {
		names = append(names, l.Identity)
	}
	return names
}

func TestABackupOfOldNodesKnowsThatStationsHoldCredentials(t *testing.T) {
	if behind := behindAfterRestore(nil); !slices.Contains(behind, stationSeven) {
		t.Errorf("%v are behind", behind)
	}
	if behind := behindAfterRestore([]*api.Holder{{Identity: stationSeven, Step: 1, LastSeenUnixMs: now.UnixMilli() + 1}}); behind != nil {
		t.Errorf("after its renewal, %v are behind", behind)
	}
	if behind := behindAfterRestore(nil, &api.Revocation{Identity: stationSeven, IssuedUpToUnix: now.Unix()}); behind != nil {
		t.Errorf("after its revocation, %v are behind", behind)
	}
}

func TestARestoredRosterIsNotWholeUntilItWouldHaveForgottenWhatItLacks(t *testing.T) {
	restored := &api.Topology{Revoked: []*api.Revocation{pki.BarEarlierNodes(now.Unix())}} // by any release, from any backup
	if CheckWhole(restored, now.Add(Memory-time.Minute)) == nil {
		t.Errorf("a rotation would wait only for %v, and not for consumer:job", behindAfterRestore(nil))
	}
	if err := errors.Join(CheckWhole(restored, now.Add(Memory)), CheckWhole(&api.Topology{}, now)); err != nil {
		t.Error(err)
	}
}
