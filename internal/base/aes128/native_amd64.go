//go:build !purego

package aes128

import "golang.org/x/sys/cpu"

var native = cpu.X86.HasAES && cpu.X86.HasSSSE3

//go:noescape
func expand(keys *roundKeys, key *Block)

//go:noescape
func chain(keys *roundKeys, state *Block, data []byte)

//go:noescape
func count(keys *roundKeys, lo, hi uint64, out *Stream)
