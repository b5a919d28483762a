package formats

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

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
func TestStoredKeysAreEncryptedByTheMigrationAndOutlastARenewal(t *testing.T) {
	t.Parallel()
	golden := versions[2]
	if before := filesWithKeys(unpack(t, golden+"/test-cluster.zip")); len(before) < 3 {
		t.Fatalf("before the migration, only %v have keys", before)
	}
	dir := unpackStored(t, golden)
	s := openUnpacked(t, dir)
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
