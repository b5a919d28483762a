package intake

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket lies under a connection's TLS. It is an ordinary net.Conn until a
// poller takes it over, and from then on never blocks.
type Socket struct {
	net.Conn

	// mu orders Close with the takeover. The rest belongs to whoever serves
	// the connection.
	mu       sync.Mutex
	polled   bool
	fd       int
	released bool
	unread   []byte // lent by the poller, for TLS to take
	unsent   []byte // what the kernel had no room for
}

// NewSocket wraps an accepted connection.
func NewSocket(conn net.Conn) *Socket { return &Socket{Conn: conn} }

// errDrained is temporary, which makes crypto/tls keep a partial record and
// carry on at the next Read, as it does after a deadline.
var errDrained = os.ErrDeadlineExceeded

// detach takes the socket out of the runtime's poller, which would wake a
// thread for every packet.
func (s *Socket) detach() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return errors.New("the connection has no file descriptor")
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	err = errors.Join(err, dupErr)
	if err != nil {
		return err
	}
	s.polled = true
	return s.Conn.Close()
}

// transfer receives or sends without telling the scheduler, since it cannot block.
// Unlike read and write, these calls skip the checks that the kernel makes for files.
func (s *Socket) transfer(call uintptr, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, nil
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// fill reads once into buf, and lends it to Read.
func (s *Socket) fill(buf []byte) error {
	n, err := s.transfer(unix.SYS_RECVFROM, buf)
	s.unread = buf[:n]
	return err
}

func (s *Socket) Read(p []byte) (int, error) {
	switch {
	case !s.polled:
		return s.Conn.Read(p)
	case len(s.unread) == 0:
		return 0, errDrained
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *Socket) Write(p []byte) (int, error) {
	const maxUnsent = 1 << 20
	switch {
	case !s.polled:
		return s.Conn.Write(p)
	case s.released:
		return 0, net.ErrClosed
	case len(s.unsent) > maxUnsent:
		return 0, errors.New("the station does not read")
	}
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, p...)
		return len(p), s.drain()
	}
	n, err := s.transfer(unix.SYS_SENDTO, p)
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), err
}

func (s *Socket) drain() error {
	n, err := s.transfer(unix.SYS_SENDTO, s.unsent)
	s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]
	return err
}

// Close may be called from any goroutine. It only shuts a polled socket down,
// since its descriptor must not be reused while the poller may still touch it.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.polled:
		return s.Conn.Close()
	case s.released:
		return nil
	}
	return unix.Shutdown(s.fd, unix.SHUT_RDWR)
}

// release closes a socket that no poller has any more.
func (s *Socket) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polled {
		s.released = true
		_ = unix.Close(s.fd)
	}
}
