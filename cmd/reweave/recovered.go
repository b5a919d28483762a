package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/pki"
)

// printRecovery says what the cluster waits for, if anything.
func printRecovery(top *api.Topology) {
	if steps := health.RecoverySteps(top); steps != nil {
		fmt.Printf("\nTHE SHARDS THAT LOST DATA TAKE NO REPORTS until you have told the cluster what it forgot:\n  %s\n%s\n", strings.Join(steps, "\n  "), health.SpoolsFill)
	}
}

type recoveredCmd struct {
	connection
	Yes   bool `help:"Go ahead. Without it, the command only shows what the cluster has been told."`
	Force bool `help:"Go ahead although the imports have not had every meter, some stations are not admitted, or some shards cannot be asked. A meter whose AppSKey has changed then gives garbage until it is imported."`
}

func (c *recoveredCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		top, err := provision.LatestTopology(ctx, admin)
		if err != nil {
			return err
		}
		recovery := topology.Recovering(top)
		if recovery == nil {
			fmt.Println("The cluster is open, and waits for nothing.")
			return nil
		}
		status, err := health.Ask(ctx, admin, &api.StatusRequest{Detail: true})
		if err != nil {
			return err
		}
		status.Topology = top
		found := health.Assess(status, time.Now())
		names, err := admin.ConsumerNames(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("These consumers are registered, and any other may miss readings: %s.\n", cmp.Or(report.Printable(strings.Join(names, ", ")), "none"))
		for _, credential := range found.Unadmitted {
			fmt.Printf("%s is refused until you run `reweave credential admit` for it.\n", credential)
		}
		switch unready := errors.Join(checkImports(ctx, admin, top, recovery), completeNames(ctx, admin, names), checkStations(found)); {
		case unready != nil && !c.Force:
			return fmt.Errorf("the cluster stays shut: %w. To open it all the same, add --force", unready)
		case !c.Yes:
			return errors.New("the cluster stays shut. If no consumer is missing, and you have repeated the revocations, removals and erasures that it lost, add --yes")
		}
		if err := c.repeatRecordedOrWarn(ctx, admin); err != nil { // accept-loss may have been cut short
			return err
		}
		if err := provision.TakeStep(ctx, admin, &api.RecoveryStep{Name: recovery.Name, Finish: true, Consumers: names}); err != nil {
			return err
		}
		fmt.Println("The cluster is open, and the stations now send what they have kept. Take a new backup.")
		if err := checkStations(found); err != nil {
			fmt.Printf("Warning: %v. %s\n", err, health.SpoolsFill)
		}
		return nil
	})
}

// checkStations fails until each station that the cluster has heard of is admitted or revoked.
func checkStations(found health.Report) error {
	if refused := found.UnadmittedStations(); len(refused) > 0 {
		return fmt.Errorf("it refuses %s of stations, whose revocation it may have lost. Run `reweave credential admit station` with the EUIs of your gateways, and revoke any other",
			english.Plural(len(refused), "credential", ""))
	}
	return nil
}

const importAll = "import your whole list of meters, or restart sync and let it finish a round"

// checkImports fails until each of a recovering cluster's sessions has been put again.
func checkImports(ctx context.Context, admin *client.Client, top *api.Topology, recovery *api.Recovery) error {
	for _, one := range recovery.Imports {
		fmt.Printf("It has been given %s by %s.\n", english.Plural(int(one.Count), "session", ""), report.Printable(one.Name))
	}
	const mostNamed = 5
	stale, euis, err := report.NotPutSince(ctx, admin, top, topology.Reimporting(top), mostNamed)
	if err != nil || stale == 0 {
		return err
	}
	var names []string
	for _, eui := range slices.Compact(slices.Sorted(slices.Values(euis))) {
		names = append(names, frame.EUI64(eui).String())
	}
	return fmt.Errorf("it has %s that it has not been given since %s, such as those of %s. Their keys may have changed, so %s",
		english.Plural(int(stale), "current session", ""), topology.Cause(recovery), strings.Join(names, ", "), importAll)
}

// completeNames registers consumers again in the shards that have lost them.
func completeNames(ctx context.Context, admin *client.Client, names []string) error {
	for _, name := range names {
		consumer, err := admin.GetConsumer(ctx, name)
		if consumer.GetIncomplete() {
			_, err = admin.RegisterAnyway(ctx, name)
		}
		if err != nil {
			return fmt.Errorf("some shards may lack the consumer %s: %w", name, err)
		}
	}
	return nil
}

type credentialAdmitCmd struct {
	connection
	Role   pki.Role `arg:"" optional:"" help:"station, agent, consumer, viewer, admin or node."`
	Names  []string `arg:"" optional:"" name:"name" help:"Every credential of these is admitted, unless the cluster knows that it is revoked."`
	Serial []string `help:"Admit just the credentials with these serial numbers, from the first line of their files."`
	All    bool     `help:"Admit every credential. First repeat each revocation that the cluster has lost."`
}

func (c *credentialAdmitCmd) Validate() error { return checkIdentities(c.Role, c.Names) }

func (c *credentialAdmitCmd) Run(ctx context.Context) error {
	ids, err := identities(c.Role, c.Names)
	if err != nil {
		return err
	}
	names := c.Serial
	for _, id := range ids {
		names = append(names, id.String())
	}
	if c.All == (len(names) > 0) {
		return errors.New("give a role and names or --serial, or else --all")
	} else if c.All {
		names = []string{topology.AdmitAll}
	}
	return c.with(func(admin *client.Client) error {
		return c.recorded(ctx, admin, func() error {
			top, err := admin.Topology(ctx)
			if err != nil {
				return err
			}
			if topology.SetBack(top) == nil {
				fmt.Println("The cluster has lost no revocation, so no credential needs admitting.")
				return nil
			}
			if err = provision.Admit(ctx, admin, top, names...); err == nil {
				fmt.Println("admitted", strings.Join(names, ", "))
			}
			return err
		})
	})
}
