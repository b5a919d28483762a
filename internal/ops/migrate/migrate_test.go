package migrate

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/hosted"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAProgramFitsOnlyItsOwnSource(t *testing.T) {
	long.Skip(t)
	functions, source := must(functionsOf(clustertest.Binary(t))), fstest.MapFS{}
	for name := range functions {
		source[name] = &fstest.MapFile{Data: must(os.ReadFile(filepath.Join("../../..", name)))}
	}
	if !declaresAll(source, functions) {
		t.Error("it does not fit its own")
	}
	rules := source["internal/core/shard/apply.go"]
	rules.Data = bytes.Replace(rules.Data, []byte("\nfunc "), []byte("\n\nfunc "), 1)
	if declaresAll(source, functions) {
		t.Error("it fits one with another line")
	}
}

func TestOtherFilesAreNoProgram(t *testing.T) {
	for _, path := range []string{"migrate.go", "/bin/sh"} {
		if _, err := functionsOf(path); !errors.Is(err, errNotNode) {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

func TestOnlyAStoppedNodesDiskIsCopied(t *testing.T) {
	disk := t.TempDir()
	host := must(replica.OpenIdle(replica.Config{Dir: hosted.LogDir(disk)}))
	if copyDisk(disk, filepath.Join(t.TempDir(), "copy")) == nil {
		t.Error("an open log was copied")
	}
	if err := errors.Join(host.Close(), copyDisk(disk, filepath.Join(t.TempDir(), "copy"))); err != nil {
		t.Error(err)
	}
}

func TestACopySharesNothingThroughALink(t *testing.T) {
	disk, elsewhere, copied := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	must(0, os.WriteFile(filepath.Join(elsewhere, "0"), []byte("readings"), 0o600))
	must(0, os.Symlink(elsewhere, filepath.Join(disk, "feeds")))
	must(0, copyTree(disk, copied))
	must(0, os.Remove(filepath.Join(copied, "feeds", "0")))
	if _, err := os.Stat(filepath.Join(disk, "feeds", "0")); err != nil {
		t.Error(err)
	}
}
