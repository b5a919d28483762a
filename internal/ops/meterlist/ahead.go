package meterlist

import (
	"runtime"
	"slices"
	"sync"
)

// rowsInBatch and their devices fit a core's cache.
const rowsInBatch = 256

// batch is some rows on their way from the reader, through a parser, to the visitor.
type batch struct {
	rows    []row
	cells   []string // of all rows, end to end
	ends    []int
	devices []*device
	parsed  chan struct{}
}

func (b *batch) add(line int, cells []string) {
	if len(b.rows) == len(b.devices) {
		b.devices = append(b.devices, newDevice())
	}
	b.rows, b.cells = append(b.rows, row{device: b.devices[len(b.rows)], line: line}), append(b.cells, cells...)
	b.ends = append(b.ends, len(b.cells))
}

func (b *batch) parse(parse func(*row, []string)) {
	from := 0
	for i, end := range b.ends {
		parse(&b.rows[i], b.cells[from:end:end])
		from = end
	}
	b.parsed <- struct{}{}
}

// parseAhead visits the rows in order, until that returns false. Meanwhile it reads on, and parses on the other cores.
func parseAhead(read func(func(line int, cells []string) bool) error, parse func(*row, []string), visit func(row) bool) error {
	const mostParsers = 8 // one reader keeps no more busy
	most := 2 * min(runtime.GOMAXPROCS(0), mostParsers)
	full, empty, stopped := make(chan *batch, most), make(chan *batch, most), make(chan struct{})
	for range most {
		empty <- &batch{parsed: make(chan struct{}, 1)}
	}
	var work sync.WaitGroup
	defer work.Wait()
	defer close(stopped)
	var readErr error
	work.Go(func() {
		defer close(full)
		b := <-empty
		send := func(b *batch) {
			work.Go(func() { b.parse(parse) })
			full <- b
		}
		readErr = read(func(line int, cells []string) bool {
			if b.add(line, cells); len(b.rows) < rowsInBatch {
				return true
			}
			send(b)
			select {
			case b = <-empty:
			case <-stopped:
				b = nil
			}
			return b != nil
		})
		if b != nil {
			send(b)
		}
	})
	for b := range full {
		<-b.parsed
		for _, r := range b.rows {
			if !visit(r) {
				return nil
			}
		}
		b.rows, b.cells, b.ends = b.rows[:0], b.cells[:0], b.ends[:0]
		empty <- b
	}
	return readErr
}

// sortEach sorts many short lists, on all cores.
func sortEach[T any](lists [][]T, compare func(a, b T) int) {
	var work sync.WaitGroup
	for some := range slices.Chunk(lists, len(lists)/runtime.GOMAXPROCS(0)+1) {
		work.Go(func() {
			for _, list := range some {
				slices.SortFunc(list, compare)
			}
		})
	}
	work.Wait()
}
