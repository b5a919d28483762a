package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/station"
	"fernmoor.example/reweave/internal/station/semtech"
)

// triageFlags are shared, so that inspect shows what station would do.
type triageFlags struct {
	ReadingBytes []int            `default:"40" help:"Lengths of the readings, to mark chunks by. An agent uses them only until it reaches the cluster."`
	Prefix       []station.Prefix `placeholder:"ADDR/BITS" help:"Report only plain frames from these addresses, such as 26000000/7. Default: all."`
}

func (f *triageFlags) triage() (station.Triage, error) {
	for _, n := range f.ReadingBytes {
		if frame.FormatOf(n) == nil {
			return station.Triage{}, fmt.Errorf("a reading must be 1 to %d bytes, not %d", frame.MaxReadingLen, n)
		}
	}
	return station.Triage{Lengths: f.ReadingBytes, Learned: new(station.Learned), Prefixes: f.Prefix}, nil
}

// Station is the command that runs the agent.
type Station struct {
	Access
	triageFlags
	Probe
	Listen        string `default:"127.0.0.1:1700" placeholder:"HOST:PORT" help:"Where the packet forwarder sends (${default})."`
	NetworkServer string `required:"" placeholder:"HOST:PORT" help:"Semtech UDP address of the network server, which gets joins and all standard frames; or 'none'."`
	Spool         string `default:"/var/lib/reweave/spool" type:"path" placeholder:"DIR" help:"Where reports wait until they are acknowledged (${default})."`
	SpoolMB       uint32 `default:"256" help:"Most that the spool may hold, in MiB."`
}

// Run serves until ctx ends.
func (c *Station) Run(ctx context.Context) error {
	// A gateway has little memory, and each processor costs the runtime some.
	runtime.GOMAXPROCS(2)
	debug.SetGCPercent(25)
	credential, err := c.Load()
	if err != nil {
		return err
	}
	if id := credential.Identity(); id.Role != pki.Station {
		return fmt.Errorf("%s is the credential of %v, not of a station", c.Credential, id)
	}
	if c.NetworkServer == "none" {
		c.NetworkServer = ""
	} else if err := semtech.CheckAddress(c.NetworkServer); err != nil {
		return fmt.Errorf("--network-server: %w", err)
	}
	triage, err := c.triage()
	if err != nil {
		return err
	}
	address, err := net.ResolveUDPAddr("udp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if c.NetworkServer == c.Listen || strings.Replace(c.NetworkServer, "localhost:", "127.0.0.1:", 1) == c.Listen {
		return errors.New("--network-server is the agent's own address, so every frame would go round for ever: move one of them")
	}
	socket, err := net.ListenUDP("udp", address)
	if err != nil {
		return err
	}
	log, flushLog := station.QueueLog(slog.Default())
	defer flushLog()
	return station.Run(ctx, station.Config{
		Forwarder: socket, NetworkServer: c.NetworkServer, Gateway: frame.EUI64(credential.Identity().StationEUI()),
		Triage: triage, SpoolDir: c.Spool, SpoolBytes: int64(c.SpoolMB) << 20,
		Connect: station.Cluster(credential, c.Server, triage.Learned, log), Log: log, HTTP: c.HTTP,
	})
}

// Inspect is the command that shows what the agent would do.
type Inspect struct {
	triageFlags
	File *os.File `arg:"" help:"One PUSH_DATA datagram, or its JSON alone; - for standard input."`
}

// Run prints the reports.
func (c *Inspect) Run() error {
	defer c.File.Close()
	triage, err := c.triage()
	if err != nil {
		return err
	}
	if err := triage.Inspect(c.File, os.Stdout, os.Stderr); err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	return nil
}
