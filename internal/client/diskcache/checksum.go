package diskcache

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
)

// hasher computes GMAC under a random key. After a lost write, a slot can hold another content of the same block, and rows
// could be chosen to give both one public checksum. No result leaves the cache's files, so the nonce is constant.
type hasher struct {
	key [aes.BlockSize]byte
	gcm cipher.AEAD
}

func generateHasher() *hasher {
	var key [aes.BlockSize]byte
	_, _ = rand.Read(key[:]) // It never returns an error.
	return newHasher(key)
}

func newHasher(key [aes.BlockSize]byte) *hasher {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err)
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return &hasher{key, gcm}
}

// hashBuffer saves computeChecksum its allocations.
type hashBuffer struct {
	nonce [12]byte
	tag   [16]byte
}

func (h *hasher) computeChecksum(buffer *hashBuffer, content []byte) uint64 {
	return binary.LittleEndian.Uint64(h.gcm.Seal(buffer.tag[:0], buffer.nonce[:], nil, content))
}
