package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

// forwarders are the processes of `reweave forward network-server`: one for each share, and then any standby.
type forwarders []*localcluster.Process

func (fs *forwarders) start(ctx context.Context, c *cli, cluster *localcluster.Cluster, server string) error {
	credential, err := cluster.Issue(pki.Identity{Role: pki.Consumer, Name: "answers"})
	if err != nil {
		return err
	}
	file := filepath.Join(string(cluster.Dir), "answers.pem")
	if err := credential.Save(file); err != nil {
		return err
	}
	start := func(share int, ready string, flags ...string) error {
		p := &localcluster.Process{
			Argv: append([]string{c.Binary, "forward", "network-server", server, "--large-buffer", "--gateway-rate=10000", "--settle-late", "--credential", file, fmt.Sprintf("--share=%d/%d", share, c.Shares)}, flags...),
			Log:  fmt.Sprint(file, len(*fs), ".log"),
		}
		*fs = append(*fs, p)
		err := p.Start()
		for err == nil && !strings.Contains(p.LogTail(), ready) && loop.Sleep(ctx, loop.System, 20*time.Millisecond) {
			err = p.Crash()
		}
		return err
	}
	for share := range c.Shares {
		if err := start(1+share, "forwarding"); err != nil {
			return err
		}
	}
	if c.KillForwarderAt != nil {
		return start(1, "standing by", "--standby")
	}
	return nil
}

// skipEarlier registers the forwarders' name, and confirms the readings that were sent before the log.
func skipEarlier(ctx context.Context, admin *client.Client) error {
	const name = "answers/network-server"
	consumer, err := admin.Register(ctx, name)
	if err != nil {
		return err
	}
	ends := client.Cursors{}
	for _, span := range consumer.Unconfirmed {
		ends[span.Shard] = span.To
	}
	return admin.Confirm(ctx, name, ends)
}

func (fs *forwarders) cpu() (sum time.Duration) {
	for _, p := range *fs {
		sum += p.Usage().CPU
	}
	return sum
}

func (fs *forwarders) close() {
	for _, p := range *fs {
		p.Kill()
	}
}
