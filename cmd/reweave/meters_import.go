package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

type metersImportCmd struct {
	reporting
	File        *os.File `arg:"" help:"CSV or JSON, plain or as The Things Stack, ChirpStack or Kerlink give it, or - for standard input."`
	DryRun      bool     `help:"Only check the file. With a credential, also look in the cluster for other meters with its keys."`
	SkipBadRows bool     `help:"Import the good rows of a file that has bad ones."`
	NewMeters   bool     `help:"Meters with no counter have sent nothing yet. Without this, their counters are searched for."`
	handoverFlag
	oldKeyFlags
	appKeyFlag
	idColumnFlag
	tagFlag
	ruleFlags
}

func (c *metersImportCmd) Run(ctx context.Context) error {
	if c.DryRun {
		return c.run(ctx, nil)
	}
	return c.with(func(admin *client.Client) error {
		// A long check is not worth starting without a cluster.
		if _, err := admin.Topology(ctx); err != nil {
			return err
		}
		if err := cmp.Or(c.checkReopen(), c.checkOldKey()); err != nil {
			return err
		}
		return c.run(ctx, admin)
	})
}

func (c *metersImportCmd) run(ctx context.Context, admin *client.Client) (err error) {
	defaults, err := c.ruled()
	if err != nil {
		return err
	}
	defaults.NewMeters, defaults.Handover, defaults.Reopen, defaults.IDColumn, defaults.NoAppSKey = c.NewMeters, c.Handover, c.Reopen, c.IDColumn, c.NoAppSKey
	defaults.AppSKeySince, defaults.TagColumns, defaults.Tags = c.since(), c.TagColumn, c.tags()
	list, second, err := checkList(ctx, admin, c.File, defaults)
	if err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.File.Name(), err)
	}
	c.describe(list, defaults)
	done := &api.PutMetersResponse{}
	defer func() { err = cmp.Or(err, c.conclude(outcomeOf(list, done))) }() // a script needs the counts most when it fails
	switch err := refuseBadRows(list, c.SkipBadRows); {
	case err != nil:
		return fmt.Errorf("nothing was imported, because of %w", err)
	case list.Good == 0:
		return fmt.Errorf("%s has no meter to import", c.File.Name())
	case c.DryRun:
		c.say("This was a dry run, so nothing was imported.")
		done.Conflicts, err = c.compare(ctx, list.Meters(second))
		return cmp.Or(err, unsupported(list))
	}

	top, err := admin.Topology(ctx)
	if err == nil {
		err = checkLengths(top, list.Lengths)
	}
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	imported, err := provision.BeginImport(ctx, admin, c.File.Name())
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	bar := progressBar("importing", int64(list.Good+list.Pending))
	done, err = admin.LoadMeters(ctx, list.Meters(second), func(stored int) { _ = bar.Set(stored) })
	_ = bar.Finish()
	c.say("Added %d, re-keyed %d, already known %d, left alone for a later session %d.", done.Added, done.Rekeyed, done.Known, done.Superseded)
	if done.PerhapsNew > 0 {
		c.say("Stored, and perhaps new: %d. A node's answer was lost, so it is not known whether the cluster had those before.", done.PerhapsNew)
	}
	if done.Pending > 0 {
		c.say("Added %s.", english.Plural(int(done.Pending), "pending session", ""))
	}
	if done.AppKeysChanged > 0 {
		c.say("Changed the AppSKey of %s. %s", english.Plural(int(done.AppKeysChanged), "meter", ""), correctAdvice)
	}
	nameTwins(done.Conflicts)
	nameMeters(done.SharedFlagDevEuis, "its confirmed or adr would change, and it is not known whether its other formats change too")
	nameMeters(done.StillClosedDevEuis, "its counters stay closed")
	askAboutOldKeys(done.OldKeyDevEuis)
	var refusal error
	if client.StoredTheRest(err) {
		refusal, err = err, nil
	}
	err = cmp.Or(err, list.Err())
	if err != nil {
		return fmt.Errorf("the import stopped part way, and %s: %w", outlookAfter(err), err)
	}
	if err := imported(list.Good + list.Pending); err != nil {
		return err
	}
	if status.Code(refusal) == codes.ResourceExhausted {
		return undone("all was imported but for the sessions at full addresses, and any named above: " + status.Convert(refusal).Message())
	}
	if n := len(done.SharedFlagDevEuis); n > 0 {
		return undone(fmt.Sprintf("all was imported but for %s whose other formats share a flag, and any others named above: give other_formats as well", english.Plural(n, "meter", "")))
	}
	if len(done.Conflicts) > 0 {
		return undone(fmt.Sprintf("all was imported but for %s: %s", english.Plural(len(done.Conflicts), "session", ""), twinRemedy))
	}
	return cmp.Or(notReopened(done), unsupported(list))
}

func outcomeOf(list *meterlist.List, done *api.PutMetersResponse) object {
	outcome, problems := countsOf(done), []string{}
	for _, p := range list.Problems {
		problems = append(problems, p.Error())
	}
	u := list.Unsupported
	maps.Copy(outcome, object{
		"found": list.Good, "bad": list.Bad, "problems": problems, "no_app_s_key": list.NoAppSKey, "no_counter": list.NoCounter,
		"left_out": object{
			"repeated": list.Repeats, "no_session": list.NoSession, "lorawan_1_1": u[meterlist.LaterVersion],
			"short_counter": u[meterlist.ShortCounter], "multicast": u[meterlist.Multicast], "disabled": u[meterlist.Disabled],
			"shared_flag": len(done.GetSharedFlagDevEuis()),
		},
	})
	return outcome
}

// unsupported fails if a list has meters that send readings, and that Reweave cannot serve.
func unsupported(list *meterlist.List) error {
	if n := list.Unsupported[meterlist.LaterVersion] + list.Unsupported[meterlist.ShortCounter]; n > 0 {
		return undone("the import leaves out " + english.Plural(n, "meter", "") + " with LoRaWAN 1.1 or a 16-bit counter, whose readings Reweave cannot deliver")
	}
	return nil
}

const twinRemedy = "mend the file or, where the stored EUI is the mistake, remove that meter first"

// compare fails if an import would leave out some meters. It needs no cluster, and says so if it has none.
func (c *metersImportCmd) compare(ctx context.Context, meters iter.Seq[*api.Meter]) (conflicts []*api.KeyConflict, _ error) {
	err := c.with(func(admin *client.Client) (err error) {
		conflicts, err = report.FindTwins(ctx, admin, meters)
		return err
	})
	if err != nil {
		c.say("The list was not compared with the meters that a cluster has: %v", err)
	}
	nameTwins(conflicts)
	if len(conflicts) > 0 {
		return conflicts, undone(fmt.Sprintf("an import would leave out %s: %s", english.Plural(len(conflicts), "session", ""), twinRemedy))
	}
	return nil, ctx.Err()
}

func nameTwins(conflicts []*api.KeyConflict) {
	for _, c := range conflicts[:min(len(conflicts), meterlist.MaxProblems)] {
		fmt.Fprintf(os.Stderr, "meter %s: the cluster's meter %s has the same address and network key\n", frame.EUI64(c.DevEui), frame.EUI64(c.OtherDevEui))
	}
	if more := len(conflicts) - meterlist.MaxProblems; more > 0 {
		fmt.Fprintf(os.Stderr, "and %d more\n", more)
	}
}

// nameMeters says the same of each of the first few.
func nameMeters(euis []uint64, trouble string) {
	for _, eui := range euis[:min(len(euis), meterlist.MaxProblems)] {
		fmt.Fprintf(os.Stderr, "meter %s: %s\n", frame.EUI64(eui), trouble)
	}
	if more := len(euis) - meterlist.MaxProblems; more > 0 {
		fmt.Fprintf(os.Stderr, "and %d more\n", more)
	}
}

// notReopened fails if --reopen has left some meters' counters closed.
func notReopened(done *api.PutMetersResponse) error {
	if len(done.StillClosedDevEuis) == 0 {
		return nil
	}
	return undone("--reopen could not open the counters of " + english.Plural(len(done.StillClosedDevEuis), "meter", "") +
		", since the handover was made before the upgrade was final, or some counters may have had readings since: have such meters join again")
}

func (c *metersImportCmd) describe(list *meterlist.List, d meterlist.Defaults) {
	nameProblems(list)
	for _, eui := range list.Restarting {
		fmt.Fprintf(os.Stderr, "meter %s: %v\n", eui, meterlist.RestartsCounter)
	}
	if list.Kerlink {
		c.say("The column clusterId shows this to be an export of Kerlink's, whose fcntUp is the last counter used.")
	}
	c.say("Found %s.", english.Plural(list.Good, "meter", ""))
	for _, part := range []struct {
		count int
		what  string
	}{
		{list.ByProfile[api.Profile_PROFILE_UNSPECIFIED], "with no profile given: plain if new, and otherwise as before"},
		{list.ByProfile[api.Profile_PROFILE_PLAIN], "plain"},
		{list.ByProfile[api.Profile_PROFILE_LEAN], "lean"},
		{list.ByProfile[api.Profile_PROFILE_STRONG], "strong"},
		{list.ByProfile[api.Profile_PROFILE_SPREAD], "spread"},
		{list.ByProfile[api.Profile_PROFILE_FULL], "full"},
		{list.ByProfile[api.Profile_PROFILE_CONFORMANT], "conformant"},
		{list.NoRule, "with no rule for their type"},
		{list.NoAppSKey, "with no AppSKey, whose readings are delivered as ciphertext"},
		{list.Pending, "with a pending session"},
		{list.Unsupported[meterlist.RestartsCounter], "that may restart their counters, which is not supported"},
		{list.Repeats, "left out as repeated"},
		{list.NoSession, "left out for having no session yet"},
		{list.Unsupported[meterlist.LaterVersion], "left out as LoRaWAN 1.1, which is not supported"},
		{list.Unsupported[meterlist.ShortCounter], "left out for a 16-bit counter, which is not supported"},
		{list.Unsupported[meterlist.Multicast], "left out as multicast"},
		{list.Unsupported[meterlist.Disabled], "left out as disabled; remove any that the cluster already has"},
		{list.Bad, "left out as bad"},
	} {
		if part.count > 0 {
			c.say("  %d %s", part.count, part.what)
		}
	}
	if slices.Max(list.ByProfile[api.Profile_PROFILE_LEAN:]) > 0 {
		c.say("Where no row or rule says, new meters' frames stand for fport %d, confirmed %t, adr %t. These must match the meter.", d.FPort, d.Confirmed, d.ADR)
	}
	if len(list.Lengths) > 0 {
		c.say("The list names readings of %s bytes.", explain.Lengths(list.Lengths))
	}
	if list.NoCounter > 0 {
		c.say("There is no counter (last_f_cnt_up, f_cnt_up, last_fcnt or next_fcnt) for %s. Each one's is searched for, "+
			"and its first reading may wait for its second. If they have sent nothing yet, add --new-meters.", english.Plural(list.NoCounter, "meter", ""))
	}
}

func progressBar(doing string, total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(cmp.Or(total, 1),
		progressbar.OptionSetDescription(doing),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}

// checkLengths refuses a list that no retiring of lengths could make room for.
func checkLengths(top *api.Topology, lengths []uint32) error {
	_, err := topology.AddLengths(top, &commandpb.Lengths{ReadingBytes: lengths, InUse: []uint32{top.ReadingBytes}})
	return err
}

// outlookAfter says whether a command on meters can succeed as it is.
func outlookAfter(err error) string {
	switch status.Code(err) {
	case codes.FailedPrecondition, codes.InvalidArgument:
		return "will be refused again until the cause is mended"
	default:
		return "is safe to run again"
	}
}
