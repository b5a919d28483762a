package intake

import (
	"crypto/tls"
	"reflect"
	"unsafe"
)

// A station is served once a pulse, and by then its state has left the cache. That lies in objects which point to one another,
// so following them waits for memory a dozen times, which costs more than all the work. The poller therefore reads
// the places of several stations beforehand, in a loop where the misses overlap. Nothing here decides anything.

// warmAtOnce stations' footprints fit the first level of cache.
const warmAtOnce = 8

// place is some bytes of one object.
type place struct {
	start *byte
	size  uintptr
}

func placeOf[T any](object *T) place {
	return place{(*byte)(unsafe.Pointer(object)), unsafe.Sizeof(*object)}
}

// footprint is the memory that reading from a connection touches, or writing to it.
type footprint [8]place

// findFootprints looks into crypto/tls, which keeps its keys and its buffer to itself. Their bytes go nowhere.
// They may move later, after which their places are merely useless.
func (c *polled) findFootprints() {
	const usualMessage = 512
	both := []place{placeOf(c.stream), placeOf(c.socket)}
	toRead, toWrite := []place{{placeOf(c.station).start, unsafe.Offsetof(c.station.recent) + unsafe.Offsetof(c.station.recent.repeats)}}, []place(nil)
	if secured, ok := c.conn.(*tls.Conn); ok {
		fields := reflect.ValueOf(secured).Elem()
		both = append(append(both, placeOf(secured)), chainFrom(fields.FieldByName("conn"))...)
		toRead = append(toRead, chainFrom(fields.FieldByName("in").FieldByName("cipher"))...)
		toWrite = chainFrom(fields.FieldByName("out").FieldByName("cipher"))
		buffer := fields.FieldByName("rawInput").FieldByName("buf")
		toRead = append(toRead, place{(*byte)(buffer.UnsafePointer()), uintptr(min(buffer.Cap(), usualMessage))})
	}
	copy(c.toRead[copy(c.toRead[:], both):], toRead)
	copy(c.toWrite[copy(c.toWrite[:], both):], toWrite)
}

// chainFrom returns the struct that an interface points to, and any cipher that it wraps.
func chainFrom(v reflect.Value) (chain []place) {
	for ; v.Kind() == reflect.Interface && v.Elem().Kind() == reflect.Pointer; v = v.Elem().Elem().FieldByName("aead") {
		chain = append(chain, place{(*byte)(v.Elem().UnsafePointer()), v.Elem().Type().Elem().Size()})
	}
	return chain
}

// warm reads a byte of each cache line, which other goroutines may be writing.
//
//go:norace
func (f *footprint) warm() (sum byte) {
	const lineBytes = 64
	for i := range f {
		for at := uintptr(0); at < f[i].size; at += lineBytes {
			sum += *(*byte)(unsafe.Add(unsafe.Pointer(f[i].start), at))
		}
	}
	return sum
}

//go:norace
func warmToRead(conns []*polled) (sum byte) {
	for _, c := range conns {
		sum += byte(c.toRead[0].size + c.toRead[len(c.toRead)-1].size)
	}
	for _, c := range conns {
		sum += c.toRead.warm()
	}
	for _, c := range conns {
		recent := &c.station.recent
		sum += byte(recent.repeats[recent.next].at + recent.repeats[(recent.next+4)%remembered].at)
	}
	return sum
}

func warmToWrite(conns []*polled) (sum byte) {
	for _, c := range conns {
		sum += byte(c.toWrite[0].size + c.toWrite[len(c.toWrite)-1].size)
	}
	for _, c := range conns {
		sum += c.toWrite.warm()
	}
	return sum
}
