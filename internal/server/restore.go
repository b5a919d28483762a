package server

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Two restores of a backup give their nodes the same ids, and a certificate need not say which restore it is for.
// So a node that dials a peer names the restore of its data, in one more ALPN name. No node ever chooses that name,
// and the last release neither sends nor reads it.
const restorePrefix = "reweave-restore/"

func restoreProtocol(top *api.Topology) string { return restorePrefix + topology.RestoreName(top) }

type configForClient = func(*tls.ClientHelloInfo) (*tls.Config, error)

// refuseOtherRestores wraps a tls.Config's GetConfigForClient. It lets a handshake go as far as the certificate, to say whom it refuses.
func (s *server) refuseOtherRestores(usual configForClient) configForClient {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool {
			return strings.HasPrefix(name, restorePrefix) && name != restoreProtocol(s.topology())
		}) {
			return usual(hello)
		}
		config := s.Credential.ServerTLS()
		config.VerifyConnection = func(state tls.ConnectionState) error {
			id, _, err := pki.Peer(state)
			if err != nil {
				return err
			}
			err = fmt.Errorf("%s is refused, since its data comes from another restore of this cluster. Stop the nodes of the restore that you do not want, and delete their data", id)
			if id.Role == pki.Node {
				s.refused.note(s.Logger, err)
			}
			return err
		}
		return config, nil
	}
}
