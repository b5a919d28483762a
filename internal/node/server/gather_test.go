package server

import (
	"bytes"
	"net"
	"slices"
	"testing"
)

type recordedWrites struct {
	net.Conn
	writes [][]byte
}

func (r *recordedWrites) Write(p []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(p))
	return len(p), nil
}

func TestCorkedWritesLeaveTogetherAndInOrder(t *testing.T) {
	under := new(recordedWrites)
	c, long := &dialled{Conn: under}, make([]byte, gatherBytes)
	write := func(p []byte) {
		if n, err := c.Write(p); n != len(p) || err != nil {
			t.Fatalf("wrote %d of %d bytes: %v", n, len(p), err)
		}
	}
	write([]byte("hello"))
	c.expected.Store(gatherBytes + 3)
	for _, record := range [][]byte{[]byte("a"), long, []byte("b"), []byte("c")} {
		write(record)
	}
	write([]byte("bye"))
	want := [][]byte{[]byte("hello"), append([]byte("a"), long...), []byte("bc"), []byte("bye")}
	if !slices.EqualFunc(under.writes, want, bytes.Equal) {
		t.Errorf("%d writes came, and not the %d expected", len(under.writes), len(want))
	}
}
