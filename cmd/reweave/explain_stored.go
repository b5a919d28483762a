package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// storedFlags have explain read a forwarder's table, which outlasts the cluster's records.
type storedFlags struct {
	Postgres string `placeholder:"URL" help:"Tell it from a forwarder's table, and not from the cluster. With the session's keys in REWEAVE_NWK_S_KEY and REWEAVE_APP_S_KEY, check a recovered reading's tag again."`
	Table    string `default:"reweave_readings" help:"The table, for --postgres."`
}

func (c *explainCmd) tellStored(ctx context.Context, meter frame.EUI64) error {
	keys, err := givenKeys()
	if err != nil {
		return err
	}
	table, err := postgres.New(c.Postgres, c.Table)
	if err != nil {
		return err
	}
	readings, err := table.Find(ctx, meter, uint32(c.FCnt))
	if err != nil {
		return err
	}
	story, err := explain.TellStored(readings, c.Session, keys)
	return cmp.Or(c.print(story), err)
}

// givenKeys returns nil if the environment has neither.
func givenKeys() (*evidence.Keys, error) {
	network, application := os.Getenv("REWEAVE_NWK_S_KEY"), os.Getenv("REWEAVE_APP_S_KEY")
	if network == "" && application == "" {
		return nil, nil
	}
	var keys evidence.Keys
	if err := keys.NwkSKey.UnmarshalText([]byte(network)); err != nil {
		return nil, fmt.Errorf("REWEAVE_NWK_S_KEY: %w", err)
	}
	var err error
	if keys.AppSKey, err = meterlist.ParseAppSKey(application); err != nil {
		return nil, fmt.Errorf("REWEAVE_APP_S_KEY %w", err)
	}
	if text := os.Getenv("REWEAVE_TAG_KEY"); text != "" {
		if keys.TagKey = new(frame.TagKey); keys.TagKey.UnmarshalText([]byte(text)) != nil {
			return nil, errors.New("REWEAVE_TAG_KEY: a key must be 32 hex digits")
		}
	}
	return &keys, nil
}
