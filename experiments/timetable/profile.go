//go:build linux

package main

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

const ticksPerSecond = 29

// nodeOf gives the node that a core belongs to, as localcluster.CPUsFor deals them out. The rest are the player's.
func nodeOf(core int) int { return (runtime.NumCPU()-1-core)/coresEach + 1 }

func recordFlags(profile string) []string {
	cores := fmt.Sprintf("%d-%d", runtime.NumCPU()-nodes*coresEach, runtime.NumCPU()-1)
	return []string{"record", "-q", "-e", "cpu-clock", "-F", strconv.Itoa(ticksPerSecond), "-g", "-k", "monotonic", "-C", cores, "-o", profile, "--"}
}

// A tick is what one core was doing at one moment.
type tick struct {
	at         time.Duration
	node       int
	kind, part string
}

// kinds tells what a stack is for. The first that matches counts.
var kinds = []struct {
	name   string
	frames *regexp.Regexp
}{
	{"net", regexp.MustCompile(`(?m)^(tcp_|net_rx|sock_|do_epoll|crypto/tls|.*grpc/internal/transport.*\.(Write|Read|Flush))`)},
	{"disk", regexp.MustCompile(`(?m)^(ext4_|jbd2|blk_|iomap_|virtblk|wb_workfn)`)},
	{"idle", regexp.MustCompile(`(?m)^do_idle`)},
	{"mem", regexp.MustCompile(`(?m)^(runtime\.(gc[A-Z]|bgs|mallocgc)|asm_exc_page_fault|do_madvise|khugepaged|kswapd)`)},
	{"sched", regexp.MustCompile(`(?m)^runtime\.(schedule|futex|sysmon)`)},
}

var (
	heading    = regexp.MustCompile(`^(.*?) +\[(\d+)\] +([0-9.]+):`)
	ourPackage = regexp.MustCompile(`(?m)^fernmoor\.example/reweave/(?:[\w/]+/)?(\w+)\.`)
)

func readProfile(profile string) (ticks []tick, _ error) {
	cmd := exec.Command("perf", "script", "-i", profile, "--no-inline", "-F", "comm,cpu,time,ip,sym")
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var t tick
	var stack strings.Builder
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, "\t") {
			_, function, _ := strings.Cut(strings.TrimSpace(line), " ")
			stack.WriteString(function + "\n")
		} else if m := heading.FindStringSubmatch(line); m != nil {
			core, _ := strconv.Atoi(m[2])           // the pattern has only digits
			at, _ := time.ParseDuration(m[3] + "s") // likewise
			t = tick{at: at, node: nodeOf(core)}
		} else {
			t.kind, t.part = classify(stack.String())
			ticks = append(ticks, t)
			stack.Reset()
		}
	}
	return ticks, cmd.Wait()
}

// classify names, for computing, the innermost of our packages.
func classify(stack string) (kind, part string) {
	for _, k := range kinds {
		if k.frames.MatchString(stack) {
			return k.name, ""
		}
	}
	if m := ourPackage.FindStringSubmatch(stack); m != nil {
		return "compute", m[1]
	}
	return "compute", "other"
}

// shares divides the time of the living nodes' cores, in percent. A core that sleeps deeply takes no ticks,
// so what is not busy counts as idle.
func (r *run) shares(p phase) string {
	var possible float64
	for node := 1; node <= nodes; node++ {
		end := min(p.to, cmp.Or(r.killed[node], p.to))
		possible += max(0, (end-p.from).Seconds()) * coresEach * ticksPerSecond
	}
	byKind, byPart := map[string]float64{}, map[string]float64{}
	for _, t := range r.ticks {
		if t.at >= p.from && t.at < p.to && r.alive(t.node, t.at) && t.kind != "idle" {
			byKind[t.kind] += 100 / possible
			byPart[t.part] += 100 / possible
		}
	}
	delete(byPart, "")
	idle, text := 100.0, ""
	for _, kind := range []string{"compute", "net", "disk", "mem", "sched"} {
		idle, text = idle-byKind[kind], text+fmt.Sprintf("%s %.0f ", kind, byKind[kind])
	}
	text += fmt.Sprintf("idle %.0f;", idle)
	parts := slices.SortedFunc(maps.Keys(byPart), func(a, b string) int { return cmp.Compare(byPart[b], byPart[a]) })
	for _, part := range parts[:min(4, len(parts))] {
		text += fmt.Sprintf(" %s %.0f", part, byPart[part])
	}
	return text
}
