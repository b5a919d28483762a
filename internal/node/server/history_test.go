package server

import (
	"crypto/tls"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/pki"
)

// admits reports whether a node goes on with the handshake of a caller that offers these names.
func admits(own *api.Topology, protocols ...string) (admitted bool) {
	s := &server{Config: Config{Credential: &pki.Credential{}}, peers: &peers{topology: func() *api.Topology { return own }}}
	_, err := s.refuseOtherHistories(func(*tls.ClientHelloInfo) (*tls.Config, error) {
		admitted = true
		return nil, nil
	})(&tls.ClientHelloInfo{SupportedProtos: protocols})
	return admitted && err == nil
}

func TestAPeerIsRefusedOnlyIfItNamesAnotherRestore(t *testing.T) {
	own := &api.Topology{Revoked: []*api.Revocation{pki.BarEarlierNodes(1_800_000_000)}, RestoreSalt: 7}
	if !admits(own, lastMesh) || !admits(own, mesh.Protocol, restoreProtocol(own)) {
		t.Error("a node of the same restore is refused")
	}
	for _, other := range []*api.Topology{{}, {Revoked: own.Revoked, RestoreSalt: 8}} {
		if admits(own, mesh.Protocol, restoreProtocol(other)) || admits(other, mesh.Protocol, restoreProtocol(own)) {
			t.Errorf("the restore %s is taken for %s", restoreProtocol(other), restoreProtocol(own))
		}
	}
}

func admitsPeer(own, other *api.Topology) bool {
	return admits(own, mesh.Protocol, partedProtocol, restoreProtocol(other), historyProtocol(other))
}

func TestAPeerIsAdmittedOnlyFromTheSameHistory(t *testing.T) {
	branch := func(from *api.Topology, name uint64) *api.Topology {
		return topology.Branch(&api.ClusterStatus{Topology: from}, name, nil)
	}
	first := &api.Topology{}
	all := []*api.Topology{first, branch(first, 1), branch(first, 2), branch(branch(first, 1), 3)}
	for _, own := range all {
		for _, other := range all {
			if admitsPeer(own, other) != (own == other) {
				t.Errorf("history %d misjudges a peer of history %d", own.History(), other.History())
			}
		}
		if !admits(own, "h2") || admits(own, lastMesh, restoreProtocol(first)) != (own == first) {
			t.Errorf("history %d misjudges a client, or a peer that names no history", own.History())
		}
	}
}
