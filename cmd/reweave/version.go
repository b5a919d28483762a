package main

import (
	"fmt"
	"runtime"

	"fernmoor.example/reweave/internal/core/levels"
)

// releaseNumber is in the source, since a build from an archive knows no tag. docs/releases.md lists them all.
const releaseNumber = "0.6"

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("reweave %s, formats of level %d, %s %s/%s\n", releaseNumber, levels.Newest, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
