//go:build !amd64 || purego

package aes128

const native = false

func expand(*roundKeys, *Block)                  { panic("aes128: no native code") }
func chain(*roundKeys, *Block, []byte)           { panic("aes128: no native code") }
func count(_ *roundKeys, _, _ uint64, _ *Stream) { panic("aes128: no native code") }
