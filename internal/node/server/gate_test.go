package server

import (
	"errors"
	"net"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/vfs"
)

// The sweep comes a moment after the node has begun to refuse the credential.
func TestASweepSparesAConnectionThatCameAfterTheRevocation(t *testing.T) {
	authority, made := pki.NewAuthority()
	seen, err := roster.Open(vfs.System, t.TempDir())
	if err := errors.Join(made, err); err != nil {
		t.Fatal(err)
	}
	stolen, err := authority.Issue(pki.StationIdentity(1), nil, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	top := &api.Topology{Version: 1}
	g := newGate(func() *api.Topology { return top }, seen)
	connect := func() (isOpen func() bool) {
		conn, _ := net.Pipe()
		if _, err := g.watch(&watched{Socket: intake.NewSocket(conn), gate: g}, stolen.Certificate()); err != nil {
			t.Fatal(err)
		}
		return func() bool { return conn.SetDeadline(time.Time{}) == nil }
	}
	revoked := []*api.Revocation{{Serial: pki.Serial(stolen.Certificate())}}

	earlier := connect()
	top = &api.Topology{Version: 2, Revoked: revoked}
	later := connect()
	g.sweep(false)
	if earlier() {
		t.Error("the revocation left a connection open")
	}
	if !later() {
		t.Error("a new connection was closed before it could be told why")
	}
	top = &api.Topology{Version: 4, Revoked: revoked}
	if g.sweep(false); later() {
		t.Error("a connection stayed open, though a topology between two sweeps may have let it in")
	}
}
