package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/pbnjay/memory"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type simRunCmd struct {
	Fleet  fleetFlags `embed:""`
	Log    string     `arg:"" optional:"" help:"Reception log, or - for standard input."`
	Meters int        `placeholder:"N" help:"Meters to register. The default is a log's own, or 1,000,000 for a scenario."`
	JSON   bool       `help:"Print one JSON object."`

	Timeline      time.Duration  `placeholder:"INTERVAL" help:"Also report rates, waits, CPU and memory for each interval."`
	Transport     string         `enum:"framed,grpc" default:"framed" help:"How stations talk: framed or grpc."`
	Linger        *time.Duration `placeholder:"10ms" help:"How long a station holds a report for others to join it."`
	Drain         time.Duration  `default:"30s" help:"How long stations go on retrying after the last report is due."`
	SecondPasses  time.Duration  `default:"1m" help:"How long to wait for second passes afterwards, so that their readings are audited too."`
	VerdictsAfter bool           `help:"Read the verdicts only after the nodes' CPU has been measured."`
	Subscribe     bool           `xor:"whole" help:"Take the readings through a named subscription, as a forwarder does."`
	SplitAt       *time.Duration `placeholder:"10s" help:"Split every shard in two this long into the log."`
	Tape          size           `placeholder:"SIZE" help:"Memory in which to encode the log before the load and keep the audit until after it, such as 10GB. That takes about 500 bytes a report, and leaves most of the player's CPU to the load."`
	CPUProfile    string         `type:"path" placeholder:"FILE" help:"Write a profile of the player itself to this new file."`

	Scenario string        `group:"In place of a log" placeholder:"NAME" help:"Generate this scenario while it plays. See 'sim generate'."`
	Changes  scenarioFlags `group:"In place of a log" embed:""`

	Local  localFlags     `group:"A local cluster" embed:""`
	Dir    string         `group:"A local cluster" type:"path" help:"Keep the cluster here. By default it is temporary."`
	KillAt *time.Duration `group:"A local cluster" placeholder:"10s" help:"Kill a node with SIGKILL this long into the log."`
	Freeze bool           `group:"A local cluster" xor:"fault" help:"At --kill-at, freeze the node instead, so that it falls silent and closes no socket, as when it loses power."`
	Slow   float64        `group:"A local cluster" xor:"fault" placeholder:"0.25" help:"At --kill-at, hold the node to this share of its CPU instead, for the rest of the run. This needs root."`
	CutOff bool           `group:"A local cluster" xor:"fault" help:"At --kill-at, cut the node off from its peers instead, while stations still reach it. This needs nft, and a network namespace that has only loopback."`

	// Unlike other commands, this one takes no credential from the environment:
	// a cluster that is in use must not get simulated meters by accident.
	Credential   string       `group:"A running cluster" type:"path" placeholder:"FILE" help:"Admin credential of a cluster that is kept for tests."`
	Authority    string       `group:"A running cluster" type:"path" placeholder:"FILE" help:"Its authority. The default is authority.pem beside the credential."`
	Share        client.Share `group:"A running cluster" xor:"whole" placeholder:"I/N" help:"Play part I of N of a scenario, on one of N load machines."`
	StartAt      int64        `group:"A running cluster" placeholder:"UNIX-SECONDS" help:"When the log begins. All shares need the same."`
	SplitFeeds   bool         `group:"A running cluster" help:"Have the shares together read each feed once during the load, and finish their audits after it."`
	RegisterOnly bool         `group:"A running cluster" help:"Register the meters, send their earlier readings, and play nothing."`
}

func (c *simRunCmd) Run(ctx context.Context, line *kong.Context) error {
	if err := c.checkFlags(line); err != nil {
		return err
	}
	return intoNewFile(c.CPUProfile, func(profile *os.File) error { return c.run(ctx, profile) })
}

func (c *simRunCmd) run(ctx context.Context, profile *os.File) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	if c.Credential != "" {
		err = c.join(&config)
	} else {
		var remove func()
		readingBytes := c.Fleet.ReadingBytes // a kept cluster must suit later runs too
		if c.Dir == "" {
			readingBytes = config.Traffic.ReadingBytes()
		}
		var specs []localcluster.NodeSpec
		if c.CutOff {
			if specs, err = localcluster.Separable(cmp.Or(c.Local.Nodes, c.Local.Replicas, 3)); err != nil {
				return err
			}
		}
		c.Local.fleet = sim.Fleet{Seed: c.Fleet.Seed, Profile: c.Fleet.Profile}
		config.Local, remove, err = c.Local.start(ctx, c.Dir, readingBytes, specs...)
		if err == nil {
			defer remove()
		}
	}
	if err != nil {
		return err
	}
	if c.RegisterOnly {
		_, err := play.Register(ctx, config)
		return err
	}
	if profile != nil {
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	result, err := play.Run(ctx, config)
	if err != nil {
		return err
	}
	if c.Timeline == 0 {
		result.Timeline = nil
	}
	if c.JSON {
		return cmp.Or(json.NewEncoder(os.Stdout).Encode(result), result.Err())
	}
	return cmp.Or(result.WriteText(os.Stdout), result.Err())
}

func (c *simRunCmd) checkFlags(line *kong.Context) error {
	inGroup := func(title string) string {
		return firstGiven(line, func(f *kong.Flag) bool { return f.Group != nil && f.Group.Title == title })
	}
	shaping, local := inGroup("In place of a log"), inGroup("A local cluster")
	return cmp.Or(
		refuse((c.Log == "") == (c.Scenario == ""), "give either a log or --scenario"),
		refuse(c.Log != "" && shaping != "", "a log is played as it is, so "+shaping+" needs --scenario"),
		refuse(c.Log != "" && c.Share.Count > 1, "a log is played whole, so --share needs --scenario"),
		refuse(c.Credential != "" && local != "", local+" is for a local cluster, and --credential names a running one"),
	)
}

// leastCrowdedFleet is a little over the size below which shards take any copy at a meter's address for that meter's.
const leastCrowdedFleet = 530_000

func (c *simRunCmd) defaultMeters() int {
	if c.Log != "" {
		return 0 // its own
	}
	return 1_000_000
}

func (c *simRunCmd) config() (config play.Config, err error) {
	switch {
	case c.Meters < 0 || c.Meters > sim.MaxMeters:
		return config, fmt.Errorf("--meters is %d; want 0 to %d", c.Meters, sim.MaxMeters)
	case uint64(c.Tape) > memory.TotalMemory()/2:
		return config, errors.New("--tape can be at most half of this machine's memory")
	case c.Fleet.Crowd > 0 && cmp.Or(c.Meters, c.defaultMeters()) < leastCrowdedFleet:
		return config, fmt.Errorf("--crowd needs --meters of %d or more, since a cluster treats a smaller fleet's addresses as sparse", leastCrowdedFleet)
	case c.Timeline < 0:
		return config, errors.New("--timeline cannot be negative")
	}
	config = play.Config{KillAt: c.KillAt, SplitAt: c.SplitAt, Freeze: c.Freeze, CutOff: c.CutOff, Slow: c.Slow, Drain: c.Drain, Passes: c.SecondPasses, VerdictsAfter: c.VerdictsAfter, Subscribe: c.Subscribe, SplitFeeds: c.SplitFeeds, Tape: int(c.Tape), Interval: c.Timeline, Logf: say}
	if c.Linger != nil {
		config.Station.Linger = cmp.Or(*c.Linger, -1) // to the client, 0 means the default
	}
	if c.Transport == "grpc" {
		config.Station.Transport = client.GRPC
	}
	if c.StartAt != 0 {
		config.StartAt = time.Unix(c.StartAt, 0)
	}
	if c.Timeline > 0 {
		config.OnPoint = func(p play.Point) { say("%s", p) }
	}
	config.Traffic, err = c.traffic()
	return config, err
}

func (c *simRunCmd) traffic() (play.Traffic, error) {
	fleet, err := c.Fleet.fleet()
	if err != nil {
		return play.Traffic{}, err
	}
	if c.Log != "" {
		log, err := sim.LoadLog(c.Log, fleet)
		return play.FromLog(fleet, log, c.Meters), err
	}
	s, err := c.Changes.scenario(c.Scenario, fleet)
	if err != nil {
		return play.Traffic{}, err
	}
	s.Meters, s.Share = cmp.Or(c.Meters, c.defaultMeters()), sim.Share{Index: c.Share.Index, Of: c.Share.Count}
	return play.FromScenario(fleet, s)
}

func (c *simRunCmd) join(config *play.Config) (err error) {
	cluster := &connection{Access: cli.Access{Credential: c.Credential}}
	config.Admin, err = cluster.credential()
	if err != nil {
		return err
	}
	config.Authority, _, err = (&authorityFlag{c.Authority}).loadAuthority(cluster)
	return err
}

// localFlags shape a cluster of processes on this machine.
type localFlags struct {
	Nodes        int    `placeholder:"3" help:"Number of nodes. There are at least as many as replicas."`
	Replicas     int    `placeholder:"3" help:"Copies of each shard: 3 or 5."`
	CoresPerNode int    `placeholder:"N" help:"Confine each node to this many cores of its own. A player keeps off them, if as many are left."`
	Shards       int    `placeholder:"N" help:"Number of shards (default: four a node)."`
	ServeFlags   string `placeholder:"FLAGS" help:"More flags for each node, such as --serve-flags='--pulse 5ms'."`
	Program      string `type:"existingfile" placeholder:"FILE" help:"Run the nodes with this reweave program, to measure another release under the same load."`
	Pprof        bool   `help:"Have each node serve profiles, and say where."`

	fleet sim.Fleet // if it is conformant, the nodes get its key
}

// start starts a cluster in dir, or with none in a temporary directory. Remove
// kills the nodes, and deletes a temporary directory.
func (f localFlags) start(ctx context.Context, dir string, readingBytes int, specs ...localcluster.NodeSpec) (c *localcluster.Cluster, remove func(), err error) {
	config := localcluster.Config{Dir: dir, Binary: f.Program, Nodes: f.Nodes, Replicas: f.Replicas, Specs: specs, CoresPerNode: f.CoresPerNode, Shards: f.Shards, ReadingBytes: readingBytes}
	temporary, keyFile := "", ""
	if f.fleet.Profile == frame.Conformant {
		if keyFile, err = saveFleetKey(f.fleet.Key()); err != nil {
			return nil, nil, err
		}
	}
	if dir == "" {
		temporary, err = os.MkdirTemp("", "reweave-")
		if err != nil {
			return nil, nil, err
		}
		config.Dir = temporary
	}
	config.ServeFlags = func(id uint32) []string {
		flags := strings.Fields(f.ServeFlags)
		if keyFile != "" {
			flags = append(flags, "--fleet-key="+keyFile)
		}
		if f.Pprof {
			address, _ := localcluster.FreeAddress() // without one, the node serves none
			say("Node %d serves profiles at http://%s/debug/pprof/", id, address)
			flags = append(flags, "--pprof="+address)
		}
		return flags
	}
	c, err = localcluster.Start(ctx, config)
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(temporary), os.RemoveAll(keyFile))
	}
	say("Started %d nodes.", len(c.Nodes()))
	return c, func() {
		c.Close()
		if err := errors.Join(os.RemoveAll(temporary), os.RemoveAll(keyFile)); err != nil {
			say("Could not clean up: %v", err)
		}
	}, nil
}

// say tells of progress, on standard error so that results can be piped.
func say(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
