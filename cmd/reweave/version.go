package main

import (
	"runtime"

	"fernmoor.example/reweave/internal/base/release"
	"fernmoor.example/reweave/internal/cluster/levels"
)

type versionCmd struct{ printing }

func (c *versionCmd) Run() error {
	c.say("reweave %s, formats of level %d, %s %s/%s", release.Number, levels.Newest, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return c.conclude(object{"release": release.Number, "level": levels.Newest, "go": runtime.Version(), "os": runtime.GOOS, "arch": runtime.GOARCH})
}
