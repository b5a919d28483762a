package main

import (
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// These report nothing. A script learns how they went from their exit status, and what they did from status --json.
var (
	services = []string{"serve", "demo", "cluster up", "sync", "dashboard", "station", "shared-agent", "bridge", "forward", "backups run"}
	// changes tell a person of their progress.
	changes = []string{"cluster", "backup", "backups setup", "backups stop", "restore", "credential revoke", "credential admit", "credential rotate", "consumers remove", "consumers skip"}
	// writers print a file, or the paths of those that they wrote.
	writers = []string{"sim generate", "credential issue", "credential renew"}
)

func TestEveryCommandThatReportsHasJSON(t *testing.T) {
	for _, command := range kong.Must(&commands{}).Model.Leaves(true) {
		excused := slices.ContainsFunc(slices.Concat(services, changes, writers), func(name string) bool { return strings.HasPrefix(command.Path()+" ", name+" ") })
		if !excused && !slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == "json" }) {
			t.Errorf("%s has no --json", command.Path())
		}
	}
}

func TestAnErrorNamesTheOneFlagThatWasWrong(t *testing.T) {
	t.Setenv("REWEAVE_API_KEY", "key")
	const serve, add, sync = "serve --credential main.go --data d ", "meters add 70b3d57ed0000001 26000001 ", "sync chirpstack https://localhost 52f14cd4-c6f1-4fbd-8f87-4025e1d49242 --once "
	for command, flags := range map[string][]string{
		serve: {"--station-rate=0", "--history=1s", "--dead-after=1ms", "--keep-vote=1s", "--pulse=1s", "--silence-after=1s"},
		add:   {"--fport=2", "--confirmed", "--adr", "--other-formats=9@3", "--reading-bytes=0", "--frame-version=4", "--interval=15"},
		sync:  {"--rate=0", "--every=0s"},
	} {
		for _, flag := range flags {
			parsed, err := kong.Must(&commands{}, kong.Writers(io.Discard, io.Discard), kong.BindFor(t.Context())).Parse(strings.Fields(command + flag))
			if err == nil {
				err = parsed.Run()
			}
			name, _, _ := strings.Cut(flag, "=")
			blamed, _, _ := strings.Cut(err.Error(), " needs ")
			if named := regexp.MustCompile(`--[a-z-]+`).FindAllString(blamed, -1); !slices.Equal(named, []string{name}) {
				t.Errorf("%s%s: %v", command, flag, err)
			}
		}
	}
}
