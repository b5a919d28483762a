package commands_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/knownbug"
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
	knownbug.Expect(t, "U15-tail-repeats-after-sigkill", func() error {
		if len(s.lines("tail --no-follow --cursors place.json")) == readings {
			return errors.New("the first line was printed again")
		}
		return nil
	})
}
