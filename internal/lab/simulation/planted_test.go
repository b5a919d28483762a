//go:build planted

package simulation

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var catches = flag.Int("catches", 1, "how many seeds to find for each bug, if there are so many")

// mostSeeds leaves no room for luck, though any change to the code gives each seed another run. A hunt ends at its first catch.
const mostSeeds = "1000"

// TestPlantedBugsAreCaught runs the simulation with each of the bugs, and requires it to fail.
// With -failfast, it gives up the others as soon as one goes unnoticed.
func TestPlantedBugsAreCaught(t *testing.T) {
	failFast := flag.Lookup("test.failfast").Value.String() == "true"
	ctx, giveUp := context.WithCancel(context.Background())
	t.Cleanup(giveUp)
	shared, own, err := plant(t.TempDir(), bugs)
	if err != nil {
		t.Fatal(err)
	}
	program := build(t, shared)
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			h := hunt{bug: b, sound: program, faulty: program, dir: t.TempDir()}
			if overlay, ok := own[b.name]; ok {
				h.faulty = build(t, overlay)
			}
			symptoms, err := h.run(ctx)
			switch {
			case len(symptoms) > 0:
				t.Logf("caught with %v of CPU by\n%s", h.cpu.Round(time.Second), strings.Join(symptoms, "\n"))
			case ctx.Err() != nil:
				t.Skip("another has failed")
			default:
				t.Error(err)
				if failFast {
					giveUp()
				}
			}
		})
	}
}

func build(t *testing.T, overlay string) (program string) {
	program = filepath.Join(t.TempDir(), "simulation.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("it does not build: %v\n%s", err, out)
	}
	return program
}

// hunt is the search for seeds that catch a bug.
type hunt struct {
	bug
	// faulty is the program that has the bug once it is switched on, and sound is one that has none until then.
	sound, faulty string
	dir           string
	cpu           time.Duration
}

var (
	heading = regexp.MustCompile(`^=== \w+ +(\w+)`)
	failure = regexp.MustCompile(`seed (\d+): at .{0,200}`)
)

// run returns how the runs failed, or else why none did.
func (h *hunt) run(ctx context.Context) (symptoms []string, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sweep := h.command(ctx, h.faulty, []string{"-test.v", "-failures", mostSeeds, "-seeds", mostSeeds}, "-first", fmt.Sprint(*firstSeed))
	sweep.Env = append(sweep.Env, bugVariable+"="+h.name)
	out, err := sweep.StdoutPipe()
	if err == nil {
		sweep.Stderr = sweep.Stdout
		err = sweep.Start()
	}
	if err != nil {
		return nil, err
	}
	var test, last string
	for lines := bufio.NewScanner(out); len(symptoms) < *catches && lines.Scan(); last = lines.Text() {
		if named := heading.FindStringSubmatch(lines.Text()); named != nil {
			test = named[1]
		} else if symptom := failure.FindStringSubmatch(lines.Text()); symptom != nil {
			_ = sweep.Process.Signal(syscall.SIGSTOP) // its next seeds are seldom needed, and it may have ended
			if h.passesUnplanted(ctx, test, symptom[1]) {
				symptoms = append(symptoms, symptom[0])
			}
			_ = sweep.Process.Signal(syscall.SIGCONT)
		}
	}
	stop()
	_ = h.wait(sweep) // its output has said all
	return symptoms, fmt.Errorf("it went unnoticed: the run ended with %q", last)
}

// passesUnplanted keeps a seed that fails anyway from counting as a catch. A hunt has runs that no other test has.
func (h *hunt) passesUnplanted(ctx context.Context, test, seed string) bool {
	run := h.command(ctx, h.sound, nil, "-test.run", "^"+test+"$", "-seeds", "1", "-first", seed)
	return run.Start() == nil && h.wait(run) == nil
}

// command runs the bug's tests, with its flags between the defaults and the overrides.
// It has one core, since a sweep that ends at its first failure wastes the seeds that are under way.
func (h *hunt) command(ctx context.Context, program string, defaults []string, overrides ...string) *exec.Cmd {
	words := strings.Fields(h.caughtBy)
	cmd := exec.CommandContext(ctx, program, slices.Concat([]string{"-test.run", "^(" + words[0] + ")$", "-test.parallel", "8"}, defaults, words[1:], overrides)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "TMPDIR="+h.dir)
	return cmd
}

func (h *hunt) wait(cmd *exec.Cmd) error {
	err := cmd.Wait()
	h.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return err
}
