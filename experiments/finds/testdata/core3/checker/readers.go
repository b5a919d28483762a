package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// tailLoop appends `tail --cursors` to a file, and kills it every few seconds until calm ends.
func (r *run) tailLoop(ctx, calm context.Context) {
	rng, path := rand.New(rand.NewPCG(r.seed, 108)), filepath.Join(r.cluster, "tail.jsonl")
	out, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		r.fail("tail", err)
		return
	}
	for last := false; !last; {
		var complaint bytes.Buffer
		cmd := exec.CommandContext(ctx, r.reweave, "tail", "--cursors", path+".place", "--credential", r.path("consumer-"+consumerName))
		cmd.Stdout, cmd.Stderr = out, &complaint
		if err := cmd.Start(); err != nil {
			r.failUnlessEnded(ctx, "tail", err)
			break
		}
		if last = !sleep(calm, upTo(rng, 1+upTo(rng, 12*time.Second))); !last {
			_ = cmd.Process.Kill()
		}
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() > 0 {
			r.fail("tail", errors.New(complaint.String()))
		}
	}
	text, _ := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		var p Place
		if json.Unmarshal(line, &p) == nil { // a torn line is printed again
			r.rec.Tailed = append(r.rec.Tailed, p)
		}
	}
	_ = errors.Join(out.Close(), os.Remove(path))
}

// politeLoop runs one holder after another, and stops each in good order. None may find readings in doubt.
func (r *run) politeLoop(ctx, calm context.Context, c *client.Client) {
	rng, name := rand.New(rand.NewPCG(r.seed, 109)), consumerName+"/polite"
	for excused := false; ctx.Err() == nil; {
		running, stop := context.WithCancel(ctx)
		if calm.Err() == nil && (!r.lossy || r.seed%3 == 0) { // or else one holder outlasts the loss
			time.AfterFunc(upTo(rng, 1+upTo(rng, 10*time.Second)), stop)
		}
		err := c.NewSubscription(name, client.SubscribeOptions{Finish: true}).Run(running, func(b *api.ReadingBatch) error {
			if len(b.InDoubt) > 0 && !excused {
				r.note(doubted, "every holder had stopped in good order, and %v is in doubt", b.InDoubt)
				excused = true
			}
			for _, span := range b.InDoubt {
				if !r.lossy { // a loss may take a holder's last words
					break
				}
				if err := c.Replay(ctx, span, func(b *api.ReadingBatch) error {
					for _, x := range b.Readings {
						r.rec.Polite = append(r.rec.Polite, Place{b.Shard, x.Offset, digestOf(x)})
					}
					return nil
				}); err != nil {
					r.failUnlessEnded(ctx, "replaying for the polite subscription", err)
				}
			}
			for _, x := range b.Readings {
				r.rec.Polite = append(r.rec.Polite, Place{b.Shard, x.Offset, digestOf(x)})
			}
			r.progress(len(b.Readings))
			return nil
		})
		if errors.Is(err, client.ErrUnfinished) {
			fmt.Printf("%5.1f s  (%v)\n", r.rec.now().Seconds(), err)
			excused = true
		} else if running.Err() == nil {
			r.fail("the polite subscription", err)
			sleep(ctx, time.Second)
		}
		stop()
	}
}

func selected(eui uint64) bool { return eui%16 == 3 && eui-firstMeter < 3000 }

const chosenStation = firstStation + 6

// selectLoop reads some meters' readings, or one station's, and begins again from its cursors every few seconds.
func (r *run) selectLoop(ctx context.Context, c *client.Client, byMeter bool) {
	rng, got := rand.New(rand.NewPCG(r.seed, 110)), &r.rec.Heard
	options := client.ReadOptions{Cursors: client.Cursors{}, Stations: []uint64{chosenStation}}
	if byMeter {
		got, options.Stations, options.Selection = &r.rec.Selected, nil, new(api.Selection)
		for eui := uint64(firstMeter); eui < firstMeter+3000; eui++ {
			if selected(eui) {
				options.Selection.DevEuis = append(options.Selection.DevEuis, eui, eui|aliasBit)
			}
		}
	}
	for ctx.Err() == nil {
		reading, stop := context.WithTimeout(ctx, upTo(rng, 8*time.Second))
		var ended atomic.Bool
		err := c.ReadReadings(reading, options, func(b *api.ReadingBatch) error {
			if ended.Load() {
				r.note(untrue, "a handler ran after ReadReadings had returned")
			}
			for _, x := range b.Readings {
				*got = append(*got, Place{b.Shard, x.Offset, digestOf(x)})
			}
			place := client.Place{Cursors: options.Cursors, Eras: options.Eras}
			place.Move(b.Shard, b.NextOffset, b.History)
			options.Eras = place.Eras
			return nil
		})
		if ended.Store(true); reading.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
			if end, _ := reading.Deadline(); time.Until(end) > 100*time.Millisecond {
				r.fail("a filtered reader", err)
			}
			sleep(ctx, time.Second)
		}
		stop()
		sleep(ctx, upTo(rng, time.Second))
	}
}

// awaitPasses waits for a while, until no second pass is owed and the feeds are quiet.
func (r *run) awaitPasses(ctx context.Context, admin *client.Client) {
	for began := time.Now(); time.Since(began) < r.passes && sleep(ctx, time.Second); {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		owed := uint32(0)
		for _, node := range status.GetNodes() {
			owed += node.SecondPass.GetOwed()
		}
		if err == nil && owed == 0 && r.rec.now()-time.Duration(r.lastRead.Load()) > 4*time.Second {
			fmt.Printf("%5.1f s  no second pass is owed\n", r.rec.now().Seconds())
			return
		}
	}
	fmt.Println("second passes are still owed")
	r.rec.Owed = true
}
