package pki

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(a *Authority, identity string) *Credential {
	return must(a.Issue(must(ParseIdentity(identity)), []string{"a:1", "b:2"}, DefaultValidity))
}

// handshake returns the client as the server saw it.
func handshake(t *testing.T, server, client *tls.Config) (Identity, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	t.Cleanup(func() { listener.Close() })
	dialled := make(chan error, 1)
	go func() {
		conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
		defer conn.Close()
		_, err := io.ReadAll(conn)
		dialled <- err
	}()
	conn := must(listener.Accept()).(*tls.Conn)
	err := conn.Handshake()
	id, _, _ := Peer(conn.ConnectionState())
	conn.Close()
	return id, errors.Join(err, <-dialled)
}

func TestWhoMayConnect(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	node, station := issue(ours, "node:2"), issue(ours, "station:00-80-00-00-A0-00-12-34")
	if id, err := handshake(t, node.ServerTLS(), station.ClientTLS()); err != nil || id.StationEUI() != 0x00800000a0001234 || id.NodeID() != 0 {
		t.Errorf("a station is seen as %v, %v", id, err)
	}
	if id, err := handshake(t, node.ServerTLS(), issue(ours, "node:1").PeerTLS(2)); err != nil || id.NodeID() != 1 {
		t.Errorf("a peer is seen as %v, %v", id, err)
	}
	anonymous, foreign := station.ClientTLS(), issue(theirs, "admin:a").ClientTLS()
	anonymous.GetClientCertificate, foreign.RootCAs = nil, station.roots
	for name, ends := range map[string][2]*tls.Config{
		"no credential":            {node.ServerTLS(), anonymous},
		"another cluster's client": {node.ServerTLS(), foreign},
		"another cluster's node":   {issue(theirs, "node:2").ServerTLS(), station.ClientTLS()},
		"the wrong node":           {node.ServerTLS(), issue(ours, "node:1").PeerTLS(3)},
		"a server that is no node": {issue(ours, "admin:"+AnyNodeName).ServerTLS(), station.ClientTLS()},
		"an expired credential":    {node.ServerTLS(), must(ours.Issue(station.Identity(), nil, -time.Hour)).ClientTLS()},
	} {
		if _, err := handshake(t, ends[0], ends[1]); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestSteppedClocks(t *testing.T) {
	a := must(NewAuthority())
	for _, now := range []time.Time{time.Unix(0, 0), time.Now().AddDate(0, 0, -30), time.Now().AddDate(0, 0, 30)} {
		server, client := issue(a, "node:1").ServerTLS(), issue(a, "consumer:c").ClientTLS()
		server.Time = func() time.Time { return now }
		client.Time = server.Time
		if _, err := handshake(t, server, client); err != nil {
			t.Errorf("at %v: %v", now, err)
		}
	}
}

func TestFilesAndRenewal(t *testing.T) {
	path, authorityPath := filepath.Join(t.TempDir(), "c.pem"), filepath.Join(t.TempDir(), "a.pem")
	save := func(path string, s interface{ Save(string) error }) {
		if err := s.Save(path); err != nil {
			t.Fatal(err)
		}
		if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
	save(authorityPath, must(NewAuthority()))
	a := must(LoadAuthority(authorityPath))
	save(path, issue(a, "node:1"))
	held := must(LoadCredential(path))
	if held.Identity() != NodeIdentity(1) || !slices.Equal(held.Servers(), []string{"a:1", "b:2"}) || !a.Signed(held) {
		t.Errorf("loaded %v for %v", held.Identity(), held.Servers())
	}
	renewed := issue(a, "node:1")
	for _, next := range []*Credential{renewed, issue(a, "node:2"), issue(must(NewAuthority()), "node:1")} {
		save(path, next)
		if !held.Certificate().Equal(renewed.Certificate()) {
			t.Errorf("after a file for %v, the holder lacks its renewal", next.Identity())
		}
	}
	if _, err := LoadCredential(authorityPath); err == nil {
		t.Error("the authority passed for a credential")
	}
	if _, err := LoadAuthority(path); err == nil {
		t.Error("a credential passed for the authority")
	}
}

func TestRevoked(t *testing.T) {
	cert := issue(must(NewAuthority()), "consumer:billing").Certificate()
	issued := IssuedAt(cert).Unix()
	if age := time.Since(IssuedAt(cert)); age < 0 || age > time.Hour {
		t.Errorf("issued %v ago", age)
	}
	for r, want := range map[*api.Revocation]bool{
		{Serial: Serial(cert)}: true,
		{Serial: "1f"}:         false,
		{Identity: "consumer:billing", IssuedUpToUnix: issued}:     true,
		{Identity: "consumer:billing", IssuedUpToUnix: issued - 1}: false,
		{Identity: "admin:billing", IssuedUpToUnix: issued}:        false,
	} {
		if got := Revoked([]*api.Revocation{r}, cert); got != want {
			t.Errorf("%v: revoked is %v", r, got)
		}
	}
}

func FuzzParseIdentity(f *testing.F) {
	for _, seed := range []string{"node:007", "station:eui-00800000A0001234", "consumer:a/b", "admin:root"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseIdentity(text); err == nil && must(ParseIdentity(id.String())) != id {
			t.Errorf("%q has two spellings", text)
		}
	})
}

func FuzzParseCredential(f *testing.F) {
	path := filepath.Join(f.TempDir(), "c.pem")
	if err := issue(must(NewAuthority()), "node:1").Save(path); err != nil {
		f.Fatal(err)
	}
	f.Add(must(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := parseCredential(text); err == nil && c.Identity() != must(IdentityOf(c.Certificate())) {
			t.Error("the identity is not the certificate's")
		}
	})
}

func FuzzBarredNodes(f *testing.F) {
	authority := must(NewAuthority())
	node, speaker, seed := issue(authority, "node:1").Certificate(), issue(authority, "node:2").Certificate(), issue(authority, "node:3")
	seed.path = filepath.Join(f.TempDir(), "c.pem")
	seed.Hear(speaker, []*api.Revocation{{Identity: "node:1", IssuedUpToUnix: math.MaxInt64}})
	f.Add(must(os.ReadFile(seed.path + trustSuffix)))
	f.Fuzz(func(t *testing.T, text []byte) {
		seed.path, seed.trust.words = filepath.Join(t.TempDir(), "c.pem"), nil
		if err := os.WriteFile(seed.path+trustSuffix, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if seed.loadTrust() != nil {
			return
		}
		seed.Hear(speaker, []*api.Revocation{{Identity: "node:4"}})
		verdict := seed.Trusts(node)
		if err := seed.loadTrust(); err != nil || !errors.Is(seed.Trusts(node), verdict) {
			t.Fatalf("the verdict %v did not outlast a restart: %v", verdict, err)
		}
	})
}

func TestEachStepOfARotationWorksWithTheLast(t *testing.T) {
	dir, authority := t.TempDir(), must(NewAuthority())
	stored := func(identity string) *Credential {
		path := filepath.Join(dir, rand.Text())
		if err := issue(authority, identity).Save(path); err != nil {
			t.Fatal(err)
		}
		return must(LoadCredential(path))
	}
	nodes, admins := []*Credential{stored("node:1")}, []*Credential{stored("admin:a")}
	for want := 1; want <= 2*RotationSteps; want++ {
		next, step, err := authority.Rotate()
		path := filepath.Join(dir, "authority.pem")
		if err := errors.Join(err, next.Save(path)); err != nil || step != (want-1)%RotationSteps+1 {
			t.Fatalf("step %d: %v", step, err)
		}
		authority = must(LoadAuthority(path))
		nodes, admins = append(nodes, stored("node:1")), append(admins, stored("admin:a"))
		if !authority.Signed(admins[0]) || nodes[want].Cluster() != nodes[0].Cluster() || authority.Current(admins[want-1]) || !authority.Current(admins[want]) {
			t.Errorf("step %d has changed the cluster, or is like the last", want)
		}
		for _, pair := range [][2]int{{want, want}, {want, want - 1}, {want - 1, want}} {
			if _, err := handshake(t, nodes[pair[0]].ServerTLS(), admins[pair[1]].ClientTLS()); err != nil {
				t.Errorf("steps %v: %v", pair, err)
			}
		}
	}
	thief := admins[1].ClientTLS() // it trusts the new root, but the old one signed it
	if _, err := handshake(t, nodes[RotationSteps].ServerTLS(), thief); err == nil {
		t.Error("the old root is still trusted")
	}
	if id := nodes[0].Certificate().AuthorityKeyId; !slices.Equal(nodes[len(nodes)-1].ClusterID(), id) {
		t.Error("data directories would not know their cluster")
	}
}

func TestNoCredentialOutlivesItsRoot(t *testing.T) {
	authority := must(NewAuthority())
	if end := must(authority.Issue(NodeIdentity(1), nil, 2*authorityValidity)).Certificate().NotAfter; !end.Equal(authority.pair.Leaf.NotAfter) {
		t.Errorf("it claims to last until %v", end)
	}
}

func TestANewKeyIsNotWrittenWhereOthersCanReadIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "c.pem")
	if err := errors.Join(os.WriteFile(path, nil, 0o644), issue(must(NewAuthority()), "admin:a").Save(path)); err != nil {
		t.Fatal(err)
	}
	if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("its mode is %v", mode)
	}
}

func FuzzParseAuthority(f *testing.F) {
	path, authority := filepath.Join(f.TempDir(), "authority.pem"), must(NewAuthority())
	for range RotationSteps {
		authority, _, _ = authority.Rotate()
		if err := authority.Save(path); err != nil {
			f.Fatal(err)
		}
		f.Add(must(os.ReadFile(path)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if a, err := ParseAuthority(text); err == nil && (a.pair.PrivateKey == nil || slices.Contains(a.roots(), nil)) {
			t.Errorf("it was read as %+v", a)
		}
	})
}
