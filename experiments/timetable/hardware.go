//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// each is the mean time of one of n calls.
func each(n int, do func() error) (time.Duration, error) {
	began := time.Now()
	for range n {
		if err := do(); err != nil {
			return 0, err
		}
	}
	return time.Since(began) / time.Duration(n), nil
}

func measureHardware(dir string) error {
	const megabyte = 1 << 20
	sync, e1 := timeWrites(filepath.Join(dir, "small"), 4096, 500)
	bulk, e2 := timeWrites(filepath.Join(dir, "large"), 64*megabyte, 32)
	trip, e3 := timeExchanges(1, 5000)
	stream, e4 := timeExchanges(megabyte, 500)
	seal, key, e5 := timeCiphers(megabyte)
	fmt.Printf("fsync %v; disk %v/MB; round trip %v; loopback %v/MB; seal %v/MB; key and 4 blocks %v; row %v\n", sync, bulk/64, trip, stream, seal, key, timeRows())
	return errors.Join(e1, e2, e3, e4, e5)
}

// timeWrites appends past the page cache, and syncs each write.
func timeWrites(path string, size, n int) (time.Duration, error) {
	aligned, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return 0, err
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(aligned) // it never fails
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return each(n, func() error { _, err := file.Write(aligned); return err })
}

// timeExchanges sends size bytes over loopback, and waits for an answer of one.
func timeExchanges(size, n int) (time.Duration, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		for buf := make([]byte, size); err == nil; {
			if _, err = io.ReadFull(conn, buf); err == nil {
				_, err = conn.Write(buf[:1])
			}
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	buf := make([]byte, size)
	return each(n, func() error {
		_, unsent := conn.Write(buf)
		_, unread := conn.Read(buf[:1])
		return errors.Join(unsent, unread)
	})
}

// timeCiphers times TLS's cipher, and a new key with as many blocks as one check or decryption of a reading takes.
func timeCiphers(size int) (seal, key time.Duration, err error) {
	buf := make([]byte, size, size+aes.BlockSize)
	var block cipher.Block
	key, err = each(1_000_000, func() (err error) {
		block, err = aes.NewCipher(buf[:16])
		for i := 0; i < 4 && err == nil; i++ {
			block.Encrypt(buf, buf)
		}
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return 0, 0, err
	}
	seal, err = each(500, func() error { gcm.Seal(buf[:0], make([]byte, gcm.NonceSize()), buf, nil); return nil })
	return seal, key, err
}

// timeRows changes random cache lines of 2 GB. They do not depend on each other, so their misses overlap, as a batch's can.
func timeRows() time.Duration {
	const n = 20_000_000
	rows := make([][8]uint64, 1<<25)
	for i := range rows {
		rows[i][0] = 1
	}
	random := rand.NewPCG(1, 2)
	began := time.Now()
	for range n {
		rows[random.Uint64()>>39][0]++
	}
	return time.Since(began) / n
}
