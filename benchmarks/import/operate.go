package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/lab/localcluster"
)

// step is one thing that an operator waits for.
type step struct {
	Name    string  `json:"step"`
	Seconds float64 `json:"s"`
	OwnCPU  float64 `json:"own_cpu_s,omitzero"`
	OwnMB   int64   `json:"own_rss_mb,omitzero"`
	NodeCPU float64 `json:"node_cpu_s"`
}

// operate prints a line for each step.
func (c *cli) operate(ctx context.Context, cluster *localcluster.Cluster) error {
	work, err := os.MkdirTemp("", "reweave-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	list, backup := filepath.Join(work, "meters.csv"), filepath.Join(work, "backup")
	if err := c.writeList(list); err != nil {
		return err
	}
	command := func(args ...string) func(*step) error {
		return func(s *step) error {
			var complaints bytes.Buffer
			cmd := exec.CommandContext(ctx, c.Binary, args...)
			cmd.Env = append(os.Environ(), "REWEAVE_CREDENTIAL="+cluster.Dir.Admin(), "REWEAVE_PASSPHRASE=only for a benchmark")
			cmd.Stdout, cmd.Stderr = io.Discard, &complaints
			if err := cmd.Run(); err != nil {
				return fmt.Errorf("%w: %s", err, &complaints)
			}
			s.OwnCPU = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
			if used, known := cmd.ProcessState.SysUsage().(*syscall.Rusage); known {
				s.OwnMB = used.Maxrss / 1000
			}
			return nil
		}
	}
	for _, one := range []struct {
		name string
		run  func(*step) error
	}{
		{"import", command("meters", "import", list, "--profile", "full", "--type", "water")},
		{"export", command("meters", "export")},
		{"backup", command("backup", backup)},
		{"restore", command("restore", backup, filepath.Join(work, "restored"), "--rehearsal", "--accept-repeats")},
		{"rebuild", func(*step) error { return cmp.Or(cluster.Node(1).StartEmpty(), cluster.Node(1).WaitReady(ctx)) }},
	} {
		time.Sleep(c.Settle)
		fmt.Fprintln(os.Stderr, "Timing", one.name)
		s, before, began := step{Name: one.name}, usageOf(cluster), time.Now()
		if err := one.run(&s); err != nil {
			return fmt.Errorf("%s: %w", one.name, err)
		}
		s.Seconds, s.NodeCPU = time.Since(began).Round(10*time.Millisecond).Seconds(), (usageOf(cluster).cpu - before.cpu).Round(10*time.Millisecond).Seconds()
		if err := json.NewEncoder(os.Stdout).Encode(s); err != nil {
			return err
		}
	}
	return nil
}

func (c *cli) writeList(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20)
	fmt.Fprintln(out, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,external_id")
	for m := range c.meters {
		fmt.Fprintf(out, "0x%016x,0x%08x,%x,%x,%d,%s\n", m.DevEui, m.DevAddr, m.NwkSKey, m.AppSKey, m.NextFcnt, m.GetExternalId())
	}
	return cmp.Or(out.Flush(), file.Close())
}
