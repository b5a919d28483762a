//go:build linux

// Command timetable runs one benchmark of three local nodes with 4 cores each, and says where each phase's time went.
// It needs root and perf. With no command, it measures the hardware that the limits are counted from.
//
//	go run ./experiments/timetable benchmarks/run.sh main
//
// journal/where-the-time-goes.md explains the figures.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const nodes, coresEach = 3, 4

// beginnings are the lines with which the player begins each phase.
var beginnings = []struct {
	phase string
	line  *regexp.Regexp
}{
	{"import", regexp.MustCompile(`^Started \d+ nodes`)},
	{"earlier", regexp.MustCompile(`^Registered \d+ meters in`)},
	{"settle", regexp.MustCompile(`^Sent \d+ earlier readings in`)},
	{"storm", regexp.MustCompile(`^Connected \d+ stations`)},
	{"passes", regexp.MustCompile(`still searching this run's`)},
}

type phase struct {
	name     string
	from, to time.Duration
}

// A run is all that was seen of one benchmark. Its times are those of CLOCK_MONOTONIC, as perf's are.
type run struct {
	phases   []phase
	killed   map[int]time.Duration // by node
	statuses []status
	machine  []machine
	ticks    []tick
}

func now() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // it fails only on bad arguments
	return time.Duration(t.Nano())
}

func main() {
	do := measureHardware
	if len(os.Args) > 1 {
		do = observe
	}
	dir, err := os.MkdirTemp("", "timetable-")
	if err == nil {
		err = errors.Join(do(dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func observe(dir string) error {
	profile := filepath.Join(dir, "perf.data")
	cmd := exec.Command("perf", append(recordFlags(profile), os.Args[1:]...)...)
	cmd.Env, cmd.Stdout = append(os.Environ(), "TMPDIR="+dir), os.Stdout
	said, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	r := run{killed: map[int]time.Duration{}}
	ctx, stop := context.WithCancel(context.Background())
	statuses, machines := make(chan []status), make(chan []machine)
	go func() { statuses <- watchCluster(ctx, dir) }()
	go func() { machines <- watchMachine(ctx) }()
	for lines := bufio.NewScanner(said); lines.Scan(); {
		fmt.Fprintln(os.Stderr, lines.Text())
		r.note(lines.Text())
	}
	failure := cmd.Wait()
	stop()
	r.statuses, r.machine = <-statuses, <-machines
	if len(r.statuses) == 0 {
		return errors.Join(errors.New("no cluster answered"), failure)
	}
	r.phases[len(r.phases)-1].to = r.statuses[len(r.statuses)-1].at
	if r.ticks, err = readProfile(profile); err != nil {
		return err
	}
	for _, p := range r.phases {
		if p.to-p.from > 2*time.Second {
			fmt.Println(strings.Join([]string{r.finishes(p), r.shares(p), r.traffic(p)}, "; "))
		}
	}
	return failure
}

func (r *run) note(line string) {
	var node int
	if _, err := fmt.Sscanf(line, "Killed node %d", &node); err == nil {
		r.killed[node] = now()
	}
	for _, b := range beginnings {
		last := len(r.phases) - 1
		if !b.line.MatchString(line) || last >= 0 && r.phases[last].name == b.phase {
			continue
		}
		if last >= 0 {
			r.phases[last].to = now()
		}
		r.phases = append(r.phases, phase{name: b.phase, from: now()})
	}
}

func (r *run) alive(node int, at time.Duration) bool {
	when, killed := r.killed[node]
	return !killed || at < when
}

// every samples four times a second, and keeps the samples that could be taken.
func every[T any](ctx context.Context, sample func() (T, error)) (all []T) {
	for ticks := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return all
		case <-ticks:
			if s, err := sample(); err == nil {
				all = append(all, s)
			}
		}
	}
}
