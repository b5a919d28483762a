//go:build finds && linux

// Package finds runs the testers' scripts, each of which showed a bug on real processes. README.md says how.
package finds

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

// ownHost gives a script a loopback and a /dev/shm that no other has.
const ownHost = `ip link set lo up; mount -t tmpfs marks /dev/shm; exec "$@"`

// shows returns a script's output if its bug has shown.
func shows(t *testing.T, script, program, source string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--mount", "sh", "-ec", ownHost, "sh", script, program, source)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 10*time.Second
	said, err := cmd.CombinedOutput()
	if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == 1 {
		return fmt.Errorf("%s", said)
	} else if err != nil {
		t.Fatalf("it could not run: %v\n%s", err, said)
	}
	return nil
}

// A script is expected to fail while docs/known-issues.md lists its name, and must pass after that.
func TestFinds(t *testing.T) {
	source, err := filepath.Abs("../..")
	issues, unread := os.ReadFile("../../docs/known-issues.md")
	scripts, unlisted := filepath.Glob(filepath.Join(source, "experiments/finds/testdata/*/*/run.sh"))
	if err := errors.Join(err, unread, unlisted); err != nil {
		t.Fatal(err)
	}
	program := clustertest.Binary(t)
	for _, script := range scripts {
		name := filepath.Base(filepath.Dir(script))
		if strings.HasSuffix(name, "lib") || name == "checker" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func() error { return shows(t, script, program, source) }
			if strings.Contains(string(issues), "\n| `"+name+"` |") {
				knownbug.Expect(t, name, run)
			} else if err := run(); err != nil {
				t.Error(err)
			}
		})
	}
}
