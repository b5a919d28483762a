package roster

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// CheckWhole says why a cluster's rosters may lack some holders, if they may. A backup has none that first
// connected after it, and an old release's has fewer still. Once Memory has passed, those would be forgotten anyway.
func CheckWhole(top *api.Topology, now time.Time) error {
	setBack := max(topology.RestoreOf(top), topology.SetBack(top).GetBeganUnix())
	if whole := time.Unix(setBack, 0).Add(Memory); setBack != 0 && now.Before(whole) {
		return fmt.Errorf("a restore or an accepted loss may have made the cluster forget holders that have not connected since, and it cannot rule that out before %s",
			whole.UTC().Format(time.RFC3339))
	}
	return nil
}
