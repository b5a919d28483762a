//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// machine has the kernel's running totals.
type machine struct {
	at                         time.Duration
	ioWait, stolen, playerBusy float64 // core-seconds
	diskBusy                   time.Duration
	written, sent              uint64
}

func watchMachine(ctx context.Context) []machine {
	return every(ctx, func() (m machine, _ error) {
		proc, noProc := procfs.NewDefaultFS()
		block, noBlock := blockdevice.NewDefaultFS()
		if err := errors.Join(noProc, noBlock); err != nil {
			return m, err
		}
		stat, noStat := proc.Stat()
		links, noLinks := proc.NetDev()
		disks, noDisks := block.ProcDiskstats()
		m.at, m.sent = now(), links["lo"].TxBytes
		for core, spent := range stat.CPU {
			if nodeOf(int(core)) > nodes {
				m.playerBusy += spent.User + spent.Nice + spent.System + spent.SoftIRQ
			} else {
				m.ioWait, m.stolen = m.ioWait+spent.Iowait, m.stolen+spent.Steal
			}
		}
		for _, d := range disks {
			if !strings.HasPrefix(d.DeviceName, "loop") {
				m.written, m.diskBusy = m.written+512*d.WriteSectors, m.diskBusy+time.Duration(d.IOsTotalTicks)*time.Millisecond
			}
		}
		return m, errors.Join(noStat, noLinks, noDisks)
	})
}

// traffic says what the idle cores may have waited for, and how many bytes moved.
func (r *run) traffic(p phase) string {
	within := slices.DeleteFunc(slices.Clone(r.machine), func(m machine) bool { return m.at < p.from || m.at > p.to })
	a, b := within[0], within[len(within)-1]
	seconds := (b.at - a.at).Seconds()
	percent := 100 / (seconds * nodes * coresEach)
	return fmt.Sprintf("iowait %.0f steal %.0f; player %.1f cores; disk busy %.0f%% %.1fGB; sent %.1fGB",
		(b.ioWait-a.ioWait)*percent, (b.stolen-a.stolen)*percent, (b.playerBusy-a.playerBusy)/seconds,
		100*(b.diskBusy-a.diskBusy).Seconds()/seconds, float64(b.written-a.written)/1e9, float64(b.sent-a.sent)/1e9)
}
