//go:build !purego

package aes128

import "golang.org/x/sys/cpu"

var native = cpu.X86.HasAES

//go:noescape
func expand(roundKeys *[rounds + 1]Block, key *Block)

//go:noescape
func encrypt(roundKeys *[rounds + 1]Block, b *Block)
