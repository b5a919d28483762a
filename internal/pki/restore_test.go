package pki

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestARestoreBarsEveryEarlierNodeAndNoLaterOne(t *testing.T) {
	authority, now := must(NewAuthority()), time.Now().Unix()
	removed := &api.Revocation{Identity: "node:101", IssuedUpToUnix: math.MaxInt64}
	for name, c := range map[string]struct {
		id               Identity
		madeFor, restore int64
		barred           bool
	}{
		"a node that the backup does not list":          {NodeIdentity(4), 0, now + 100, true},
		"an earlier restore's node, renewed since":      {NodeIdentity(102), now - 200, now - 100, true},
		"its own node, if the restore's clock was fast": {NodeIdentity(102), now + 100, now + 100, false},
		"a node that an older release added since":      {NodeIdentity(104), 0, now - 100, false},
		"its own node, removed":                         {NodeIdentity(101), now - 100, now - 100, true},
		"a later restore's node with a removed id":      {NodeIdentity(101), now, now - 100, false},
		"a station": {StationIdentity(1), 0, now + 100, false},
	} {
		cert := must(authority.ForRestore(c.madeFor).Issue(c.id, nil, time.Hour)).Certificate()
		if got := Revoked([]*api.Revocation{removed, BarEarlierNodes(c.restore)}, cert); got != c.barred {
			t.Errorf("%s: barred is %v", name, got)
		}
	}
}

func TestARehearsalsAddressesAreNotSavedInTheLiveCredential(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.pem")
	if err := issue(must(NewAuthority()), "admin:admin").Save(path); err != nil {
		t.Fatal(err)
	}
	restored := []*api.Revocation{BarEarlierNodes(1_800_000_000)}
	for _, c := range []struct{ reached, want []string }{
		{reached: []string{"rehearsal:1"}, want: []string{"a:1", "b:2"}},
		{reached: []string{"b:2", "c:3"}, want: []string{"b:2", "c:3"}},
	} {
		admin := must(LoadCredential(path))
		admin.Visit(c.reached, restored)
		if err := admin.SetServers(c.reached); err != nil {
			t.Fatal(err)
		}
		if got := must(LoadCredential(path)).Servers(); !slices.Equal(got, c.want) {
			t.Errorf("after a change at %v the file has %v, want %v", c.reached, got, c.want)
		}
	}
}
