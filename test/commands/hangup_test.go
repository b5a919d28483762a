package commands_test

import (
	"bufio"
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"fernmoor.example/reweave/client"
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
