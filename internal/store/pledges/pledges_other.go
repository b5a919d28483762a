//go:build !linux

package pledges

import (
	"errors"
	"os"
)

func openInMemory(string) (file *os.File, boot []byte, err error) {
	return nil, nil, errors.ErrUnsupported
}
