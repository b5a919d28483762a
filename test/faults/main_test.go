//go:build faults && linux

// Package faults runs real nodes under load, breaks them, and audits all that
// stations and consumers saw. It knows the server only by its API, its command
// line and its docs. test/README.md says how to run it.
package faults

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

const (
	// binaryVariable names the program under test, and is set only in a test's own process.
	binaryVariable = "REWEAVE_FAULTS_BINARY"
	// seedVariable, if set, is mixed into every test's own seed.
	seedVariable = "REWEAVE_FAULTS_SEED"
	// threads is the GOMAXPROCS of a test's process and of a rig's nodes, so that they cost no more on a large machine.
	threads = 4
)

func TestMain(m *testing.M) {
	if spec := os.Getenv(crowdVariable); spec != "" {
		if err := beCrowd(spec); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	_ = flag.Set("test.parallel", "1000") // the queue decides, unless the command line sets a limit
	flag.Parse()
	if attached() && flag.Lookup("test.run").Value.String() == "" {
		_ = flag.Set("test.run", "^TestRunningCluster$") // the flag exists
	}
	m.Run()
	if *remember {
		if err := costs.save(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}
