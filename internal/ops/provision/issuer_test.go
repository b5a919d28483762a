package provision

import (
	"errors"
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

func TestAnOldCopyOfTheAuthorityRenewsNothing(t *testing.T) {
	old := must(pki.NewAuthority())
	newer, path := old, filepath.Join(t.TempDir(), "admin.pem")
	for step := range pki.RotationSteps {
		newer, _, _ = newer.Rotate()
		if err := (Issuer{newer, nil, time.Hour}).Issue(pki.StationIdentity(1), path); err != nil {
			t.Fatal(err)
		}
		if err := (Issuer{old, nil, time.Hour}).Renew(path, nil); err == nil || !newer.Current(must(pki.LoadCredential(path))) {
			t.Errorf("after step %d: %v", step+1, err)
		}
	}
}

func TestARenewedNodeStaysInItsRestore(t *testing.T) {
	authority, path := must(pki.NewAuthority()), filepath.Join(t.TempDir(), "node.pem")
	own, earlier := &api.Topology{Revoked: []*api.Revocation{pki.BarEarlierNodes(20)}}, &api.Topology{Revoked: []*api.Revocation{pki.BarEarlierNodes(10)}}
	if err := issuerFor(authority, own).Issue(pki.NodeIdentity(101), path); err != nil {
		t.Fatal(err)
	}
	for _, top := range []*api.Topology{nil, own, earlier} {
		err := Issuer{authority, nil, time.Hour}.Renew(path, top)
		if got := pki.RestoreOf(must(pki.LoadCredential(path)).Certificate()); got != 20 || (err != nil) != (top == earlier) {
			t.Errorf("renewed against %v, it is of restore %d: %v", top, got, err)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestARenewalGivesANodeItsAddressAndKeepsItOffline(t *testing.T) {
	issuer, path := Issuer{must(pki.NewAuthority()), []string{"a:1", "b:2"}, time.Hour}, filepath.Join(t.TempDir(), "node.pem")
	top := &api.Topology{Nodes: []*api.Node{{Id: 2, Address: "b:2"}}}
	if err := errors.Join(issuer.Issue(pki.NodeIdentity(2), path), issuer.Renew(path, top), issuer.Renew(path, nil)); err != nil {
		t.Fatal(err)
	}
	if address := must(pki.LoadCredential(path)).Address(); address != "b:2" {
		t.Errorf("its address is %q", address)
	}
}
