package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
)

// writeList writes what the operator imports after the restore.
func (d *drill) writeList(enrolled play.Enrolled) error {
	file, err := os.Create(d.path("fleet.csv"))
	if err != nil {
		return err
	}
	list := bufio.NewWriter(file)
	fmt.Fprintln(list, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt")
	for m := range enrolled.Meters() {
		fmt.Fprintf(list, "%016x,%08x,%x,%x,%d\n", m.DevEui, m.DevAddr, m.NwkSKey, m.AppSKey, m.NextFcnt)
	}
	return errors.Join(list.Flush(), file.Close())
}

// reweave runs a command as the admin, and returns its time and its peak memory.
func (d *drill) reweave(ctx context.Context, args ...string) (seconds, mb float64, _ error) {
	began, cmd, said := time.Now(), exec.CommandContext(ctx, d.Binary, args...), new(bytes.Buffer)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "REWEAVE_CREDENTIAL="+d.files.Admin()), said, said
	if err := cmd.Start(); err != nil {
		return 0, 0, err
	}
	// The kernel's count at the end would include this process's memory, from before the exec.
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			if err != nil {
				err = fmt.Errorf("reweave %s: %w\n%s", args[0], err, said)
			}
			log.Printf("reweave %s took %.1f s, and %.1f s of CPU.", args[0], time.Since(began).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds())
			return time.Since(began).Seconds(), mb, err
		case <-time.After(20 * time.Millisecond):
			if p, err := procfs.NewProc(cmd.Process.Pid); err == nil {
				status, _ := p.NewStatus() // it may just have ended
				mb = max(mb, float64(status.VmHWM)/1e6)
			}
		}
	}
}

func (d *drill) start(name string, cpus []int, args ...string) (*localcluster.Process, error) {
	p := &localcluster.Process{Argv: append([]string{d.Binary}, args...), Log: d.path(name + ".log"), CPUs: cpus}
	d.running = append(d.running, p)
	return p, p.Start()
}

func (d *drill) killAll() {
	for _, p := range d.running {
		p.Kill()
	}
}

func (d *drill) admin() (*client.Client, error) {
	credential, err := client.LoadCredential(d.files.Admin())
	if err != nil {
		return nil, err
	}
	return client.New(credential, client.Options{})
}

func (d *drill) nodesCPU() (used time.Duration) {
	for _, n := range d.cluster.Nodes() {
		used += n.Usage().CPU
	}
	return used
}

// backUp lets the scheduler take one backup, and returns when that has its age.
func (d *drill) backUp(ctx context.Context) error {
	if _, _, err := d.reweave(ctx, "backups", "setup", d.Place, "--new-key", d.path("backup.key"), "--every", "12h"); err != nil {
		return err
	}
	shelf, err := backup.ShelfAt(d.Place)
	if err != nil {
		return err
	}
	loop.Sleep(ctx, loop.System, 10*time.Second)
	d.ledger.enter(calm)
	atCalm := d.nodesCPU()
	loop.Sleep(ctx, loop.System, d.Calm)
	d.ledger.enter(backingUp)
	began, atBackup := time.Now(), d.nodesCPU()
	scheduler, err := d.start("scheduler", nil, "backups", "run", d.Place, "--credential", backup.CredentialIn(d.files))
	var contents backup.Contents
	for err == nil && len(contents.Backups) == 0 {
		if !loop.Sleep(ctx, loop.System, 50*time.Millisecond) || time.Since(began) > limit/4 {
			return fmt.Errorf("no backup came:\n%s", scheduler.LogTail())
		}
		contents, err = shelf.Contents(ctx)
	}
	if err != nil {
		return err
	}
	d.ledger.enter(backedUp)
	d.BackupSeconds, d.BackupMB = time.Since(began).Seconds(), float64(contents.Backups[0].Bytes)/1e6
	d.BackupCPUSeconds = (d.nodesCPU() - atBackup).Seconds() - (atBackup-atCalm).Seconds()*d.BackupSeconds/d.Calm.Seconds()
	d.SchedulerCPUSeconds, d.SchedulerMB = scheduler.Usage().CPU.Seconds(), float64(scheduler.Usage().PeakResident)/1e6
	log.Printf("The backup took %.1f s, and has %.0f MB.", d.BackupSeconds, d.BackupMB)
	loop.Sleep(ctx, loop.System, time.Until(began.Add(d.Age)))
	d.ledger.enter(down)
	d.killAll()
	for _, n := range d.cluster.Nodes() {
		n.Kill()
	}
	for _, n := range d.cluster.Nodes() {
		err = errors.Join(err, os.RemoveAll(n.Data))
	}
	return errors.Join(err, ctx.Err())
}

// restore takes the manual's steps.
func (d *drill) restore(ctx context.Context) (err error) {
	d.files = provision.Dir(d.path("restored"))
	witness := "--accept-repeats"
	if d.Postgres != "" {
		witness = "--postgres=" + d.Postgres
	}
	if d.RestoreSeconds, d.RestoreMB, err = d.reweave(ctx, "restore", d.Place, string(d.files), "--backup-key", d.path("backup.key"), witness); err != nil {
		return err
	}
	began := time.Now()
	var starts errgroup.Group
	for i, lost := range d.cluster.Nodes() {
		id := uint32(101 + i)
		n := &localcluster.Node{ID: id, NodeSpec: lost.NodeSpec}
		n.Argv = append([]string{d.Binary, "serve", "--credential", d.files.NodeCredential(id), "--data", d.files.NodeData(id), "--listen", n.Address, "--http", n.HTTP}, d.ServeFlags...)
		n.Log, n.CPUs, d.running = d.files.Node(id)+".log", lost.CPUs, append(d.running, &n.Process)
		starts.Go(func() error { return n.Restart(ctx) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	d.StartSeconds = time.Since(began).Seconds()
	if _, _, err := d.reweave(ctx, "credential", "admit", "--all"); err != nil {
		return err
	}
	if d.ImportSeconds, _, err = d.reweave(ctx, "meters", "import", d.path("fleet.csv")); err != nil {
		return err
	}
	if d.Postgres != "" {
		err = d.startForwarder()
	}
	if err == nil {
		_, _, err = d.reweave(ctx, "cluster", "recovered", "--yes", "--force") // the list lacks the sessions in which the simulator keeps its roster
	}
	d.ledger.enter(catchingUp)
	return err
}
