package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/pki"
)

type credentialRevokeCmd struct {
	connection
	Role   pki.Role `arg:"" optional:"" help:"station, agent, consumer, viewer or admin."`
	Names  []string `arg:"" optional:"" name:"name" help:"Every credential issued to these so far is revoked."`
	Serial []string `help:"Revoke just the credentials with these serial numbers, from the first line of their files."`
}

func (c *credentialRevokeCmd) Validate() error { return checkIdentities(c.Role, c.Names) }

func (c *credentialRevokeCmd) Run(ctx context.Context) error {
	ids, err := identities(c.Role, c.Names)
	switch {
	case err != nil:
		return err
	case len(ids)+len(c.Serial) == 0:
		return errors.New("give a role and names, or --serial")
	case c.Role == pki.Node:
		return errors.New("to bar a node, use 'cluster remove' or 'cluster replace'; to bar one of its old credentials, use --serial")
	}
	now := time.Now().Truncate(time.Second)
	// Times of issue are in seconds, so a credential made in this one is revoked too.
	defer func() { time.Sleep(time.Until(now.Add(time.Second))) }()
	var revocations []*api.Revocation
	for _, id := range ids {
		revocations = append(revocations, &api.Revocation{Identity: id.String(), IssuedUpToUnix: now.Unix()})
	}
	for _, serial := range c.Serial {
		revocations = append(revocations, &api.Revocation{Serial: serial})
	}
	return c.with(func(admin *client.Client) error {
		if err := c.revoke(ctx, admin, revocations); err != nil {
			return err
		}
		// The revocations come first, since a node that is down holds this up.
		status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: true, WholeRoster: true})
		if err != nil {
			fmt.Fprintf(os.Stderr, "It is not known whether that barred anybody, so check `reweave credential list`: %v\n", err)
			return nil
		}
		return c.confirm(ctx, admin, revocations, health.ListCredentials(status, time.Now()))
	})
}

func (c *credentialRevokeCmd) revoke(ctx context.Context, admin *client.Client, revocations []*api.Revocation) error {
	return c.recorded(ctx, admin, func() error {
		for _, r := range revocations {
			if _, err := admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: r}}); err != nil {
				return err
			}
			fmt.Println("revoked", r.Identity+r.Serial)
		}
		return nil
	})
}

// confirm holds the revocations against the credentials that have connected. One that matches none stays in
// force, since its credential may not have been used yet.
func (c *credentialRevokeCmd) confirm(ctx context.Context, admin *client.Client, revocations []*api.Revocation, list health.Credentials) error {
	var escaped []*api.Revocation
	var slips []string
	for _, r := range revocations {
		named, near := list.Match(r)
		for _, one := range named {
			if pki.IssuedWith(one.Serial).Unix() > r.IssuedUpToUnix && r.Serial == "" && one.State != health.Revoked {
				escaped = append(escaped, &api.Revocation{Serial: one.Serial}) // it was issued on a clock that is ahead
			}
		}
		if len(named) > 0 {
			continue
		}
		fmt.Fprintf(os.Stderr, "%s matches no credential that has connected in the last 30 days, so check its spelling.\n", r.Identity+r.Serial)
		for _, one := range near {
			slips = append(slips, fmt.Sprintf("%s, with the serial number %s, is still valid", one.Identity, one.Serial))
		}
	}
	if len(escaped) > 0 {
		if err := c.revoke(ctx, admin, escaped); err != nil {
			return err
		}
	}
	if len(slips) > 0 {
		return undone(strings.Join(slips, "\n"))
	}
	return nil
}
