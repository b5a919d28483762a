package admin

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/pki"
)

// checkRoles refuses a change that names a role which a node of the last release may not know.
// That node would reject the entry that the others apply.
func checkRoles(top *api.Topology, change *api.TopologyChange) error {
	for _, name := range append([]string{change.GetRevoke().GetIdentity()}, change.GetRecover().GetAdmit()...) {
		if id, err := pki.ParseIdentity(name); err == nil && id.Role.IsLater() && !topology.Has(top, levels.LaterRoles) {
			return status.Errorf(codes.FailedPrecondition, "until the upgrade is final, name the credential of %s by its serial number", id)
		}
	}
	return nil
}
