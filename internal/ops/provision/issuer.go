package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Issuer writes credential files.
type Issuer struct {
	Authority *pki.Authority
	Servers   []string
	ValidFor  time.Duration
}

// issuerFor returns one whose credentials lead to a cluster's nodes, and serve in no other restore.
func issuerFor(authority *pki.Authority, top *api.Topology) Issuer {
	return Issuer{authority.ForRestore(topology.RestoreOf(top)), topology.Addresses(top), pki.DefaultValidity}
}

// Issue writes a new credential, and the directories above it.
func (i Issuer) Issue(id pki.Identity, path string) error { return i.issue(id, "", path) }

// IssueNode is Issue for a node whose address is known. On an empty disk, nothing else tells it its port.
func (i Issuer) IssueNode(n *api.Node, path string) error {
	return i.issue(pki.NodeIdentity(n.Id), n.Address, path)
}

func (i Issuer) issue(id pki.Identity, address, path string) error {
	credential, err := i.Authority.Issue(id, i.Servers, i.ValidFor)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	credential.SetAddress(address)
	return credential.Save(path)
}

// Renew gives the credential in a file a new key and term. It refuses one that the topology,
// which may be nil, bars: a renewal of a whole directory would otherwise seem to bring it back to life.
func (i Issuer) Renew(path string, top *api.Topology) error {
	old, err := pki.LoadCredential(path)
	switch {
	case err != nil:
		return err
	case !i.Authority.Signed(old):
		return fmt.Errorf("%s belongs to another cluster", path)
	case i.Authority.Behind(old):
		return fmt.Errorf("%s is from a later step of a rotation than this authority, so it stays as it is: use the newest authority.pem", path)
	case top != nil && pki.OfAnotherRestore(top.Revoked, old.Certificate()):
		return fmt.Errorf("%s belongs to another restore of this cluster", path)
	case old.Identity().Role == pki.Node && topology.Find(top, old.Identity().NodeID()).GetState() == api.NodeState_NODE_STATE_REMOVED:
		return fmt.Errorf("%s is of node %d, which has been removed for good: delete the file", path, old.Identity().NodeID())
	case pki.Revoked(top.GetRevoked(), old.Certificate()):
		return fmt.Errorf("%s is revoked: issue a new credential if %s is to be trusted again", path, old.Identity())
	}
	restore := max(topology.RestoreOf(top), pki.RestoreOf(old.Certificate()))
	renewed, err := i.Authority.ForRestore(restore).Issue(old.Identity(), i.Servers, i.ValidFor)
	if err != nil {
		return err
	}
	renewed.Succeed(old)
	if id := old.Identity(); id.Role == pki.Node {
		renewed.SetAddress(cmp.Or(topology.Find(top, id.NodeID()).GetAddress(), old.Address()))
	}
	return renewed.Save(path)
}
