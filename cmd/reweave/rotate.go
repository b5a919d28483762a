package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/pki"
)

type credentialRotateCmd struct {
	connection
	authorityFlag
	Force bool `help:"Take the step although some holders are behind, or the cluster cannot be asked or was lately restored. Those that are behind are cut off until they are renewed."`
}

func (c *credentialRotateCmd) Run(ctx context.Context) error {
	authority, _, err := c.loadAuthority(&c.connection)
	if err != nil {
		return err
	}
	own, err := c.credential()
	if err != nil {
		return err
	}
	if !authority.Current(own) {
		return fmt.Errorf("%s has not been renewed since the last step: renew every credential, and restart its holder, before the next", c.Credential)
	}
	return c.with(func(admin *client.Client) error {
		unready := checkFollowed(ctx, admin, authority.Step(), own.Identity())
		if unready != nil && !c.Force {
			return fmt.Errorf("no step was taken: %w. To take it all the same, add --force", unready)
		}
		next, step, err := authority.Rotate()
		if err != nil {
			return err
		}
		if err := next.Save(c.authorityPath(&c.connection)); err != nil {
			return err
		}
		fmt.Printf("Step %d of %d is taken. Back up %s. Then renew every credential, copy each to its holder, and restart that holder.\n",
			step, pki.RotationSteps, c.authorityPath(&c.connection))
		if _, err := admin.GetStatus(ctx, &api.StatusRequest{AuthorityStep: next.Step()}); err != nil {
			fmt.Println("The cluster could not be told. It learns of the step from the first renewed credential that it sees.")
		}
		top, err := admin.Topology(ctx)
		if err == nil {
			err = backup.FollowRotation(ctx, top, next)
		}
		if err != nil {
			fmt.Printf("If backups are scheduled, run 'reweave backups setup' again, since they lack this step: %v\n", err)
		}
		return nil
	})
}

// checkFollowed lists the holders that the step after this one would cut off, and fails if there are any.
func checkFollowed(ctx context.Context, admin *client.Client, step uint32, caller pki.Identity) error {
	if step == 0 {
		return nil
	}
	status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: true, AuthorityStep: step})
	if err != nil {
		return fmt.Errorf("the cluster cannot be asked who still has an older credential (%w)", err)
	}
	behind := health.Behind(status, step)
	if len(behind) > 0 {
		fmt.Println("These still use a credential from before the last step:")
	}
	for _, holder := range behind {
		fmt.Println(" ", holder)
	}
	// The caller's own file is renewed, so what runs under its name, such as a dashboard, needs only a restart.
	if slices.ContainsFunc(behind, func(l health.Laggard) bool { return l.Identity != caller.String() }) {
		return errors.New("it would cut off those listed. Renew their credentials and restart them, or revoke those that are retired")
	}
	if err := roster.CheckWhole(status.Topology, time.Now()); err != nil {
		return fmt.Errorf("%w. Check by your own records that every credential has been renewed", err)
	}
	return nil
}
