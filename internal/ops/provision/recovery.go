package provision

import (
	"context"
	"fmt"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// TakeStep tells a recovering cluster some of what it has forgotten.
func TakeStep(ctx context.Context, admin *client.Client, step *api.RecoveryStep) error {
	_, err := admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Recover{Recover: step}})
	return err
}

// Admit lets in credentials whose revocation the cluster may have lost. Each name is as in api.Recovery.Admitted.
func Admit(ctx context.Context, admin *client.Client, top *api.Topology, names ...string) error {
	step := &api.RecoveryStep{Admit: names}
	for newest := range topology.Recoveries(top) {
		step.Name = newest.Name
	}
	return TakeStep(ctx, admin, step)
}

// BeginImport comes before a source's whole list of meters is put. If the cluster is recovering, done tells it how many sessions that had.
// An import that began earlier does not count, since its first part may have been lost.
func BeginImport(ctx context.Context, admin *client.Client, source string) (done func(sessions int) error, _ error) {
	top, err := admin.Topology(ctx)
	recovery := topology.Recovering(top)
	return func(sessions int) error {
		if recovery == nil {
			return nil
		}
		imported := &api.NamedCount{Name: strings.ToValidUTF8(source, "?"), Count: uint64(sessions)}
		if err := TakeStep(ctx, admin, &api.RecoveryStep{Name: recovery.Name, Imported: imported}); err != nil {
			return fmt.Errorf("the meters are stored, but do not count towards the cluster's recovery: %w", err)
		}
		return nil
	}, err
}
