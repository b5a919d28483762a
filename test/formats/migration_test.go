package formats

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/ops/provision"
)

// This file takes the golden files of the releases before 0.7 through the steps of "Older data" in docs/upgrade.md.

const (
	release07  = "8c77367e"
	passphrase = "REWEAVE_PASSPHRASE=TEST KEY of the backup"
	// theStep is part of each refusal of older data.
	theStep = "migrate it as docs/upgrade.md says"
)

// drafts are the builds between 0.2 and 0.3 that released a format.
var drafts = []string{"8d0579b", "79bbf05", "abef19f", "6699bf9"}

func needsMigration(golden string) bool { return slices.Index(versions, golden) < 7 }

// scratch has the old programs and the migrated clusters, which the tests share.
var scratch string

func TestMain(m *testing.M) {
	scratch = must(os.MkdirTemp("", "formats"))
	defer os.RemoveAll(scratch)
	defer migrating.Wait()
	defer stopMigrating()
	m.Run()
}

var (
	migrating                    sync.WaitGroup
	whileTestsRun, stopMigrating = context.WithCancel(context.Background())
)

func run(argv ...string) (said []byte, err error) {
	cmd := exec.CommandContext(whileTestsRun, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), passphrase)
	if said, err = cmd.CombinedOutput(); err != nil {
		err = fmt.Errorf("%v: %w\n%s", argv, err, said)
	}
	return said, err
}

func old(program string) string { return filepath.Join(scratch, "0.7", program) }

// A migration fills a directory with a stopped cluster that this release can open.
type migration func(dir provision.Dir) error

// migrations are by their golden files. Each waits a minute for 0.7, so all begin together.
var migrations = sync.OnceValue(func() map[string]func() (string, error) {
	built := sync.OnceValue(func() error {
		_, err := run("../../deploy/build-release-0.7.sh", old(""))
		return err
	})
	all := map[string]func() (string, error){}
	add := func(name string, migrate migration) {
		dir := filepath.Join(scratch, strings.ReplaceAll(name, "/", "-"))
		all[name] = sync.OnceValues(func() (string, error) {
			if err := built(); err != nil {
				return "", err
			}
			return dir, migrate(provision.Dir(dir))
		})
		result := all[name]
		migrating.Go(func() { _, _ = result() }) // the test that needs it gets the error
	}
	for _, golden := range slices.DeleteFunc(slices.Clone(versions), func(golden string) bool { return !needsMigration(golden) }) {
		for _, path := range must(filepath.Glob(golden + "/*-cluster.zip")) {
			add(path, ofDisks(path))
		}
		if hasLaterMeters(golden) {
			add(golden+"/backup", ofBackup(golden, "backup"))
		}
		if atLevel5(golden) {
			add(golden+"/shelf", ofBackup(golden, "shelf"))
		}
	}
	for _, commit := range drafts {
		add(commit, ofDraft(commit))
	}
	add(firstBackup, ofFirstBackup)
	return all
})

// migrated returns a copy of what the migration has made of a golden file.
func migrated(t *testing.T, name string) (dir string) {
	long.Skip(t)
	if exec.Command("git", "cat-file", "-e", release07).Run() != nil {
		t.Skip("this clone lacks the history from which the migration is built")
	}
	shared, err := migrations()[name]()
	if dir = t.TempDir(); err == nil {
		err = os.CopyFS(dir, os.DirFS(shared))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func unzip(path, dir string) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer archive.Close()
	return os.CopyFS(dir, archive)
}

func ofDisks(path string) migration {
	return func(dir provision.Dir) error {
		err := errors.Join(unzip(path, string(dir)), movePorts(string(dir)))
		if err == nil && filepath.Base(path) == "gap-cluster.zip" {
			err = wipe(dir.NodeData(1)) // so that 0.7 has only the log with the gap to go by
		}
		if err != nil {
			return err
		}
		return rewrite(dir, path == "testdata/v7/test-cluster.zip")
	}
}

// ofBackup leaves the new cluster in the directory "restored" of the lost one's, and what the restore printed beside it.
func ofBackup(golden, name string) migration {
	return func(lost provision.Dir) error {
		if err := errors.Join(unzip(golden+"/test-cluster.zip", string(lost)), movePorts(string(lost))); err != nil {
			return err
		}
		argv := restoreCommand(old("reweave"), lost, name)
		said, err := run(argv...)
		if err != nil {
			return err
		}
		return errors.Join(os.WriteFile(filepath.Join(string(lost), "restored.txt"), said, 0o600), rewrite(restoredIn(lost), false))
	}
}

const firstBackup = "testdata/6699bf9.backup"

func ofFirstBackup(dir provision.Dir) error {
	if _, err := run(append([]string{old("reweave"), "restore", firstBackup, string(dir), "--accept-repeats", "--rehearsal"}, freeAddresses()...)...); err != nil {
		return err
	}
	return rewrite(dir, false)
}

func freeAddresses() []string {
	return []string{must(localcluster.FreeAddress()), must(localcluster.FreeAddress()), must(localcluster.FreeAddress())}
}

func ofDraft(commit string) migration {
	return func(dir provision.Dir) error {
		was, source := provision.Dir(string(dir)+"-disks"), string(dir)+"-source"
		if err := errors.Join(unzip("testdata/drafts/"+commit+".zip", string(was)), os.Mkdir(source, 0o700)); err != nil {
			return err
		}
		if _, err := run("sh", "-ec", `git -C ../.. archive "$0" | tar -x -C "$1"; go -C "$1" build -trimpath ./cmd/reweave`, commit, source); err != nil {
			return err
		}
		if _, err := run(old("reweave-migrate"), "--program", filepath.Join(source, "reweave"), "--authority", was.Authority(), "--nodes", strings.Join(freeAddresses(), ","),
			string(dir), was.NodeData(1), was.NodeData(2), was.NodeData(3)); err != nil {
			return err
		}
		return errors.Join(os.Rename(filepath.Join(string(was), "served.json"), filepath.Join(string(dir), "served.json")), rewrite(dir, false))
	}
}

// rewrite has release 0.7 make a cluster final at level 6, and replace all that is older on its disks.
// With tooSoon it first starts this release before that, which must refuse, and harm nothing.
func rewrite(dir provision.Dir, tooSoon bool) (err error) {
	admin, err := client.LoadCredential(dir.Admin())
	if err != nil {
		return err
	}
	nodes := nodesOf(old("reweave"), dir, admin.Servers())
	killAll := func() {
		for _, n := range nodes {
			n.Kill()
		}
	}
	startAll := func() (err error) {
		for _, n := range nodes {
			err = errors.Join(err, n.Start())
		}
		return err
	}
	defer func() {
		killAll()
		for _, n := range nodes {
			if err != nil {
				err = fmt.Errorf("%w\n%s:\n%s", err, n.Log, n.LogTail())
			}
			err = errors.Join(err, os.RemoveAll(n.Log))
		}
	}()
	if err := errors.Join(startAll(), until(func() error {
		_, err := run(old("reweave"), "cluster", "finalize", "--yes", "--credential", dir.Admin())
		return err
	})); err != nil {
		return err
	}
	if tooSoon {
		if err := refusesOldReplicas(dir, nodes[len(nodes)-1]); err != nil {
			return err
		}
	}
	// A shard takes up the level a moment after its cluster. If the kill comes sooner, as on a busy
	// machine, the first round may write a checkpoint of the old level. The manual then says to repeat it.
	for range 2 {
		killAll()
		if err := ageLogs(dir, startAll); err != nil {
			return err
		}
	}
	return nil
}

// ageLogs has stopped nodes of 0.7 replace their logs and checkpoints.
func ageLogs(dir provision.Dir, start func() error) (err error) {
	logs, aged := filepath.Join(string(dir), "node*/data/replicas/log/*.log"), time.Now().Add(-3*time.Hour)
	for _, path := range must(filepath.Glob(logs)) {
		err = errors.Join(err, os.Chtimes(path, aged, aged))
	}
	if err = errors.Join(err, start()); err != nil {
		return err
	}
	return until(func() error {
		for _, path := range must(filepath.Glob(logs)) {
			if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > 2*time.Hour {
				return fmt.Errorf("%s is still there", path)
			}
		}
		return nil
	})
}

// refusesOldReplicas starts this release in the place of a node of 0.7, once that knows its cluster to be final.
func refusesOldReplicas(dir provision.Dir, n *localcluster.Process) error {
	program, err := clustertest.Build()
	if err == nil {
		err = until(func() error {
			stored, err := os.ReadFile(filepath.Join(n.Argv[slices.Index(n.Argv, "--data")+1], "topology"))
			if err == nil && stored[4] != 6 {
				return fmt.Errorf("a node of %s is at level %d", dir, stored[4])
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	n.Kill()
	ctx, cancel := context.WithTimeout(whileTestsRun, time.Minute)
	defer cancel()
	said, err := exec.CommandContext(ctx, program, n.Argv[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !bytes.Contains(said, []byte(theStep)) || bytes.Contains(said, []byte("panic")) {
		return fmt.Errorf("on checkpoints and entries of level 5, this release said:\n%s", said)
	}
	return nil
}

// until repeats an attempt, and returns its last error if it never succeeds.
func until(attempt func() error) (err error) {
	for began := time.Now(); time.Since(began) < 5*time.Minute && whileTestsRun.Err() == nil; time.Sleep(500 * time.Millisecond) {
		if err = attempt(); err == nil {
			return nil
		}
	}
	return errors.Join(err, whileTestsRun.Err())
}

func contentsOf(dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}
