package pki

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
)

// A StorageKey encrypts meters' keys in a node's data directory. It travels in the node's
// credential, which is the one secret that every node has outside that directory.
//
// It is derived from the authority's key and the node's id, so a lost credential can be issued again,
// and a rotation of the authority replaces it. A credential from before there were storage
// keys derives one from its own private key. A renewal keeps every earlier one.
type StorageKey = [32]byte

const storageKeyBlock = "REWEAVE STORAGE KEY"

// A storageSecret gives every node's storage key under one root, and cannot sign.
type storageSecret []byte

const retiredSecretBlock = "REWEAVE RETIRED STORAGE SECRET"

func storageSecretOf(privateKey any) (storageSecret, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Extract(sha256.New, encoded, nil)
}

func deriveStorageKey(privateKey any, node uint32) (StorageKey, error) {
	secret, err := storageSecretOf(privateKey)
	if err != nil {
		return StorageKey{}, err
	}
	return secret.keyOf(node)
}

func (s storageSecret) keyOf(node uint32) (StorageKey, error) {
	key, err := hkdf.Expand(sha256.New, s, fmt.Sprint("reweave storage key of node ", node), len(StorageKey{}))
	if err != nil {
		return StorageKey{}, err
	}
	return StorageKey(key), nil
}

// StorageKey returns the one that a node's credential gets, if it is issued now.
func (a *Authority) StorageKey(node uint32) (StorageKey, error) {
	return deriveStorageKey(a.pair.PrivateKey, node)
}

// LacksOldStorageKeys reports whether release 0.4 took the second step of a rotation that is under way. It kept
// nothing of the old root's key, so only a node's own credential still opens its data from before that step.
func (a *Authority) LacksOldStorageKeys() bool {
	return a.other != nil && a.other.PrivateKey == nil && a.retired == nil
}

// StorageKeys returns a node's, with the one for new data first.
func (c *Credential) StorageKeys() []StorageKey {
	c.current()
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.storageKeys)
}

// Succeed gives a new credential the storage keys of the one that it renews, which the node's data may still need.
func (c *Credential) Succeed(old *Credential) {
	inherited := old.StorageKeys()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range inherited {
		if !slices.Contains(c.storageKeys, key) {
			c.storageKeys = append(c.storageKeys, key)
		}
	}
}

func (c *Credential) readStorageKeys(text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != storageKeyBlock {
			continue
		}
		if len(block.Bytes) != len(StorageKey{}) {
			return fmt.Errorf("a storage key has %d bytes", len(block.Bytes))
		}
		c.storageKeys = append(c.storageKeys, StorageKey(block.Bytes))
	}
	if len(c.storageKeys) > 0 || c.identity.Role != Node {
		return nil
	}
	own, err := deriveStorageKey(c.pair.PrivateKey, c.identity.NodeID())
	c.storageKeys = []StorageKey{own}
	return err
}

func appendStorageKeys(text []byte, keys []StorageKey) []byte {
	for _, key := range keys {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: storageKeyBlock, Bytes: key[:]})...)
	}
	return text
}
