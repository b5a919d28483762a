package topology

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestARegrownMetadataGroupOutranksTheChangesThatItMissed(t *testing.T) {
	restored := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	known := &api.Topology{Version: Overruling(0, restored), Metadata: &api.Placement{}}
	if next := RegrowMetadata(known, &api.ClusterStatus{}, restored.Add(time.Hour)); next.Version <= known.Version+100 {
		t.Errorf("the version went from %d to %d", known.Version, next.Version)
	}
}

func TestARestoreByTheLastReleaseShows(t *testing.T) {
	seconds := uint64(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix())
	if !FollowsLoss(&api.Topology{Version: seconds}) || FollowsLoss(&api.Topology{Version: 1_000_000}) {
		t.Error("a version that is a time is not told from a count of changes")
	}
}
