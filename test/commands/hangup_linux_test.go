package commands_test

import (
	"bufio"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// pipe takes a command's output.
type pipe struct{ out, in *os.File }

func (s *site) pipe() pipe {
	out, in, err := os.Pipe()
	s.check(err)
	s.Cleanup(func() {
		out.Close()
		in.Close()
	})
	return pipe{out, in}
}

// awaitLine needs a deadline, since the test's own end keeps the pipe open after the command's exit.
func (p pipe) awaitLine(t *testing.T) {
	t.Helper()
	if err := p.out.SetReadDeadline(time.Now().Add(longestStep)); err != nil {
		t.Fatal(err)
	}
	if _, err := bufio.NewReader(p.out).ReadString('\n'); err != nil {
		t.Fatal("the command printed no line:", err)
	}
}

// sever returns once writes fail. Closing is not enough: any process that
// a parallel test is starting has a copy of the reading end until its exec.
func (p pipe) sever(t *testing.T) {
	t.Helper()
	p.out.Close()
	await.Until(t, "the pipe to lose its last reader", func() bool {
		_, err := p.in.WriteString("\n")
		return errors.Is(err, syscall.EPIPE)
	})
}

func TestTailSavesItsPlaceWhenItsTerminalOrPipeCloses(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // so that tail does not inherit nohup
	defer signal.Reset(syscall.SIGHUP)
	s := newSite(t)
	fleet, station := s.register(1), s.station(s.credential("station:"+gateway), client.StationOptions{})
	for round, ending := range []struct {
		cause    func(*os.Process, pipe)
		exitCode int
	}{
		{func(tail *os.Process, _ pipe) { s.check(tail.Signal(syscall.SIGHUP)) }, 0},
		{func(_ *os.Process, output pipe) {
			output.sever(t)
			s.transmit(station, 2, fleet...) // which tail cannot print
		}, 1},
	} {
		s.transmit(station, uint32(round), fleet...)
		tail, output := s.command("tail --cursors place.json"), s.pipe()
		tail.Stdout = output.in
		s.check(tail.Start())
		output.awaitLine(t)
		ending.cause(tail.Process, output)
		if err := tail.Wait(); tail.ProcessState.ExitCode() != ending.exitCode {
			t.Errorf("in round %d, tail ended with %v, want exit status %d", round, err, ending.exitCode)
		}
		if again := s.lines("tail --no-follow --cursors place.json"); len(again) != round || round > 0 && again[0].FCnt != 2 {
			t.Errorf("after round %d, the next run printed %+v", round, again)
		}
	}
}

func TestTailRepeatsNoLineAfterSIGKILL(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(1), s.station(s.credential("station:"+gateway), client.StationOptions{})
	const readings = 40 // one batch, and more than the pipe takes
	for fcnt := range uint32(readings) {
		s.transmit(station, fcnt, fleet...)
	}
	s.delivered(readings)
	output := s.pipe()
	if size, err := unix.FcntlInt(output.in.Fd(), unix.F_SETPIPE_SZ, 4096); err != nil || size > 4096 {
		t.Skip("a pipe cannot be made small:", size, err)
	}
	tail := s.command("tail --cursors place.json")
	tail.Stdout = output.in
	s.check(tail.Start())
	output.awaitLine(t)
	s.check(tail.Process.Kill())
	_ = tail.Wait() // it says that it was killed
	for range 2 {
		if said := s.refused("tail --no-follow --cursors place.json", "--allow-repeats"); strings.Contains(said, "dev_eui") {
			t.Errorf("it printed lines again: %s", said)
		}
	}
	if again, later := s.lines("tail --no-follow --cursors place.json --allow-repeats"), s.lines("tail --no-follow --cursors place.json"); len(again) != readings || len(later) > 0 {
		t.Errorf("when allowed to, it printed %d lines, and the next run %d", len(again), len(later))
	}
}

func TestAFileHasEachLineOnceThoughTailIsKilled(t *testing.T) {
	s := newSite(t)
	const meters, rounds = 20, 4
	fleet, station := s.register(meters), s.station(s.credential("station:"+gateway), client.StationOptions{})
	for round := range rounds {
		s.transmit(station, uint32(round), fleet...)
		for name, flags := range map[string]string{"readings": "", "verdicts": "--audit"} {
			out := must(os.OpenFile(filepath.Join(s.work, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
			defer out.Close()
			lines := func() []string { return slices.Sorted(strings.Lines(string(must(os.ReadFile(out.Name()))))) }
			command := "tail --cursors " + name + ".json " + flags
			tail := s.command(command)
			tail.Stdout = out
			s.check(tail.Start())
			await.Until(t, "the round's lines", func() bool { return len(slices.Compact(lines())) == meters*(round+1) })
			s.check(tail.Process.Kill())
			_ = tail.Wait() // it says that it was killed
			if round == rounds-1 {
				last := s.command(command + " --no-follow")
				last.Stdout = out
				s.check(last.Run())
			}
			if got := len(lines()); got != meters*(round+1) {
				t.Fatalf("after round %d, the file has %d %s", round, got, name)
			}
		}
	}
}
