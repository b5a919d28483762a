package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/pki"
)

// triageFlags are shared, so that inspect shows what station would do.
type triageFlags struct {
	ReadingBytes []int            `default:"40" help:"Lengths of the readings, to mark chunks by. An agent uses them only until it first reaches the cluster."`
	Prefix       []station.Prefix `placeholder:"ADDR/BITS" help:"Report only plain frames from these addresses, such as 26000000/7. Default: all."`
}

func (f *triageFlags) triage() (station.Triage, error) {
	for _, n := range f.ReadingBytes {
		if frame.FormatOf(n) == nil {
			return station.Triage{}, fmt.Errorf("a reading must be 1 to %d bytes, not %d", frame.MaxReadingLen, n)
		}
	}
	return station.Triage{Lengths: f.ReadingBytes, Prefixes: f.Prefix}, nil
}

// AgentFlags are those of an agent for one gateway and of a shared one.
type AgentFlags struct {
	Access
	triageFlags
	Probe
	NetworkServer string `required:"" placeholder:"HOST:PORT" help:"Semtech UDP address of the network server, which gets joins and all standard frames; or 'none'."`
	Spool         string `default:"/var/lib/reweave/spool" type:"path" placeholder:"DIR" help:"Where reports wait until they are acknowledged (${default})."`
}

// Open checks the flags and a credential of that role, and begins to listen.
func (c *AgentFlags) Open(role pki.Role, listen string) (config station.Config, _ *pki.Credential, _ error) {
	credential, err := c.Load()
	if err != nil {
		return config, nil, err
	}
	if id := credential.Identity(); id.Role != role {
		return config, nil, fmt.Errorf("%s is the credential of %v, not of %s", c.Credential, id, map[pki.Role]string{pki.Station: "a station", pki.Agent: "a shared agent"}[role])
	}
	config = station.Config{NetworkServer: c.NetworkServer, SpoolDir: c.Spool, HTTP: c.HTTP}
	if c.NetworkServer == "none" {
		config.NetworkServer = ""
	} else if err := semtech.CheckAddress(c.NetworkServer); err != nil {
		return config, nil, fmt.Errorf("--network-server: %w", err)
	}
	if config.Triage, err = c.triage(); err != nil {
		return config, nil, err
	}
	config.Triage.Learned = new(station.Learned)
	address, err := net.ResolveUDPAddr("udp", listen)
	if err != nil {
		return config, nil, fmt.Errorf("--listen: %w", err)
	}
	if c.NetworkServer == listen || strings.Replace(c.NetworkServer, "localhost:", "127.0.0.1:", 1) == listen {
		return config, nil, errors.New("--network-server is the agent's own address, so every frame would go round for ever: move one of them")
	}
	config.Forwarder, err = net.ListenUDP("udp", address)
	return config, credential, err
}

// Station is the command that runs the agent.
type Station struct {
	AgentFlags
	Listen     string `default:"127.0.0.1:1700" placeholder:"HOST:PORT" help:"Where the packet forwarder sends (${default})."`
	SpoolMB    uint32 `placeholder:"N" help:"Most that the spool may hold, in MiB. Default: the free disk less a reserve, up to 4096."`
	RememberMB uint32 `placeholder:"N" help:"Most memory for the last hour of acknowledged reports, which a restored cluster asks for, in MiB. Default: an eighth of the gateway's, up to 64."`
}

// Run serves until ctx ends.
func (c *Station) Run(ctx context.Context) error {
	// A gateway has little memory, and each processor costs the runtime some.
	runtime.GOMAXPROCS(2)
	debug.SetGCPercent(25)
	config, credential, err := c.Open(pki.Station, c.Listen)
	if err != nil {
		return err
	}
	log, flushLog := station.QueueLog(slog.Default())
	defer flushLog()
	config.Gateway, config.SpoolBytes, config.Log = frame.EUI64(credential.Identity().StationEUI()), int64(c.SpoolMB)<<20, log
	config.Memory = client.NewMemory(cmp.Or(int64(c.RememberMB)<<20, station.UsualMemory(1)))
	config.Connect = station.Cluster(credential, c.Server, config.Triage.Learned, config.Memory, log)
	return station.Run(ctx, config)
}

// Inspect is the command that shows what the agent would do.
type Inspect struct {
	triageFlags
	JSON bool     `help:"Accepted for scripts' sake: the lines are always JSON."`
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
