package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// record is the file that lets a cluster be started again as it was.
type record struct {
	Version      int      `json:"version"`
	Shards       int      `json:"shards"`
	Replicas     int      `json:"replicas,omitempty"` // at first
	ReadingBytes int      `json:"reading_bytes"`
	Nodes        []member `json:"nodes"`
}

type member struct {
	ID uint32 `json:"id"`
	NodeSpec
}

const recordVersion = 1

func (c *Cluster) recordPath() string { return filepath.Join(string(c.Dir), "local.json") }

func (c *Cluster) saveRecord() error {
	text, err := json.MarshalIndent(c.record, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.recordPath(), text, 0o600)
}

// openRecord reads the record, or makes the cluster if there is none.
func (c *Cluster) openRecord(ctx context.Context) error {
	text, err := os.ReadFile(c.recordPath())
	if errors.Is(err, fs.ErrNotExist) {
		return c.create(ctx)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &c.record); err != nil {
		return fmt.Errorf("%s: %w", c.recordPath(), err)
	}
	if c.record.Version != recordVersion {
		return fmt.Errorf("%s has version %d, and this program knows %d", c.recordPath(), c.record.Version, recordVersion)
	}
	same := func(what string, asked, has int) error {
		if asked != 0 && asked != has {
			return fmt.Errorf("the cluster in %s has %d %s, not %d", c.Dir, has, what, asked)
		}
		return nil
	}
	return errors.Join(
		same("nodes", c.config.Nodes, len(c.record.Nodes)),
		same("shards", c.config.Shards, c.record.Shards),
		same("replicas", c.config.Replicas, cmp.Or(c.record.Replicas, topology.Replicas)),
		same("bytes in a reading", c.config.ReadingBytes, c.record.ReadingBytes))
}

// create runs the binary's own `cluster init`, so that the files are those of
// its version, whichever version this process is.
func (c *Cluster) create(ctx context.Context) error {
	config := c.config
	size := cmp.Or(config.Replicas, topology.Replicas)
	count := cmp.Or(config.Nodes, max(len(config.Specs), size))
	c.record = record{
		Version: recordVersion, Replicas: size, Shards: cmp.Or(config.Shards, topology.ShardsFor(count)),
		ReadingBytes: cmp.Or(config.ReadingBytes, frame.DefaultReadingLen),
	}
	if err := topology.CheckSize(size, count); err != nil {
		return err
	}
	args := []string{"cluster", "init", "--shards", strconv.Itoa(c.record.Shards), "--reading-bytes", strconv.Itoa(c.record.ReadingBytes)}
	args = append(args, "--replicas", strconv.Itoa(size))
	args = append(args, "--", config.Dir)
	for i := range count {
		m := member{ID: uint32(i + 1)}
		if i < len(config.Specs) {
			m.NodeSpec = config.Specs[i]
		}
		if err := m.chooseAddresses(); err != nil {
			return err
		}
		c.record.Nodes = append(c.record.Nodes, m)
		args = append(args, m.Address)
		if m.Zone != "" {
			args[len(args)-1] += "@" + m.Zone
		}
	}
	if out, err := exec.CommandContext(ctx, config.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("make the cluster (%w): %s", err, bytes.TrimSpace(out))
	}
	for _, m := range c.record.Nodes {
		if m.Data == "" {
			continue
		}
		// A copy, since the place may be on another file system.
		made := c.Dir.NodeData(m.ID)
		if err := errors.Join(os.MkdirAll(m.Data, 0o700), os.CopyFS(m.Data, os.DirFS(made)), os.RemoveAll(made)); err != nil {
			return err
		}
	}
	return c.saveRecord()
}
