package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

const (
	periods, samplesPerPeriod = 6, 30
	// mostGrowth counts from the second period, since caches fill in the first, to the last.
	mostGrowth = 0.05
)

// memory is a node's resident gigabytes: in each period, the median of the samples at which it ran.
type memory [periods]float64

func (m memory) growth() float64 { return m[periods-1]/m[1] - 1 }

func (m memory) level() error {
	if m.growth() <= mostGrowth {
		return nil
	}
	return fmt.Errorf("memory grew by %.1f%%", 100*m.growth())
}

// watchMemory also leaves in dir each node's metrics at every sample, and its heap profile after every period.
func watchMemory(ctx context.Context, nodes []*localcluster.Node, start time.Time, length time.Duration, dir string) (map[uint32]*memory, error) {
	var saving sync.WaitGroup
	defer saving.Wait()
	all := map[uint32]*memory{}
	for _, n := range nodes {
		all[n.ID] = new(memory)
	}
	var at time.Duration
	for period := range periods {
		resident := map[uint32][]uint64{}
		for sample := range samplesPerPeriod {
			at += length / (periods * samplesPerPeriod)
			if !loop.Sleep(ctx, loop.System, time.Until(start.Add(at))) {
				return nil, ctx.Err()
			}
			for _, n := range nodes {
				if !n.Running() {
					continue
				}
				resident[n.ID] = append(resident[n.ID], n.Usage().Resident)
				name := filepath.Join(dir, fmt.Sprintf("node%d-%04.0f", n.ID, at.Seconds()))
				saving.Go(func() { save("http://"+n.HTTP+"/metrics", name+".metrics") })
				if sample == samplesPerPeriod-1 {
					saving.Go(func() { save("http://"+profilesAt(n.ID)+"/debug/pprof/heap", name+".heap") })
				}
			}
		}
		for id, samples := range resident {
			slices.Sort(samples)
			all[id][period] = float64(samples[len(samples)/2]) / 1e9
		}
	}
	return all, nil
}

// profilesAt can be a fixed port, since the run has a network of its own.
func profilesAt(node uint32) string { return fmt.Sprintf("127.0.0.1:%d", 6060+node) }

// save only logs a failure, since the node may be paused or starting.
func save(url, path string) {
	if err := download(url, path); err != nil {
		log.Printf("There is no %s: %v", filepath.Base(path), err)
	}
}

var web = http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

func download(url, path string) error {
	response, err := web.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, body, 0o600)
}
