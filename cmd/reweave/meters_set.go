package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/report"
)

type externalIDFlag struct {
	ExternalID string `placeholder:"ID" help:"Your own name for the meter, such as its serial number, or none. Without it a known meter keeps its own."`
}

type idColumnFlag struct {
	IDColumn  string   `name:"id-column" placeholder:"NAME" help:"The column or field that has the external ids, such as serial_number. The default is external_id."`
	TagColumn []string `sep:"none" placeholder:"NAME" help:"A column or field that gives each meter a tag of that name, such as district. Repeat it for up to 8."`
}

type tagFlag struct {
	Tag []tag `sep:"none" placeholder:"NAME=VALUE" help:"A tag for every meter of this command, such as wave=3. NAME=none takes one away, and a meter keeps its others."`
}

type tag struct{ *api.Tag }

// UnmarshalText is called by kong.
func (t *tag) UnmarshalText(text []byte) (err error) {
	t.Tag, err = meterlist.ParseTag(string(text))
	return err
}

func (f tagFlag) tags() (tags []*api.Tag) {
	for _, t := range f.Tag {
		tags = append(tags, t.Tag)
	}
	return tags
}

type metersSetCmd struct {
	reporting
	Meters      []lookup.Name `arg:"" optional:"" name:"meter" help:"EUIs or external ids."`
	List        *os.File      `placeholder:"FILE" help:"A list as for import, with dev_eui and any settings, and no need of keys. Use - for standard input."`
	SkipBadRows bool          `help:"With --list, take the good rows of a file that has bad ones."`
	externalIDFlag
	idColumnFlag
	tagFlag
	ruleFlags
}

// configured is what meters set reports.
type configured struct {
	Configured uint32        `json:"configured"`
	Unknown    []frame.EUI64 `json:"unknown"`
}

func (c configured) String() string {
	return fmt.Sprintf("Set %s.\n", english.Plural(int(c.Configured), "meter", ""))
}

func (c *metersSetCmd) Run(ctx context.Context) error {
	switch {
	case (c.List == nil) == (len(c.Meters) == 0):
		return errors.New("name some meters, or else give --list")
	case c.ExternalID != "" && len(c.Meters) != 1:
		return errors.New("--external-id is for one meter: for more, give a --list with the column external_id")
	case c.List == nil && (c.IDColumn != "" || c.TagColumn != nil):
		return errors.New("--id-column and --tag-column need --list")
	case c.List == nil && c.ExternalID == "" && c.Tag == nil && c.ruleFlags == ruleFlags{}:
		return errors.New("give a setting, such as --interval 15m")
	}
	defaults, err := c.ruled()
	if err != nil {
		return err
	}
	defaults.SettingsOnly, defaults.IDColumn, defaults.TagColumns, defaults.Tags = true, c.IDColumn, c.TagColumn, c.tags()
	return c.with(func(admin *client.Client) error {
		if c.List == nil {
			meters, err := c.named(ctx, admin, defaults)
			if err != nil {
				return err
			}
			return c.set(ctx, admin, slices.Values(meters))
		}
		list, again, err := checkList(ctx, admin, c.List, defaults)
		if err == nil {
			nameProblems(list)
			err = cmp.Or(refuseBadRows(list, c.SkipBadRows),
				refuse(!list.HasSettings && c.Tag == nil && c.ruleFlags == ruleFlags{}, "no row has a setting or an external_id, and no flag gives one. If another column has the ids, name it with --id-column, and any with tags with --tag-column"))
		}
		if err == nil && !list.HasSettings {
			err = c.checkRuled(list.NoRule, list.Good)
		}
		if err != nil {
			return fmt.Errorf("nothing was set from %s: %w", c.List.Name(), err)
		}
		return cmp.Or(c.set(ctx, admin, list.Meters(again)), list.Err())
	})
}

func (c *metersSetCmd) named(ctx context.Context, admin *client.Client, defaults meterlist.Defaults) (meters []*api.Meter, _ error) {
	euis, err := lookup.Meters(ctx, admin, c.Meters...)
	if err != nil {
		return nil, err
	}
	euis = slices.Compact(slices.Sorted(slices.Values(euis)))
	if c.Rules != "" && c.Type == nil {
		if defaults.Types, err = report.Types(ctx, admin, numbersOf(euis)); err != nil {
			return nil, err
		}
	}
	noRule := 0
	for _, eui := range euis {
		settings, err := meterlist.Device{EUI: eui.String(), ExternalID: c.ExternalID}.Sessions(defaults)
		if err != nil {
			return nil, err
		}
		if meters = append(meters, settings...); defaults.LacksRule(settings[0]) {
			noRule++
		}
	}
	return meters, c.checkRuled(noRule, len(euis))
}

// checkRuled refuses a command whose only settings are rules, if some of its meters would get none.
func (c *metersSetCmd) checkRuled(noRule, all int) error {
	if noRule == 0 || c.ExternalID != "" || c.Tag != nil || c.profileFlags != (profileFlags{}) {
		return nil
	}
	return fmt.Errorf("%s has no rule for the type of %d of %s: leave those out, or give them a --type", c.Rules, noRule, english.Plural(all, "meter", ""))
}

func (c *metersSetCmd) set(ctx context.Context, admin *client.Client, meters iter.Seq[*api.Meter]) error {
	done, err := admin.ConfigureMeters(ctx, meters)
	if err != nil {
		return fmt.Errorf("%s had been set, and the command %s: %w", english.Plural(int(done.Configured), "meter", ""), outlookAfter(err), err)
	}
	outcome := configured{done.Configured, euisOf(done.UnknownDevEuis)}
	if err := c.print(outcome); err != nil || len(outcome.Unknown) == 0 {
		return err
	}
	return undone(fmt.Sprintf("no live session was found for %s, such as %s. Nothing of theirs was changed, except that an external id of none takes theirs away",
		english.Plural(len(outcome.Unknown), "meter", ""), outcome.Unknown[0]))
}

// euisOf returns them in order, and never nil.
func euisOf(numbers []uint64) []frame.EUI64 {
	euis := make([]frame.EUI64, len(numbers))
	for i, number := range numbers {
		euis[i] = frame.EUI64(number)
	}
	slices.Sort(euis)
	return euis
}
