package provision

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

func TestARemovedNodeIsNotRenewed(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	issuer, path := Issuer{authority, []string{"a:1"}, time.Hour}, filepath.Join(t.TempDir(), "node.pem")
	if err := issuer.Issue(pki.NodeIdentity(2), path); err != nil {
		t.Fatal(err)
	}
	top := &api.Topology{Nodes: []*api.Node{{Id: 1}, {Id: 2, State: api.NodeState_NODE_STATE_DEAD}}}
	if err := issuer.Renew(path, top); err != nil {
		t.Errorf("a node that may return: %v", err)
	}
	top.Nodes[1].State = api.NodeState_NODE_STATE_REMOVED
	if err := issuer.Renew(path, top); err == nil || !strings.Contains(err.Error(), "removed") {
		t.Errorf("a removed node: %v", err)
	}
}
