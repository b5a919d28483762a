// Package cli is what the two programs share: reweave, and reweave-station, which is its agent alone.
package cli

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/release"
)

// Main parses the command line into a kong grammar, and runs its command. That
// may take a context.Context, which ends on SIGINT or SIGTERM.
func Main(grammar any, name, description string) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	outliveTheLogsReader()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	cmd := kong.Parse(grammar, kong.Name(name), kong.Description(description),
		kong.Vars{"version": release.Version()}, kong.BindTo(ctx, (*context.Context)(nil)))
	cmd.FatalIfErrorf(cmd.Run())
}

// outliveTheLogsReader has the log drop its lines once its pipe is closed. Go ends a program whose
// write to a broken pipe goes through descriptor 1 or 2, which is right only for a command's own output.
func outliveTheLogsReader() {
	const pastStderr = 3
	if fd, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_DUPFD_CLOEXEC, pastStderr); err == nil {
		log.SetOutput(os.NewFile(uintptr(fd), "log")) // through which slog's default logger writes
	}
}

// Access holds the flags of every command that talks to a cluster. Without its default, an empty path would be taken for the working directory.
type Access struct {
	Credential string   `env:"REWEAVE_CREDENTIAL" type:"path" default:"" placeholder:"FILE" help:"Credential file, from 'cluster init' or 'credential issue'."`
	Server     []string `placeholder:"HOST:PORT" help:"Nodes to ask, in place of those that the credential lists."`
}

// Load reads the credential.
func (a *Access) Load() (*client.Credential, error) {
	if a.Credential == "" {
		return nil, errors.New("give a credential with --credential FILE, or in REWEAVE_CREDENTIAL")
	}
	return client.LoadCredential(a.Credential)
}

// Probe is the flag of the commands that run beside a cluster.
type Probe struct {
	HTTP string `name:"http" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz, with no authentication."`
}
