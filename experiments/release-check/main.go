// Command release-check records what a cluster's clients send and get back while its processes fail, and checks
// that record against the manual's promises. It uses only the public packages, and none of the product's audit.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"
)

var (
	program = flag.String("program", "", "the absolute path of reweave")
	dir     = flag.String("dir", "", "a new directory for the data, the logs and the record")
	saved   = flag.String("record", "", "check this record.json, and play nothing")
	quick   = flag.Bool("quick", false, "doctor no record, and print a network server's readings in doubt in place of sending them")
	seed    = flag.Uint64("seed", 1, "draws the traffic and the faults")
)

func main() {
	flag.Parse()
	rec := &record{}
	if *saved == "" {
		rec = play(flag.Arg(0))
	} else {
		try(json.Unmarshal(must(os.ReadFile(*saved)), rec))
	}
	judge(rec)
}

func play(name string) *record {
	s, ok := scenarios[name]
	if !ok || os.Getpid() != 1 {
		log.Fatal("give run.sh some of ", slices.Sorted(maps.Keys(scenarios)))
	}
	try(os.Mkdir(*dir, 0o755))
	try(os.Chdir(*dir))
	log.SetOutput(must(os.Create("steps.log")))
	log.SetFlags(log.Lmicroseconds)

	rec := s.record()
	rec.mu.Lock() // for good, since the targets still listen
	try(json.NewEncoder(must(os.Create("record.json"))).Encode(rec))
	return rec
}

func judge(rec *record) {
	c := check(rec)
	c.summarize()
	if len(c.violations) == 0 && !*quick {
		c.violations = doctor(rec)
	}
	for _, kind := range slices.Sorted(maps.Keys(c.violations)) {
		all := c.violations[kind]
		fmt.Printf("FAIL: %d times %s\n", len(all), kind)
		for _, text := range all[:min(len(all), 4)] {
			fmt.Println("   ", text)
		}
	}
	if len(c.violations) > 0 {
		os.Exit(1)
	}
	fmt.Printf("PASS in %.0f s\n", now().Seconds())
}

var began = time.Now()

// now is the clock of the whole record.
func now() time.Duration { return time.Since(began) }

// try ends a run that cannot go on. That fails it.
func try(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	try(err)
	return value
}

// insist repeats a step until it succeeds, and returns its last error if that takes too long.
func insist(limit time.Duration, step func() error) error {
	for end := now() + limit; ; time.Sleep(300 * time.Millisecond) {
		if err := step(); err == nil || now() > end {
			return err
		}
	}
}
