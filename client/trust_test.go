package client

import (
	"errors"
	"math"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

func barring(nodes ...uint32) (barred []*api.Revocation) {
	for _, id := range nodes {
		barred = append(barred, &api.Revocation{Identity: pki.NodeIdentity(id).String(), IssuedUpToUnix: math.MaxInt64})
	}
	return barred
}

func TestSoundNodesOutweighAStolenOneAndAreRemembered(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.pem")
	check(t, credentialFor("admin:a").Save(path))
	one, two, stolen := credentialFor("node:1").Certificate(), credentialFor("node:2").Certificate(), credentialFor("node:4").Certificate()
	c := must(LoadCredential(path))
	c.Hear(stolen, barring(1, 2, 3))
	c.Hear(one, barring(4))
	if c.Trusts(stolen) == nil {
		t.Error("a node is trusted on its own word against another's")
	}
	c.Hear(two, barring(4))
	c.Hear(two, nil) // as from an old disk
	for _, c := range []*Credential{c, must(LoadCredential(path))} {
		if err := errors.Join(c.Trusts(one), c.Trusts(two)); err != nil || !errors.Is(c.Trusts(stolen), pki.ErrBarred) {
			t.Errorf("the sound nodes get %v, and the stolen one %v", err, c.Trusts(stolen))
		}
	}
}

func TestOnlyNodesRevocationsConcernClients(t *testing.T) {
	for identity, want := range map[string]bool{"node:1": true, "admin:a": false, "station:00800000a0001234": false} {
		bySerial := &api.Revocation{Serial: pki.Serial(credentialFor(identity).Certificate())}
		if pki.MayBarNode(bySerial) != want || pki.MayBarNode(&api.Revocation{Identity: identity}) != want {
			t.Errorf("a revocation of %s: want %v", identity, want)
		}
	}
}

func TestOnlyASoundNodesLaterHistoryBarsData(t *testing.T) {
	first, second, other := pki.BarLostData(1), pki.BarLostData(2), pki.BarLostData(3)
	c := credentialFor("station:00800000a0001234")
	c.Hear(credentialFor("node:1").Certificate(), []*api.Revocation{first, second})
	for name, told := range map[string]struct {
		barred []*api.Revocation
		want   error
	}{
		"no loss":        {barring(7), pki.ErrGivenUp},
		"the first only": {[]*api.Revocation{first}, pki.ErrGivenUp},
		"both":           {[]*api.Revocation{first, second}, nil},
		"one more":       {[]*api.Revocation{first, second, other}, nil},
		"another":        {[]*api.Revocation{other}, nil},
		"a restore":      {[]*api.Revocation{pki.BarEarlierNodes(1)}, nil},
	} {
		if err := c.TrustsData(told.barred); !errors.Is(err, told.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
	c.Hear(credentialFor("node:2").Certificate(), barring(1))
	if err := c.TrustsData(barring(1)); err != nil {
		t.Errorf("a removed node's word still counts: %v", err)
	}
}
