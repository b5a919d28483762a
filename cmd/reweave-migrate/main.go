// Command reweave-migrate makes a cluster of this release from the disks of a build between releases 0.2 and 0.3.
// It needs git and Go, so it is run from a clone, and is no part of the program that nodes run.
package main

import (
	"context"
	"fmt"
	"os/signal"
	"path/filepath"
	"syscall"

	"fernmoor.example/reweave/internal/cli"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/ops/migrate"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

type command struct {
	Program   string   `required:"" type:"existingfile" placeholder:"FILE" help:"The program that the nodes last ran. It is only read."`
	Authority string   `required:"" type:"existingfile" placeholder:"FILE" help:"The cluster's authority.pem."`
	Clone     string   `default:"." type:"existingdir" placeholder:"DIR" help:"A clone of Reweave's repository, with its history."`
	Nodes     []string `placeholder:"HOST:PORT[@ZONE]" help:"Three or more places for the new nodes. Default: those of the old ones."`
	Dir       string   `arg:"" type:"path" help:"A new directory for the cluster's files."`
	Data      []string `arg:"" help:"The data directories of all the nodes, which must be stopped. They are only read."`
}

func (c *command) Run(ctx context.Context) error {
	if !signal.Ignored(syscall.SIGHUP) { // a lost terminal must not leave the copies behind, since their keys are in the clear
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	authority, err := pki.LoadAuthority(c.Authority)
	if err != nil {
		return err
	}
	clone, dir := migrate.Clone(c.Clone), provision.Dir(c.Dir)
	build, err := clone.Identify(ctx, c.Program)
	if err != nil {
		return err
	}
	fmt.Printf("The program was built from commit %s, whose code now reads copies of the disks.\n", build.Commit)
	made, err := clone.Migrate(ctx, migrate.Stopped{Build: build, Authority: authority, Disks: c.Data}, dir, provision.ParseNodes(c.Nodes))
	if err != nil {
		return fmt.Errorf("nothing was migrated: %w", err)
	}
	fmt.Printf("Migrated %d sessions. Keep the old nodes off. Move each new node's directory to its machine, and start it with this release:\n", made.Sessions)
	for _, n := range topology.Active(made.Topology) {
		fmt.Printf("  %s   # %s\n", filepath.Dir(dir.NodeData(n.Id)), n.Address)
	}
	return nil
}

func main() {
	cli.Main(&command{}, "reweave-migrate", "Make a cluster of this release from the disks of a build between releases 0.2 and 0.3.")
}
