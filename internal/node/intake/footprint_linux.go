package intake

import (
	"crypto/tls"
	"iter"
	"reflect"
	"unsafe"

	"fernmoor.example/reweave/internal/base/prefetch"
)

// A station is served once a pulse, and by then its state has left the cache. That lies in objects which point to one another,
// so following them waits for memory a dozen times, which costs more than all the work. The poller therefore asks for
// the next station's places before each system call, and they arrive during it. Nothing here decides anything.

// footprint is the memory that reading from a connection touches, or writing to it.
type footprint [8]prefetch.Place

// The two ways in which a connection is used.
const toRead, toWrite = 0, 1

// findFootprints looks into crypto/tls, which keeps its keys and its buffer to itself. Their bytes go nowhere.
// They may move later, after which their places are merely useless.
func (c *polled) findFootprints() {
	const usualMessage = 512
	both := []prefetch.Place{prefetch.Of(c.stream), prefetch.Of(c.socket)}
	var only [2][]prefetch.Place
	only[toRead] = []prefetch.Place{prefetch.At(unsafe.Pointer(c.station), unsafe.Offsetof(c.station.recent)+unsafe.Offsetof(c.station.recent.repeats))}
	if secured, ok := c.conn.(*tls.Conn); ok {
		fields := reflect.ValueOf(secured).Elem()
		both = append(append(both, prefetch.Of(secured)), chainFrom(fields.FieldByName("conn"))...)
		only[toRead] = append(only[toRead], chainFrom(fields.FieldByName("in").FieldByName("cipher"))...)
		only[toWrite] = chainFrom(fields.FieldByName("out").FieldByName("cipher"))
		buffer := fields.FieldByName("rawInput").FieldByName("buf")
		only[toRead] = append(only[toRead], prefetch.At(buffer.UnsafePointer(), uintptr(min(buffer.Cap(), usualMessage))))
	}
	for use := range c.footprints {
		places := c.footprints[use][:]
		copy(places[copy(places, both):], only[use])
	}
}

// chainFrom returns the struct that an interface points to, and any cipher that it wraps.
func chainFrom(v reflect.Value) (chain []prefetch.Place) {
	for ; v.Kind() == reflect.Interface && v.Elem().Kind() == reflect.Pointer; v = v.Elem().Elem().FieldByName("aead") {
		chain = append(chain, prefetch.At(v.Elem().UnsafePointer(), v.Elem().Type().Elem().Size()))
	}
	return chain
}

// inTurn yields the connections. It asks for the next one's footprint, and for where that of the one after is.
func inTurn(conns []*polled, use int) iter.Seq[*polled] {
	return func(yield func(*polled) bool) {
		for i, c := range conns {
			if i+2 < len(conns) {
				prefetch.Of(conns[i+2]).Fetch()
			}
			if i+1 < len(conns) {
				for _, place := range &conns[i+1].footprints[use] {
					place.Fetch()
				}
			}
			if !yield(c) {
				return
			}
		}
	}
}

// fetchNext asks for where a station's next few frames will be noted. It reads that place with no lock.
//
//go:norace
func (f *recentFrames) fetchNext() {
	prefetch.Of(&f.repeats[f.next]).Fetch()
	prefetch.Of(&f.repeats[(f.next+4)%remembered]).Fetch()
}
