package main

import (
	"runtime"

	"fernmoor.example/reweave/internal/core/levels"
)

// releaseNumber is in the source, since a build from an archive knows no tag. docs/releases.md lists them all.
const releaseNumber = "0.6"

type versionCmd struct{ printing }

func (c *versionCmd) Run() error {
	c.say("reweave %s, formats of level %d, %s %s/%s", releaseNumber, levels.Newest, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return c.conclude(object{"release": releaseNumber, "level": levels.Newest, "go": runtime.Version(), "os": runtime.GOOS, "arch": runtime.GOARCH})
}
