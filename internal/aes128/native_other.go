//go:build !amd64 || purego

package aes128

const native = false

func expand(*[rounds + 1]Block, *Block)  { panic("aes128: no native code") }
func encrypt(*[rounds + 1]Block, *Block) { panic("aes128: no native code") }
