// Command logstore measures Reweave's log against Pebble as a store for Raft
// entries: 48 groups each add an entry every 5 ms, whatever the store's pace, and
// the oldest are dropped once a window is full. It runs on Linux.
//
//	go run . -store wal -size 4096
//	go run . -store pebble -size 4096
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	groups = 48
	pulse  = 5 * time.Millisecond
)

// store keeps one entry of each group for each index, from 0.
type store interface {
	// add returns once the entries of the indexes [from, to) are durable.
	add(from, to int, entry func() []byte) error
	// drop gives up the entries before index.
	drop(index int) error
	// count reads every entry that is kept, as a restart does.
	count() (int, error)
	Close() error
}

var stores = map[string]func(dir string) (store, error){"wal": openWAL, "pebble": openPebble}

func main() {
	name := flag.String("store", "wal", "wal or pebble")
	size := flag.Int("size", 4096, "bytes in an entry")
	window := flag.Int("window", 512, "megabytes of log kept")
	length := flag.Duration("for", 40*time.Second, "length of the run")
	flag.Parse()
	if stores[*name] == nil {
		log.Fatalf("no store is called %q", *name)
	}
	if err := measure(*name, *size, *window<<20/(groups**size), *length); err != nil {
		log.Fatal(err)
	}
}

func measure(name string, size, kept int, length time.Duration) error {
	dir, err := os.MkdirTemp("", "logstore")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := stores[name](dir)
	if err != nil {
		return err
	}
	waits, err := drive(s, size, kept, int(length/pulse))
	var usage syscall.Rusage
	if err := errors.Join(err, s.Close(), syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); err != nil {
		return err
	}
	began := time.Now()
	s, err = stores[name](dir)
	if err != nil {
		return err
	}
	found, err := s.count()
	reopened := time.Since(began)
	if err := errors.Join(err, s.Close()); err != nil {
		return err
	}
	if want := groups * min(kept, len(waits)); found < want {
		return fmt.Errorf("%d entries came back, of at least %d", found, want)
	}
	slices.Sort(waits)
	n, round := len(waits), 10*time.Microsecond
	payload := float64(n * groups * size)
	fmt.Printf("%-6s %3.0f MB/s: p50 %v, p99 %v, worst %v, %.2f cores, %.2fx written, %d MB resident, reopened in %v\n",
		name, payload/1e6/length.Seconds(), waits[n/2].Round(round), waits[n*99/100].Round(round), waits[n-1].Round(round),
		time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds()/length.Seconds(),
		float64(usage.Oublock)*512/payload, usage.Maxrss>>10, reopened.Round(time.Millisecond))
	return nil
}

// drive returns how long after its due time each pulse was durable. Pulses that
// fall due during a write share the next one.
func drive(s store, size, kept, pulses int) (waits []time.Duration, err error) {
	noise := make([]byte, 1<<20+size)
	if _, err := rand.NewChaCha8([32]byte{}).Read(noise); err != nil {
		return nil, err
	}
	entry := func() []byte { return noise[rand.IntN(1<<20):][:size] }
	start := time.Now()
	due := func(i int) time.Time { return start.Add(time.Duration(i) * pulse) }
	// Dropping runs beside the writes, as it does in a node.
	drops, dropped := make(chan int, 1), make(chan error)
	go func() {
		var err error
		for index := range drops {
			err = errors.Join(err, s.drop(index))
		}
		dropped <- err
	}()
	for next, nextDrop := 0, kept; next < pulses && err == nil; {
		time.Sleep(time.Until(due(next)))
		to := min(int(time.Since(start)/pulse)+1, pulses)
		for err = s.add(next, to, entry); next < to; next++ {
			waits = append(waits, time.Since(due(next)))
		}
		if next >= nextDrop {
			drops <- next - kept
			nextDrop = next + int(time.Second/pulse)/4
		}
	}
	close(drops)
	return waits, errors.Join(err, <-dropped)
}
