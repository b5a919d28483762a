package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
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
func (i Issuer) Issue(id pki.Identity, path string) error { return i.issue(id, nil, "", path) }

// IssueFor is Issue with the gateways of a shared agent.
func (i Issuer) IssueFor(id pki.Identity, gateways []uint64, path string) error {
	return i.issue(id, gateways, "", path)
}

// IssueNode is Issue for a node whose address is known. On an empty disk, nothing else tells it its port.
func (i Issuer) IssueNode(n *api.Node, path string) error {
	return i.issue(pki.NodeIdentity(n.Id), nil, n.Address, path)
}

func (i Issuer) issue(id pki.Identity, gateways []uint64, address, path string) error {
	credential, err := i.Authority.IssueFor(id, gateways, i.Servers, i.ValidFor)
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
func (i Issuer) Renew(path string, top *api.Topology) error { return i.RenewFor(path, nil, top) }

// RenewFor also gives a shared agent other gateways, unless there are none. It then keeps those that are not revoked.
func (i Issuer) RenewFor(path string, gateways []uint64, top *api.Topology) error {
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
	if len(gateways) == 0 {
		revoked := pki.RevokedGateways(top.GetRevoked(), old.Certificate())
		gateways = slices.DeleteFunc(pki.GatewaysOf(old.Certificate()), func(eui uint64) bool { return slices.Contains(revoked, eui) })
	}
	renewed, err := i.Authority.ForRestore(restore).Renewing(old.Certificate()).IssueFor(old.Identity(), gateways, i.Servers, i.ValidFor)
	if err != nil {
		return err
	}
	renewed.Succeed(old)
	if id := old.Identity(); id.Role == pki.Node {
		renewed.SetAddress(cmp.Or(topology.Find(top, id.NodeID()).GetAddress(), old.Address()))
	}
	return renewed.Save(path)
}
