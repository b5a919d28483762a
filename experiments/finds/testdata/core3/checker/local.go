package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// site is a cluster on this machine. It needs the namespaces that run.sh makes: each node gets a network
// of its own there, and /dev/shm is private.
type site struct {
	dir, script, earlier, disk string
	serve                      string
	size, port, shards         int
	replicas, zones            int
	ext4                       bool
	mix, wild                  bool
	run                        atomic.Pointer[run]
	rtt                        time.Duration
	trip                       atomic.Int64 // the round trip now
	loss                       float64
	lose                       atomic.Int64 // packets in 10,000 that are lost now
	*workload
	nodes []*node
}

func (s *site) flags(f *flag.FlagSet) {
	f.IntVar(&s.size, "nodes", 3, "nodes at the start")
	f.IntVar(&s.replicas, "replicas", 3, "replicas of each shard")
	f.IntVar(&s.zones, "zones", 0, "put the nodes in so many zones")
	f.BoolVar(&s.ext4, "ext4", false, "with -disk, make each disk an ext4 image, whose power can be cut")
	f.IntVar(&s.shards, "shards", 0, "shards at the start (default: the product's)")
	f.StringVar(&s.serve, "serve", "", "more flags for every node, such as '--history 15s'")
	f.BoolVar(&s.mix, "mix", false, "draw splits and changes of nodes too, each with a single fault in the midst of it")
	f.BoolVar(&s.wild, "wild", false, "with -mix, let several faults overlap")
	f.DurationVar(&s.rtt, "rtt", 0, "the round trip between nodes, from when the meters are registered")
	f.Float64Var(&s.loss, "loss", 0, "with -rtt, the percentage of packets between nodes that are lost")
	f.IntVar(&s.port, "port", 22000, "the nodes' port")
	f.StringVar(&s.dir, "dir", "", "keep the cluster and its logs here (default: a temporary directory)")
	f.StringVar(&s.script, "script", "", "faults, in place of the seeded ones")
	f.StringVar(&s.earlier, "earlier", "", "an earlier release, which nodes run until they are upgraded")
	f.StringVar(&s.disk, "disk", "", "give each node a disk of this size, such as 1500m, in memory")
}

// node is a local process, and its files.
type node struct {
	*site
	id          int
	binary      string
	cmd         *exec.Cmd
	ended       chan struct{}
	meant       *atomic.Bool // it has been told to end
	paused, cut bool
	syncTakes   atomic.Int64
	gone        bool // it has left the cluster
}

func (n *node) dir() string     { return filepath.Join(n.cluster, fmt.Sprint("node", n.id)) }
func (n *node) data() string    { return filepath.Join(n.dir(), "data") }
func (n *node) host() string    { return fmt.Sprint("10.9.0.", n.id) }
func (n *node) address() string { return fmt.Sprint(n.host(), ":", n.port) }
func (n *node) zone() string    { return fmt.Sprint("z", n.id%n.zones) }
func (n *node) up() bool        { return n.cmd != nil && !n.paused && !n.cut }

// shell runs commands, in which $N is the node's id and $D its data directory.
func (n *node) shell(commands string) error {
	cmd := exec.Command("sh", "-ec", commands)
	cmd.Env = append(cmd.Environ(), fmt.Sprint("N=", n.id), "D="+n.data())
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// newNode makes the next node's machine.
func (s *site) newNode() (*node, error) {
	n := &node{site: s, id: len(s.nodes) + 1, binary: cmp.Or(s.earlier, s.reweave)}
	s.nodes = append(s.nodes, n)
	far := ""
	if s.rtt > 0 {
		far = "; ip -n n$N route add 10.9.0.0/25 via 10.9.0.254"
	}
	return n, n.shell(`ip netns add n$N; M=${OUTSIDE_CHECK_MTU:-60000}; ip link add v$N mtu $M type veth peer name e mtu $M netns n$N; ip link set v$N master br0 up
		ip -n n$N addr add 10.9.0.$N/24 dev e; ip -n n$N link set e up; [ $M = 60000 ] || { ip -n n$N link set e gso_max_segs 1; ip link set br0 gso_max_segs 1; }; ip -n n$N link set lo up
		ip netns exec n$N nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }; add chain ip f out { type filter hook postrouting priority 0; }'` + far)
}

func (n *node) start() error {
	log, err := os.OpenFile(n.dir()+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	self, _ := os.Executable()
	cmd := exec.Command("nsenter", fmt.Sprint("--net=/run/netns/n", n.id), self, "launch",
		n.binary, "serve", "--credential", filepath.Join(n.dir(), "credential.pem"), "--data", n.data(), "--listen", n.address(), "--http", n.host()+":21999")
	cmd.Args, cmd.Stderr = append(cmd.Args, strings.Fields(n.serve)...), log
	started, err := n.slowable(cmd)
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	started()
	ended, meant := make(chan struct{}), new(atomic.Bool)
	n.cmd, n.paused, n.ended, n.meant = cmd, false, ended, meant
	go n.scrape(ended)
	go func() {
		defer close(ended)
		err := cmd.Wait()
		if r := n.run.Load(); r != nil && !n.gone && (!meant.Load() || cmd.ProcessState.ExitCode() > 0) {
			text, _ := os.ReadFile(n.dir() + ".log")
			if meant.Load() && bytes.HasSuffix(text, []byte("context canceled\n")) {
				return // it was stopped as it began
			}
			if at := bytes.LastIndex(text, []byte("\npanic:")); at >= 0 {
				text = text[at:min(len(text), at+2500)]
			} else {
				text = text[max(0, len(text)-600):]
			}
			r.note(exited, "node %d: %v: %s", n.id, err, text)
		}
	}()
	return nil
}

func (n *node) signal(s syscall.Signal) error {
	if n.cmd == nil {
		return errors.New("the node is not running")
	}
	n.paused = s == syscall.SIGSTOP
	return n.cmd.Process.Signal(s)
}

func (n *node) end(s syscall.Signal) error {
	if n.cmd == nil {
		return errors.New("the node is not running")
	}
	n.meant.Store(true)
	_ = n.signal(s) // if it has ended by itself, that is in the record
	select {
	case <-n.ended:
	case <-time.After(time.Minute):
		_ = n.signal(syscall.SIGQUIT)
		<-n.ended
		n.cmd = nil
		return errors.New("the node did not stop in a minute")
	}
	n.cmd = nil
	return nil
}

// deafen drops all that comes to n from another node.
func (n *node) deafen(from *node) error {
	return n.shell("ip netns exec n$N nft add rule ip f in ip saddr " + from.host() + " drop")
}

// rot overwrites 64 bytes in the middle of every file under a path of the data directory.
func (n *node) rot(under string) error {
	return filepath.WalkDir(filepath.Join(n.data(), under), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return nil // a running node has deleted it
		}
		defer f.Close()
		info, err := f.Stat()
		if err == nil && info.Size() > 128 {
			_, err = f.WriteAt([]byte(strings.Repeat("x", 64)), 64+rand.Int64N(info.Size()-128))
		}
		return err
	})
}

// play plays a workload on a new cluster.
func (s *site) play(ctx context.Context, w workload) (rec *Record, err error) {
	if os.Getenv("OUTSIDE_CHECK_NAMESPACES") == "" {
		return nil, errors.New("start this with run.sh, which makes the namespaces")
	}
	if s.dir == "" {
		if s.dir, err = os.MkdirTemp("", "outside-check"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(s.dir)
	}
	s.workload, w.cluster = &w, filepath.Join(s.dir, "cluster")
	if s.rtt > 0 {
		if err := s.startDelay(); err != nil {
			return nil, err
		}
	}
	args := []string{"cluster", "init", w.cluster}
	for range s.size {
		n, err := s.newNode()
		if err != nil {
			return nil, err
		}
		if args = append(args, n.address()); s.zones > 0 {
			args[len(args)-1] += "@" + n.zone()
		}
	}
	if s.replicas != 3 || s.size >= 5 { // the default would be five
		args = append(args, fmt.Sprint("--replicas=", s.replicas))
	}
	if s.shards > 0 {
		args = append(args, fmt.Sprint("--shards=", s.shards))
	}
	w.noFull = s.earlier != ""
	first := w
	first.reweave = cmp.Or(s.earlier, w.reweave)
	if err := first.command(ctx, args...); err != nil {
		return nil, err
	}
	defer func() {
		for _, n := range s.nodes {
			_ = n.end(syscall.SIGKILL)
			_ = syscall.Unmount(n.data(), 0)
		}
	}()
	for _, n := range s.nodes {
		if s.disk != "" {
			err = n.makeDisk()
		}
		if err = errors.Join(err, n.start()); err != nil {
			return nil, err
		}
	}
	if s.mix {
		s.script = drawMix(w.seed, w.length, s.size, s.replicas, s.disk != "", s.wild)
	}
	s.script = cmp.Or(s.script, drawScript(w.seed, w.length, s.size))
	first.lossy = strings.Contains(s.script, "losing")
	fmt.Println("script:", s.script)
	return first.play(ctx, s.runScript)
}
