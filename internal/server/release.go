package server

import (
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/server/mesh"
)

// currentMesh is the mesh's protocol as two nodes of this release name it in their
// handshake. So each knows the other's release before it has sent any entry.
const currentMesh = "reweave-peer/3"

// offered returns the names that a node may use for one of its protocols, the best first.
func offered(protocol string) []string {
	if protocol == mesh.Protocol {
		return []string{currentMesh, mesh.Protocol}
	}
	return []string{protocol}
}

// checkRelease refuses a peer of the last release once the upgrade is final,
// since the first entry in the new formats would crash it.
func checkRelease(top *api.Topology, peer uint32, negotiated string) error {
	if negotiated == mesh.Protocol && top.Level > topology.LastLevel {
		return fmt.Errorf("node %d runs a release that is too old for this cluster's formats, and is refused until it is upgraded", peer)
	}
	return nil
}
