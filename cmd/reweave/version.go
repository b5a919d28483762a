package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"fernmoor.example/reweave/internal/core/topology"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	build, _ := debug.ReadBuildInfo()
	_, err := fmt.Printf("reweave %s, formats of level %d, %s %s/%s\n", build.Main.Version, topology.Level, build.GoVersion, runtime.GOOS, runtime.GOARCH)
	return err
}
