package main

import (
	"os"
	"sort"
	"time"
)

// growth is when a file reached each size. It dates the lines of `tail`, which can then still write to a file and sync it.
type growth []sizeAt

type sizeAt struct {
	size int64
	at   time.Duration
}

// watchGrowth looks at a file every 10 ms until stop is called, and once more then.
func watchGrowth(path string) (stop func() growth) {
	stopping, result := make(chan struct{}), make(chan growth)
	go func() {
		var g growth
		for last := false; !last; {
			select {
			case <-stopping:
				last = true
			case <-time.After(10 * time.Millisecond):
			}
			if info, err := os.Stat(path); err == nil { // It is missing until the process has started.
				g = g.with(info.Size())
			}
		}
		result <- g
	}()
	return func() growth { close(stopping); return <-result }
}

// with adds the file's present size. If the file was cut short, what is written in its place gets new times.
func (g growth) with(size int64) growth {
	if i := g.reaching(size); i < len(g) {
		g[i].size = size
		return g[:i+1]
	}
	return append(g, sizeAt{size, now()})
}

func (g growth) reaching(size int64) int {
	return sort.Search(len(g), func(i int) bool { return g[i].size >= size })
}

// when returns the time at which the file was first seen to have a size.
func (g growth) when(size int64) time.Duration { return g[g.reaching(size)].at }
