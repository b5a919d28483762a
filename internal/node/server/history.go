package server

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Two restores of a backup give their nodes the same ids, and a node that was given up keeps its id and certificate.
// So a node that dials a peer names the restore and the history of its data, in two more ALPN names. No node ever chooses those.
const restorePrefix, historyPrefix = "reweave-restore/", "reweave-history/"

// partedProtocol answers a peer of the same restore and another history. The node writes its own
// histories, as an api.Topology, and hangs up. So the caller learns whether it has survived or been given up.
const partedProtocol = "reweave-parted/1"

func restoreProtocol(top *api.Topology) string { return restorePrefix + topology.RestoreName(top) }
func historyProtocol(top *api.Topology) string {
	return fmt.Sprintf("%s%x", historyPrefix, top.History())
}

// named returns the caller's name with a prefix, or "".
func named(hello *tls.ClientHelloInfo, prefix string) string {
	for _, name := range hello.SupportedProtos {
		if strings.HasPrefix(name, prefix) {
			return name
		}
	}
	return ""
}

type configForClient = func(*tls.ClientHelloInfo) (*tls.Config, error)

// refuseOtherHistories wraps a tls.Config's GetConfigForClient. It lets a handshake go as far as the certificate, to say whom it refuses.
func (s *server) refuseOtherHistories(usual configForClient) configForClient {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		top, restore := s.topology(), named(hello, restorePrefix)
		var reason string
		var answers []string
		switch {
		case restore == "": // it is no peer
			return usual(hello)
		case restore != restoreProtocol(top):
			reason = "comes from another restore of this cluster. Stop the nodes of the restore that you do not want, and delete their data"
		case cmp.Or(named(hello, historyPrefix), historyProtocol(nil)) == historyProtocol(top):
			return usual(hello)
		default:
			reason = "is from the other side of an accepted loss. Move aside the data directories of the side that you give up, and start those nodes empty"
			if slices.Contains(hello.SupportedProtos, partedProtocol) {
				answers = []string{partedProtocol}
			}
		}
		config := s.Credential.ServerTLS(answers...)
		config.VerifyConnection = func(state tls.ConnectionState) error {
			id, _, err := pki.Peer(state)
			if err != nil {
				return err
			}
			err = fmt.Errorf("%s is refused, since its data %s", id, reason)
			if id.Role != pki.Node {
				return err
			}
			s.refused.note(s.Logger, err)
			if answers != nil {
				return nil
			}
			return err
		}
		return config, nil
	}
}

// hearHistories ends a dial that was answered with partedProtocol.
func (p *peers) hearHistories(conn *tls.Conn, peer uint32) error {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	theirs, err := readTopology(conn)
	if err != nil {
		return err
	}
	p.meet(theirs.Histories)
	return fmt.Errorf("node %d is in another history", peer)
}
