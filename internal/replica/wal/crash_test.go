package wal

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// The disk loses power, or the process is killed, at a seeded operation of each life. Records that were
// durable and not released must come back, and nothing may that was never appended at its position.
func TestACrashLosesNoDurableRecord(t *testing.T) {
	var cutShort atomic.Int64
	var seeds sync.WaitGroup
	for seed := range uint64(100) {
		seeds.Go(func() {
			c := &crashing{t: t, seed: seed, disk: fake.New(seed), random: rand.New(rand.NewPCG(seed, 0))}
			c.disk.Fault = c.count
			for life := 0; life < 10 && !t.Failed(); life++ {
				if err := c.live(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
			cutShort.Add(int64(c.lost))
		})
	}
	seeds.Wait()
	if cutShort.Load() < 100 {
		t.Errorf("only %d records were lost before they were durable", cutShort.Load())
	}
}

type crashing struct {
	t      *testing.T
	seed   uint64
	disk   *fake.Disk
	random *rand.Rand
	end    func()
	left   atomic.Int64 // operations until the end

	appended, owed []record
	pending        []record // when the last life ended
	lost           int
}

func (c *crashing) count(fake.Op, string) error {
	if c.left.Add(-1) == 0 {
		c.end()
	}
	return nil
}

func (c *crashing) live() error {
	files := c.disk.Mount(loop.System)
	if err := vfs.MakeDir(files, "/log"); err != nil {
		return err
	}
	var replayed []record
	l, err := Open("/log", Options{FS: files, SegmentSize: 8192, Logger: slog.New(slog.DiscardHandler)}, func(at uint64, payload []byte) error {
		replayed = append(replayed, record{at, slices.Clone(payload)})
		return nil
	})
	if err != nil {
		return err
	}
	c.check(replayed)
	c.end = []func(){c.disk.Crash, c.disk.Crash, c.disk.Kill}[c.random.IntN(3)]
	for c.left.Store(1 + c.random.Int64N(60)); c.left.Load() > 0 && err == nil; {
		err = c.step(l)
	}
	if err != nil {
		return err
	}
	return l.Close()
}

func (c *crashing) check(replayed []record) {
	for _, r := range replayed {
		if !slices.ContainsFunc(c.appended, r.equal) {
			c.t.Errorf("seed %d: the record at %d was never appended", c.seed, r.at)
		}
	}
	for _, r := range c.owed {
		if !slices.ContainsFunc(replayed, r.equal) {
			c.t.Errorf("seed %d: the durable record at %d is lost", c.seed, r.at)
		}
	}
	for _, r := range c.pending {
		if slices.ContainsFunc(replayed, r.equal) {
			c.owed = append(c.owed, r) // whoever has read it may act on it
		} else {
			c.lost++
		}
	}
	c.pending = nil
}

func (c *crashing) step(l *Log) error {
	switch c.random.IntN(6) {
	case 0:
		return l.Prepare(c.t.Context())
	case 1:
		if len(c.owed) == 0 {
			return nil
		}
		c.owed = c.owed[c.random.IntN(len(c.owed)):]
		return l.Release(c.owed[0].at)
	}
	for range 1 + c.random.IntN(4) {
		payload := make([]byte, 1+c.random.IntN([]int{100, 3000, 10_000}[c.random.IntN(3)]))
		for i := range payload {
			payload[i] = byte(c.random.Uint32())
		}
		c.pending = append(c.pending, record{l.Append(nil, func(b []byte) []byte { return append(b, payload...) }), payload})
	}
	c.appended = append(c.appended, c.pending...)
	err := l.Wait(c.t.Context())
	if c.left.Load() > 0 {
		c.owed, c.pending = append(c.owed, c.pending...), nil
	}
	return err
}
