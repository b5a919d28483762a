package server

import (
	"crypto/tls"
	"errors"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/server/mesh"
)

// admits reports whether a node goes on with the handshake of a caller that offers these names.
func admits(own *api.Topology, protocols ...string) (admitted bool) {
	s := &server{Config: Config{Credential: &pki.Credential{}}, peers: &peers{topology: func() *api.Topology { return own }}}
	_, err := s.refuseOtherRestores(func(*tls.ClientHelloInfo) (*tls.Config, error) {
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

// That release gave a restored cluster the time for its version, and no name.
func TestTheNodesOfTwoRestoresByTheLastReleaseRefuseEachOther(t *testing.T) {
	knownbug.Expect(t, "unnamed-restores-mix", func() error {
		if admits(&api.Topology{Version: 1_800_003_600}, mesh.Protocol, restoreProtocol(&api.Topology{Version: 1_800_000_000})) {
			return errors.New("a rehearsal's node has joined the real restore")
		}
		return nil
	})
}
