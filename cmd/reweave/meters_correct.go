package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/tail"
)

const correctAdvice = "If the old key was wrong, 'reweave meters correct' decrypts the readings again."

type metersCorrectCmd struct {
	connection
	alwaysJSON
	Meters   []lookup.Name  `arg:"" optional:"" name:"meter" help:"The EUIs or external ids of those whose AppSKeys were wrong. Without any, every meter is checked."`
	WrongKey []tail.KeyName `placeholder:"FINGERPRINT" help:"The fingerprints of the AppSKeys that were wrong, or all if no earlier key of these meters was right. Without it, the command lists the earlier keys."`
	Since    time.Duration  `placeholder:"DURATION" help:"Check only the readings of this last stretch of time, such as 6h."`
	Readings *os.File       `placeholder:"FILE" help:"Check the readings in this file, in the form that tail prints, and not those that the cluster still holds. Use - for standard input."`
}

func (c *metersCorrectCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		euis, err := lookup.Meters(ctx, admin, c.Meters...)
		if err != nil {
			return err
		}
		corrector := &tail.Corrector{Cluster: admin, Printer: tail.Printer{Out: os.Stdout}, Meters: map[frame.EUI64]bool{}, Wrong: tail.NewWrongKeys(c.WrongKey)}
		for _, eui := range euis {
			corrector.Meters[eui] = true
		}
		if c.Since > 0 {
			corrector.Since = time.Now().Add(-c.Since)
		}
		if c.Readings != nil {
			err = corrector.Lines(ctx, c.Readings)
		} else {
			err = corrector.Feeds(ctx)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Corrected %d of %s.\n", corrector.Corrected, english.Plural(corrector.Checked, "reading", ""))
		fmt.Fprint(os.Stderr, corrector.Spared.String())
		if corrector.Keyless > 0 {
			fmt.Fprintf(os.Stderr, "%d could not be checked, because the cluster has no AppSKey for their sessions, as when they have ended.\n", corrector.Keyless)
		}
		if len(c.WrongKey) == 0 && corrector.Spared.Readings > 0 {
			return errors.New("only you can know which of those keys were wrong: give their fingerprints with --wrong-key")
		}
		return nil
	})
}
