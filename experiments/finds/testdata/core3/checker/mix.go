package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

// drawMix returns splits and changes of nodes, with one fault at a time in the midst of them.
// If wild, several faults overlap instead, of which at most one is of a disk. No verdict is timed meanwhile.
func drawMix(seed uint64, length time.Duration, size, replicas int, disks, wild bool) string {
	faults := []string{
		"kill N; DOWN; start N",
		"kill N; start N",
		"kill N; start N; SOON; kill N; start N; SOON; kill N; start N",
		"pause N; DOWN; resume N",
		"pause N; DOWN; DOWN; resume N",
		"stop N; start N",
		"stop N; DOWN; start N",
		"term N; SOON; kill N; start N",
		"kill N; wipe N; DOWN; start N",
		"kill N; wipe N; start N; SOON; kill N; start N",
		"kill N; restore N; start N",
		"kill N; restore N; forget N; start N",
		"kill N; forget N; DOWN; start N",
		"isolate N; DOWN; heal",
		"deaf N; DOWN; heal",
		"mute N; DOWN; heal",
		"cut N M; DOWN; heal",
		"kill N; rot N tables; rot N models; start N",
		"kill N; rot N feeds; start N; reread",
		"kill N; rot N replicas; start N",
		"POWER", "POWER",
		"lossy N 10; DOWN; DOWN; heal", "lossy N 30; DOWN; DOWN; heal", "lossy N 60; DOWN; heal", "narrow N 1400; DOWN; DOWN; heal",
		"reset N; SOON; reset N; SOON; reset N; SOON; reset N",
		"blackout N; start N", "blackout N; DOWN; start N", "blackout N; start N; SOON; blackout N; start N",
		"unplug N; DOWN; heal", "unplug N; DOWN; DOWN; heal",
		"slow N 800ms; DOWN; DOWN; slow N 0s", "slow N 1h; DOWN; slow N 0s", "slow N 1h; DOWN; blackout N; slow N 0s; start N",
	}
	if disks {
		faults = append(faults, slices.Repeat([]string{"fill N; DOWN; free N", "fill N; DOWN; kill N; start N; DOWN; free N"}, 4)...)
	}
	rng := rand.New(rand.NewPCG(seed, 104))
	var members []int
	for len(members) < size {
		members = append(members, len(members)+1)
	}
	script, last, splits := "3s", size, 0
	for range int(length / (7 * time.Second)) {
		rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		n, m, leaving := members[0], members[1], members[rng.IntN(len(members))]
		for leaving <= 2 { // two nodes that the credentials name must stay
			leaving = members[rng.IntN(len(members))]
		}
		fault, change, after := faults[rng.IntN(len(faults))], "", ""
		if second := faults[rng.IntN(len(faults))]; replicas == 5 && fault != "POWER" && second != "POWER" {
			fault = interleave(rng, fault, strings.NewReplacer("DOWN", "DOWN", "SOON", "SOON", "N", "M", "M", "N").Replace(second))
		}
		if wild {
			fault = drawOverlap(rng, members, replicas, disks)
		}
		for _, name := range []string{"N", "M"} {
			if strings.Contains(fault, "restore "+name) || strings.Contains(fault, fmt.Sprint("restore ", map[string]int{"N": n, "M": m}[name])) {
				change += strings.ReplaceAll("pause #; backup #; resume #; ready; ", "#", name)
			}
		}
		switch draw := rng.IntN(10); {
		case draw < 5 && splits < 3:
			change, splits = change+"split", splits+1
			if rng.IntN(3) == 0 && len(members) < 7 {
				last++
				change, members = change+"; add", append(members, last)
			} else if rng.IntN(3) == 0 && len(members) > replicas {
				change, after = change+fmt.Sprint("; drain ", leaving), fmt.Sprintf("; remove %d; kill %d", leaving, leaving)
			}
		case draw < 7 && len(members) > replicas:
			change, after = change+fmt.Sprint("drain ", leaving), fmt.Sprintf("; remove %d; kill %d", leaving, leaving)
		case draw < 8 && len(members) < 7:
			last++
			change, members = change+"add", append(members, last)
			if rng.IntN(2) == 0 && change == "add" && !wild {
				n = last
			}
		case draw < 9 || n <= 2:
			change += "split some"
		default: // the death of a node is this round's fault
			last++
			change, fault, members[0] = "split some; SOON; kill N; SOON; replace N", "1ms", last
		}
		if after != "" {
			members = slices.DeleteFunc(members, func(id int) bool { return id == leaving })
		}
		if fault == "POWER" {
			all := members
			if after != "" {
				all = append(slices.Clone(all), leaving)
			}
			fault = "blackout " + strings.Trim(fmt.Sprint(all), "[]")
			for _, id := range all {
				fault += fmt.Sprint("; start ", id)
			}
		}
		if rng.IntN(4) == 0 {
			change = "save; " + change
		}
		moment := "SOON"
		if strings.HasSuffix(change, "split") || strings.HasSuffix(change, "split some") {
			moment = []string{"SOON", "await splitting", "await sealed", fmt.Sprintf("await splitting; %dms", rng.IntN(120))}[rng.IntN(4)]
		}
		round := fmt.Sprintf("; lap; %s; %s; %s; settled%s; %dms", change, moment, fault, after, 200+rng.IntN(2000))
		for strings.Contains(round, "SOON") {
			round = strings.Replace(round, "SOON", fmt.Sprintf("%dms", 1+rng.IntN(1+rng.IntN(1500))), 1)
		}
		script += strings.NewReplacer("DOWN", fmt.Sprintf("%dms", 500+rng.IntN(9000)), "N", fmt.Sprint(n), "M", fmt.Sprint(m)).Replace(round)
	}
	return script
}

// interleave shuffles two faults' steps together, and keeps each fault's in order.
func interleave(rng *rand.Rand, a, b string) string {
	lists, steps := [][]string{strings.Split(a, "; "), strings.Split(b, "; ")}, []string{}
	for i := 0; len(lists[0])+len(lists[1]) > 0; i = rng.IntN(2) {
		if len(steps) == 1 {
			i = 1
		}
		if len(lists[i]) > 0 {
			steps, lists[i] = append(steps, lists[i][0]), lists[i][1:]
		}
	}
	return strings.Join(steps, "; ")
}

// drawOverlap returns faults that overlap, and the steps that end them all. Node N's disk may go bad.
func drawOverlap(rng *rand.Rand, members []int, replicas int, disks bool) string {
	steps, undo, spoiled := []string{"excuse"}, map[int]string{}, map[int]bool{}
	for range 3 + rng.IntN(8) {
		id := members[rng.IntN(len(members))]
		if undo[id] != "" {
			steps, undo[id] = append(steps, undo[id]), ""
		} else {
			faults := [][2]string{{"kill #", "start #"}, {"kill #", "start #"}, {"kill #; start #", ""}, {"kill #; forget #", "start #"}, {"pause #", "resume #"},
				{"pause #", "kill #; start #"}, {"stop #", "start #"}, {"isolate #", "heal"}, {"deaf #", "heal"}, {"mute #", "heal"},
				{"blackout #", "start #"}, {"blackout #", "start #"}, {"unplug #", "heal"}, {"slow # 700ms", "slow # 0s"}, {"slow # 1h", "blackout #; slow # 0s; start #"}}
			if disks {
				faults = append(faults, [2]string{"fill #", "free #"}, [2]string{"fill #; SOON; kill #; start #", "free #"})
			}
			if slices.Index(members, id) < replicas/2 && !spoiled[id] {
				spoiled[id] = true
				faults = append(faults, slices.Repeat([][2]string{{"kill #; wipe #", "start #"}, {"kill #; restore #", "start #"}}, 3)...)
			}
			fault, name := faults[rng.IntN(len(faults))], fmt.Sprint(id)
			steps, undo[id] = append(steps, strings.ReplaceAll(fault[0], "#", name)), strings.ReplaceAll(fault[1], "#", name)
		}
		steps = append(steps, []string{"1ms", "SOON", "SOON", "SOON; SOON; SOON"}[rng.IntN(4)])
	}
	for _, id := range members {
		if undo[id] != "" {
			steps = append(steps, undo[id], "SOON")
		}
	}
	return strings.Join(append(steps, "excused"), "; ")
}

// await returns as soon as some node logs a line whose message begins with a word, or after 5 s.
func (s *site) await(ctx context.Context, word string) {
	var logs []*os.File
	for _, n := range s.nodes {
		if f, err := os.Open(n.dir() + ".log"); err == nil {
			defer f.Close()
			_, _ = f.Seek(0, io.SeekEnd)
			logs = append(logs, f)
		}
	}
	for began := time.Now(); time.Since(began) < 5*time.Second && sleep(ctx, time.Millisecond); {
		for _, f := range logs {
			if text, _ := io.ReadAll(f); strings.Contains(string(text), `"msg":"`+word) {
				return
			}
		}
	}
}

// reshape takes the steps `split`, which insists until the cluster agrees, and `settled`.
func (s *site) reshape(ctx context.Context, r *run, words []string) error {
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	admin, err := r.connect("admin")
	if err != nil {
		return err
	}
	defer admin.Close()
	for last := error(nil); ; {
		t, err := admin.Topology(ctx)
		var live []string
		for shard, p := range t.GetShards() {
			if p.State == api.ShardState_SHARD_STATE_SPLITTING {
				err = fmt.Errorf("shard %d is still splitting", shard)
			} else if p.State == api.ShardState_SHARD_STATE_LIVE {
				live = append(live, fmt.Sprint(shard))
			}
		}
		switch args := words[1:]; {
		case err != nil:
		case words[0] == "settled":
			err = s.command(ctx, "status", "--nodes-only")
		default:
			if slices.Equal(args, []string{"some"}) {
				args = []string{live[0], live[len(live)-1]}
			}
			err = s.command(ctx, append([]string{"cluster", "split", "--no-wait"}, slices.Compact(args)...)...)
		}
		if ctx.Err() == nil {
			last = err
		}
		if err == nil || !sleep(ctx, 200*time.Millisecond) {
			return last
		}
	}
}
