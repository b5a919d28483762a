package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/mqtt"
	"fernmoor.example/reweave/internal/edge/forward/netserver"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/ops/tail"
)

type forwardCmd struct {
	NetworkServer forwardNetworkServerCmd `cmd:"" help:"Send standard LoRaWAN frames over Semtech UDP, so that meters get their acknowledgements."`
	MQTT          forwardMQTTCmd          `cmd:"" name:"mqtt" help:"Publish in ChirpStack's topics and JSON; each reading arrives once or is listed as in doubt."`
	HTTP          forwardHTTPCmd          `cmd:"" name:"http" help:"Post signed batches of that JSON; each reading arrives once or is listed as in doubt."`
	Postgres      forwardPostgresCmd      `cmd:"" help:"Store each reading in a table exactly once."`
	Kafka         forwardKafkaCmd         `cmd:"" help:"Write each reading to a topic exactly once."`
}

type sourceFlags struct {
	connection
	cli.Probe
	Name  string       `placeholder:"NAME" help:"Consumer name; each target needs its own. Default: the credential's name, a slash and this command's."`
	Share client.Share `placeholder:"I/N" help:"Forward only part I of N of the shards, beside other forwarders of the same name. Kafka does not allow it."`

	Standby bool `xor:"standby" help:"Wait while another forwarder of this name and share does the work, and take over when it fails. Give this to all of them."`
}

// run gives use a source that waits for the cluster without end.
func (f *sourceFlags) run(ctx context.Context, target string, use func(context.Context, forward.Source) error) error {
	credential, err := f.credential()
	if err != nil {
		return err
	}
	log, complaint := slog.Default(), rate.Sometimes{Interval: 10 * time.Second}
	withLabels := target != "network-server" // whose frames have no place for them
	cluster, err := client.New(credential, client.Options{Servers: f.Server, Patience: math.MaxInt64 / 2, WithLabels: withLabels, OnRetry: func(err error) {
		complaint.Do(func() { log.Warn("cannot use a node; trying again", "error", err) })
	}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	name := cmp.Or(f.Name, credential.Identity().Name+"/"+target)
	source := forward.Source{Client: cluster, Cluster: credential.Cluster(), Name: name, Named: f.Name != "", Share: f.Share, Log: log, Counts: new(forward.Counts)}
	source.Post = forward.NewPost(name, f.Share, f.Standby)
	monitor := forward.NewMonitor(source)
	stopProbes, err := probe.Serve(f.HTTP, monitor)
	if err != nil {
		return err
	}
	defer stopProbes()
	if f.HTTP != "" {
		go monitor.Run(ctx)
	}
	err = explainDrops(use(ctx, source))
	if errors.Is(err, client.ErrFenced) {
		return fenced{err}
	}
	if ctx.Err() != nil && err != nil && !errors.As(err, new(brokerDropped)) {
		return errors.New("interrupted") // before it had begun, or in a replay
	}
	return err
}

// fenced has an exit code of its own, so that a supervisor can leave the old
// forwarder down rather than have two take the subscription in turn.
type fenced struct{ error }

func (fenced) ExitCode() int { return 4 }

type subscriptionFlags struct {
	sourceFlags
	Replay bool `xor:"standby" help:"Send the readings that are in doubt again, and exit."`
}

type forwardNetworkServerCmd struct {
	subscriptionFlags
	Address     string `arg:"" help:"HOST:PORT, as the stations' agents have it."`
	LargeBuffer bool   `help:"The server's socket has a buffer of 4 MB, so more than 64 datagrams may be on their way. With a smaller one, this overflows it."`
	GatewayRate uint32 `default:"100" placeholder:"N" help:"The most frames to send a second in one gateway's name. The Things Stack drops what it cannot take, so raise it only for another server. Default: ${default}."`
	SettleLate  bool   `help:"Count a late or replayed reading as delivered once the server acknowledges it, though the server may have dropped it. Give this only if another target is your record."`
}

// config divides a gateway's rate among the shares. A replay runs beside them, and takes a quarter as much.
func (c *forwardNetworkServerCmd) config(log *slog.Logger) netserver.Config {
	perSecond := float64(c.GatewayRate) / float64(max(1, c.Share.Count))
	if c.Replay {
		perSecond /= 4
	}
	return netserver.Config{Address: c.Address, LargeBuffer: c.LargeBuffer, GatewayRate: perSecond, SettleLate: c.SettleLate, Log: log}
}

func (c *forwardNetworkServerCmd) Run(ctx context.Context) error {
	if c.GatewayRate == 0 {
		return errors.New("--gateway-rate must be at least 1")
	}
	server, err := netserver.New(c.config(slog.Default()))
	if err != nil {
		return err
	}
	defer server.Close()
	return c.run(ctx, "network-server", func(ctx context.Context, from forward.Source) error {
		if c.Replay {
			return server.Replay(ctx, from)
		}
		server.Close()
		return forward.TakeTurns(ctx, from, func() (forward.Job, error) {
			server, err := netserver.New(c.config(from.Log))
			return forward.Job{Run: server.Run, Reach: func(ctx context.Context) error { return server.Reach(ctx, from) }, Close: server.Close}, err
		})
	})
}

type forwardMQTTCmd struct {
	subscriptionFlags
	URL         string `arg:"" help:"mqtt://[user@]host[:port], or mqtts://. A password goes in REWEAVE_MQTT_PASSWORD."`
	Application string `default:"reweave" help:"Application id in the topics."`
	tlsFlags

	Rate              uint32   `placeholder:"N" help:"The most readings to publish a second. Default: 2,000, plus 1.25 times the rate of live traffic; 2,000 for a replay."`
	AllowUnsubscribed bool     `help:"Go on when the broker has no subscriber for a reading, and so drops it."`
	LossyBroker       bool     `help:"Publish even to a broker that drops a slow subscriber's messages, or cannot show that it does not. Readings are then lost unnoticed."`
	Spans             []string `placeholder:"SPAN" help:"With --replay, send these readings, in place of those in doubt."`
}

// brokerDropped has an exit code of its own, since each restart would lose more readings until the broker is mended.
type brokerDropped struct{ error }

func (brokerDropped) ExitCode() int { return 5 }

func explainDrops(err error) error {
	dropped, is := errors.AsType[*forward.DroppedError](err)
	if !is {
		return err
	}
	return brokerDropped{fmt.Errorf("the broker has dropped messages that it had acknowledged, and its log says for which subscriber. Lift its limit on queued messages. "+
		"To send the readings that may be missing, run this command with --replay --spans %s", dropped.Spans)}
}

func (c *forwardMQTTCmd) Run(ctx context.Context) error {
	spans, err := parseSpans(c.Spans)
	if err != nil {
		return err
	} else if len(spans) > 0 && !c.Replay {
		return errors.New("--spans needs --replay")
	}
	secure, err := c.tls()
	if err != nil {
		return err
	}
	config := mqtt.Config{URL: c.URL, Password: os.Getenv("REWEAVE_MQTT_PASSWORD"), TLS: secure,
		Application: c.Application, AllowUnsubscribed: c.AllowUnsubscribed, Lossy: c.LossyBroker, Pace: forward.NewPace(int(c.Rate)), Log: slog.Default()}
	broker, err := mqtt.New(config)
	if err != nil {
		return err
	}
	return c.run(ctx, "mqtt", func(ctx context.Context, from forward.Source) error {
		subscriber := &forward.Subscriber{Source: from, Target: broker, Pace: config.Pace}
		switch {
		case len(spans) > 0:
			return subscriber.ReplaySpans(ctx, spans)
		case c.Replay:
			return subscriber.Replay(ctx)
		}
		return forward.TakeTurns(ctx, from, func() (forward.Job, error) {
			broker, err := mqtt.New(config)
			return forward.Job{Reach: broker.Reach, Knock: broker.Knock, SoleLogin: broker.SoleLogin, Run: func(ctx context.Context, from forward.Source) error {
				return (&forward.Subscriber{Source: from, Target: broker, Pace: config.Pace}).Run(ctx)
			}}, err
		})
	})
}

type storeFlags struct {
	sourceFlags
	Skip string `placeholder:"SPAN" help:"Give up these lost readings, as 'consumers skip' does, and move the stored cursor past them."`
}

func (f *storeFlags) runStore(ctx context.Context, target string, store forward.Store, job forward.Job) (err error) {
	var lost *api.Span
	if f.Skip != "" {
		lost, err = tail.ParseSpan(f.Skip)
	}
	if err != nil {
		return err
	}
	job.HoldsNothing = true
	job.Run = func(ctx context.Context, from forward.Source) error { return forward.RunStore(ctx, from, store, lost) }
	return f.run(ctx, target, func(ctx context.Context, from forward.Source) error {
		return forward.TakeTurns(ctx, from, func() (forward.Job, error) { return job, nil })
	})
}

type forwardPostgresCmd struct {
	storeFlags
	URL   string `arg:"" help:"postgres://user@host/database. A password goes in PGPASSWORD or ~/.pgpass."`
	Table string `default:"reweave_readings" help:"Table for the readings, made if need be, with its cursors in TABLE_cursors."`
}

func (c *forwardPostgresCmd) Run(ctx context.Context) error {
	table, err := postgres.New(c.URL, c.Table)
	if err != nil {
		return err
	}
	return c.runStore(ctx, "postgres", table, forward.Job{Reach: table.Reach, Watch: table.Watch})
}
