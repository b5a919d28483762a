package metersync

import (
	"context"
	"errors"
	"net"
	"net/url"
	"time"

	"fernmoor.example/reweave/internal/ops/meterlist"
)

// Server is a network server. Its errors never quote a key.
type Server interface {
	// List returns some of an application's devices from an offset on, in a steady order, or none at the end.
	List(ctx context.Context, application string, offset int) ([]Device, error)
	// Get returns a device as it is now. One that has been deleted has no session. With an error, it returns what it has learnt.
	Get(ctx context.Context, device Device) (meterlist.Device, error)
	// Watch calls changed for each device that may have a new session, until it fails.
	// It calls ready once it is listening, with an error if it has been refused some of the applications. Neither blocks.
	Watch(ctx context.Context, applications []string, ready func(leftOut error), changed func(Device)) error
}

// Device is a server's name for a device.
type Device struct {
	Application, ID string
	// Listed is what List learned of it, to save Get the asking. It may be nil.
	Listed *Listing
}

// String is how the log and the command line name a device.
func (d Device) String() string { return d.Application + "/" + d.ID }

// Listing is what a server's list says of a device.
type Listing struct {
	meterlist.Device
	// The addresses of the servers that should have its keys.
	NetworkServer, ApplicationServer string
}

// Limited is the error of a server that limits the rate of requests.
type Limited struct{ RetryAfter time.Duration }

func (Limited) Error() string { return "the server limits the rate of requests" }

// Kinds of error from a Server. Any other may be the fault of one device.
var (
	// ErrUnavailable will pass.
	ErrUnavailable = errors.New("the server is unavailable")
	// ErrRefused will not.
	ErrRefused = errors.New("the server refused")
	// ErrElsewhere is for a device that the server lists, and another of its clusters serves.
	ErrElsewhere = errors.New("this cluster of the server does not have the device")
)

// CallTimeout is how long a Server waits for an answer. A late page of a long list is slow.
const CallTimeout = 2 * time.Minute

// ParseURL reads a server's address.
func ParseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || u.RawQuery != "" {
		// The parser's own error would quote any password.
		return nil, errors.New("a server's URL must have the form https://host[:port] or http://host[:port]")
	}
	return u, nil
}

// ExposesKeys reports whether a server's URL would have keys leave this machine unencrypted.
func ExposesKeys(text string) bool {
	u, err := ParseURL(text)
	return err == nil && u.Scheme == "http" && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()
}

// TypeLabel is the tag or attribute that gives a device another type than its model.
const TypeLabel = "reweave-type"
