package main

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// asServer, as the only argument, makes this program the mock network server.
const asServer = "--as-network-server"

// arrival says that the server had a copy.
type arrival struct {
	PHYPayload []byte
	Gateway    uint64
	Tmst       uint32
	UnixNano   int64
}

// remoteServer is the mock network server in a process of its own, as a real one is. Among thousands of agents it would
// wait for their scheduler and their collector.
type remoteServer struct {
	address string
	process *exec.Cmd
	input   io.Closer
	output  *gob.Decoder
}

// startRemoteServer returns once the server listens. Close it after use.
func startRemoteServer() (*remoteServer, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.Command(program, asServer)
	process.Stderr = os.Stderr
	input, badInput := process.StdinPipe()
	output, badOutput := process.StdoutPipe()
	if err := cmp.Or(badInput, badOutput); err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	s := &remoteServer{process: process, input: input, output: gob.NewDecoder(output)}
	if err := s.output.Decode(&s.address); err != nil {
		s.close()
		return nil, fmt.Errorf("start the network server: %w", err)
	}
	return s, nil
}

// finish ends the server, and gives each of its arrivals in order.
func (s *remoteServer) finish(arrived func(arrival)) error {
	s.input.Close()
	for {
		var page []arrival
		if err := s.output.Decode(&page); errors.Is(err, io.EOF) {
			return s.process.Wait()
		} else if err != nil {
			return fmt.Errorf("read the network server's arrivals: %w", err)
		}
		for _, a := range page {
			arrived(a)
		}
	}
}

func (s *remoteServer) close() {
	_ = s.process.Process.Kill() // it may have finished
	_ = s.process.Wait()
}

// serve is the other end of a remoteServer. It writes its address, and then its arrivals once its input has ended.
func serve(input io.Reader, output io.Writer) error {
	s, err := newServer()
	if err != nil {
		return err
	}
	out := gob.NewEncoder(output)
	if err := out.Encode(s.address()); err != nil {
		return err
	}
	go func() {
		defer s.close()
		_, _ = io.Copy(io.Discard, input) // a broken pipe is an end too
	}()
	const pageSize = 4096 // since to copy millions of arrivals to a larger slice would hold the server up
	pages := [][]arrival{nil}
	s.run(func(a arrival) {
		last := &pages[len(pages)-1]
		if *last = append(*last, a); len(*last) == pageSize {
			pages = append(pages, make([]arrival, 0, pageSize))
		}
	})
	for _, page := range pages {
		if err := out.Encode(page); err != nil {
			return err
		}
	}
	return nil
}
