//go:build planted

package simulation

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

var catches = flag.Int("catches", 1, "how many seeds to find for each bug, if there are so many")

var remember = flag.Bool("remember", false, "write the seed that caught each bug to "+catchesFile)

// catchesFile has the seed that each hunt tries first. It only saves time: a seed that no longer catches its bug costs one run.
const catchesFile = "testdata/catches.json"

// mostSeeds leaves no room for luck, though any change to the code gives each seed another run. The
// hardest bugs are caught by one seed in about 70, and a hunt ends at its first catch.
const mostSeeds = "1000"

// coresForABug is few, since a run that ends at its first failure wastes the seeds that are under way.
const coresForABug = 4

// TestPlantedBugsAreCaught builds the simulation again with each of the bugs, and requires it to fail.
// With -failfast, it gives up the others as soon as one goes unnoticed.
func TestPlantedBugsAreCaught(t *testing.T) {
	failFast := flag.Lookup("test.failfast").Value.String() == "true"
	ctx, giveUp := context.WithCancel(context.Background())
	t.Cleanup(giveUp)
	var lastCatch map[string]string
	var noting sync.Mutex
	if err := json.Unmarshal(must(os.ReadFile(catchesFile)), &lastCatch); err != nil {
		t.Fatal(err)
	}
	if *remember {
		t.Cleanup(func() {
			if err := os.WriteFile(catchesFile, append(must(json.MarshalIndent(lastCatch, "", "\t")), '\n'), 0o644); err != nil {
				t.Error(err)
			}
		})
	}
	places := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/2/coresForABug))
	for _, b := range bugs {
		likely := lastCatch[b.name]
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			planted, err := overlay(t.TempDir(), b.edits)
			if err != nil {
				t.Fatal(err)
			}
			places <- struct{}{}
			defer func() { <-places }()
			began := time.Now()
			symptoms, err := b.hunt(ctx, t.TempDir(), planted, likely)
			switch {
			case len(symptoms) > 0:
				t.Logf("%d caught it after %v, first %s", len(symptoms), time.Since(began).Round(time.Second), symptoms[0])
				noting.Lock()
				defer noting.Unlock()
				lastCatch[b.name] = failure.FindStringSubmatch(symptoms[0])[1]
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

var failure = regexp.MustCompile(`seed (\d+): at .{0,200}`)

// hunt returns how the runs failed, or else why none did.
func (b bug) hunt(ctx context.Context, dir, overlay, likelySeed string) (symptoms []string, err error) {
	program := filepath.Join(dir, "simulation.test")
	if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, "-o", program, ".").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("it does not build: %w\n%s", err, out)
	}
	if likelySeed != "" && *catches == 1 {
		if symptoms, _ = b.trySeeds(ctx, program, likelySeed, "1"); len(symptoms) > 0 {
			return symptoms, nil
		}
	}
	return b.trySeeds(ctx, program, fmt.Sprint(*firstSeed), mostSeeds)
}

func (b bug) trySeeds(ctx context.Context, program, first, count string) (symptoms []string, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	words := strings.Fields(b.caughtBy)
	run := exec.CommandContext(ctx, program, append([]string{"-test.v", "-test.run", "^(" + words[0] + ")$", "-failures", "1000", "-seeds", count, "-first", first}, words[1:]...)...)
	run.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coresForABug), "TMPDIR="+filepath.Dir(program))
	out, err := run.StdoutPipe()
	if err == nil {
		run.Stderr = run.Stdout
		err = run.Start()
	}
	if err != nil {
		return nil, err
	}
	var last string
	for lines := bufio.NewScanner(out); lines.Scan(); last = lines.Text() {
		if symptom := failure.FindStringSubmatch(lines.Text()); symptom != nil && b.passesUnplanted(ctx, symptom[1]) {
			if symptoms = append(symptoms, symptom[0]); len(symptoms) == *catches {
				break
			}
		}
	}
	stop()
	_ = run.Wait() // its output has said all
	return symptoms, fmt.Errorf("it went unnoticed: the run ended with %q", last)
}

// passesUnplanted keeps a seed that fails anyway from counting as a catch. A hunt goes far past the seeds that other tests have run.
func (b bug) passesUnplanted(ctx context.Context, seed string) bool {
	words := strings.Fields(b.caughtBy)
	return exec.CommandContext(ctx, must(os.Executable()), append(words[1:], "-test.run", "^("+words[0]+")$", "-seeds", "1", "-first", seed)...).Run() == nil
}
