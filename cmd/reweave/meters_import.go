package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

type metersImportCmd struct {
	connection
	File        *os.File `arg:"" help:"The Things Stack's CSV or a plain one, or - for standard input."`
	DryRun      bool     `help:"Only check the file. This needs no cluster."`
	SkipBadRows bool     `help:"Import the good rows of a file that has bad ones."`
	NewMeters   bool     `help:"Meters with no counter have sent nothing yet. Without this, their counters are searched for."`
	profileFlags
}

func (c *metersImportCmd) Run(ctx context.Context) error {
	defer c.File.Close()
	defer context.AfterFunc(ctx, func() { c.File.Close() })() // Ctrl-C ends the reading
	if c.DryRun {
		return c.run(ctx, nil)
	}
	return c.with(func(admin *client.Client) error {
		// A long check is not worth starting without a cluster.
		if _, err := admin.Topology(ctx); err != nil {
			return err
		}
		return c.run(ctx, admin)
	})
}

func (c *metersImportCmd) run(ctx context.Context, admin *client.Client) error {
	content, size, err := rereadable(c.File)
	if err != nil {
		return err
	}
	bar, defaults := progressBar("checking", size), c.defaults()
	defaults.NewMeters = c.NewMeters
	list, err := meterlist.Check(io.TeeReader(io.NewSectionReader(content, 0, size), bar), defaults)
	_ = bar.Finish()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.File.Name(), err)
	}
	describe(list, defaults)
	switch {
	case list.Bad > 0 && !c.SkipBadRows:
		return fmt.Errorf("nothing was imported, because of %s: mend the file, or add --skip-bad-rows", english.Plural(list.Bad, "bad row", ""))
	case list.Good == 0:
		return fmt.Errorf("%s has no meter to import", c.File.Name())
	case c.DryRun:
		fmt.Println("This was a dry run, so nothing was imported.")
		return nil
	}

	top, err := admin.Topology(ctx)
	if err == nil {
		_, err = topology.AddLengths(top, list.Lengths)
	}
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	bar = progressBar("importing", int64(list.Good))
	done, err := admin.LoadMeters(ctx, list.Meters(io.NewSectionReader(content, 0, size)), func(stored int) { _ = bar.Set(stored) })
	_ = bar.Finish()
	fmt.Printf("Added %d, re-keyed %d, already known %d, left alone for a later session %d.\n", done.Added, done.Rekeyed, done.Known, done.Superseded)
	if err == nil {
		err = list.Err()
	}
	if err != nil {
		return fmt.Errorf("the import stopped part way, and is safe to run again: %w", err)
	}
	return nil
}

// rereadable returns a file's content for reading twice. A pipe's is held in
// memory, since a temporary file would put keys on a disk.
func rereadable(f *os.File) (io.ReaderAt, int64, error) {
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		return f, info.Size(), nil
	}
	content, err := io.ReadAll(f)
	return bytes.NewReader(content), int64(len(content)), err
}

func describe(list *meterlist.List, d meterlist.Defaults) {
	for _, problem := range list.Problems {
		fmt.Fprintln(os.Stderr, problem.Error())
	}
	if more := list.Bad - len(list.Problems); more > 0 {
		fmt.Fprintf(os.Stderr, "and %d more\n", more)
	}
	fmt.Printf("Found %s.\n", english.Plural(list.Good, "meter", ""))
	for _, part := range []struct {
		count int
		what  string
	}{
		{list.ByProfile[api.Profile_PROFILE_UNSPECIFIED], "with no profile given: plain if new, and otherwise as before"},
		{list.ByProfile[api.Profile_PROFILE_PLAIN], "plain"},
		{list.ByProfile[api.Profile_PROFILE_LEAN], "lean"},
		{list.ByProfile[api.Profile_PROFILE_STRONG], "strong"},
		{list.ByProfile[api.Profile_PROFILE_SPREAD], "spread"},
		{list.Repeats, "left out as repeated"},
		{list.NoSession, "left out for having no session yet"},
		{list.Bad, "left out as bad"},
	} {
		if part.count > 0 {
			fmt.Printf("  %d %s\n", part.count, part.what)
		}
	}
	if list.ByProfile[api.Profile_PROFILE_LEAN]+list.ByProfile[api.Profile_PROFILE_STRONG]+list.ByProfile[api.Profile_PROFILE_SPREAD] > 0 {
		fmt.Printf("Where a row does not say, their frames stand for fport %d, confirmed %t, adr %t. These must match the meter.\n", d.FPort, d.Confirmed, d.ADR)
	}
	if len(list.Lengths) > 0 {
		fmt.Printf("The list names readings of %s bytes.\n", explain.Lengths(list.Lengths))
	}
	if !list.HasCounter && list.Good > 0 && !d.NewMeters {
		fmt.Println("There is no counter column (last_f_cnt_up, f_cnt_up, last_fcnt or next_fcnt), so each meter's counter is searched for, " +
			"and its first reading may wait for its second. If the meters have sent nothing yet, add --new-meters.")
	}
}

func progressBar(doing string, total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(max(total, 1),
		progressbar.OptionSetDescription(doing),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}
