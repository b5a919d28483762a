//go:build faults && linux

package known

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

const bugShows = 1 // a script's exit status

// isolated gives a script its own loopback, marks and process ids, so that nothing that it starts outlives it.
const isolated = `ip link set lo up; mount -t tmpfs marks /dev/shm; timeout -k 10 600 "$@"`

func TestOpenBugsStillShow(t *testing.T) {
	root, err := filepath.Abs(source)
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(t.TempDir(), "reweave")
	if said, err := exec.Command("go", "-C", root, "build", "-o", program, "./cmd/reweave").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for name, script := range scripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, name, func() error { return show(t, script, program, root) })
		})
	}
}

// show returns a script's last line if its bug shows. Real processes cannot be staged
// exactly, and one showing proves a bug, so a script that misses its moment is run again.
func show(t *testing.T, script, program, root string) error {
	const tries = 3
	for try := 1; ; try++ {
		said, err := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-ec", isolated, "sh", "./"+script, program, root).CombinedOutput()
		lines := strings.Split(strings.TrimSpace(string(said)), "\n")
		if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == bugShows {
			return errors.New(lines[len(lines)-1])
		}
		t.Logf("try %d ended with %v: %s", try, err, lines[len(lines)-1])
		switch {
		case try < tries:
		case err == nil:
			return nil
		default:
			t.Fatalf("the script could not run: %v\n%s", err, said)
		}
	}
}
