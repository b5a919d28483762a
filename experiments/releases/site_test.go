package releases

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

var programs = flag.String("programs", "", "a `directory` that has COMMIT/reweave for each release")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// site is a cluster with an agent and forwarders, all of which an earlier release has set up.
type site struct {
	*testing.T
	earlier, this string // programs
	dir           string
	admin         string // the credential that commands use
	addresses     []string
	nodes         []*localcluster.Process
	agent         *localcluster.Process
	forwarders    []*localcluster.Process
	gateway       *semtechtest.Gateway
	server        *semtechtest.NetworkServer
	database      string
	brokers       []string
	// targets give the payloads that each consumer has had.
	targets map[string]func() []string
	sent    map[string]bool
}

func newSite(t *testing.T, commit string) *site {
	if *programs == "" {
		t.Skip("needs -programs: see run.sh")
	}
	t.Parallel()
	s := &site{T: t, earlier: filepath.Join(*programs, commit, "reweave"), this: clustertest.Binary(t), dir: t.TempDir(),
		server: semtechtest.NewNetworkServer(t), targets: map[string]func() []string{}, sent: map[string]bool{}}
	for range 3 {
		s.addresses = append(s.addresses, must(localcluster.FreeAddress()))
	}
	s.do(s.earlier, append([]string{"cluster", "init", "--shards", "6", "prod"}, s.addresses...)...)
	s.startNodes(s.earlier, "prod", 1)
	s.do(s.earlier, "credential", "issue", "consumer", "billing", "--out", s.dir)
	s.do(s.earlier, "credential", "issue", "station", fmt.Sprintf("%016x", gatewayEUI), "--out", s.dir)
	listen := must(localcluster.FreeAddress())
	s.agent = s.start("agent", s.earlier, "station", "--credential", s.path(fmt.Sprintf("station-%016x.pem", gatewayEUI)),
		"--spool", s.path("spool"), "--listen", listen, "--network-server", s.server.Address())
	s.gateway = semtechtest.NewGateway(t, gatewayEUI, listen)
	s.gateway.Pull()
	return s
}

func (s *site) path(name ...string) string { return filepath.Join(s.dir, filepath.Join(name...)) }

func (s *site) start(name string, argv ...string) *localcluster.Process {
	p := &localcluster.Process{Argv: argv, Log: s.path(name + ".log")}
	must(0, p.Start())
	s.Cleanup(func() {
		if err := p.Crash(); err != nil {
			s.Errorf("%s: %v", name, err)
		} else if s.Failed() {
			s.Logf("%s:\n%s", name, p.LogTail())
		}
		p.Kill()
	})
	return p
}

func (s *site) startNodes(program, dir string, firstID int) {
	s.admin, s.nodes = s.path(dir, "admin.pem"), nil
	for i, address := range s.addresses {
		s.startNode(program, dir, firstID+i, address)
	}
	s.repeat(program, "consumers", "list")
}

func (s *site) startNode(program, dir string, id int, address string) {
	name := fmt.Sprint("node", id)
	s.nodes = append(s.nodes, s.start(name, program, "serve", "--credential", s.path(dir, name, "credential.pem"), "--data", s.path(dir, name, "data"), "--listen", address))
}

// try runs a command, and gives its standard output.
func (s *site) try(program string, args ...string) (string, error) {
	var said bytes.Buffer
	cmd := exec.CommandContext(s.Context(), program, args...)
	cmd.Dir, cmd.Stderr, cmd.Env = s.dir, &said, append(os.Environ(), "REWEAVE_CREDENTIAL="+s.admin, "REWEAVE_PASSPHRASE=TEST KEY of the backup")
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %v: %w\n%.2000s%s", program, args, err, out, &said)
	}
	return string(out), err
}

func (s *site) do(program string, args ...string) string {
	s.Helper()
	out, err := s.try(program, args...)
	if err != nil {
		s.Fatal(err)
	}
	return out
}

// eventually waits until check finds nothing wrong, or fails with what it last found.
func (s *site) eventually(what string, check func() error) {
	s.Helper()
	var err error
	defer func() {
		if err != nil {
			s.Log(err)
		}
	}()
	await.Until(s, what, func() bool { err = check(); return err == nil })
}

// repeat runs a command until it succeeds.
func (s *site) repeat(program string, args ...string) {
	s.Helper()
	s.eventually(fmt.Sprint(args), func() error { _, err := s.try(program, args...); return err })
}

// restart gives processes another program. One that runs gets SIGTERM, and must exit with 0.
func (s *site) restart(program string, processes ...*localcluster.Process) {
	for _, p := range processes {
		if p.Running() {
			if err := p.Stop(s.Context()); err != nil {
				s.Error(err)
			}
		}
		p.Argv[0] = program
		must(0, p.Start())
	}
}

// roll is the manual's three lines, on each node in turn. The first is run with the program that the node had.
func (s *site) roll(program string) {
	for _, n := range s.nodes {
		s.repeat(n.Argv[0], "status", "--nodes-only")
		s.restart(program, n)
		s.repeat(program, "status", "--nodes-only")
	}
}

func (s *site) killNodes() {
	for _, n := range s.nodes {
		n.Kill()
	}
}
