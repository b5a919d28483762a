package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/report"
)

// checkList also returns the reader for the list's Meters. If it has a cluster, which
// may be nil, the meters whose rows give no type get the rules of their registered types.
func checkList(ctx context.Context, admin *client.Client, f *os.File, d meterlist.Defaults) (_ *meterlist.List, again io.Reader, _ error) {
	context.AfterFunc(ctx, func() { f.Close() }) // Ctrl-C ends the reading
	first, reread, size := rereadable(f)
	if size > 256<<20 {
		debug.SetGCPercent(15) // what is kept of the rows has no pointers, so a collection costs little
	}
	check := func(r io.Reader) (*meterlist.List, error) {
		bar := progressBar("checking", size)
		list, err := meterlist.Check(io.TeeReader(r, bar), d)
		_ = bar.Finish()
		return list, cmp.Or(ctx.Err(), err)
	}
	list, err := check(first)
	if err == nil && admin != nil && len(list.Untyped) > 0 {
		if d.Types, err = report.Types(ctx, admin, list.Untyped); err == nil && len(d.Types) > 0 {
			list, err = check(reread())
		}
	}
	return list, reread(), err
}

// rereadable returns a reader of a file, a source of more once that is at its end, and the file's size or -1.
// What the first reads of a pipe is held in memory, since a temporary file would put keys on a disk.
func rereadable(f *os.File) (first io.Reader, again func() io.Reader, size int64) {
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		again = func() io.Reader { return io.NewSectionReader(f, 0, info.Size()) }
		return again(), again, info.Size()
	}
	held := new(bytes.Buffer)
	return io.TeeReader(f, held), func() io.Reader { return bytes.NewReader(held.Bytes()) }, -1
}

func refuseBadRows(list *meterlist.List, skip bool) error {
	if list.Bad == 0 || skip {
		return nil
	}
	return fmt.Errorf("%s: mend the file, or add --skip-bad-rows", english.Plural(list.Bad, "bad row", ""))
}

func nameProblems(list *meterlist.List) {
	for _, problem := range list.Problems {
		fmt.Fprintln(os.Stderr, problem.Error())
	}
	if more := list.Bad - len(list.Problems); more > 0 {
		fmt.Fprintf(os.Stderr, "and %d more\n", more)
	}
}
