package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/ops/lookup"
)

// connection holds the flags of every command that talks to a cluster. Embed it.
type connection struct {
	cli.Access
	withLabels bool // as in client.Options
}

// commandPatience rides out a failover, and still answers a person soon.
const commandPatience = 10 * time.Second

func (c *connection) credential() (*client.Credential, error) { return c.Load() }

// client returns a client, which the caller closes.
func (c *connection) client() (*client.Client, error) { return c.clientWith(commandPatience) }

func (c *connection) clientWith(patience time.Duration) (*client.Client, error) {
	credential, err := c.credential()
	if err != nil {
		return nil, err
	}
	return c.clientOf(credential, patience)
}

func (c *connection) clientOf(credential *client.Credential, patience time.Duration) (*client.Client, error) {
	return client.New(credential, client.Options{Servers: c.Server, Patience: patience, WithLabels: c.withLabels, OnStall: func(err error) {
		fmt.Fprintln(os.Stderr, "waiting:", err)
	}})
}

// with runs use on a client of its own.
func (c *connection) with(use func(*client.Client) error) error {
	cluster, err := c.client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	return use(cluster)
}

// meter needs no credential for an EUI.
func (c *connection) meter(ctx context.Context, name lookup.Name) (eui frame.EUI64, err error) {
	if eui, is := name.EUI(); is {
		return eui, nil
	}
	if c.Credential == "" {
		return 0, fmt.Errorf("%q is no EUI of 16 hex digits, and to look it up as an external id takes --credential", name)
	}
	err = c.with(func(cluster *client.Client) error {
		eui, err = lookup.Meter(ctx, cluster, name)
		return err
	})
	return eui, err
}
