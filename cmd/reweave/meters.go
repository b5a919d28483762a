package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/lookup"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/report"
)

type metersCmd struct {
	Import metersImportCmd `cmd:"" help:"Add or re-key the meters in a CSV or JSON file."`
	Add    metersPutCmd    `cmd:"" help:"Add one meter, with the keys in REWEAVE_NWK_S_KEY and REWEAVE_APP_S_KEY."`
	Rekey  metersRekeyCmd  `cmd:"" help:"Give a known meter its new address, and the keys in REWEAVE_NWK_S_KEY and REWEAVE_APP_S_KEY."`
	Set    metersSetCmd    `cmd:"" help:"Change the settings, the external ids or the tags of known meters, without their keys."`
	Remove metersRemoveCmd `cmd:"" help:"End every session of some meters."`
	Erase  metersEraseCmd  `cmd:"" help:"Remove some meters, and erase their readings and reports. This cannot be undone."`
	Show   metersShowCmd   `cmd:"" help:"List a meter's sessions, without their keys."`

	Correct metersCorrectCmd `cmd:"" help:"Decrypt readings again after a wrong AppSKey has been replaced, and print the corrections."`
	History metersHistoryCmd `cmd:"" help:"List a meter's readings, gaps, failed copies and sessions."`
	Export  metersExportCmd  `cmd:"" help:"Print every live session as CSV, without keys."`
	Worst   metersWorstCmd   `cmd:"" help:"List the meters that lost the most of their last 128 readings."`

	Expiring metersExpiringCmd `cmd:"" help:"Print as CSV the addresses whose frames wait for keys, and are about to expire."`
}

// profileFlags say how meters build their frames.
type profileFlags struct {
	Profile   string `enum:"plain,conformant,full,lean,spread,strong," default:"" placeholder:"PROFILE" help:"plain, conformant, full, lean, spread or strong. Without it a known meter keeps its own, and a new one is plain."`
	Fport     *uint8 `placeholder:"1" help:"The port that frames of a repaired profile stand for. Without it a known meter keeps its own."`
	Confirmed *bool  `help:"They stand for confirmed uplinks. A known meter keeps its own unless you give this, or --confirmed=false."`
	ADR       *bool  `help:"They stand for uplinks with the ADR bit. Likewise."`

	ReadingBytes *uint32  `placeholder:"N" help:"Length of the usual reading. Without it a known meter keeps its own, and a new one has the cluster's."`
	OtherFormats string   `placeholder:"BYTES@PORT" help:"Up to three more lengths that the meter sends in its profile, such as '96@3 12@4+confirmed', or none. Without it a known meter keeps its own."`
	Type         *string  `placeholder:"NAME" help:"A name shared by meters whose readings have one layout. Without it a known meter keeps its own."`
	Interval     interval `placeholder:"TIME" help:"How often it sends, such as 15m, or none. Reports count the readings that are missing by this. Without it a known meter keeps its own."`
	FrameVersion *uint32  `placeholder:"N" help:"The version of the frame to expect until the meter is heard: 1, 2 or 3. Without it a known meter keeps its own, and a new one has 1."`
}

// interval is nil unless the flag is given.
type interval struct{ seconds *uint32 }

// UnmarshalText is called by kong.
func (i *interval) UnmarshalText(text []byte) (err error) {
	i.seconds, err = meterlist.ParseInterval(string(text))
	return err
}

// Validate is called by kong.
func (f *profileFlags) Validate() error {
	if n := f.ReadingBytes; n != nil && (*n < 1 || *n > frame.MaxReadingLen) {
		return fmt.Errorf("--reading-bytes must be 1 to %d", frame.MaxReadingLen)
	}
	if v := f.FrameVersion; v != nil && (*v < 1 || *v > frame.Version) {
		return errors.New("--frame-version must be 1, 2 or 3")
	}
	return nil
}

func (f *profileFlags) defaults() meterlist.Defaults {
	d := meterlist.Defaults{FPort: 1, Confirmed: f.Confirmed != nil && *f.Confirmed, ADR: f.ADR != nil && *f.ADR, Type: f.Type, OtherFormats: f.OtherFormats, IntervalS: f.Interval.seconds}
	d.KeepFPort, d.KeepConfirmed, d.KeepADR = f.Fport == nil, f.Confirmed == nil, f.ADR == nil
	d.Profile, _ = meterlist.ParseProfile(f.Profile) // none gives "unspecified"
	override(&d.FPort, f.Fport)
	override(&d.ReadingBytes, f.ReadingBytes)
	override(&d.FrameVersion, f.FrameVersion)
	return d
}

// ruleFlags give each type of meter its own settings.
type ruleFlags struct {
	profileFlags
	Rules string `type:"existingfile" placeholder:"FILE" help:"CSV of device types, each with its profile, length and header. They outrank the flags."`
}

func (f *ruleFlags) ruled() (d meterlist.Defaults, err error) {
	d = f.defaults()
	if f.Rules == "" {
		return d, nil
	}
	file, err := os.Open(f.Rules)
	if err != nil {
		return d, err
	}
	defer file.Close()
	d.Rules, err = meterlist.ReadRules(file, d)
	if err != nil {
		return d, fmt.Errorf("%s: %w", f.Rules, err)
	}
	return d, nil
}

type appKeyFlag struct {
	NoAppSKey bool `name:"no-app-s-key" help:"Register a meter whose AppSKey is missing or wrapped all the same. Its readings are delivered as ciphertext."`
}

type handoverFlag struct {
	Handover bool `help:"Another system has delivered a new meter's readings below its counter, so refuse those that stations still hold."`
	Reopen   bool `help:"With --handover: an earlier handover's counters were too high, so open those in between."`
}

func (f handoverFlag) checkReopen() error {
	return refuse(f.Reopen && !f.Handover, "--reopen needs --handover")
}

type metersPutCmd struct {
	reporting
	DevEUI   string `arg:"" name:"dev-eui" help:"16 hexadecimal digits. For rekey, an external id will do."`
	DevAddr  string `arg:"" name:"dev-addr" help:"8 hexadecimal digits."`
	NextFcnt uint32 `help:"The last counter used, plus 1."`
	handoverFlag
	oldKeyFlags
	Pending bool `help:"The network server has yet to see this session used, so accept it beside the current one."`
	appKeyFlag
	externalIDFlag
	tagFlag
	profileFlags
}

func (c *metersPutCmd) Run(ctx context.Context) error { return c.put(ctx, false) }

func (c *metersPutCmd) put(ctx context.Context, mustExist bool) error {
	if c.Profile == "" {
		if err := cmp.Or(
			refuse(c.Fport != nil, "--fport needs --profile"), refuse(c.Confirmed != nil, "--confirmed needs --profile"),
			refuse(c.ADR != nil, "--adr needs --profile"), refuse(c.OtherFormats != "", "--other-formats needs --profile"),
		); err != nil {
			return err
		}
	}
	// Keys have no flags, since every user of a machine can read a command line.
	nwkSKey, appSKey := os.Getenv("REWEAVE_NWK_S_KEY"), os.Getenv("REWEAVE_APP_S_KEY")
	if err := cmp.Or(
		refuse(nwkSKey == "", "put the network session key in REWEAVE_NWK_S_KEY"),
		refuse(appSKey == "" && !c.NoAppSKey, "put the application session key in REWEAVE_APP_S_KEY, or add --no-app-s-key if you do not hold it"),
	); err != nil {
		return err
	}
	defaults := c.defaults()
	defaults.NoAppSKey, defaults.AppSKeySince, defaults.Tags = c.NoAppSKey, c.since(), c.tags()
	sessions, err := meterlist.Device{EUI: c.DevEUI, ExternalID: c.ExternalID, Current: meterlist.Session{Addr: c.DevAddr, NwkSKey: nwkSKey, AppSKey: appSKey}}.Sessions(defaults)
	if err != nil {
		return err
	}
	m := sessions[0]
	m.NextFcnt, m.CounterUnknown, m.Pending, m.Handover, m.Reopen = c.NextFcnt, false, c.Pending, c.Handover, c.Reopen
	return c.with(func(admin *client.Client) error {
		if err := cmp.Or(c.checkReopen(), c.checkOldKey()); err != nil {
			return err
		}
		if mustExist {
			info, err := admin.GetMeter(ctx, m.DevEui)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(info.Sessions, func(s *api.SessionInfo) bool { return s.State != api.SessionState_SESSION_STATE_ENDED }) {
				return fmt.Errorf("meter %s was removed: use 'meters add'", frame.EUI64(m.DevEui))
			}
		}
		done, err := admin.PutMeters(ctx, m)
		switch eui := frame.EUI64(m.DevEui); {
		case err != nil:
			return err
		case done.Superseded > 0:
			return fmt.Errorf("a later session of %s has replaced this one, so nothing changed: to go back to it, remove the meter first", eui)
		case done.Added > 0:
			c.say("added %s", eui)
		case done.Pending > 0:
			c.say("added a pending session to %s", eui)
		case done.AppKeysChanged > 0:
			c.say("changed the AppSKey of %s. %s", eui, correctAdvice)
		case done.Rekeyed > 0:
			c.say("re-keyed %s", eui)
		case done.PerhapsNew > 0:
			c.say("stored the session of %s", eui)
		default:
			c.say("%s has this session already", eui)
		}
		askAboutOldKeys(done.OldKeyDevEuis)
		return cmp.Or(c.conclude(countsOf(done)), notReopened(done))
	})
}

func countsOf(done *api.PutMetersResponse) object {
	return object{
		"added": done.GetAdded(), "rekeyed": done.GetRekeyed(), "known": done.GetKnown(), "superseded": done.GetSuperseded(), "pending": done.GetPending(),
		"app_keys_changed": done.GetAppKeysChanged(), "perhaps_new": done.GetPerhapsNew(), "conflicts": len(done.GetConflicts()),
	}
}

type metersRekeyCmd metersPutCmd

func (c *metersRekeyCmd) Run(ctx context.Context) error {
	if _, err := (meterlist.Device{EUI: c.DevEUI}).Sessions(meterlist.Defaults{SettingsOnly: true}); err != nil { // in none of a list's spellings of an EUI
		eui, err := c.meter(ctx, lookup.Name(c.DevEUI))
		if err != nil {
			return err
		}
		c.DevEUI = eui.String()
	}
	return (*metersPutCmd)(c).put(ctx, true)
}

type metersRemoveCmd struct {
	reporting
	repeating `set:"repeat_after=a restore"`
	Meters    []lookup.Name `arg:"" name:"meter" help:"EUIs or external ids."`
}

func (c *metersRemoveCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		euis, err := lookup.Meters(ctx, admin, c.Meters...)
		if err != nil {
			return err
		}
		removed, err := admin.RemoveMetersAt(ctx, time.Time(c.At), numbersOf(euis)...)
		if err != nil {
			return err
		}
		c.say("Removed %d of %d meters.", removed, len(euis))
		if err := c.conclude(object{"dev_euis": euis, "removed": removed}); err != nil || removed == len(euis) {
			return err
		}
		return checkKnown(ctx, admin, euis)
	})
}

// checkKnown fails for a meter that the cluster does not know, as with a mistyped EUI. It knows one that has lately been removed, so a removal may be repeated.
func checkKnown(ctx context.Context, admin *client.Client, euis []frame.EUI64) error {
	const atOnce = 64 // each call waits for two commits
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	unknown := make([]string, len(euis))
	for i, eui := range euis {
		calls.Go(func() error {
			if _, err := admin.GetMeter(ctx, uint64(eui)); status.Code(err) != codes.NotFound {
				return err
			}
			unknown[i] = eui.String()
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if unknown = slices.DeleteFunc(unknown, func(eui string) bool { return eui == "" }); len(unknown) > 0 {
		return undone("the cluster does not know " + strings.Join(unknown, ", "))
	}
	return nil
}

// undone is the error of a command that has done only a part of its work, and would do no more if it were repeated.
type undone string

func (u undone) Error() string { return string(u) }
func (undone) ExitCode() int   { return 2 }

type metersShowCmd struct {
	reporting
	Meter lookup.Name `arg:"" help:"An EUI or an external id."`
}

func (c *metersShowCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		eui, err := lookup.Meter(ctx, admin, c.Meter)
		if err != nil {
			return err
		}
		info, err := admin.GetMeter(ctx, uint64(eui))
		if err != nil {
			return err
		}
		top, err := admin.Topology(ctx)
		if err != nil {
			return err
		}
		return c.print(report.NewMeter(info, top.ReadingBytes))
	})
}
