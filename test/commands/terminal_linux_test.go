package commands_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/client"
)

// typing runs a command at a terminal.
func (s *site) typing(keys, line string) (output string, succeeded bool) {
	keyboard := must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer keyboard.Close()
	s.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	must(keyboard.WriteString(keys))
	cmd := s.command(line)
	cmd.Stdin = terminal
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

func TestErasingAsksFirstAtATerminal(t *testing.T) {
	s := newSite(t)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(2)...)
	s.run("meters set 70b3d57ed0000000 --external-id W-1")
	for _, keys := range []string{"\n", "no\n", "\x04"} {
		if out, erased := s.typing(keys, "meters erase W-1"); erased || !strings.Contains(out, "70b3d57ed0000000, with the external id W-1") {
			t.Fatalf("after %q: %s", keys, out)
		}
	}
	s.delivered(2)
	for keys, line := range map[string]string{"yes\n": "meters erase W-1", "no\n": "meters erase 70b3d57ed0000001 --yes"} {
		if out, erased := s.typing(keys, line); !erased {
			t.Fatalf("%s: %s", line, out)
		}
	}
	s.delivered(0)
}
