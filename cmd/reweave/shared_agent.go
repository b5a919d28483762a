package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/pki"
)

// sharedAgentCmd is not in reweave-station, which must stay small.
type sharedAgentCmd struct {
	cli.AgentFlags
	Gateways string `required:"" type:"path" placeholder:"FILE" help:"Each gateway's EUI, and the addresses that it may send from. A change needs no restart."`
	Listen   string `default:":1700" placeholder:"HOST:PORT" help:"Where the gateways send (${default})."`
	SpoolMB  uint32 `placeholder:"N" help:"Most that all gateways' spools may hold together, in MiB. Default: the free disk less a reserve, up to 4096 for each."`

	RememberMB uint32 `placeholder:"N" help:"Most memory for all gateways' last hour of acknowledged reports, which a restored cluster asks for, in MiB. Default: an eighth of the machine's."`
}

func (c *sharedAgentCmd) list() (station.GatewayList, error) {
	list, err := meterlist.LoadGateways(c.Gateways, meterlist.NeedsAddresses)
	if len(list) > pki.MostGateways {
		return nil, fmt.Errorf("%s has %d gateways, and one agent serves at most %d", c.Gateways, len(list), pki.MostGateways)
	}
	return list, err
}

func (c *sharedAgentCmd) Run(ctx context.Context) error {
	all, credential, err := c.Open(pki.Agent, c.Listen)
	if err != nil {
		return err
	}
	log, flushLog := station.QueueLog(slog.Default())
	defer flushLog()
	all.SpoolBytes, all.Log = int64(c.SpoolMB)<<20, station.FewOfAKind(log)
	remembered := recall.NewBudget(cmp.Or(int64(c.RememberMB)<<20, station.UsualMemory(pki.MostGateways)))
	return station.RunShared(ctx, station.SharedConfig{Config: all, List: c.list, Complete: func(one *station.Config) {
		one.Memory = recall.NewMemory(remembered)
		one.Connect = station.ClusterFor(one.Gateway, credential, c.Server, one.Triage.Learned, one.Memory, one.Log)
	}})
}
