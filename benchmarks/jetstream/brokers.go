package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

const servers = 3

const serverConfig = `
server_name: %s
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: bench, listen: %q, routes: [%q, %q, %q] }
`

// brokers is a JetStream cluster of local processes.
type brokers struct {
	dir       string
	authority *pki.Authority
	addresses [servers]string
	processes []*localcluster.Process
	admin     *nats.Conn
	streams   []jetstream.Stream
}

func serverName(i int) string { return fmt.Sprint("server", i) }
func streamName(i int) string { return fmt.Sprint("r", i) } // and its one subject
func leaderOf(stream int) int { return stream % servers }

// start returns once every stream has its leader. The caller closes the brokers,
// also after an error.
func (b *brokers) start(ctx context.Context, cores, streams int) (err error) {
	b.dir, err = os.MkdirTemp("", "jetstream-")
	if err != nil {
		return err
	}
	b.authority, err = pki.NewAuthority()
	if err != nil {
		return err
	}
	var routes [servers]string
	for i := range servers {
		b.addresses[i], err = localcluster.FreeAddress()
		if err != nil {
			return err
		}
		routes[i], err = localcluster.FreeAddress()
		if err != nil {
			return err
		}
	}
	for i := range servers {
		if err := b.launch(i, routes, cores); err != nil {
			return err
		}
	}
	err = b.retry(ctx, func(context.Context) (err error) {
		b.admin, err = b.connect(pki.Identity{Role: pki.Admin, Name: "bench"}, 0)
		return err
	})
	for i := 0; i < streams && err == nil; i++ {
		err = b.retry(ctx, func(ctx context.Context) error { return b.makeStream(ctx, i) })
	}
	return err
}

func (b *brokers) launch(i int, routes [servers]string, cores int) error {
	base := filepath.Join(b.dir, serverName(i))
	config := fmt.Sprintf(serverConfig, serverName(i), b.addresses[i], base, routes[i], "nats://"+routes[0], "nats://"+routes[1], "nats://"+routes[2])
	credential, err := b.authority.Issue(pki.NodeIdentity(uint32(i+1)), nil, pki.DefaultValidity)
	if err != nil {
		return err
	}
	self, noSelf := os.Executable()
	cpus, noCPUs := localcluster.CPUsFor(i, cores)
	if err := errors.Join(noSelf, noCPUs, credential.Save(base+".pem"), os.WriteFile(base+".conf", []byte(config), 0o600)); err != nil {
		return err
	}
	p := &localcluster.Process{Argv: []string{self, "serve", base + ".conf", base + ".pem"}, Log: base + ".log", CPUs: cpus}
	b.processes = append(b.processes, p)
	return p.Start()
}

// retry gives the servers a minute to agree to something.
func (b *brokers) retry(ctx context.Context, try func(context.Context) error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		once, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := try(once)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Since(began) > time.Minute {
			return fmt.Errorf("%w; the first server's log ends:\n%s", err, b.processes[0].LogTail())
		}
	}
}

func (b *brokers) connect(id pki.Identity, server int) (*nats.Conn, error) {
	credential, err := b.authority.Issue(id, nil, pki.DefaultValidity)
	if err != nil {
		return nil, err
	}
	return nats.Connect("tls://"+b.addresses[server], nats.Secure(credential.ClientTLS()), nats.NoReconnect(), nats.Timeout(10*time.Second))
}

// makeStream fails until the stream exists and is led by the server that should.
func (b *brokers) makeStream(ctx context.Context, i int) error {
	js, err := jetstream.New(b.admin)
	if err != nil {
		return err
	}
	name, leader := streamName(i), serverName(leaderOf(i))
	stream, err := js.CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{name}, Storage: jetstream.FileStorage, Replicas: servers})
	if err != nil {
		return err
	}
	info, err := stream.Info(ctx)
	if err != nil {
		return err
	}
	if info.Cluster.Leader == leader {
		b.streams = append(b.streams, stream)
		return nil
	}
	request, _ := json.Marshal(server.JSApiLeaderStepdownRequest{Placement: &server.Placement{Preferred: leader}})
	_, err = b.admin.RequestWithContext(ctx, fmt.Sprintf(server.JSApiStreamLeaderStepDownT, name), request)
	return errors.Join(fmt.Errorf("stream %s is not led by %s", name, leader), err)
}

func (b *brokers) usage() (cpu time.Duration, peakResident uint64) {
	for _, p := range b.processes {
		u := p.Usage()
		cpu, peakResident = cpu+u.CPU, max(peakResident, u.PeakResident)
	}
	return cpu, peakResident
}

func (b *brokers) stored(ctx context.Context) (messages uint64, err error) {
	for _, stream := range b.streams {
		info, err := stream.Info(ctx)
		if err != nil {
			return 0, err
		}
		messages += info.State.Msgs
	}
	return messages, nil
}

func (b *brokers) close() {
	b.admin.Close()
	for _, p := range b.processes {
		p.Kill()
	}
	_ = os.RemoveAll(b.dir) // it is temporary
}
