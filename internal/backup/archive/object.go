package archive

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Layout of an object, whose frame is the Zstandard compression of a value in the encoding of package codec:
//
//	without a secret: format version (1 byte) | frame | SHA-256 of the object's key and the frame (32)
//	with a secret:    format version (1 byte) | nonce (12) | AES-256-GCM of the frame | tag (16)
//
// The AES key is derived from the secret and the object's key. So in both forms an object is valid only under its own key.
const formatVersion = 1

// Bounds in bytes of a key file.
const (
	minSecretSize = 16
	maxSecretSize = 4096
)

// ErrWriteFailed starts the error of each write that the bucket has not confirmed.
var ErrWriteFailed = errors.New("write object")

var errWrongChecksum = errors.New("its checksum is wrong, so it has been truncated or altered")

var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		return mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(maxPartSlotCount)))
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		return mustSucceed(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(bucket.MaxObjectSize), zstd.WithDecoderConcurrency(maxPartSlotCount)))
	})
)

// mustSucceed is for constructors that fail only for invalid constants.
func mustSucceed[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// ReadSecret returns the content of a key file without its final line break, which a copy may gain or lose.
func ReadSecret(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxSecretSize+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	secret := bytes.TrimRight(content, "\r\n")
	if len(secret) < minSecretSize || len(content) > maxSecretSize {
		return nil, fmt.Errorf("the key has %d bytes, expected %d to %d; create one with `openssl rand -hex 32`", len(secret), minSecretSize, maxSecretSize)
	}
	return secret, nil
}

// objectStore stores values as objects.
type objectStore struct {
	objects bucket.Bucket
	// secret is nil if the objects are not encrypted.
	secret []byte
	salt   string
}

// deriveBytes returns 32 bytes that reveal nothing of those for another purpose.
func (s objectStore) deriveBytes(purpose string) []byte {
	return mustSucceed(hkdf.Key(sha256.New, s.secret, []byte(s.salt), purpose, sha256.Size))
}

func (s objectStore) getKeyCheck() []byte {
	if s.secret == nil {
		return nil
	}
	return s.deriveBytes("check")
}

func (s objectStore) newCipher(key string) cipher.AEAD {
	return mustSucceed(cipher.NewGCMWithRandomNonce(mustSucceed(aes.NewCipher(s.deriveBytes("object " + key)))))
}

func hashObject(key string, frame []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(key))
	hash.Write(frame)
	return hash.Sum(nil)
}

func (s objectStore) encodeObject(key string, payload []byte) []byte {
	object := append(make([]byte, 0, 1+getCompressor().MaxEncodedSize(len(payload))+sha256.Size), formatVersion)
	object = getCompressor().EncodeAll(payload, object)
	if s.secret == nil {
		return append(object, hashObject(key, object[1:])...)
	}
	return s.newCipher(key).Seal(object[:1], nil, object[1:], nil)
}

// decodeObject overwrites object.
func (s objectStore) decodeObject(key string, object []byte, value codec.Value) (err error) {
	if len(object) == 0 || object[0] != formatVersion {
		return fmt.Errorf("its format version is %d, expected [%d]", object[:min(len(object), 1)], formatVersion)
	}
	frame, isIntact := object[1:], false
	if s.secret != nil {
		frame, err = s.newCipher(key).Open(frame[:0], nil, frame, nil)
		isIntact = err == nil
	} else if size := len(frame) - sha256.Size; size >= 0 {
		frame, isIntact = frame[:size], bytes.Equal(frame[size:], hashObject(key, frame[:size]))
	}
	if !isIntact {
		return errWrongChecksum
	}
	payload, err := getDecompressor().DecodeAll(frame, nil)
	if err != nil {
		return err
	}
	return codec.DecodeValue(payload, value)
}

func (s objectStore) writeValue(ctx context.Context, key string, value codec.Value) error {
	return s.writeObject(ctx, key, s.encodeObject(key, codec.AppendValue(nil, value)))
}

func (s objectStore) writeObject(ctx context.Context, key string, object []byte) error {
	err := s.objects.CreateObject(ctx, key, object)
	if errors.Is(err, bucket.ErrMisplaced) && s.isReplaced(ctx) {
		err = errors.Join(err, s.objects.DeleteObject(ctx, key))
	}
	if err != nil {
		return fmt.Errorf("%w %s: %w", ErrWriteFailed, key, err)
	}
	return nil
}

// isReplaced requires the intact descriptor of another backup. A damaged download of its own
// differs too, but other processes may already rely on the objects that s has stored.
func (s objectStore) isReplaced(ctx context.Context) bool {
	var stored descriptor
	return objectStore{objects: s.objects}.readValue(ctx, descriptorKey, &stored) == nil && stored.salt != s.salt
}

// readValue wraps ErrDamaged unless it succeeds or the bucket fails.
func (s objectStore) readValue(ctx context.Context, key string, value codec.Value) error {
	object, err := s.objects.ReadObject(ctx, key)
	if err != nil {
		return describeReadError(key, err)
	}
	if err := s.decodeObject(key, object, value); err != nil {
		return describeDamage(key, err)
	}
	return nil
}

func describeDamage(key string, cause error) error {
	return fmt.Errorf("%w: object %s: %w", ErrDamaged, key, cause)
}

func describeReadError(key string, err error) error {
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrTooLarge) || errors.Is(err, bucket.ErrTruncated) || errors.Is(err, bucket.ErrUnreadable) {
		return describeDamage(key, err)
	}
	return fmt.Errorf("read object %s: %w", key, err)
}

// deleteObjects deletes them in order, up to the first error.
func (s objectStore) deleteObjects(ctx context.Context, keys []string) (deletedCount int, err error) {
	for index, key := range keys {
		if err := s.objects.DeleteObject(ctx, key); err != nil {
			return index, fmt.Errorf("delete object %s: %w", key, err)
		}
	}
	return len(keys), nil
}

// ignoreExisting is for a key whose object is as good as the caller's, such as one that only the caller writes.
func ignoreExisting(err error) error {
	if errors.Is(err, bucket.ErrExists) {
		return nil
	}
	return err
}
