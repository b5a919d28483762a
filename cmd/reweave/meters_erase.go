package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

type metersEraseCmd metersRemoveCmd

func (c *metersEraseCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		removed, err := admin.EraseMeters(ctx, numbersOf(c.DevEUIs)...)
		if err == nil {
			fmt.Printf("Erased %s, of which %d had still been registered. Earlier backups and consumers keep what they have.\n", english.Plural(len(c.DevEUIs), "meter", ""), removed)
		}
		return err
	})
}

func numbersOf(euis []frame.EUI64) []uint64 {
	numbers := make([]uint64, len(euis))
	for i, eui := range euis {
		numbers[i] = uint64(eui)
	}
	return numbers
}
