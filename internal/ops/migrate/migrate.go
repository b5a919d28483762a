// Package migrate makes a cluster of this release from the disks of a build between releases 0.2 and 0.3.
//
// Those builds share their version numbers and differ in their rules, so only a build's own code can replay its log.
// An exporter is therefore compiled into that commit's source, from the repository's history. It runs on copies
// of the disks, and gives snapshots that a restore can read. No node uses this package.
package migrate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/vfs"
)

// ErrNoHistory says that a build's source could not be had.
var ErrNoHistory = errors.New("this needs a clone of the repository with its whole history")

// Stopped is a cluster whose nodes have all stopped, in order or not.
type Stopped struct {
	Build     Build
	Authority *pki.Authority
	// Disks are its nodes' data directories, which are only read.
	Disks []string
}

// Migrate fills a new or empty directory as a restore does, for nodes at these places, or else at the old ones'. After an error
// the directory is as it was. The copies of the disks lie in it meanwhile, since they have keys, and may be large.
func (c Clone) Migrate(ctx context.Context, from Stopped, to provision.Dir, places []*api.Node) (made backup.Restored, err error) {
	err = to.FillAtOnce(func(to provision.Dir, scratch string) error {
		export, err := c.prepareExport(ctx, from, scratch)
		if err == nil {
			made, err = restoreOutput(ctx, export, from.Authority, to, places)
		}
		return cmp.Or(context.Cause(ctx), err)
	})
	return made, err
}

func (c Clone) prepareExport(ctx context.Context, from Stopped, scratch string) (*exec.Cmd, error) {
	program, err := c.compileExporter(ctx, from.Build, filepath.Join(scratch, "source"))
	if err != nil {
		return nil, err
	}
	args := []string{hex.EncodeToString(from.Authority.ClusterID())}
	for i, disk := range from.Disks {
		args = append(args, filepath.Join(scratch, strconv.Itoa(i+1)))
		if err := copyDisk(disk, args[i+1]); err != nil {
			return nil, err
		}
	}
	return exec.CommandContext(ctx, program, args...), nil
}

// copyDisk holds the lock that a running node would.
func copyDisk(disk, to string) error {
	lock, err := vfs.System.Lock(filepath.Join(disk, "replicas", "log"))
	if err != nil {
		return fmt.Errorf("%s must be the data directory of a stopped node: %w", disk, err)
	}
	defer lock.Close()
	return copyTree(disk, to)
}

// copyTree follows symbolic links, through which the exporter would otherwise change the original.
func copyTree(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		file, err := os.Create(to)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, source)
		return errors.Join(err, file.Close())
	}
	names, err := source.Readdirnames(0)
	if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	for _, name := range names {
		if err == nil && name != "lost+found" && name != provision.ScratchName {
			err = copyTree(filepath.Join(from, name), filepath.Join(to, name))
		}
	}
	return err
}

// restoreOutput lets the restore see the output's end only once the exporter has succeeded, since its last check comes after its last byte.
func restoreOutput(ctx context.Context, export *exec.Cmd, authority *pki.Authority, to provision.Dir, places []*api.Node) (made backup.Restored, err error) {
	var said bytes.Buffer
	in, out := io.Pipe()
	export.Stdout, export.Stderr = out, &said
	ended := make(chan error, 1)
	go func() {
		err := export.Run()
		ended <- err
		out.CloseWithError(err)
	}()
	stopped, err := backup.OpenStopped(in, authority)
	if err == nil {
		made, err = stopped.Restore(ctx, to, places, backup.Witnesses{})
	}
	endedFirst := len(ended) > 0
	in.Close()
	if failure := <-ended; failure != nil && endedFirst {
		return backup.Restored{}, fmt.Errorf("%s (%w)", bytes.TrimSpace(said.Bytes()), failure)
	}
	return made, err
}
