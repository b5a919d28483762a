package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // served only with --pprof
	"os"
	"runtime"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/node/server"
	"fernmoor.example/reweave/internal/pki"
)

type serveCmd struct {
	Credential   string        `required:"" type:"existingfile" placeholder:"FILE" help:"This node's credential."`
	Data         string        `required:"" placeholder:"DIR" help:"This node's data directory. If it is empty, the node fetches its share from the others."`
	FleetKey     string        `type:"existingfile" placeholder:"FILE" help:"The key from which conformant meters' tag keys derive. All nodes need the same, if there are such meters."`
	Listen       string        `placeholder:"ADDR" help:"Where to listen for stations, consumers, admins and peers (default: every interface, at the port of the node's address)."`
	HTTP         string        `name:"http" placeholder:"ADDR" help:"Where to serve /metrics, /healthz and /readyz, with no authentication."`
	Pprof        string        `placeholder:"ADDR" help:"Where to serve Go profiles, with no authentication."`
	StationRate  int           `default:"5000" help:"Reports a second that one station may offer live, and again as backlog."`
	History      time.Duration `default:"24h" help:"How long to keep verdicts, and readings that every consumer has confirmed."`
	HistoryBytes size          `placeholder:"SIZE" help:"The most disk that this history may take, such as 2TB (default: what leaves a quarter of the disk free)."`
	KeptBytes    size          `placeholder:"SIZE" help:"The most disk that frames may take while they wait for their meters' keys (default: an eighth of the disk, at most 64 GiB)."`
	DeadAfter    time.Duration `default:"60s" help:"How long a node may be silent before its replicas are rebuilt elsewhere."`
	KeepVote     time.Duration `default:"10m" help:"How long an absent node keeps its vote, if no other takes its place. Until then it can return and stand in for a second failed node; afterwards the other two can reboot without it."`
	SilenceAfter time.Duration `default:"30s" help:"How long all stations may be silent before that is a problem. Raise it only for a fleet whose meters all send at the same moments."`
	Pulse        time.Duration `placeholder:"DURATION" help:"How long reports gather before they are written. Longer saves CPU. By default it follows the load, up to 100ms."`
	LogLevel     slog.Level    `default:"info" help:"debug, info, warn or error."`
}

func (c *serveCmd) Validate() error {
	return cmp.Or(
		refuse(c.SilenceAfter < 30*time.Second, "--silence-after must be at least 30s"),
		refuse(c.StationRate < 1, "--station-rate must be at least 1"),
		refuse(c.History < time.Minute, "--history must be at least 1m"),
		refuse(c.DeadAfter < time.Second, "--dead-after must be at least 1s"),
		refuse(c.KeepVote < timing.DemoteSilent, "--keep-vote must be at least "+timing.DemoteSilent.String()),
		refuse(c.Pulse != 0 && c.Pulse < time.Millisecond || c.Pulse > 100*time.Millisecond, "--pulse must be from 1ms to 100ms"),
	)
}

func (c *serveCmd) Run(ctx context.Context) error {
	cred, err := pki.LoadCredential(c.Credential)
	if err != nil {
		return err
	}
	fleetKey, err := loadFleetKey(c.FleetKey)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel}))
	if c.Pprof != "" {
		go func() { logger.Error("cannot serve profiles", "error", http.ListenAndServe(c.Pprof, nil)) }()
	} else {
		runtime.MemProfileRate = 0 // nobody could read it
	}
	return server.Run(ctx, server.Config{
		Credential: cred, Listen: c.Listen, HTTP: c.HTTP, Logger: logger, SilenceAfter: c.SilenceAfter,
		Settings: node.Settings{
			Dir: c.Data, StationRate: c.StationRate, Retention: c.History, RetentionBytes: uint64(c.HistoryBytes), KeptBytes: uint64(c.KeptBytes),
			DeadAfter: c.DeadAfter, KeepVote: c.KeepVote, Pulse: c.Pulse, FleetKey: fleetKey,
			Exit: func(why error) {
				logger.Error("cannot read the log", "error", why)
				os.Exit(1)
			},
		},
	})
}
