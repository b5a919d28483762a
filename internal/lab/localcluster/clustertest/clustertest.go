// Package clustertest starts local clusters for tests.
package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/lab/localcluster"
)

// Start starts a cluster that ends with the test, and fails the test if a node
// crashes. Dir and Binary may be left empty. The logs of a failed test are shown.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	c, err := localcluster.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, crash := range c.Crashes() {
			t.Error(crash)
		}
		c.Close()
		for _, n := range c.Nodes() {
			if t.Failed() {
				t.Logf("node %d:\n%s", n.ID, n.LogTail())
			}
		}
	})
	return c
}

// Binary returns the path of the reweave program, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := Build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Build is Binary for a TestMain. It keeps the program in the checkout, under a lock,
// so that of all the packages that need it only the first links it.
var Build = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// `go test` reuses a result until something that the test has read changes.
	for _, sources := range []string{"api", "client", "cmd", "frame", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, sources), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	dir := filepath.Join(root, "bin", "test")
	made := os.MkdirAll(dir, 0o755)
	lock, err := os.Open(dir)
	if err != nil {
		return "", errors.Join(made, err)
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "reweave")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/reweave")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return path, nil
})
