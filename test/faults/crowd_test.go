//go:build faults && linux

package faults

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/pki"
)

var crowdSize = flag.Int("crowd", 4500, "how many stations dial in TestRestartUnderACrowd")

// crowdVariable has a process be some quiet stations: how many, the first's number, the authority's file, and the servers.
// Each process has at most mostInACrowd, so that its files suffice.
const crowdVariable, mostInACrowd = "REWEAVE_FAULTS_CROWD", 2250

// beCrowd answers each line of its input once all its stations are connected.
func beCrowd(spec string) error {
	var count, first uint32
	var path, servers string
	if _, err := fmt.Sscanf(spec, "%d %d %q %s", &count, &first, &path, &servers); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(path)
	if err != nil {
		return err
	}
	stations := make([]*client.Station, count)
	for i := range count {
		credential, err := authority.Issue(pki.StationIdentity(play.StationEUI(first+i)), strings.Split(servers, ","), pki.DefaultValidity)
		if err != nil {
			return err
		}
		if stations[i], err = client.NewStation(credential, client.StationOptions{}); err != nil {
			return err
		}
		_ = stations[i].WaitConnected(context.Background()) // it fails only with its context
	}
	for asked := bufio.NewScanner(os.Stdin); asked.Scan(); fmt.Println() {
		for _, s := range stations {
			_ = s.WaitConnected(context.Background())
		}
	}
	return nil
}

// startCrowd returns a function that waits until all of some more stations are connected.
func (r *rig) startCrowd(size int) (awaitConnected func()) {
	var questions []io.Writer
	var answers []io.Reader
	for first := 0; first < size; first += mostInACrowd {
		part := exec.CommandContext(r.ctx, "nice", "-n", "19", os.Args[0]) // real stations take no CPU from the nodes
		part.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %q %s", crowdVariable, min(size-first, mostInACrowd), 100_000+first, r.dir.Authority(), strings.Join(r.addresses(), ",")))
		part.Stderr = os.Stderr
		in, err := part.StdinPipe()
		r.must(err)
		out, err := part.StdoutPipe()
		r.must(err)
		r.must(part.Start())
		r.background("a crowd", part.Wait)
		questions, answers = append(questions, in), append(answers, out)
	}
	return func() {
		for _, in := range questions {
			_, err := fmt.Fprintln(in)
			r.must(err)
		}
		for _, out := range answers {
			r.must(out.(*os.File).SetReadDeadline(time.Now().Add(3 * patience)))
			_, err := out.Read(make([]byte, 1))
			r.must(err)
		}
	}
}

// TestRestartUnderACrowd starts all nodes again, 4 s apart, while far more stations dial than they have places for handshakes.
func TestRestartUnderACrowd(t *testing.T) {
	if isApart() { // each node then has 1,250 places
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 20_000, Max: 20_000}); err != nil {
			t.Fatal(err)
		}
	}
	run(t, setup{turn: alone, unwitnessed: true}, func(r *rig) {
		began, awaitCrowd := time.Now(), r.startCrowd(*crowdSize)
		awaitCrowd()
		r.note("with no fault, the crowd took %v to connect", time.Since(began))
		var lastStart time.Time
		r.withoutMajority(func() {
			r.kill(r.nodes...)
			for i, n := range r.nodes {
				time.Sleep(min(time.Duration(1+3*i), 4) * time.Second)
				lastStart = time.Now()
				n.start()
			}
		})
		r.awaitService(audit.Deadline - time.Since(lastStart))
		awaitCrowd()
		took := time.Since(lastStart)
		r.note("all %d stations were connected %v after the last start", *crowdSize, took)
		const coresForACrowd = 5 // on three, it takes half a minute to connect with no fault
		if took > audit.Deadline && runtime.NumCPU() >= coresForACrowd {
			r.Error("the crowd came back too late")
		}
	})
}
