package diskcache

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
)

// blockHasher computes GMAC under a random key. After a lost write or a wrap of the log, the file can hold another content of
// the same block, and rows could be chosen to give both one public checksum. No result leaves the process, so the nonce is constant.
type blockHasher struct {
	gcm   cipher.AEAD
	nonce []byte
}

func newBlockHasher() (blockHasher, error) {
	key := make([]byte, aes.BlockSize)
	_, _ = rand.Read(key) // It never returns an error.
	block, err := aes.NewCipher(key)
	if err != nil {
		return blockHasher{}, err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return blockHasher{}, err
	}
	return blockHasher{gcm, make([]byte, gcm.NonceSize())}, nil
}

func (b blockHasher) computeChecksum(key keyHash, content []byte) uint64 {
	return binary.LittleEndian.Uint64(b.gcm.Seal(nil, b.nonce, nil, content)) ^ key.Lo
}
