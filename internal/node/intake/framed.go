package intake

import (
	"io"
	"net"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// framedWriter writes receipts in api.StationProtocol.
type framedWriter struct {
	to  io.Writer
	buf []byte
}

func (f *framedWriter) send(r *api.Receipt) (err error) {
	f.buf, err = api.AppendFramed(f.buf[:0], r)
	if err == nil {
		_, err = f.to.Write(f.buf)
	}
	return err
}

// EndFramed tells a station why its stream ends, if it still listens.
func EndFramed(conn net.Conn, why error) {
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // a polled socket never blocks
	_ = (&framedWriter{to: conn}).send(&api.Receipt{Error: status.Convert(why).Message()})
}
