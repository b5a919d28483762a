package migrate

import (
	"archive/zip"
	"bytes"
	"context"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
)

// exporter has the files that are added to a build's source. They replace none, so its rules stay its own.
//
//go:embed all:_exporter
var exporter embed.FS

// Build is a commit whose disks need a migration.
type Build struct {
	Commit string
	// parts are the directories of the exporter that it takes.
	parts []string
}

// Builds are those that released a format between 0.2 and 0.3.
var Builds = []Build{
	{"8d0579b", []string{"all", "first"}},
	{"79bbf05", []string{"all", "first"}},
	{"abef19f", []string{"all", "later", "abef19f"}},
	{"6699bf9", []string{"all", "later", "6699bf9"}},
}

// Clone is a directory in a clone of this repository that has its history.
type Clone string

func (c Clone) source(ctx context.Context, b Build) (fs.FS, error) {
	root, err := output(ctx, string(c), "git", "rev-parse", "--show-toplevel")
	var archive []byte
	if err == nil {
		archive, err = output(ctx, string(bytes.TrimSpace(root)), "git", "archive", "--format=zip", "-0", b.Commit)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHistory, err)
	}
	return zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
}

// compileExporter works in a new directory, and returns the program's path.
func (c Clone) compileExporter(ctx context.Context, b Build, dir string) (string, error) {
	source, err := c.source(ctx, b)
	if err != nil {
		return "", err
	}
	if err := os.CopyFS(dir, source); err != nil {
		return "", err
	}
	for _, name := range b.parts {
		part, err := fs.Sub(exporter, path.Join("_exporter", name))
		if err != nil {
			return "", err
		}
		if err := os.CopyFS(dir, part); err != nil {
			return "", err
		}
	}
	_, err = output(ctx, dir, "go", "build", "-trimpath", "-buildvcs=false", "./cmd/export")
	return filepath.Join(dir, "export"), err
}

func output(ctx context.Context, dir, program string, args ...string) ([]byte, error) {
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, &said
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %s", program, args[0], err, bytes.TrimSpace(said.Bytes()))
	}
	return out, nil
}
