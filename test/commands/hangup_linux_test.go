package commands_test

import (
	"bufio"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestTailSavesItsPlaceWhenItsTerminalOrPipeCloses(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // so that tail does not inherit nohup
	defer signal.Reset(syscall.SIGHUP)
	s := newSite(t)
	fleet, station := s.register(1), s.station(s.credential("station:"+gateway), client.StationOptions{})
	for round, end := range []func(*os.Process, io.Closer){
		func(tail *os.Process, _ io.Closer) { s.check(tail.Signal(syscall.SIGHUP)) },
		func(_ *os.Process, pipe io.Closer) {
			s.check(pipe.Close())
			s.transmit(station, 2, fleet...) // which tail cannot print
		},
	} {
		s.transmit(station, uint32(round), fleet...)
		tail := s.command("tail --cursors place.json")
		pipe := must(tail.StdoutPipe())
		s.check(tail.Start())
		must(bufio.NewReader(pipe).ReadString('\n'))
		end(tail.Process, pipe)
		_ = tail.Wait() // the next run shows what matters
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
	out, in, err := os.Pipe()
	s.check(err)
	defer out.Close()
	defer in.Close()
	if size, err := unix.FcntlInt(in.Fd(), unix.F_SETPIPE_SZ, 4096); err != nil || size > 4096 {
		t.Skip("a pipe cannot be made small:", size, err)
	}
	tail := s.command("tail --cursors place.json")
	tail.Stdout = in
	s.check(tail.Start())
	must(bufio.NewReader(out).ReadString('\n'))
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
