package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/store/pledges"
)

const (
	// fullLength is that of the run for which the faults' times are given.
	fullLength = 30 * time.Minute
	// neverRestarted is the only node that can show a leak.
	neverRestarted = 3
)

type fault struct {
	name       string
	at, lasts  time.Duration
	begin, end func() error
}

func faults(ctx context.Context, c *localcluster.Cluster) []fault {
	first, second, third := c.Node(1), c.Node(2), c.Node(neverRestarted)
	kill := func() error { first.Kill(); return nil }
	reboot := func() error {
		first.Kill()
		return os.Remove(pledges.Path(pledges.Dir, c.Admin.ClusterID(), first.ID))
	}
	return []fault{
		{"kill", 3 * time.Minute, 30 * time.Second, kill, first.Start},
		{"pause", 7 * time.Minute, 20 * time.Second, third.Pause, third.Resume},
		{"cut", 10 * time.Minute, 40 * time.Second, func() error { return c.CutOff(second) }, c.Reconnect},
		{"wipe", 13 * time.Minute, 0, kill, first.StartEmpty},
		{"stop", 19 * time.Minute, 0, func() error { return second.Stop(ctx) }, second.Start},
		{"reboot", 22 * time.Minute, 2 * time.Minute, reboot, first.Start},
	}
}

// recovery is the time from a fault's beginning until the cluster had a failure to spare again.
type recovery struct {
	Fault   string  `json:"fault"`
	Seconds float64 `json:"seconds"`
}

// inflictAll begins no fault before the cluster has recovered from the last.
func inflictAll(ctx context.Context, c *localcluster.Cluster, start time.Time, length time.Duration) (all []recovery, _ error) {
	ctx, cancel := context.WithDeadline(ctx, start.Add(length+time.Minute))
	defer cancel()
	scaled := func(d time.Duration) time.Duration {
		return time.Duration(float64(d) * float64(length) / float64(fullLength))
	}
	for _, f := range faults(ctx, c) {
		if !loop.Sleep(ctx, loop.System, time.Until(start.Add(scaled(f.at)))) {
			return all, ctx.Err()
		}
		log.Printf("The %s begins.", f.name)
		began := time.Now()
		if err := f.begin(); err != nil {
			return all, fmt.Errorf("begin the %s: %w", f.name, err)
		}
		loop.Sleep(ctx, loop.System, scaled(f.lasts))
		if err := f.end(); err != nil {
			return all, fmt.Errorf("end the %s: %w", f.name, err)
		}
		if err := awaitMargin(ctx, c); err != nil {
			return all, fmt.Errorf("recover from the %s: %w", f.name, err)
		}
		all = append(all, recovery{f.name, time.Since(began).Seconds()})
		log.Printf("The cluster has recovered from the %s.", f.name)
	}
	return all, nil
}

func awaitMargin(ctx context.Context, c *localcluster.Cluster) error {
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	admin, err := client.New(c.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	for loop.Sleep(ctx, loop.System, 500*time.Millisecond) {
		if status, err := admin.GetStatus(ctx, &api.StatusRequest{}); err == nil && health.Assess(status, time.Now()).Failures > 0 {
			return nil
		}
	}
	return ctx.Err()
}
