package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// drawScript returns single faults in a seeded order, each begun once the cluster is whole again.
func drawScript(seed uint64, length time.Duration, nodes int) string {
	faults := []string{
		"kill N; DOWN; start N",
		"pause N; DOWN; resume N",
		"stop N; start N",
		"kill N; wipe N; DOWN; start N",
		"pause N; backup N; resume N; ready; 4s; kill N; restore N; start N",
		"pause N; backup N; resume N; ready; 4s; kill N; restore N; forget N; start N",
		"kill N; start N",
		"kill N; forget N; DOWN; start N",
		"isolate N; DOWN; heal",
		"deaf N; DOWN; heal",
		"mute N; DOWN; heal",
		"cut N M; DOWN; heal",
		"rot N feeds; reread; DOWN",
		"kill N; rot N tables; rot N models; start N",
		"kill N; rot N replicas; start N",
	}
	rng := rand.New(rand.NewPCG(seed, 103))
	script, order := "3s", rng.Perm(len(faults))
	for i := range int(length / (12 * time.Second)) {
		n := rng.IntN(nodes)
		with := strings.NewReplacer("DOWN", fmt.Sprintf("%dms", 1000+rng.IntN(11000)), "N", fmt.Sprint(1+n), "M", fmt.Sprint(1+(n+1)%nodes))
		script += fmt.Sprintf("; %s; ready; %dms", with.Replace(faults[order[i%len(order)]]), 500+rng.IntN(3000))
	}
	return script
}

// runScript takes the steps of a script, and notes the periods with no majority.
func (s *site) runScript(ctx context.Context, r *run) {
	s.run.Store(r)
	if short := regexp.MustCompile(`--history[ =](\S+)`).FindStringSubmatch(s.serve); short != nil {
		r.rec.History, _ = time.ParseDuration(short[1])
	}
	r.rec.Cramped = s.disk != "" || strings.Contains(s.serve, "--history-bytes")
	s.trip.Store(int64(s.rtt))
	s.lose.Store(int64(s.loss * 100))
	var outage *Window
	var excused bool
	var probes sync.WaitGroup
	defer probes.Wait()
	for step := range strings.SplitSeq(s.script, ";") {
		step = strings.TrimSpace(step)
		if d, err := time.ParseDuration(step); err == nil {
			sleep(ctx, d)
			continue
		}
		began := r.rec.now()
		if step == "lap" && began > r.length {
			return
		}
		excused = step == "excuse" || excused && step != "excused"
		if err := s.runStep(ctx, r, strings.Fields(step)); err != nil {
			r.fail(step, err)
			_ = s.runStep(ctx, r, []string{"reweave", "status"})
			return
		}
		fmt.Printf("%5.1f s  %s\n", r.rec.now().Seconds(), step)
		var id uint32
		if _, err := fmt.Sscanf(step, "start %d", &id); err == nil {
			probes.Go(func() { r.probe(ctx, id, s.nodes[id-1].address(), r.steady.shards()) })
		}
		down := 0
		for _, n := range s.nodes {
			if !n.gone && !n.up() {
				down++
			}
		}
		if majority := down <= s.replicas/2 && !excused; !majority && outage == nil {
			outage = &Window{From: began}
		} else if majority && outage != nil {
			r.rec.Outages, outage = append(r.rec.Outages, Window{outage.From, r.rec.now()}), nil
		}
	}
}

func (s *site) runStep(ctx context.Context, r *run, words []string) error {
	switch words[0] {
	case "ready":
		ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
		defer cancel()
		for last := error(nil); ; {
			err := s.command(ctx, "status", "--nodes-only")
			if ctx.Err() == nil {
				last = err
			}
			if err == nil || !sleep(ctx, 200*time.Millisecond) {
				return last
			}
		}
	case "save": // in the background
		cmd := exec.CommandContext(ctx, s.reweave, "backup", s.cluster+"/backup", "--credential", s.path("admin"))
		cmd.Env = append(cmd.Environ(), "REWEAVE_PASSPHRASE=a passphrase for this run only")
		go cmd.Run()
		return nil
	case "losing":
		r.rec.Losses = append(r.rec.Losses, Window{From: r.rec.now() - 500*time.Millisecond})
		return nil
	case "lost":
		r.rec.Losses[len(r.rec.Losses)-1].To = r.rec.now() + 500*time.Millisecond
		return nil
	case "lap", "excuse", "excused":
		return nil
	case "await":
		s.await(ctx, words[1])
		return nil
	case "split", "settled":
		return s.reshape(ctx, r, words)
	case "reread": // in the background, so that nodes find any damage to their feeds
		cmd := exec.CommandContext(ctx, s.reweave, "tail", "--no-follow", "--credential", s.path("admin"))
		go cmd.Run()
		return nil
	case "reweave":
		cmd := exec.CommandContext(ctx, s.reweave, words[1:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Environ(), "REWEAVE_CREDENTIAL="+s.path("admin")), os.Stdout, os.Stdout
		_ = cmd.Run() // it has said why
		return nil
	case "heal":
		var err error
		for _, n := range s.nodes {
			n.cut, err = false, errors.Join(err, n.shell("ip netns exec n$N nft 'flush chain ip f in; flush chain ip f out'"))
		}
		return err
	case "rtt": // it needs -rtt
		d, err := time.ParseDuration(words[1])
		s.trip.Store(int64(d))
		return err
	case "add":
		return s.admit(ctx, "add")
	case "replicas":
		s.replicas = 3 // only a single fault is timed from here on
		return s.command(ctx, "cluster", "replicas", words[1], "--no-wait")
	case "vouch":
		return s.runStep(ctx, r, append([]string{"insist", "cluster", "vouch", "--yes"}, words[1:]...))
	case "insist": // again and again, until the cluster agrees
		for began := time.Now(); ; {
			err := s.command(ctx, words[1:]...)
			if err == nil || time.Since(began) > 40*time.Second || !sleep(ctx, 200*time.Millisecond) {
				return err
			}
		}
	case "blackout":
		var nodes []*node
		for _, word := range words[1:] {
			n, err := s.node(word)
			if err != nil {
				return err
			}
			nodes = append(nodes, n)
		}
		return cutPower(nodes)
	}
	words = append(words, "", "")
	n, err := s.node(words[1])
	if err != nil {
		return err
	}
	switch words[0] {
	case "exceed":
		return r.exceed(ctx, n.address())
	case "stall":
		readers, err := strconv.Atoi(words[2])
		return errors.Join(err, r.stall(ctx, n.address(), readers))
	}
	return n.act(ctx, words[0], words[2])
}

func (s *site) node(word string) (*node, error) {
	id, err := strconv.Atoi(word)
	if err != nil || id < 1 || id > len(s.nodes) {
		return nil, errors.New("no such step or node")
	}
	return s.nodes[id-1], nil
}

// admit brings in a new node, and does not wait for its share.
func (s *site) admit(ctx context.Context, how ...string) error {
	n, err := s.newNode()
	if s.zones > 0 && how[0] == "add" {
		how = append(how, "--zone", n.zone())
	}
	if err == nil {
		err = s.command(ctx, append(append([]string{"cluster"}, how...), n.address(), "--no-wait")...)
	}
	if err == nil {
		err = os.MkdirAll(n.data(), 0o700)
	}
	if err == nil && s.disk != "" {
		err = n.makeDisk()
	}
	if err != nil {
		return err
	}
	return n.start()
}

func (n *node) act(ctx context.Context, action, detail string) error {
	switch action {
	case "start":
		return n.start()
	case "kill":
		return n.end(syscall.SIGKILL)
	case "stop":
		return n.end(syscall.SIGTERM)
	case "pause":
		return n.signal(syscall.SIGSTOP)
	case "resume":
		return n.signal(syscall.SIGCONT)
	case "upgrade":
		n.binary = n.reweave
		return nil
	case "downgrade":
		n.binary = n.earlier
		return nil
	case "wipe":
		return n.shell(`find $D/` + detail + ` -mindepth 1 -delete || [ -n "` + detail + `" ]`)
	case "backup":
		return n.shell(`rm -rf $D.old; cp -a --sparse=always $D $D.old || true; rm -f $D.old/filler`)
	case "restore":
		return n.shell(`P=` + detail + `; mkdir -p $D/$P $D.old/$P; find $D/$P -mindepth 1 -delete; cp -a $D.old/$P/. $D/$P`)
	case "rot":
		return n.rot(detail)
	case "spoil":
		return n.spoil(detail)
	case "fill":
		return n.shell(`mountpoint -q $D; if [ -f $D.img ]; then fallocate -l 9G $D/filler 2>/dev/null || true; else cat /dev/zero >$D/filler || true; fi`)
	case "free":
		return n.shell(`rm -f $D/filler`)
	case "forget": // as a reboot does
		return n.shell(`rm -f /dev/shm/reweave-*-$N.marks`)
	case "leave": // for another machine, while this one stays up
		return n.shell(`mkdir /dev/shm/left$N; mv /dev/shm/reweave-*-$N.marks /dev/shm/left$N`)
	case "return":
		return n.shell(`mv /dev/shm/left$N/* /dev/shm; rmdir /dev/shm/left$N`)
	case "files":
		out, err := exec.Command("du", "-h", "-d1", n.data()).Output()
		fmt.Println(strings.Join(strings.Fields(strings.ReplaceAll(string(out), n.data(), "")), " "))
		return err
	case "memory":
		text, err := os.ReadFile(fmt.Sprint("/proc/", n.cmd.Process.Pid, "/status"))
		fmt.Println(strings.Join(regexp.MustCompile(`Vm(HWM|RSS):.*`).FindAllString(string(text), -1), "  "))
		return err
	case "cut":
		to, err := n.node(detail)
		if err != nil {
			return err
		}
		return to.deafen(n)
	case "isolate", "deaf", "mute":
		var err error
		for _, other := range n.nodes {
			if other != n && action != "mute" {
				err = errors.Join(err, n.deafen(other))
			}
			if other != n && action != "deaf" {
				err = errors.Join(err, other.deafen(n))
			}
		}
		n.cut = true
		return err
	case "lossy": // so many in a hundred of its packets, each way, until heal
		return n.shell(`ip netns exec n$N nft 'add rule ip f in iifname e numgen random mod 100 < ` + detail + ` drop; add rule ip f out oifname e numgen random mod 100 < ` + detail + ` drop'`)
	case "thin": // its link carries only so much, such as 500kbit, each way, until `thin N 0`
		if detail == "0" {
			return n.shell(`tc qdisc del dev v$N root; tc -n n$N qdisc del dev e root`)
		}
		return n.shell(`T="root tbf rate ` + detail + ` burst 64k limit 256k"; tc qdisc replace dev v$N $T; tc -n n$N qdisc replace dev e $T`)
	case "narrow": // packets of over so many bytes vanish on their way to it, as behind a wrong MTU
		return n.shell(`ip netns exec n$N nft 'add rule ip f in iifname e ip saddr 10.9.0.0/25 meta length > ` + detail + ` drop'`)
	case "reset": // its connections are reset for a moment, as by a firewall that has restarted
		return n.shell(`ip netns exec n$N nft 'add table ip r; add chain ip r in { type filter hook input priority 0; }; add rule ip r in iifname e ip protocol tcp reject with tcp reset'; sleep 0.15; ip netns exec n$N nft delete table ip r`)
	case "unplug":
		n.cut = true
		return n.shell(`ip netns exec n$N nft 'add rule ip f in drop; add rule ip f out drop'`)
	case "slow":
		d, err := time.ParseDuration(detail)
		n.syncTakes.Store(int64(d))
		return err
	case "term":
		n.meant.Store(true)
		return n.signal(syscall.SIGTERM)
	case "drain":
		return n.command(ctx, "cluster", "drain", fmt.Sprint(n.id), "--no-wait")
	case "replace":
		n.gone = true
		return n.admit(ctx, "replace", fmt.Sprint(n.id))
	case "remove":
		n.gone = true
		return n.command(ctx, "cluster", "remove", fmt.Sprint(n.id))
	}
	return errors.New("no such step")
}
