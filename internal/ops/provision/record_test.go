package provision

import (
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

func TestARehearsalLeavesTheLiveClustersRecord(t *testing.T) {
	r := Record{Path: filepath.Join(t.TempDir(), "changes")}
	live := &api.Topology{Revoked: []*api.Revocation{{Serial: "ab"}}}
	for _, top := range []*api.Topology{live, {Revoked: []*api.Revocation{pki.BarEarlierNodes(1_800_000_000)}}} {
		if err := r.Save(top); err != nil {
			t.Fatal(err)
		}
	}
	if file, err := r.read(live); err != nil || len(file.Revoked) != 1 {
		t.Errorf("the record is %v, %v", file, err)
	}
}
