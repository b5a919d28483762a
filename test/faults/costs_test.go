//go:build faults && linux

package faults

import (
	"cmp"
	_ "embed"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
)

var remember = flag.Bool("remember", false, "record in testdata/costs.txt what each test that passes has cost")

// cost is a test's length, and the mean cores of all its processes.
type cost struct{ seconds, cores float64 }

func (c cost) cpu() float64 { return c.seconds * c.cores }

// unknownCost is more than most tests cost, so a new one starts early and with room.
var unknownCost = cost{seconds: 120, cores: 2}

//go:embed testdata/costs.txt
var recordedCosts string

// ledger has each test's cost when it was last measured. It decides only when tests start.
type ledger struct {
	mu     sync.Mutex
	byTest map[string]cost
}

var costs = parseLedger(recordedCosts)

func parseLedger(text string) *ledger {
	l := &ledger{byTest: map[string]cost{}}
	for line := range strings.Lines(text) {
		var test string
		var c cost
		if _, err := fmt.Sscanf(line, "%f s %f cores %s", &c.seconds, &c.cores, &test); err != nil {
			panic(fmt.Sprintf("costs.txt: %q: %v", line, err))
		}
		l.byTest[test] = c
	}
	return l
}

func (l *ledger) of(test string) cost {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.byTest[test], unknownCost)
}

func (l *ledger) note(test string, c cost) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byTest[test] = c
}

func (l *ledger) save() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var text []byte
	for _, test := range slices.Sorted(maps.Keys(l.byTest)) {
		text = fmt.Appendf(text, "%3.0f s %.1f cores %s\n", l.byTest[test].seconds, l.byTest[test].cores, test)
	}
	return os.WriteFile("testdata/costs.txt", text, 0o644)
}
