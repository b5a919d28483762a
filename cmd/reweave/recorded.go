package main

import (
	"context"
	"errors"
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/provision"
)

// recorded makes a change of the topology, and notes it in the admin's own record.
func (c *connection) recorded(ctx context.Context, admin *client.Client, change func() error) error {
	// A revocation cannot wait for a damaged file. The warning comes with the attempt to save it.
	if err := c.repeatRecorded(ctx, admin); err != nil && !errors.Is(err, provision.ErrUnreadable) {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	c.record(ctx, admin)
	return nil
}

func (c *connection) repeatRecorded(ctx context.Context, admin *client.Client) error {
	credential, err := c.credential()
	if err != nil {
		return err
	}
	repeated, err := provision.RecordOf(c.Credential, credential).Repeat(ctx, admin)
	if err != nil {
		return fmt.Errorf("cannot check that the cluster still bars all that it did: %w", err)
	}
	for _, r := range repeated {
		fmt.Println("revoked", r.Identity+r.Serial, "again, since the cluster had lost the change")
	}
	return nil
}

// record only warns of a failure, since the change has been made.
func (c *connection) record(ctx context.Context, admin *client.Client) {
	credential, err := c.credential()
	if err == nil {
		var top *api.Topology
		if top, err = admin.Topology(ctx); err == nil {
			err = provision.RecordOf(c.Credential, credential).Save(top)
		}
	}
	if err != nil {
		fmt.Printf("The change could not be noted beside the credential, so repeat it after any `cluster accept-loss`: %v\n", err)
	}
}
