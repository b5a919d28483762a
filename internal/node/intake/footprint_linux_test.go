package intake

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/base/prefetch"
)

// The footprint depends on names within crypto/tls, which a new release of Go may change.
func TestAFootprintHasTheKeysOfItsDirection(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	defer near.Close()
	socket := NewSocket(near)
	conn := tls.Server(socket, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}, SessionTicketsDisabled: true})
	go tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Handshake() //nolint:errcheck // the server's end fails with it
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	c := &polled{stream: newRig(t, 1).connect(1), conn: conn, socket: socket}
	c.findFootprints()
	only := func(f, other footprint) int {
		return len(slices.DeleteFunc(f[:], func(p prefetch.Place) bool { return p == prefetch.Place{} || slices.Contains(other[:], p) }))
	}
	// Each has a cipher and its wrapper. Reading also has the station and a buffer.
	if reading, writing := only(c.footprints[toRead], c.footprints[toWrite]), only(c.footprints[toWrite], c.footprints[toRead]); reading != 4 || writing != 2 {
		t.Errorf("%d places are only for reading, and %d for writing", reading, writing)
	}
	if conns := []*polled{c, {}, c, c}; !slices.Equal(slices.Collect(inTurn(conns, toRead)), conns) {
		t.Error("fetching ahead changed whose turn it is")
	}
}
