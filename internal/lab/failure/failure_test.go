package failure

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestARaisedErrorFailsOnlyItsOwnTest(t *testing.T) {
	if os.Getenv("RAISE") != "" {
		t.Run("first", func(t *testing.T) {
			t.Cleanup(func() { t.Log("the logs are wanted:", t.Failed()) })
			Contain(t)
			Raise(errors.New("the cause"))
		})
		t.Run("second", func(*testing.T) {})
		return
	}
	child := exec.Command(os.Args[0], "-test.v", "-test.run", t.Name())
	child.Env = append(os.Environ(), "RAISE=1")
	said, err := child.CombinedOutput()
	for _, want := range []string{"the cause", "the logs are wanted: true", "--- FAIL: " + t.Name() + "/first", "--- PASS: " + t.Name() + "/second"} {
		if err == nil || !strings.Contains(string(said), want) {
			t.Fatalf("the run ended with %v, and should have said %q:\n%s", err, want, said)
		}
	}
}
