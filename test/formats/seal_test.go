package formats

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// filesWithKeys searches the nodes' directories for the text that every test key begins with.
func filesWithKeys(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a running node deletes files
		if bytes.Contains(content, []byte("TEST KEY")) && filepath.Base(path) != "README" {
			paths = append(paths, path)
		}
		return nil
	}) // its function never fails
	return paths
}

// The stored credentials have no storage keys, until they are renewed.
func TestStoredKeysAreEncryptedByTheUpgradeAndOutlastARenewal(t *testing.T) {
	t.Parallel()
	golden := versions[2]
	dir := unpackStored(t, golden)
	aside := filepath.Join(provision.Dir(dir).NodeData(1), "replicas", "set-aside", "group-0")
	if err := errors.Join(os.MkdirAll(filepath.Dir(aside), 0o700), os.WriteFile(aside, []byte("TEST KEY"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if len(filesWithKeys(dir)) < 4 {
		t.Fatalf("before the upgrade, only %v have keys", filesWithKeys(dir))
	}
	s := openUnpacked(t, dir)
	for _, n := range s.Nodes() {
		await.Until(s, "a node to say that it is done", func() bool { return bytes.Contains(must(os.ReadFile(n.Log)), []byte("keys of meters are encrypted")) })
	}
	if paths := filesWithKeys(dir); len(paths) > 0 {
		t.Fatalf("%v still have keys", paths)
	}

	issuer := provision.Issuer{Authority: must(pki.LoadAuthority(s.Dir.Authority())), Servers: s.Servers(), ValidFor: pki.DefaultValidity}
	for _, n := range s.Nodes() {
		n.Kill()
		s.check(issuer.Renew(s.Dir.NodeCredential(n.ID), nil))
	}
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	noDeliveredCounterReopens(t, golden, s)
	s.wantNoDamageLogged()
	if paths := filesWithKeys(dir); len(paths) > 0 {
		t.Errorf("%v have keys", paths)
	}
}
