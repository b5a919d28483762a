//go:build integration

package deploy_test

import (
	"context"
	"encoding/hex"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The guide's sh blocks run as they stand, but for free ports, on a binary and
// an example that are outside the checkout.
func TestTheGuidesTrial(t *testing.T) {
	guide, err := os.ReadFile("../docs/getting-started.md")
	if err != nil {
		t.Fatal(err)
	}
	script := "set -e\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	for _, port := range []string{"17001", "17002"} {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		_, free, _ := net.SplitHostPort(socket.LocalAddr().String())
		socket.Close()
		script = strings.ReplaceAll(script, port, free)
	}
	bin, dir := t.TempDir(), t.TempDir()
	run(t, "go", "build", "-o", bin, "../cmd/...")
	if err := os.CopyFS(dir, os.DirFS("example")); err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	bash := exec.CommandContext(ctx, "bash", "-c", script)
	bash.Dir, bash.Env = dir, append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	bash.SysProcAttr, bash.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, 5*time.Second
	out, err := bash.CombinedOutput()
	if err != nil {
		if bash.Process != nil {
			_ = syscall.Kill(-bash.Process.Pid, syscall.SIGTERM) // what the script left running
		}
		t.Fatalf("%v\n%s", err, out)
	}
	for want, times := range map[string]int{
		`"fcnt":42`: 1, "Recovered from 2 damaged copies": 1, "Payload " + hex.EncodeToString([]byte(exampleReading)): 1,
	} {
		if strings.Count(string(out), want) != times {
			t.Errorf("want %q %d times", want, times)
		}
	}
	t.Logf("%s", out)
}
