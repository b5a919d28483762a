// Command reweave-station is `reweave station` without the rest of that program, for a gateway's memory and flash.
package main

import (
	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/internal/edge/cli"
)

type agent struct {
	Version kong.VersionFlag `help:"Print the version, and exit."`
	cli.Station
}

func main() {
	cli.Main(&agent{}, "reweave-station", "Run the agent beside a gateway's packet forwarder.")
}
